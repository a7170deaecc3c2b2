package front

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"iter"
	"mime"
	"net/http"
	"strings"

	"github.com/ipfs/go-cid"
	"github.com/mr-tron/base58"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/index/envelope"
	"github.com/hushdex/hushdex/internal/proto/forward"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// The endpoints of IPNI's own private reader. It takes any 404 to mean that
// nothing is stored, so nothing else may get that status.
const (
	encryptedPath = "/encrypted/"
	metadataPath  = "/metadata/"

	// maxHashText is longer than a second hash in any base but 2. Decoding base58 takes quadratic time.
	maxHashText = 128
)

var (
	notStored  = failure(http.StatusNotFound, "Nothing is stored under this key.")
	takenDown  = failure(http.StatusGone, "The index's operator has denied this content.")
	unreadable = failure(http.StatusInternalServerError, "A stored record has a layout that this version cannot read.")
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

// stock answers a GET that may be for one of the two endpoints.
func (s *Server) stock(r *request) response {
	if text, ok := strings.CutPrefix(r.path, metadataPath); ok {
		return s.stockMetadata(r, text)
	}
	text, ok := strings.CutPrefix(r.path, encryptedPath)
	if !ok {
		return failure(http.StatusBadRequest, "This is a Hushdex find URL, and it has no such path.")
	}
	contentType := negotiate(r.accept)
	if contentType == "" {
		return failure(http.StatusBadRequest, "Accept must allow "+jsonType+" or "+ndjsonType+".")
	}
	return s.stockEntries(r, text, contentType)
}

func (s *Server) stockEntries(r *request, text, contentType string) response {
	h := parseSecondHash(text)
	if h == nil {
		return failure(http.StatusBadRequest, "This path takes a second hash: a multihash of code 0x56. "+plaintextRefusal)
	}
	q := forward.Query{Query: lookup.Query{Key: index.Key(h[2:]), Bits: index.KeyBits, All: true, Nonces: true}}
	return s.stockAnswer(r, q, contentType, func(dst []byte, entries iter.Seq2[[]byte, envelope.Context]) []byte {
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
	})
}

func (s *Server) stockMetadata(r *request, text string) response {
	alias, err := base58.Decode(text[:min(len(text), maxHashText)])
	if err != nil || len(alias) != sha256.Size {
		return failure(http.StatusBadRequest, "This path takes a metadata key: 32 bytes in base58.")
	}
	q := forward.Query{Query: lookup.Query{Key: index.Key(alias), Bits: index.KeyBits}, ByAlias: true, Alias: forward.Alias(alias)}
	return s.stockAnswer(r, q, jsonType, func(dst []byte, entries iter.Seq2[[]byte, envelope.Context]) []byte {
		for _, c := range entries {
			dst = base64.StdEncoding.AppendEncode(append(dst, `{"EncryptedMetadata":"`...), c.Metadata)
		}
		return append(dst, "\"}\n"...)
	})
}

// stockAnswer has encode append the body for a lookup's entries, each a value and the outside of its context's record.
func (s *Server) stockAnswer(r *request, q forward.Query, contentType string, encode func([]byte, iter.Seq2[[]byte, envelope.Context]) []byte) (out response) {
	if p := s.place(); p != nil && p.Format != index.IPNI {
		return failure(http.StatusNotImplemented, "IPNI's encrypted endpoints need a cluster made with --format ipni. "+
			"For this one, use `hushdex find`, the Go client, or `hushdex gateway` on your own machine.")
	}
	x := s.newExchange(r.asker, 1, lookup.Held{}, &visitor{visit: func(a lookup.Answer) {
		switch {
		case a.Status != lookup.OK:
			out = refusal(a.Status)
			return
		case len(a.Entries) == 0:
			out = notStored
			return
		case a.Entries[0].IsDenied():
			out = takenDown
			return
		}
		readable := true
		out = response{contentType: contentType, buffer: buffers.get(false)}
		out.body = encode(*out.buffer, func(yield func([]byte, envelope.Context) bool) {
			for _, e := range a.Entries {
				outside, err := envelope.Parse(e.Context)
				readable = err == nil
				if !readable || !yield(e.Value, outside) {
					return
				}
			}
		})
		if !readable {
			out = unreadable
		}
	}})
	defer x.close()
	x.batch.Queries[0] = q
	x.advance()
	return out
}
