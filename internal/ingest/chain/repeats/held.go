package repeats

import (
	"math/bits"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

const (
	// mostHeld is the bytes that all of a worker's Filters may hold. A key takes 18.
	mostHeld = 64 << 20
	// mostProbes is all but never reached by uniform keys. It bounds the cost of keys that were aimed at one place.
	mostProbes = 256
)

// heldKeys are those that a context had at a stamp, in memory. An advertisement of a million
// hashes takes dozens of steps, and each would otherwise read the context's whole file.
type heldKeys struct {
	context Context
	stamp   wire.Token
	// end is where the file's records up to stamp end.
	end int64
	// table is a hash table with linear probing, in which the zero key marks a free place.
	// Places rise with keys, so a sorted run walks it in order. A key that it lacks only goes on to the nodes.
	table []index.Key
}

// tableSize is the size of a table for so many keys, which fill two thirds of it.
func tableSize(keys int64) int64 { return keys + keys/2 + mostProbes }

// place returns where key is or belongs, or nil if there is no room for it.
func (h *heldKeys) place(key index.Key) *index.Key {
	first, _ := bits.Mul64(key.Head(), uint64(len(h.table)-mostProbes))
	places := h.table[first:][:mostProbes]
	for i := range places {
		if at := &places[i]; *at == (index.Key{}) || *at == key {
			return at
		}
	}
	return nil
}

func (h *heldKeys) add(keys []byte) {
	for ; len(keys) > 0; keys = keys[index.KeySize:] {
		if at := h.place(index.Key(keys)); at != nil {
			*at = index.Key(keys)
		}
	}
}

// others returns the entries of run whose keys it lacks, in the run's own memory.
func (h *heldKeys) others(run index.Run) []byte {
	kept := run.Data[:0]
	for i := range run.Len() {
		if at := h.place(run.Key(i)); at == nil || *at == (index.Key{}) {
			kept = append(kept, run.Entry(i)...)
		}
	}
	return kept
}

// hold reads the keys that a context had at stamp into f.held. It leaves that nil if the worker has no room for them.
func (f *Filter) hold(context Context, stamp wire.Token, most int64) error {
	f.Release()
	file, size, err := f.files.open(context, most)
	if err != nil {
		return err
	}
	defer file.Close()
	places := tableSize(size / index.KeySize)
	if f.files.held.Add(places*index.KeySize) > mostHeld {
		f.files.held.Add(-places * index.KeySize)
		return nil
	}
	f.held = &heldKeys{context: context, stamp: stamp, table: make([]index.Key, places)}
	if f.held.end, err = readRecords(file, stamp, f.held.add); err != nil {
		f.Release()
	}
	return err
}

// holds reports whether f.held has the keys of a context at stamp.
func (f *Filter) holds(context Context, stamp wire.Token) bool {
	return f.held != nil && f.held.context == context && f.held.stamp == stamp
}

// Release frees the keys that f holds in memory. It must follow the last Step.
func (f *Filter) Release() {
	if f.held != nil {
		f.files.held.Add(-int64(len(f.held.table)) * index.KeySize)
		f.held = nil
	}
}
