package gateway

import (
	"encoding/base64"
	"encoding/json"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/platform/yield"
)

// appendPeers appends a Delegated Routing answer. It holds every provider,
// although the specification advises at most 100 in JSON.
func appendPeers(dst []byte, contentType string, peers []peerRecord) []byte {
	if contentType == ndjsonType {
		return appendLines(dst, peers, appendPeer)
	}
	return append(appendArray(append(dst, `{"Providers":`...), peers, appendPeer), "}\n"...)
}

func appendPeer(dst []byte, p peerRecord) []byte {
	dst = appendID(append(dst, `{"Schema":"peer","ID":`...), p.id)
	dst = appendArray(append(dst, `,"Addrs":`...), p.addrs, func(dst []byte, a *addr) []byte { return appendString(dst, a.text) })
	dst = appendArray(append(dst, `,"Protocols":`...), p.protocols, appendString)
	return append(dst, '}')
}

// appendResults appends an IPNI answer.
func appendResults(dst []byte, contentType string, hash multihash.Multihash, records []client.Record) []byte {
	if contentType == ndjsonType {
		return appendLines(dst, records, appendResult)
	}
	dst = appendBytes(append(dst, `{"MultihashResults":[{"Multihash":`...), hash)
	dst = appendArray(append(dst, `,"ProviderResults":`...), records, appendResult)
	return append(dst, "}]}\n"...)
}

func appendResult(dst []byte, r client.Record) []byte {
	dst = appendBytes(append(dst, `{"ContextID":`...), r.ContextID)
	dst = appendBytes(append(dst, `,"Metadata":`...), r.Metadata)
	dst = appendID(append(dst, `,"Provider":{"ID":`...), r.Provider)
	dst = appendArray(append(dst, `,"Addrs":`...), r.Addrs, appendString)
	return append(dst, "}}"...)
}

func appendLines[T any](dst []byte, items []T, appendItem func([]byte, T) []byte) []byte {
	var done yield.Counter
	for _, item := range items {
		done.Add(1)
		dst = append(appendItem(dst, item), '\n')
	}
	return dst
}

func appendArray[T any](dst []byte, items []T, appendItem func([]byte, T) []byte) []byte {
	dst = append(dst, '[')
	var done yield.Counter
	for i, item := range items {
		done.Add(1)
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
