// Package envelope is the outside of a context's sealed record: the parts that
// can be told apart without a key. A node needs them for the stock IPNI answers.
package envelope

import (
	"bytes"

	"github.com/hushdex/hushdex/internal/platform/codec"
)

// NonceSize is the size of every nonce.
const NonceSize = 12

// Version is the first byte of every sealed record, a provider's too.
const Version = 1

// MisleadsStock is put before the Metadata of a context for which IPNI's own reader would list wrong providers. No real one starts with such a nonce.
const MisleadsStock = "\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00"

// A Context is a context's sealed record, taken apart.
type Context struct {
	// EntryNonce is the nonce of all the context's entries. In format ipni, this
	// followed by an entry's value is the stock EncryptedValueKey.
	EntryNonce []byte
	// Metadata is the stock EncryptedMetadata in format ipni, and otherwise empty.
	Metadata []byte
	// Box is the record proper. Its tag covers the other fields too.
	Box []byte
}

// StockMetadata returns Metadata without MisleadsStock, and whether it had that.
func (c Context) StockMetadata() (_ []byte, misleads bool) {
	return bytes.CutPrefix(c.Metadata, []byte(MisleadsStock))
}

// Append encodes c.
func (c Context) Append(dst []byte) []byte {
	dst = append(append(dst, Version), c.EntryNonce...)
	return append(codec.AppendBytes(dst, c.Metadata), c.Box...)
}

// Parse takes a context's sealed record apart. The result aliases it.
func Parse(sealed []byte) (Context, error) {
	r := codec.NewReader(sealed)
	if r.Uint64() != Version {
		r.Fail()
	}
	c := Context{r.Fixed(NonceSize), r.Bytes(), r.Rest()}
	return c, r.Err()
}

// AppendHead appends a record that has only the entry nonce of a sealed one, and any MisleadsStock. If that does not parse, neither does the result.
func AppendHead(dst, sealed []byte) []byte {
	c, err := Parse(sealed)
	if err != nil {
		return append(dst, Version)
	}
	head := Context{EntryNonce: c.EntryNonce}
	if _, misleads := c.StockMetadata(); misleads {
		head.Metadata = []byte(MisleadsStock)
	}
	return head.Append(dst)
}
