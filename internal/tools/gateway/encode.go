package gateway

import (
	"encoding/base64"
	"encoding/json"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/platform/yield"
)

// An encoder writes an answer as JSON or NDJSON.
type encoder struct {
	out []byte
	// spill, unless it is nil, takes out whenever that is a part's worth. It returns false if no more is wanted.
	spill func(part []byte) bool
}

// peers writes a Delegated Routing answer. It holds every provider,
// although the specification advises at most 100 in JSON.
func (e *encoder) peers(contentType string, peers []peerRecord) {
	if contentType == jsonType {
		e.out = append(e.out, `{"Providers":[`...)
	}
	encodeList(e, contentType, peers, appendPeer, "]}\n")
}

// results writes an IPNI answer.
func (e *encoder) results(contentType string, hash multihash.Multihash, records []*client.Record) {
	if contentType == jsonType {
		e.out = append(appendBytes(append(e.out, `{"MultihashResults":[{"Multihash":`...), hash), `,"ProviderResults":[`...)
	}
	encodeList(e, contentType, records, appendResult, "]}]}\n")
}

// encodeList writes items as lines, or else as the rest of a JSON array and then its ending.
func encodeList[T any](e *encoder, contentType string, items []T, appendItem func([]byte, T) []byte, ending string) {
	lines := contentType == ndjsonType
	for i, item := range items {
		if e.out = appendItem(e.out, item); lines {
			e.out = append(e.out, '\n')
		} else if i < len(items)-1 {
			e.out = append(e.out, ',')
		}
		if e.spill != nil && len(e.out) >= partSize {
			wanted := e.spill(e.out)
			if e.out = e.out[:0]; !wanted {
				return
			}
			yield.ToNetwork()
		}
	}
	if !lines {
		e.out = append(e.out, ending...)
	}
}

func appendPeer(dst []byte, p peerRecord) []byte {
	dst = appendID(append(dst, `{"Schema":"peer","ID":`...), p.id)
	dst = appendArray(append(dst, `,"Addrs":`...), p.addrs, func(dst []byte, a *addr) []byte { return appendString(dst, a.text) })
	dst = appendArray(append(dst, `,"Protocols":`...), p.protocols, appendString)
	return append(dst, '}')
}

func appendResult(dst []byte, r *client.Record) []byte {
	dst = appendBytes(append(dst, `{"ContextID":`...), r.ContextID)
	dst = appendBytes(append(dst, `,"Metadata":`...), r.Metadata)
	dst = appendID(append(dst, `,"Provider":{"ID":`...), r.Provider)
	dst = appendArray(append(dst, `,"Addrs":`...), r.Addrs, appendString)
	return append(dst, "}}"...)
}

func appendArray[T any](dst []byte, items []T, appendItem func([]byte, T) []byte) []byte {
	dst = append(dst, '[')
	for i, item := range items {
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = appendItem(dst, item)
	}
	return append(dst, ']')
}

// quotedIDs remembers peer IDs in base58, which is slow to compute.
var quotedIDs memo[peer.ID, string]

func appendID(dst []byte, id peer.ID) []byte {
	return append(dst, *quotedIDs.get(id, func(id peer.ID) string { return `"` + id.String() + `"` })...)
}

func appendBytes(dst, b []byte) []byte {
	return append(base64.StdEncoding.AppendEncode(append(dst, '"'), b), '"')
}

func appendString(dst []byte, s string) []byte {
	for _, b := range []byte(s) {
		if b < ' ' || b > '~' || b == '"' || b == '\\' {
			quoted, _ := json.Marshal(s) // a string always encodes
			return append(dst, quoted...)
		}
	}
	return append(append(append(dst, '"'), s...), '"')
}
