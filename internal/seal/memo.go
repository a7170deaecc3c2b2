package seal

import (
	"bytes"
	"crypto/subtle"
	"encoding/binary"
	"slices"
	"sync/atomic"
)

const (
	memoPlaces = 1 << 13
	// maxRemembered bounds the sealed size of one remembered record, and so a memo's memory.
	maxRemembered = 2 << 10
)

// A Memo remembers what some sealed records opened to. Only identical
// sealed bytes and secret make a hit, so what it returns is never stale.
//
// Most of a million contexts come by once. So a record is remembered only when it comes again, and
// until then costs one look at its place, and pushes out no popular one.
type Memo[T any] [memoPlaces]struct {
	// kept is the fingerprint of the record remembered, and seen that of the last other one.
	kept, seen atomic.Uint32
	record     atomic.Pointer[remembered[T]]
}

type remembered[T any] struct {
	sealed, secret []byte
	value          T
}

// Open returns what open does for a record and its secret. It is safe for concurrent use, and the result may be shared.
func (m *Memo[T]) Open(sealed, secret []byte, open func() (T, error)) (T, error) {
	var tagEnd [8]byte // which is as good as random
	copy(tagEnd[:], sealed[max(len(sealed)-len(tagEnd), 0):])
	place, fingerprint := &m[binary.LittleEndian.Uint32(tagEnd[:])%memoPlaces], binary.LittleEndian.Uint32(tagEnd[4:])
	if place.kept.Load() == fingerprint {
		if known := place.record.Load(); known != nil && bytes.Equal(known.sealed, sealed) && subtle.ConstantTimeCompare(known.secret, secret) == 1 {
			return known.value, nil
		}
	}
	value, err := open()
	if err == nil && len(sealed) <= maxRemembered && place.seen.Swap(fingerprint) == fingerprint {
		both := slices.Concat(sealed, secret)
		place.record.Store(&remembered[T]{both[:len(sealed)], both[len(sealed):], value})
		place.kept.Store(fingerprint)
	}
	return value, err
}
