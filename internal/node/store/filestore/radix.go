package filestore

import (
	"iter"
	"math/bits"
	"slices"
)

const radixBits = 6

// A radix maps small integers to values. A copy is a snapshot: a change copies
// the nodes on its path, so it costs the same however large the map is. Leaves are
// dense arrays, which the collector need not scan if V has no pointers.
type radix[K ~uint32 | ~uint64, V any] struct {
	root  radixNode[V]
	shift uint // of the key's bits that index the root
	len   int
}

// An edit is a series of changes between snapshots. It changes its own nodes in place.
type edit struct{ _ byte }

type radixNode[V any] struct {
	present  uint64 // which of the 64 places are in children or values
	values   []V
	children []radixNode[V] // not pointers, which would be one more miss in the processor's cache for each level
	owner    *edit
}

func (n *radixNode[V]) place(k uint64, shift uint) (bit uint64, i int) {
	bit = 1 << (k >> (shift & 63) % (1 << radixBits))
	return bit, bits.OnesCount64(n.present & (bit - 1))
}

// get returns k's value, which must not be changed, or nil.
func (t *radix[K, V]) get(k K) *V {
	if uint64(k)>>(t.shift&63)>>radixBits != 0 {
		return nil
	}
	for n, shift := &t.root, t.shift; ; shift -= radixBits {
		bit, i := n.place(uint64(k), shift)
		if n.present&bit == 0 {
			return nil
		}
		if shift == 0 {
			return &n.values[i]
		}
		n = &n.children[i]
	}
}

// nodeOf returns the node at a shift on the way to k, or nil if no key is under it.
func (t *radix[K, V]) nodeOf(k K, at uint) *radixNode[V] {
	if t.len == 0 || at > t.shift || uint64(k)>>t.shift>>radixBits != 0 {
		return nil
	}
	n := &t.root
	for shift := t.shift; shift > at; shift -= radixBits {
		bit, i := n.place(uint64(k), shift)
		if n.present&bit == 0 {
			return nil
		}
		n = &n.children[i]
	}
	return n
}

// getAll copies the values of up to a window of keys, and returns a bit for each key that has none. It
// descends a level at a time, in loops that do little else, so that their misses in the processor's cache overlap.
func (t *radix[K, V]) getAll(keys []K, values *[window]V) (missing uint64) {
	if t.len == 0 || len(keys) == 0 {
		return 1<<len(keys) - 1
	}
	// A key that is missing goes on down the first place of each node, which every node has.
	var nodes [window]*radixNode[V]
	for i, k := range keys {
		nodes[i] = &t.root
		if uint64(k)>>t.shift>>radixBits != 0 {
			missing |= 1 << i
		}
	}
	for shift := t.shift; shift > 0; shift -= radixBits {
		for i, k := range keys {
			n := nodes[i%window]
			bit, at := n.place(uint64(k), shift)
			if n.present&bit == 0 {
				missing, at = missing|1<<(i%window), 0
			}
			nodes[i%window] = &n.children[at]
		}
	}
	var present [window]uint64
	for i, n := range nodes[:len(keys)] {
		present[i] = n.present
	}
	var found [window]*V
	for i, k := range keys {
		bit := uint64(1) << (k % (1 << radixBits))
		at := bits.OnesCount64(present[i%window] & (bit - 1))
		if present[i%window]&bit == 0 {
			missing, at = missing|1<<(i%window), 0
		}
		found[i%window] = &nodes[i%window].values[at]
	}
	for i, v := range found[:len(keys)] {
		values[i] = *v
	}
	return missing
}

// own lets e change the slices of n, which is itself e's.
func (n *radixNode[V]) own(e *edit) {
	if n.owner != e {
		*n = radixNode[V]{n.present, slices.Clone(n.values), slices.Clone(n.children), e}
	}
}

func (t *radix[K, V]) set(e *edit, k K, v V) {
	for ; uint64(k)>>t.shift>>radixBits != 0; t.shift += radixBits {
		if t.len > 0 {
			t.root = radixNode[V]{present: 1, children: []radixNode[V]{t.root}, owner: e}
		}
	}
	n := &t.root
	n.own(e)
	for shift := t.shift; shift > 0; shift -= radixBits {
		bit, i := n.place(uint64(k), shift)
		if n.present&bit == 0 {
			n.present, n.children = n.present|bit, slices.Insert(n.children, i, radixNode[V]{})
		}
		n = &n.children[i]
		n.own(e)
	}
	if bit, i := n.place(uint64(k), 0); n.present&bit == 0 {
		n.present, n.values = n.present|bit, slices.Insert(n.values, i, v)
		t.len++
	} else {
		n.values[i] = v
	}
}

// delete reports whether k was present.
func (t *radix[K, V]) delete(e *edit, k K) bool {
	if t.get(k) == nil {
		return false
	}
	t.root.remove(e, uint64(k), t.shift)
	t.len--
	return true
}

// remove takes out a key that n has.
func (n *radixNode[V]) remove(e *edit, k uint64, shift uint) {
	n.own(e)
	bit, i := n.place(k, shift)
	if shift == 0 {
		n.values = slices.Delete(n.values, i, i+1)
	} else {
		if n.children[i].remove(e, k, shift-radixBits); n.children[i].present != 0 {
			return
		}
		n.children = slices.Delete(n.children, i, i+1)
	}
	n.present &^= bit
}

// from yields the keys from first on, in order.
func (t *radix[K, V]) from(first K) iter.Seq2[K, *V] {
	var walk func(n *radixNode[V], base uint64, shift uint, yield func(K, *V) bool) bool
	walk = func(n *radixNode[V], base uint64, shift uint, yield func(K, *V) bool) bool {
		for i, rest := 0, n.present; rest != 0; i, rest = i+1, rest&(rest-1) {
			k := base | uint64(bits.TrailingZeros64(rest))<<shift
			if k>>shift < uint64(first)>>shift {
				continue
			}
			if (shift == 0 && !yield(K(k), &n.values[i])) || (shift > 0 && !walk(&n.children[i], k, shift-radixBits, yield)) {
				return false
			}
		}
		return true
	}
	return func(yield func(K, *V) bool) {
		walk(&t.root, 0, t.shift, yield)
	}
}
