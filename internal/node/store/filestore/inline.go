package filestore

import (
	"encoding/binary"

	"github.com/hushdex/hushdex/internal/index"
)

// An inline is the copy of a small context's record that follows an entry's value:
//
//	size of the sealed record (2) | provider (4) | kind (1) | sealed record
//
// The kind is the class, plus aliasKind if the entry stands for the context's alias and not for content.
// A copy counts only while the store has no record of its generation, and may be stale while it has one.
type inline []byte

const (
	inlineHeader = 7
	aliasKind    = 0x80
)

func appendInline(dst []byte, record *index.Context, alias bool) []byte {
	dst = binary.BigEndian.AppendUint16(dst, uint16(len(record.Sealed)))
	dst = binary.BigEndian.AppendUint32(dst, uint32(record.Provider))
	kind := byte(record.Class)
	if alias {
		kind |= aliasKind
	}
	return append(append(dst, kind), record.Sealed...)
}

// inlineSize returns the size of the copy whose header starts b.
func inlineSize(b []byte) int { return inlineHeader + int(binary.BigEndian.Uint16(b)) }

// inlineAt returns the copy that starts b.
func inlineAt(b []byte) inline { return b[:inlineSize(b):inlineSize(b)] }

func (c inline) provider() index.ProviderNumber {
	return index.ProviderNumber(binary.BigEndian.Uint32(c[2:]))
}
func (c inline) class() index.Class { return index.Class(c[6] &^ aliasKind) }
func (c inline) isAlias() bool      { return c[6]&aliasKind != 0 }
func (c inline) sealed() []byte     { return c[inlineHeader:] }

// inlineIsLive reports whether a generation that has no record is live, given the provider in one of its copies.
func (s *summary) inlineIsLive(g index.Generation, n index.ProviderNumber) bool {
	return s.small.has(g) && s.providers.get(n) != nil
}

// mayBeLive errs only for the small contexts of a removed provider.
func (s *summary) mayBeLive(g index.Generation) bool {
	return s.small.has(g) || s.contexts.get(g) != nil
}
