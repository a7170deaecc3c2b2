package seal

import (
	"errors"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/index/envelope"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// ErrBroken reports sealed bytes that were damaged or forged. Keys are long
// enough that an entry whose key matches always opens, so it is never skipped.
var ErrBroken = errors.New("a sealed entry or record does not open")

// A ContextSecret opens a context's record.
type ContextSecret []byte

// A ProviderSecret opens a provider's record.
type ProviderSecret []byte

// OpenValue appends to dst the secret in an entry's value. A compact value
// has no tag of its own: it is sound if its secret opens the context's record.
func OpenValue(dst ContextSecret, format index.Format, h ContentHash, value, sealedContext []byte) (ContextSecret, error) {
	outside, err := envelope.Parse(sealedContext)
	switch {
	case err != nil:
	case format == index.IPNI:
		dst, err = cipherFor(h).Open(dst, outside.EntryNonce, value, nil)
		if err == nil {
			return dst, nil
		}
	case len(value) == secretSize:
		return appendMasked(dst, h, outside.EntryNonce, value), nil
	}
	return nil, ErrBroken
}

// Open opens a context's record. The results share no memory with it.
func (s ContextSecret) Open(sealed []byte) (Context, ProviderSecret, error) {
	outside, err := envelope.Parse(sealed)
	if err != nil {
		return Context{}, nil, ErrBroken
	}
	r := openBox(s, sealed, len(sealed)-len(outside.Box))
	secret, c := r.Fixed(secretSize), readContext(r)
	if r.Close() != nil {
		return Context{}, nil, ErrBroken
	}
	return c, secret, nil
}

// Open opens a provider's record. The result shares no memory with it.
func (s ProviderSecret) Open(sealed []byte) (Provider, error) {
	r := openBox(s, sealed, 1)
	p := readProvider(r)
	if r.Close() != nil {
		return Provider{}, ErrBroken
	}
	return p, nil
}

// openBox returns a reader of the plaintext, or an empty one, on which every read fails.
func openBox(secret, sealed []byte, headerSize int) *codec.Reader {
	var plaintext []byte
	if body := headerSize + envelope.NonceSize; body <= len(sealed) {
		plaintext, _ = cipherFor(secret).Open(nil, sealed[headerSize:body], sealed[body:], sealed[:headerSize])
	}
	return codec.NewReader(plaintext)
}
