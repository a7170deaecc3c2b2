package rows

import (
	"bytes"
	"sync"

	"github.com/hushdex/hushdex/internal/catalog/table"
)

// writes are those of one step, in order. Their arguments share one buffer, which the next step uses again.
type writes struct {
	all  []write
	data []byte
	// gone has the ranges of DeleteGone.
	gone [][2][]byte
}

// A write has two arguments, which end at these places in the buffer.
type write struct {
	kind          writeKind
	first, second int
}

type writeKind uint8

const (
	setRow writeKind = iota
	deleteRow
	deleteRows
)

var spareWrites = sync.Pool{New: func() any { return new(writes) }}

func (w *writes) add(kind writeKind, first, second []byte) {
	w.data = append(append(w.data, first...), second...)
	w.all = append(w.all, write{kind, len(w.data) - len(second), len(w.data)})
}

// flush makes the writes, and gives up w.
func (w *writes) flush(t table.Writer) {
	for _, r := range w.gone {
		t.DeleteRange(r[0], r[1])
	}
	start := 0
	for _, next := range w.all {
		first, second := w.data[start:next.first:next.first], w.data[next.first:next.second:next.second]
		switch start = next.second; next.kind {
		case setRow:
			t.Set(first, second)
		case deleteRow:
			t.Delete(first)
		case deleteRows:
			deleteRange(t, first, second)
		}
	}
	*w = writes{all: w.all[:0], data: w.data[:0]}
	spareWrites.Put(w)
}

// fewRows are deleted one by one. After each range deletion, Pebble goes through all that it has not flushed yet.
const fewRows = 64

func deleteRange(t table.Writer, first, end []byte) {
	var keys [][]byte
	t.Scan(first, end, func(k, _ []byte) bool {
		keys = append(keys, bytes.Clone(k))
		return len(keys) <= fewRows
	})
	if len(keys) > fewRows {
		t.DeleteRange(first, end)
		return
	}
	for _, k := range keys {
		t.Delete(k)
	}
}
