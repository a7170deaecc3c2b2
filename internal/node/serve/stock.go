package serve

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"mime"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/mr-tron/base58"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/index/envelope"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// The endpoints of IPNI's own private reader. It takes any 404 to mean that
// nothing is stored, so nothing else may get that status.
const (
	encryptedPath = "/encrypted/"
	metadataPath  = "/metadata/"

	jsonType   = "application/json"
	ndjsonType = "application/x-ndjson"
	textType   = "text/plain; charset=utf-8"

	// maxHashText is longer than a second hash in any base but 2. Decoding base58 takes quadratic time.
	maxHashText = 128
)

var (
	notStored  = failure{http.StatusNotFound, "Nothing is stored under this key."}
	unreadable = failure{http.StatusInternalServerError, "A stored record has a layout that this version cannot read."}
)

// negotiate returns the first type in an Accept header that can be served.
func negotiate(accept string) (string, failure) {
	if accept == "" || accept == jsonType {
		return jsonType, failure{}
	}
	for item := range strings.SplitSeq(accept, ",") {
		switch name, _, _ := mime.ParseMediaType(item); name {
		case ndjsonType:
			return ndjsonType, failure{}
		case jsonType, "application/*", "*/*":
			return jsonType, failure{}
		}
	}
	return "", failure{http.StatusBadRequest, "Accept must allow " + jsonType + " or " + ndjsonType + "."}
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

// A stockRequest is a GET that may be for one of the two endpoints.
type stockRequest struct {
	path, accept string
	conn         net.Conn  // nil if the request cannot have waited long there
	read         time.Time // when it was read from conn
	// atOnce asks for a failure instead of any wait or refusal.
	atOnce bool
}

// stock appends the answer to a request, and returns its type.
func (s *Server) stock(dst []byte, r stockRequest) (body []byte, contentType string, f failure) {
	if text, ok := strings.CutPrefix(r.path, metadataPath); ok {
		body, f = s.stockMetadata(dst, r, text)
		return body, jsonType, f
	}
	text, ok := strings.CutPrefix(r.path, encryptedPath)
	if !ok {
		return dst, "", failure{http.StatusBadRequest, "This is a Hushdex find URL, and it has no such path."}
	}
	contentType, f = negotiate(r.accept)
	if f.code == 0 {
		dst, f = s.stockEntries(dst, r, text, contentType)
	}
	return dst, contentType, f
}

func (s *Server) stockEntries(dst []byte, r stockRequest, text, contentType string) ([]byte, failure) {
	h := parseSecondHash(text)
	if h == nil {
		return dst, failure{http.StatusBadRequest, "This path takes a second hash: a multihash of code 0x56. " + plaintextRefusal}
	}
	before, between, after := `{"EncryptedValueKey":"`, "\"}\n"+`{"EncryptedValueKey":"`, "\"}\n"
	if contentType == jsonType {
		dst = base64.StdEncoding.AppendEncode(append(dst, `{"EncryptedMultihashResults":[{"Multihash":"`...), h)
		before, between, after = `","EncryptedValueKeys":["`, `","`, "\"]}]}\n"
	}
	l := query{kind: allContexts, Range: index.Exact(index.Key(h[2:]))}
	f := s.eachEntry(l, arrival(r.conn, r.read), r.atOnce, func(value []byte, c envelope.Context) {
		// A nonce is a whole number of base64 groups, so the two can be encoded apart.
		dst = base64.StdEncoding.AppendEncode(append(dst, before...), c.EntryNonce)
		dst, before = base64.StdEncoding.AppendEncode(dst, value), between
	})
	return append(dst, after...), f
}

func (s *Server) stockMetadata(dst []byte, r stockRequest, text string) ([]byte, failure) {
	alias, err := base58.Decode(text[:min(len(text), maxHashText)])
	if err != nil || len(alias) != sha256.Size {
		return dst, failure{http.StatusBadRequest, "This path takes a metadata key: 32 bytes in base58."}
	}
	l := query{kind: byAlias, Range: index.Exact(index.Key(alias)), alias: alias}
	f := s.eachEntry(l, r.read, r.atOnce, func(_ []byte, c envelope.Context) {
		dst = base64.StdEncoding.AppendEncode(append(dst, `{"EncryptedMetadata":"`...), c.Metadata)
	})
	return append(dst, "\"}\n"...), f
}

// eachEntry lends each entry of a lookup's answer to visit. It fails if there is none.
func (s *Server) eachEntry(l query, arrived time.Time, atOnce bool, visit func(value []byte, c envelope.Context)) (f failure) {
	switch s.header().Format {
	case index.IPNI:
	case "":
		return refusals[lookup.Unavailable]
	default:
		return failure{http.StatusNotImplemented, "IPNI's encrypted endpoints need a cluster made with --format ipni. " +
			"For this one, use `hushdex find`, the Go client, or `hushdex gateway` on your own machine."}
	}
	use := func(entries []lookup.Entry) {
		if len(entries) == 0 {
			f = notStored
		}
		for _, e := range entries {
			outside, err := envelope.Parse(e.Context)
			if err != nil {
				f = unreadable
				return
			}
			visit(e.Value, outside)
		}
	}
	if s.glance(&l, arrived, use) {
		return f
	}
	if atOnce {
		return refusals[lookup.Unavailable]
	}
	a := s.ask(fromReader, []query{l}, arrived)[0]
	if a.Status != lookup.OK {
		return refusals[a.Status]
	}
	use(a.Entries)
	return f
}
