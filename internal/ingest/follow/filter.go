package follow

import (
	"encoding/hex"
	"math/bits"
	"os"
	"path/filepath"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ingest/ledger"
)

// filtering turns on an experiment: the worker drops the entries that it has sent before.
var filtering = os.Getenv("HUSHDEX_REPEATS") == "worker"

// A filter keeps the keys sent for each context in a file, and those of one context in
// memory. It is exact only while no other publisher or order removes its contexts.
type filter struct {
	dir     string
	context contextKey
	// keys is an open-addressed set, in which the zero key marks a free place.
	keys []index.Key
	n    int
}

func (f *filter) path(c contextKey) string { return filepath.Join(f.dir, hex.EncodeToString(c[:])) }

// forget drops everything, because a step that was filtered may not have committed.
func (f *filter) forget() {
	f.keys = nil
	_ = os.RemoveAll(f.dir)
}

func (f *filter) add(key index.Key) bool {
	i := int(key.Head() >> (65 - bits.Len(uint(len(f.keys)))))
	for ; f.keys[i] != (index.Key{}); i = (i + 1) & (len(f.keys) - 1) {
		if f.keys[i] == key {
			return false
		}
	}
	f.keys[i] = key
	f.n++
	return true
}

func (f *filter) grow(more int) {
	if old := f.keys; 2*(f.n+more) >= len(old) {
		f.keys, f.n = make([]index.Key, 1<<bits.Len(uint(2*(f.n+more)))), 0
		for _, key := range old {
			if key != (index.Key{}) {
				f.add(key)
			}
		}
	}
}

// sift takes the repeats out of a step's runs. Steps come in order.
func (f *filter) sift(ops []ledger.Op, runs []index.Run) {
	sifted := make([]bool, len(runs))
	for _, op := range ops {
		switch c := keyOf(&op.Ad); {
		case op.Action == ledger.Apply && op.Ad.Remove:
			f.keys = nil
			_ = os.Remove(f.path(c))
		case op.Run > 0 && !sifted[op.Run-1]:
			sifted[op.Run-1] = true
			f.siftRun(c, &runs[op.Run-1])
		}
	}
}

func (f *filter) siftRun(c contextKey, run *index.Run) {
	if f.keys == nil || f.context != c {
		known, _ := os.ReadFile(f.path(c)) // what is forgotten is sent again
		f.context, f.keys, f.n = c, nil, 0
		f.grow(len(known) / index.KeySize)
		for key := range slices.Chunk(known[:len(known)-len(known)%index.KeySize], index.KeySize) {
			f.add(index.Key(key))
		}
	}
	f.grow(run.Len())
	var fresh []byte
	kept := run.Data[:0]
	for entry := range slices.Chunk(run.Data, run.Stride()) {
		if f.add(index.Key(entry)) {
			fresh, kept = append(fresh, entry[:index.KeySize]...), append(kept, entry...)
		}
	}
	if run.Data = kept; len(fresh) > 0 && os.MkdirAll(f.dir, 0o700) == nil {
		if file, err := os.OpenFile(f.path(c), os.O_APPEND|os.O_CREATE|os.O_WRONLY, 0o600); err == nil {
			_, _ = file.Write(fresh)
			_ = file.Close()
		}
	}
}
