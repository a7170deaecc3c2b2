// Package seal is the only code that turns plaintext into sealed bytes and back.
//
// A content hash opens an entry's value, which is its context's secret. That
// opens the context's record, which holds the secret of the provider's record.
// Sealing is deterministic: the same plaintext always gives the same bytes.
package seal

import (
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"hash"
	"slices"
	"sync"
	"unicode/utf8"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/index/envelope"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

const (
	secretSize = 16
	tagSize    = 16
)

// A Sealer seals the entries and records of one cluster. It is cheap to make, and safe for concurrent use.
type Sealer struct {
	format index.Format
	secret [32]byte
}

// New returns the Sealer of a cluster, given its format and sealing secret.
func New(format index.Format, secret [32]byte) Sealer { return Sealer{format, secret} }

// Format returns that of the index.
func (s Sealer) Format() index.Format { return s.format }

// An EntrySealer seals the entries of one context. It is safe for concurrent use.
type EntrySealer struct {
	format index.Format
	nonce  []byte
	secret ContextSecret
}

// Entries returns the sealer of one context's entries. It fails if the two IDs are too long for a value.
func (s Sealer) Entries(provider peer.ID, contextID []byte) (EntrySealer, error) {
	e := s.entries(provider, contextID)
	if s.format == index.IPNI && len(e.secret)+tagSize > index.MaxValueSize {
		return EntrySealer{}, fmt.Errorf("provider ID and context ID take %d bytes, and the limit is %d",
			len(e.secret), index.MaxValueSize-tagSize)
	}
	return e, nil
}

func (s Sealer) entries(provider peer.ID, contextID []byte) EntrySealer {
	// An entry's key depends only on the content hash. A nonce that left the
	// provider out would repeat under one key whenever two share a context ID.
	e := EntrySealer{format: s.format, nonce: s.derive("entry nonce", []byte(provider), contextID)[:envelope.NonceSize]}
	if s.format == index.IPNI {
		e.secret = valueKey(provider, contextID)
	} else {
		e.secret = s.derive("context secret", []byte(provider), contextID)[:secretSize]
	}
	return e
}

// ValueSize returns the size of each of the context's values.
func (e EntrySealer) ValueSize() uint8 {
	if e.format == index.IPNI {
		return uint8(len(e.secret) + tagSize)
	}
	return secretSize
}

// Append appends the entry for h as an index.Run holds it: the key, then the
// value. In format compact it does not allocate.
func (e EntrySealer) Append(dst []byte, h ContentHash) []byte {
	key := h.Second().Key()
	dst = append(dst, key[:]...)
	if e.format == index.IPNI {
		return cipherFor(h).Seal(dst, e.nonce, e.secret, nil)
	}
	return appendMasked(dst, h, e.nonce, e.secret)
}

// Run returns the entries that Append would for each of hashes, in their order. It is faster.
func Run[H ~[]byte](e EntrySealer, hashes []H) index.Run {
	run := index.Run{ValueSize: e.ValueSize()}
	room := make([]byte, 0, len(hashes)*run.Stride())
	if e.format == index.IPNI {
		run.Data = appendEach(room, e, hashes)
	} else {
		run.Data = appendCompact(room, e, hashes)
	}
	return run
}

func appendEach[H ~[]byte](dst []byte, e EntrySealer, hashes []H) []byte {
	for _, h := range hashes {
		dst = e.Append(dst, ContentHash(h))
	}
	return dst
}

// Alias returns a context's index.Context.Alias: the metadata key in format ipni, and otherwise nil.
func (s Sealer) Alias(provider peer.ID, contextID []byte) []byte {
	if s.format != index.IPNI {
		return nil
	}
	alias := sha256.Sum256(valueKey(provider, contextID))
	return alias[:]
}

// Context returns the sealed record of one of a provider's contexts.
func (s Sealer) Context(provider peer.ID, c Context) []byte { return s.context(provider, c, "") }

// MisleadsStock reports whether IPNI's own reader would miss a context's extended providers. It looks for them by an ID in JSON, which holds only text.
func (s Sealer) MisleadsStock(c Context) bool {
	return s.format == index.IPNI && (len(c.Extended) > 0 || c.Override) && !utf8.Valid(c.ID)
}

// MarkedContext is Context for one that MisleadsStock, which nodes then know.
func (s Sealer) MarkedContext(provider peer.ID, c Context) []byte {
	return s.context(provider, c, envelope.MisleadsStock)
}

func (s Sealer) context(provider peer.ID, c Context, mark string) []byte {
	e := s.entries(provider, c.ID)
	outside := envelope.Context{EntryNonce: e.nonce}
	if s.format == index.IPNI {
		outside.Metadata = append([]byte(mark), s.appendBox(nil, e.secret, c.Metadata)...)
	}
	return s.appendBox(outside.Append(nil), e.secret, c.append(s.providerSecret(provider)))
}

// Provider returns a provider's sealed record.
func (s Sealer) Provider(p Provider) []byte {
	return s.appendBox([]byte{envelope.Version}, s.providerSecret(p.ID), p.append(nil))
}

// Salt returns a secret for the catalog's own hashes, which tells nothing about the sealing secret.
func (s Sealer) Salt() [16]byte { return [16]byte(s.derive("catalog salt")) }

func (s Sealer) providerSecret(provider peer.ID) ProviderSecret {
	return s.derive("provider secret", []byte(provider))[:secretSize]
}

// appendBox appends a nonce, the ciphertext and a tag that also covers header.
// The nonce repeats only when the secret, the header and the plaintext all do.
func (s Sealer) appendBox(header, secret, plaintext []byte) []byte {
	nonce := s.derive("record nonce", secret, header, plaintext)[:envelope.NonceSize]
	return cipherFor(secret).Seal(slices.Concat(header, nonce), nonce, plaintext, header)
}

// A keyedHash is an HMAC and its buffer. Making one costs more than using it.
type keyedHash struct {
	secret  [32]byte
	mac     hash.Hash
	message []byte
}

var keyedHashes = sync.Pool{New: func() any { return new(keyedHash) }}

// derive returns a keyed hash of a purpose and its inputs, each after its length.
func (s Sealer) derive(purpose string, inputs ...[]byte) []byte {
	h := keyedHashes.Get().(*keyedHash)
	defer keyedHashes.Put(h)
	if h.mac == nil || h.secret != s.secret {
		h.secret = s.secret
		h.mac = hmac.New(sha256.New, h.secret[:])
	}
	h.message = codec.AppendBytes(h.message[:0], purpose)
	for _, input := range inputs {
		h.message = codec.AppendBytes(h.message, input)
	}
	h.mac.Reset()
	h.mac.Write(h.message)
	return h.mac.Sum(nil)
}

// valueKey is IPNI's name for a context. A peer ID states its own length, so no two contexts share one.
func valueKey(provider peer.ID, contextID []byte) []byte {
	return append([]byte(provider), contextID...)
}
