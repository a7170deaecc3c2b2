package front

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"iter"
	"mime"
	"net/http"
	"strings"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/mr-tron/base58"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/access"
	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/index/envelope"
	"github.com/hushdex/hushdex/internal/node/serve"
	"github.com/hushdex/hushdex/internal/proto/forward"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/web"
)

// The endpoints of IPNI's own private reader. It takes any 404 to mean that
// nothing is stored, so nothing else may get that status.
const (
	encryptedPath = "/encrypted/"
	metadataPath  = "/metadata/"

	noWorker = "No ingest URL can describe this content's providers now.\n"
	noGroup  = "A group of nodes that may hold this content's metadata is out of reach.\n"

	// The reader takes a refusal of /metadata for a removal. So that request is tried again after each metadataPause, until metadataTimeout.
	metadataTimeout, metadataPause = forward.AliasTimeout, access.SequelPause

	// maxHashText is longer than a second hash in any base but 2. Decoding base58 takes quadratic time.
	maxHashText = 128
)

var (
	notStored  = failure(http.StatusNotFound, "Nothing is stored under this key.")
	takenDown  = failure(http.StatusGone, "The index's operator has denied this content.")
	unreadable = failure(http.StatusInternalServerError, "A stored record has a layout that this version cannot read.")
	notIPNI    = failure(http.StatusNotImplemented, "IPNI's encrypted endpoints need a cluster made with --format ipni. "+
		"For this one, use `hushdex find`, the Go client, or `hushdex gateway` on your own machine.")
	wouldMislead = failure(http.StatusNotImplemented, "A context of this content has extended providers and an ID that is not text, which IPNI's /providers cannot describe. "+
		"Use `hushdex find`, the Go client, or `hushdex gateway` on your own machine.")
	stockHeads = map[string]*web.Head{jsonType: newHead(http.StatusOK, jsonType), ndjsonType: newHead(http.StatusOK, ndjsonType)}
)

// negotiate returns the first type in an Accept header that can be served, or "".
func negotiate(accept string) string {
	if accept == "" || accept == jsonType {
		return jsonType
	}
	for item := range strings.SplitSeq(accept, ",") {
		switch name, _, _ := mime.ParseMediaType(item); name {
		case ndjsonType:
			return ndjsonType
		case jsonType, "application/*", "*/*":
			return jsonType
		}
	}
	return ""
}

// parseSecondHash returns the multihash in "multihash/{base58 or hex}" or "cid/{cid}", or nil if it is no second hash.
func parseSecondHash(path string) []byte {
	const size = 2 + sha256.Size
	var h []byte
	var err error
	switch form, text, _ := strings.Cut(path, "/"); {
	case len(text) > maxHashText:
	case form == "cid":
		var c cid.Cid
		c, err = cid.Decode(text)
		if err == nil {
			h = c.Hash()
		}
	case form == "multihash" && len(text) == 2*size:
		h, err = hex.DecodeString(text)
	case form == "multihash":
		h, err = base58.Decode(text)
	}
	if err != nil || len(h) != size || h[0] != multihash.DBL_SHA2_256 || h[1] != sha256.Size {
		return nil
	}
	return h
}

// stock answers a GET for one of the two endpoints.
func (s *Server) stock(r *web.Request, account *access.Account) {
	var l *stockLookup
	var q forward.Query
	var problem string
	if text, ok := strings.CutPrefix(r.Path, metadataPath); ok {
		l, q, problem = stockMetadata(text)
	} else {
		l, q, problem = stockEntries(strings.TrimPrefix(r.Path, encryptedPath), negotiate(r.Header("accept")))
	}
	if l == nil {
		reject(r, failure(http.StatusBadRequest, problem))
		return
	}
	if p := s.place(); p != nil && p.Format != index.IPNI {
		reject(r, notIPNI)
		return
	}
	if !s.stockDrain.admit(q.ByAlias, r.Arrived) {
		reject(r, refusals[lookup.Unavailable])
		return
	}
	l.query, l.response, l.repeated, l.arrived = q, r.Response, r.Header(repeatsHeader) != "", r.Arrived
	l.underWay = s.stockDrain.mayFollowAnswer(r.Arrived)
	l.reader, l.account = r.Reader, account
	r.Conn.Submit(l.try(s, r.Conn, r.Arrived))
}

// try returns the job of one try at the lookup. Each counts toward the reader's cap.
func (l *stockLookup) try(s *Server, conn *web.Conn, began time.Time) *admission.Job {
	x := s.newExchange(conn, l.reader, began, 1)
	if x.Queries[0], x.out, x.account = l.query, l, l.account; l.query.ByAlias {
		x.Patient, x.Deadline = true, l.arrived.Add(metadataTimeout)
		x.Allow(metadataTimeout)
	}
	return x.prepare()
}

func stockEntries(text, contentType string) (_ *stockLookup, q forward.Query, problem string) {
	if contentType == "" {
		return nil, q, "Accept must allow " + jsonType + " or " + ndjsonType + "."
	}
	h := parseSecondHash(text)
	if h == nil {
		return nil, q, "This path takes a second hash: a multihash of code 0x56. " + plaintextRefusal
	}
	q = forward.Query{Query: lookup.Query{Key: index.Key(h[2:]), Bits: index.KeyBits, All: true, Nonces: true}}
	return &stockLookup{head: stockHeads[contentType], encode: func(dst []byte, entries iter.Seq2[[]byte, envelope.Context]) []byte {
		before, between, after := `{"EncryptedValueKey":"`, "\"}\n"+`{"EncryptedValueKey":"`, "\"}\n"
		if contentType == jsonType {
			dst = base64.StdEncoding.AppendEncode(append(dst, `{"EncryptedMultihashResults":[{"Multihash":"`...), h)
			before, between, after = `","EncryptedValueKeys":["`, `","`, "\"]}]}\n"
		}
		for value, c := range entries {
			// A nonce is a whole number of base64 groups, so the two can be encoded apart.
			dst = base64.StdEncoding.AppendEncode(append(dst, before...), c.EntryNonce)
			dst, before = base64.StdEncoding.AppendEncode(dst, value), between
		}
		return append(dst, after...)
	}}, q, ""
}

func stockMetadata(text string) (_ *stockLookup, q forward.Query, problem string) {
	alias, err := base58.Decode(text[:min(len(text), maxHashText)])
	if err != nil || len(alias) != sha256.Size {
		return nil, q, "This path takes a metadata key: 32 bytes in base58."
	}
	q = forward.Query{Query: lookup.Query{Key: index.Key(alias), Bits: index.KeyBits}, ByAlias: true, Alias: forward.Alias(alias)}
	return &stockLookup{head: stockHeads[jsonType], encode: func(dst []byte, entries iter.Seq2[[]byte, envelope.Context]) []byte {
		for _, c := range entries {
			metadata, _ := c.StockMetadata()
			dst = base64.StdEncoding.AppendEncode(append(dst, `{"EncryptedMetadata":"`...), metadata)
		}
		return append(dst, "\"}\n"...)
	}}, q, ""
}

// A stockLookup is the receiver of a request to either endpoint.
type stockLookup struct {
	query    forward.Query
	reader   *admission.Reader
	account  *access.Account
	arrived  time.Time
	response web.Response
	// repeated is set if the request has repeatsHeader, and underWay if it may be part of a lookup that began here.
	repeated, underWay bool
	head               *web.Head
	// encode appends the body for the lookup's entries, each a value and the outside of its context's record.
	encode func([]byte, iter.Seq2[[]byte, envelope.Context]) []byte
}

func (l *stockLookup) begin(*admission.Pass, int, bool) bool { return false }

func (l *stockLookup) add(_ *admission.Pass, sc *serve.Scratch, x *exchange, r result) error {
	entries, err := whole(sc, &r)
	if err != nil {
		return err
	}
	switch sendsOn := len(entries) > 0 && !entries[0].IsDenied() && !l.query.ByAlias; {
	case sendsOn && (!x.server.replica.ReachesAllGroups() || !x.server.replica.WorkerUp()):
		l.sendOnceFollowable(x, r.room, l.answer(nil, entries))
	default:
		sendBuilt(l.response, func(dst []byte) response { return l.answer(dst, entries) })
		l.end(x, r.Status, r.room)
	}
	return nil
}

// refuseToSendOn fails a lookup whose later requests would fail, since the reader would hide their errors.
func (l *stockLookup) refuseToSendOn(x *exchange, room int, why cause, text string) {
	answer := l.refusal(lookup.Unavailable, x.server.replica.Ready() == nil)
	answer.body = []byte(text)
	x.server.noteRefusal(x.account, why)
	answer.send(l.response)
	l.end(x, lookup.Unavailable, room)
}

func (l *stockLookup) answer(dst []byte, entries []lookup.Entry) response {
	if len(entries) == 0 {
		return notStored
	}
	if entries[0].IsDenied() {
		return takenDown
	}
	var err error
	var misleads bool
	dst = l.encode(dst, func(yield func([]byte, envelope.Context) bool) {
		for _, e := range entries {
			var outside envelope.Context
			if outside, err = envelope.Parse(e.Context); err != nil || !yield(e.Value, outside) {
				return
			}
			if _, misleads = outside.StockMetadata(); misleads && !l.query.ByAlias {
				return
			}
		}
	})
	if err != nil {
		return unreadable
	}
	if misleads && !l.query.ByAlias {
		return wouldMislead
	}
	return response{l.head, dst}
}

// sendOnceFollowable holds back an answer that sends its reader on to /metadata, which may need any group, and to an
// ingest URL. If either failed, the reader would leave out the provider without an error.
func (l *stockLookup) sendOnceFollowable(x *exchange, room int, answer response) {
	groups, worker := make(chan bool, 1), make(chan bool, 1)
	x.conn.Hold(len(answer.body))
	x.server.replica.AwaitAllGroups(func(reached bool) { groups <- reached })
	x.server.replica.AwaitWorker(func(up bool) { worker <- up })
	x.conn.Go(func(server context.Context) {
		await := func(outcome <-chan bool) (good bool) {
			select {
			case good = <-outcome:
			case <-server.Done():
			}
			return good
		}
		up, reached := await(worker), await(groups)
		switch x.conn.Hold(-len(answer.body)); {
		case !up:
			l.refuseToSendOn(x, room, workersDown, noWorker)
		case !reached:
			l.refuseToSendOn(x, room, nodesUnavailable, noGroup)
		case x.server.lapsed(l.account):
			l.refuseToSendOn(x, room, outdatedReaders, string(unknownKey.body))
		default:
			answer.send(l.response)
			l.end(x, lookup.OK, room)
		}
	})
}

func (l *stockLookup) refuse(p *admission.Pass, x *exchange, r result) {
	switch s := x.server; {
	case r.Status == lookup.Later:
	case l.query.ByAlias && p.Now.Sub(l.arrived) < metadataTimeout && !x.conn.Closed() && !s.lapsed(l.account) && l.waitsOut(x, r.Status):
		x.conn.Release(r.room)
		time.AfterFunc(metadataPause, func() {
			s.queue.Add(admission.CPU, l.try(s, x.conn, time.Now()), nil)
		})
	default:
		l.refusal(r.Status, s.allDown(x.Queries)).send(l.response)
		l.end(x, r.Status, r.room)
	}
}

// waitsOut reports whether to try again after a refusal. A server that has no prospect of answering refuses
// at once only if no lookup is under way, or if a balancer will try another.
func (l *stockLookup) waitsOut(x *exchange, status lookup.Status) bool {
	if status != lookup.Unavailable {
		return status == lookup.Overloaded
	}
	return l.underWay && !l.repeated || x.server.replica.Ready() == nil && !x.server.allDown(x.Queries)
}

func (l *stockLookup) refusal(status lookup.Status, everywhere bool) response {
	if status == lookup.Unavailable && l.repeated && everywhere {
		return deadEnd
	}
	return refusals[status]
}

func (l *stockLookup) end(x *exchange, status lookup.Status, room int) {
	if status == lookup.OK {
		x.server.stockDrain.answeredAt.Store(time.Now().UnixNano())
	}
	x.server.metrics.results[status].Inc()
	x.conn.Release(room)
}
