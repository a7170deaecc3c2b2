package gateway

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"slices"
	"strings"

	"github.com/hushdex/hushdex/internal/outside"
	"github.com/hushdex/hushdex/internal/web"
)

// heldCopies allows for the buffers that keep and decode the start of an answer, and for their growth.
const heldCopies = 6

var (
	errNoMemory  = errors.New("no memory")
	errNotRouter = errors.New("not a router's answer")
)

// heldBytes is the memory that a request has taken for the routers' answers.
type heldBytes struct {
	conn *web.Conn
	size int
}

func (h *heldBytes) hold(read int) bool {
	if !h.conn.TryHold(heldCopies * read) {
		return false
	}
	h.size += heldCopies * read
	return true
}

func (h *heldBytes) release() { h.conn.Hold(-h.size) }

// An answerStart keeps what is read of a body. It repeats its first error, since json.Decoder.More drops one and reads on.
type answerStart struct {
	body io.Reader
	hold func(read int) bool
	kept bytes.Buffer
	err  error
}

func (s *answerStart) Read(p []byte) (n int, _ error) {
	if s.err != nil {
		return 0, s.err
	}
	if n, s.err = s.body.Read(p); n > 0 && !s.hold(n) {
		n, s.err = 0, errNoMemory
	}
	s.kept.Write(p[:n])
	return n, s.err
}

// readAnswer reads as much of a body as its verdict needs. A router may stream its records, so the first must not wait for more.
func (x *exchange) readAnswer(body io.Reader, contentType string, held *heldBytes) routerReply {
	start, alone := &answerStart{body: body, hold: held.hold}, len(x.server.Fallback.bases) == 1
	v, err := judge(start, contentType, alone)
	if _, malformed := errors.AsType[*json.SyntaxError](err); malformed && alone { // which no reader takes for an empty answer
		v, err = named, nil
	}
	switch {
	case errors.Is(err, errNoMemory):
		return routerReply{verdict: broken, outcome: overloaded, response: text(http.StatusTooManyRequests, noMemoryForFallback)}
	case errors.Is(err, errNotRouter):
		return failedReply(broken, http.StatusBadGateway, "The fallback answered 200, and not as a router does.")
	case err != nil:
		return failedReply(broken, http.StatusBadGateway, cutAnswer)
	}
	r := routerReply{verdict: v, outcome: answered, response: response{status: http.StatusOK, contentType: contentType}, rest: &start.kept}
	if v == named {
		r.rest = io.MultiReader(&start.kept, body)
	}
	if x.server.PublicAddrs && contentType != ipnsType {
		r.rest = newAddrFilter(r.rest)
	}
	return r
}

// judge reads up to the first whole record that names a peer, or to the end. With anyRecord it does not ask what a record names.
func judge(body io.Reader, contentType string, anyRecord bool) (verdict, error) {
	if contentType == ipnsType {
		if n, err := io.Copy(io.Discard, body); n > 0 || err != nil {
			return named, err
		}
		return lacking, nil
	}
	j := judgement{decoder: json.NewDecoder(body), anyRecord: anyRecord, verdict: lacking}
	var err error
	if contentType == ndjsonType {
		err = j.each(func() error { return j.record(false) })
	} else {
		err = j.lists()
	}
	if err != nil || j.verdict == named {
		return j.verdict, err
	}
	if _, err := j.decoder.Token(); err == nil {
		return broken, errNotRouter
	} else if !errors.Is(err, io.EOF) {
		return broken, err
	}
	return j.verdict, nil
}

// A judgement is under way on a body of JSON or NDJSON.
type judgement struct {
	decoder   *json.Decoder
	anyRecord bool
	verdict   verdict
}

// lists reads an object. One that has fields, and neither has a list of records nor names a peer itself, is an error in another form.
func (j *judgement) lists() error {
	var own routerRecord
	var hasField, hasList bool
	opened, err := j.within('{', func() error {
		name, err := j.fieldName()
		switch hasField = true; {
		case err != nil:
			return err
		case name == "providers" || name == "peers":
			hasList = true
			return j.list(j.listedRecord)
		case name == "multihashresults":
			hasList = true
			return j.list(j.result)
		case name == "id":
			return j.decoder.Decode(&own.ID)
		}
		return j.skip()
	})
	switch {
	case err != nil || hasList || opened && !hasField:
		return err
	case !own.namesPeer():
		return errNotRouter
	}
	j.verdict = named
	return nil
}

// result reads one of IPNI's MultihashResults record by record, since it may be the whole answer.
func (j *judgement) result() error {
	_, err := j.within('{', func() error {
		if name, err := j.fieldName(); err != nil {
			return err
		} else if name == "providerresults" {
			return j.list(j.listedRecord)
		}
		return j.skip()
	})
	return err
}

func (j *judgement) list(item func() error) error {
	_, err := j.within('[', item)
	return err
}

// within reads null, or else an object or array part by part, until the search has ended.
func (j *judgement) within(open json.Delim, part func() error) (opened bool, _ error) {
	if first, err := j.decoder.Token(); err != nil || first == nil {
		return false, err
	} else if first != open {
		return false, errNotRouter
	}
	if err := j.each(part); err != nil || j.verdict == named {
		return true, err
	}
	_, err := j.decoder.Token()
	return true, err
}

func (j *judgement) each(part func() error) error {
	for j.verdict != named && j.decoder.More() {
		if err := part(); err != nil {
			return err
		}
	}
	return nil
}

// fieldName reads one in lower case, since Go's decoders match any.
func (j *judgement) fieldName() (string, error) {
	key, err := j.decoder.Token()
	name, _ := key.(string)
	return strings.ToLower(name), err
}

func (j *judgement) skip() error { return j.decoder.Decode(new(json.RawMessage)) }

// A routerRecord has what any of the paths' records says of whom it names.
type routerRecord struct {
	Schema, ID      string
	Provider        *routerRecord
	ProviderResults []*routerRecord
}

func (r *routerRecord) namesPeer() bool {
	if r == nil {
		return false
	}
	_, err := outside.Peer(r.ID)
	return err == nil || r.Provider.namesPeer() || slices.ContainsFunc(r.ProviderResults, (*routerRecord).namesPeer)
}

func (j *judgement) listedRecord() error { return j.record(true) }

// record reads an item of a list, or a line of NDJSON, where an error may stand in a record's place.
func (j *judgement) record(listed bool) error {
	var raw json.RawMessage
	if err := j.decoder.Decode(&raw); err != nil {
		return err
	}
	var r routerRecord
	_ = json.Unmarshal(raw, &r) // A field of another type stays empty.
	switch {
	case r.namesPeer():
		j.verdict = named
	case !listed && r.Schema == "" && r.Provider == nil && string(raw) != "{}":
		return errNotRouter
	case j.anyRecord:
		j.verdict = named
	default:
		j.verdict = unnamed
	}
	return nil
}
