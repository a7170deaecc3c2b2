package ledgertest

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hushdex/hushdex/internal/catalog/ledger/tape"
	"github.com/hushdex/hushdex/internal/catalog/table"
)

// memTable is a table.Writer on a Pebble that is in memory, and so cannot fail.
type memTable struct {
	db *pebble.DB
	// writes counts the calls that change it.
	writes int
	// rangeDeletions counts those of DeleteRange.
	rangeDeletions int
	// read counts the bytes that it has given, and found the rows that Get has.
	read, found int
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

func (t *memTable) Get(key []byte) ([]byte, bool) {
	value, closer, err := t.db.Get(key)
	if err != nil {
		return nil, false
	}
	defer closer.Close()
	t.read += len(value)
	t.found++
	return bytes.Clone(value), true
}

func (t *memTable) Scan(first, end []byte, visit func(key, value []byte) bool) {
	it, err := t.db.NewIter(&pebble.IterOptions{LowerBound: first, UpperBound: end})
	must(err)
	for ok := it.First(); ok && visit(it.Key(), it.Value()); {
		t.read += len(it.Key()) + len(it.Value())
		ok = it.Next()
	}
	must(it.Close())
}

func (t *memTable) Set(key, value []byte) { t.wrote(t.db.Set(key, value, pebble.NoSync)) }
func (t *memTable) Delete(key []byte)     { t.wrote(t.db.Delete(key, pebble.NoSync)) }
func (t *memTable) DeleteRange(first, end []byte) {
	if t.rangeDeletions++; bytes.Compare(first, end) < 0 {
		t.wrote(t.db.DeleteRange(first, end, pebble.NoSync))
	}
}

func (t *memTable) wrote(err error) {
	must(err)
	t.writes++
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}

// Edit changes the table as a restore does.
func (c *Catalog) Edit(edit func(table.Writer)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	edit(&c.table)
	c.ledger.Note(&c.table, tape.Event{Kind: tape.Load, Rows: tape.RowsOf(&c.table)})
}
