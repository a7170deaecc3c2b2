package gateway

import (
	"hash/maphash"
	"sync/atomic"
)

// A memo remembers the results of a slow, pure function. A key has one place, and takes it from any other.
type memo[K comparable, V any] [8192]atomic.Pointer[remembered[K, V]]

type remembered[K comparable, V any] struct {
	key   K
	value V
}

var memoSeed = maphash.MakeSeed()

func (m *memo[K, V]) get(key K, compute func(K) V) *V {
	place := &m[maphash.Comparable(memoSeed, key)%uint64(len(m))]
	r := place.Load()
	if r == nil || r.key != key {
		r = &remembered[K, V]{key, compute(key)}
		place.Store(r)
	}
	return &r.value
}
