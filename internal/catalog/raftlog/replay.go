package raftlog

import (
	"errors"
	"fmt"
	"io"
	"sort"

	"github.com/hushdex/hushdex/internal/catalog/table"
)

// CopyTable writes one state of the table, as a backup, to what begin returns for that state. Unlike ReadSnapshot
// it takes no turn on the loop, and keeps the table from being replaced or closed meanwhile. Any goroutine may call it.
func (m *Member) CopyTable(begin func(t table.Reader, applied uint64) (io.Writer, error)) (err error) {
	viewErr := m.tables.view(func(r *reader) {
		var w io.Writer
		if w, err = begin(r, r.applied().index); err == nil {
			err = WriteBackup(w, func(first []byte) (pairs, next []byte, err error) { return r.page(first, maxPageSize, nil) })
		}
	})
	return errors.Join(viewErr, err)
}

// TermAt returns the term of an applied entry, or 0 if it is from before terms were recorded. Any goroutine may call it.
func (m *Member) TermAt(index uint64) (term uint64, err error) {
	err = m.tables.view(func(r *reader) {
		starts := readTermStarts(r)
		if n := sort.Search(len(starts), func(i int) bool { return starts[i].index > index }); n > 0 {
			term = starts[n-1].term
		}
	})
	return term, err
}

// A Draft is a table that is being restored.
type Draft struct{ db *tableDB }

// errRehearsed keeps a batch from being committed.
var errRehearsed = errors.New("only a rehearsal")

// Rehearse returns the error of an edit, and discards its changes.
func (d Draft) Rehearse(edit func(table.Writer) error) error {
	err := d.db.update(func(w *tableWriter) {
		must(edit(w))
		must(errRehearsed)
	})
	if errors.Is(err, errRehearsed) {
		return nil
	}
	return err
}

// Replay calls apply for those of some consecutive entries that the table lacks, and records them as a member would.
func (d Draft) Replay(entries []Entry, apply func(Entry, table.Writer) error) error {
	return d.db.update(func(w *tableWriter) {
		applied := w.applied()
		for _, e := range entries {
			id := entryID{e.Term, e.Index}
			switch {
			case e.Index < applied.index || id == applied:
				continue
			case e.Index != applied.index+1 || e.Term < applied.term:
				must(fmt.Errorf("entry %d of term %d does not fit a table that ends at entry %d of term %d", e.Index, e.Term, applied.index, applied.term))
			case e.Term != applied.term:
				writeTermStart(w, id)
			}
			must(apply(e, w))
			applied = id
		}
		w.Set(appliedKey, applied.append([]byte{tableVersion}))
	})
}

// Edit changes the table.
func (d Draft) Edit(edit func(table.Writer) error) error {
	return d.db.update(func(w *tableWriter) { must(edit(w)) })
}

// Extend is Replay for one new entry, in the table's last term.
func (d Draft) Extend(data []byte, apply func(Entry, table.Writer) error) error {
	var last entryID
	if err := d.db.update(func(w *tableWriter) { last = w.applied() }); err != nil {
		return err
	}
	return d.Replay([]Entry{{Index: last.index + 1, Term: last.term, Data: data}}, apply)
}
