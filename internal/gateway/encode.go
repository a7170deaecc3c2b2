package gateway

import (
	"encoding/base64"
	"encoding/json"

	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/client"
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
	dst = appendString(append(dst, `{"Schema":"peer","ID":`...), p.id.String())
	dst = appendArray(append(dst, `,"Addrs":`...), p.addrs, appendString)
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
	dst = appendString(append(dst, `,"Provider":{"ID":`...), r.Provider.String())
	dst = appendArray(append(dst, `,"Addrs":`...), r.Addrs, appendString)
	return append(dst, "}}"...)
}

func appendLines[T any](dst []byte, items []T, appendItem func([]byte, T) []byte) []byte {
	for _, item := range items {
		dst = append(appendItem(dst, item), '\n')
	}
	return dst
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
