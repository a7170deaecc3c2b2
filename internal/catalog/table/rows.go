package table

import (
	"bytes"
	"maps"
	"slices"
)

// Rows is a small part of a table, in memory.
type Rows map[string][]byte

// Get implements Reader.
func (r Rows) Get(key []byte) ([]byte, bool) {
	value, found := r[string(key)]
	return bytes.Clone(value), found
}

// Scan implements Reader.
func (r Rows) Scan(first, end []byte, visit func(key, value []byte) bool) {
	for _, key := range slices.Sorted(maps.Keys(r)) {
		if key >= string(first) && key < string(end) && !visit([]byte(key), r[key]) {
			return
		}
	}
}
