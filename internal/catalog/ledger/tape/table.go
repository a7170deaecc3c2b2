package tape

import (
	"bytes"
	"maps"
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// A watchedTable is a table.Writer in memory, which knows what has changed in it. No value is empty.
type watchedTable struct {
	rows table.Rows
	keys []string // sorted
	// before has the earlier value of each key that was written since takeChanges.
	before map[string][]byte
}

func newWatchedTable(rows table.Rows) *watchedTable {
	t := &watchedTable{rows: table.Rows{}, keys: slices.Sorted(maps.Keys(rows)), before: map[string][]byte{}}
	maps.Copy(t.rows, rows)
	return t
}

func (t *watchedTable) Get(key []byte) ([]byte, bool) { return t.rows.Get(key) }

// Scan sees the table as it was at the call, as Pebble's iterators do.
func (t *watchedTable) Scan(first, end []byte, visit func(key, value []byte) bool) {
	keys := t.between(first, end)
	values := make([][]byte, len(keys))
	for i, key := range keys {
		values[i] = t.rows[key]
	}
	for i, key := range keys {
		if !visit([]byte(key), values[i]) {
			return
		}
	}
}

func (t *watchedTable) between(first, end []byte) []string {
	from, _ := slices.BinarySearch(t.keys, string(first))
	to, _ := slices.BinarySearch(t.keys, string(end))
	return slices.Clone(t.keys[from:max(from, to)])
}

func (t *watchedTable) Set(key, value []byte) {
	if i, found := t.touch(string(key)); !found {
		t.keys = slices.Insert(t.keys, i, string(key))
	}
	t.rows[string(key)] = bytes.Clone(value)
}

func (t *watchedTable) Delete(key []byte) {
	if i, found := t.touch(string(key)); found {
		t.keys = slices.Delete(t.keys, i, i+1)
	}
	delete(t.rows, string(key))
}

func (t *watchedTable) DeleteRange(first, end []byte) {
	for _, key := range t.between(first, end) {
		t.Delete([]byte(key))
	}
}

// touch notes that a key is about to be written, and returns its place.
func (t *watchedTable) touch(key string) (int, bool) {
	if _, noted := t.before[key]; !noted {
		t.before[key] = t.rows[key]
	}
	return slices.BinarySearch(t.keys, key)
}

// takeChanges encodes the net effect of the writes since its last call, so their order and number do not count.
func (t *watchedTable) takeChanges() (changes []byte) {
	for _, key := range slices.Sorted(maps.Keys(t.before)) {
		if value := t.rows[key]; !bytes.Equal(value, t.before[key]) {
			changes = codec.AppendBytes(codec.AppendBytes(changes, key), value)
		}
	}
	clear(t.before)
	return changes
}
