package synth

import (
	"crypto/sha256"
	"encoding/base64"
	"encoding/binary"
	"math/bits"

	"github.com/ipfs/go-cid"
	"github.com/ipld/go-ipld-prime"
	"github.com/ipld/go-ipld-prime/codec/dagcbor"
	"github.com/ipld/go-ipld-prime/codec/dagjson"
	cidlink "github.com/ipld/go-ipld-prime/linking/cid"
	"github.com/ipni/go-libipni/ingest/schema"
	"github.com/multiformats/go-multihash"
)

// chunkSize is how many hashes real providers put in a chunk.
const chunkSize = 16384

// httpMetadata names the protocol transport-ipfs-gateway-http.
var httpMetadata = []byte{0xa0, 0x12, 0}

// codec returns the codec of all of p's blocks.
func (p *Provider) codec() uint64 {
	if p.Number%2 == 0 {
		return cid.DagJSON
	}
	return cid.DagCBOR
}

func (p *Provider) cidOf(block []byte) cid.Cid {
	digest := sha256.Sum256(block)
	return cid.NewCidV1(p.codec(), must(multihash.Encode(digest[:], multihash.SHA2_256)))
}

// encode signs and encodes a. Either link may be undefined.
func (a *Ad) encode(previous, entries cid.Cid) []byte {
	p := a.Provider
	ad := schema.Advertisement{Provider: p.ID.String(), Entries: schema.NoEntries, Metadata: a.Metadata, IsRm: a.Removes()}
	ad.Addresses = p.Addresses[a.addresses].Addrs
	if a.Context != nil {
		ad.ContextID = a.Context.ID
	}
	if previous.Defined() {
		ad.PreviousID = cidlink.Link{Cid: previous}
	}
	if entries.Defined() {
		ad.Entries = cidlink.Link{Cid: entries}
	}
	if a.extended != nil {
		ad.ExtendedProvider = &schema.ExtendedProvider{Providers: []schema.Provider{{ID: ad.Provider, Addresses: a.extended, Metadata: httpMetadata}}}
	}
	if err := ad.SignWithExtendedProviders(p.key, nil); err != nil {
		panic(err)
	}
	encoder := dagjson.Encode
	if p.codec() == cid.DagCBOR {
		encoder = dagcbor.Encode
	}
	return must(ipld.Encode(must(ad.ToNode()), encoder))
}

// A chunk is what it takes to make one entry chunk again.
type chunk struct {
	ad    *Ad
	index uint64
	next  cid.Cid
}

func (a *Ad) chunks() uint64 { return (a.Entries.Len() + chunkSize - 1) / chunkSize }

// A shuffle maps i to (step*i + offset) mod n, which permutes the numbers below n.
type shuffle struct{ n, step, offset uint64 }

func newShuffle(n, seed uint64) shuffle {
	s := shuffle{n, mix(seed+1) % n, mix(seed+2) % n}
	for gcd(s.step, n) != 1 {
		s.step++
	}
	return s
}

func (s shuffle) at(i uint64) uint64 {
	hi, lo := bits.Mul64(s.step, i)
	return (bits.Rem64(hi, lo, s.n) + s.offset) % s.n
}

func gcd(a, b uint64) uint64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

// appendChunk appends the same bytes as go-ipld-prime's encoders, without building a tree.
func (w *World) appendChunk(dst []byte, c chunk) []byte {
	entries := c.ad.Entries
	order := newShuffle(entries.Len(), c.ad.shuffle)
	first := c.index * chunkSize
	end := min(first+chunkSize, order.n)

	if c.ad.Provider.codec() == cid.DagCBOR {
		if c.next.Defined() { // a map of two, and a link: tag 42 on a zero byte and the CID
			dst = append(dst, "\xa2\x64Next\xd8\x2a\x58"...)
			dst = append(append(dst, byte(1+c.next.ByteLen()), 0), c.next.KeyString()...)
		} else {
			dst = append(dst, 0xa1)
		}
		dst = appendArrayHead(append(dst, "\x67Entries"...), uint16(end-first))
		for i := first; i < end; i++ {
			dst = w.AppendMultihash(append(dst, 0x58, MultihashSize), entries.At(order.at(i)))
		}
		return dst
	}

	dst = append(dst, `{"Entries":[`...)
	var hash [MultihashSize]byte
	for i := first; i < end; i++ {
		dst = append(dst, `{"/":{"bytes":"`...)
		dst = base64.RawStdEncoding.AppendEncode(dst, w.AppendMultihash(hash[:0], entries.At(order.at(i))))
		dst = append(dst, `"}},`...)
	}
	dst[len(dst)-1] = ']'
	if c.next.Defined() {
		dst = append(dst, `,"Next":{"/":"`+c.next.String()+`"}`...)
	}
	return append(dst, '}')
}

// appendArrayHead appends CBOR's shortest head for an array of n items.
func appendArrayHead(dst []byte, n uint16) []byte {
	switch {
	case n < 24:
		return append(dst, 0x80|byte(n))
	case n < 256:
		return append(dst, 0x98, byte(n))
	}
	return binary.BigEndian.AppendUint16(append(dst, 0x99), n)
}
