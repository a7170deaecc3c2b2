package raftlog

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

const tableVersion = 1

var (
	appliedKey = []byte{table.ConsensusSpace, 'a'}
	lineageKey = []byte{table.ConsensusSpace, 'l'}
	membersKey = []byte{table.ConsensusSpace, 'm'}
	// partialKey is in a table from the first page of a copy or a restore until all of it is written.
	partialKey = []byte{table.ConsensusSpace, 'p'}

	errNewerTable = errors.New("the table is from a newer program")
)

// A reader is a table.Reader. A read that fails unwinds the stack up to attempt,
// so that the machine never acts on a table with a hole in it.
type reader struct {
	from pebble.Reader
	// filter may be nil.
	filter *keyFilter
	// Without it, points serve Get, one for each kind of row, so that each stays in the files where its rows are.
	points map[rowKind]*pebble.Iterator
	// gets counts those of each kind, in a view of a cached table. After manyGets, points serve that kind too.
	gets map[rowKind]int
}

// manyGets is when a view seems to be listing. Pebble's Get opens each file of level 0 anew, and an iterator keeps them open.
// But a seek looks in every level, so it would cost reads of the disk in a table that is not cached.
const manyGets = 16

// A rowKind is the start of a key.
type rowKind [2]byte

func kindOf(key []byte) (kind rowKind) {
	copy(kind[:], key)
	return kind
}

// pointOptions let a key that is absent, as most are, be ruled out by the last level's filter. Pebble's own Get does not use it.
var pointOptions = pebble.IterOptions{UseL6Filters: true}

func (r *reader) close() {
	var err error
	for _, it := range r.points {
		err = errors.Join(err, it.Close())
	}
	must(err)
}

type tableFailure struct{ err error }

func must(err error) {
	if err != nil {
		panic(tableFailure{err})
	}
}

// attempt calls f, and returns the failure that cut it short, if any.
func attempt(f func()) (err error) {
	defer func() {
		switch cause := recover().(type) {
		case nil:
		case tableFailure:
			err = cause.err
		default:
			panic(cause)
		}
	}()
	f()
	return nil
}

func (r *reader) pointIterator(key []byte) *pebble.Iterator {
	kind := kindOf(key)
	if it := r.points[kind]; it != nil {
		it.SetOptions(&pointOptions) // shows it what has been written to a batch since
		return it
	}
	it, err := r.from.NewIter(&pointOptions)
	must(err)
	if r.points == nil {
		r.points = map[rowKind]*pebble.Iterator{}
	}
	r.points[kind] = it
	return it
}

func (r *reader) Get(key []byte) ([]byte, bool) {
	if r.filter.lacks(key) {
		return nil, false
	}
	if r.gets != nil {
		r.gets[kindOf(key)]++
	}
	if r.filter == nil || r.gets[kindOf(key)] > manyGets {
		return r.seek(key)
	}
	value, closer, err := r.from.Get(key) // which, unlike a seek, stops at the first level that has the key
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false
	}
	must(err)
	value = bytes.Clone(value)
	must(closer.Close())
	return value, true
}

func (r *reader) seek(key []byte) ([]byte, bool) {
	it := r.pointIterator(key)
	if !it.SeekPrefixGE(key) { // a key is its own prefix
		must(it.Error())
		return nil, false
	}
	value, err := it.ValueAndErr()
	must(err)
	return bytes.Clone(value), true
}

func (r *reader) Scan(first, end []byte, visit func(key, value []byte) bool) {
	if end != nil && bytes.Compare(first, end) >= 0 || r.filter.lacksRange(first, end) {
		return
	}
	it, err := r.from.NewIter(&pebble.IterOptions{LowerBound: first, UpperBound: end})
	must(err)
	defer func() { must(it.Close()) }()
	for ok := it.First(); ok; ok = it.Next() {
		value, err := it.ValueAndErr()
		must(err)
		if !visit(it.Key(), value) {
			return
		}
	}
}

// emptyTable stands in for a damaged one.
type emptyTable struct{}

func (emptyTable) Get([]byte) ([]byte, bool)                  { return nil, false }
func (emptyTable) Scan(_, _ []byte, _ func(_, _ []byte) bool) {}

// decode reads one of this package's own values, if it is there.
func (r *reader) decode(key []byte, read func(*codec.Reader)) {
	if value, found := r.Get(key); found {
		in := codec.NewReader(value)
		read(in)
		must(in.Close())
	}
}

func (r *reader) applied() (p entryID) {
	r.decode(appliedKey, func(in *codec.Reader) {
		if version := in.Uint64(); version != tableVersion {
			must(fmt.Errorf("%w: format %d", errNewerTable, version))
		}
		p = readEntryID(in)
	})
	return p
}

func (r *reader) members() (ms membership) {
	r.decode(membersKey, func(in *codec.Reader) { ms = readMembership(in) })
	return ms
}

func (r *reader) lineage() uint64 {
	lineage := uint64(originalLineage)
	r.decode(lineageKey, func(in *codec.Reader) { lineage = in.Uint64() })
	return lineage
}

// page encodes about size bytes of the table from the key first on. next is nil at the end.
// rewrite may be nil, and err is its own.
func (r *reader) page(first []byte, size int, rewrite Rewrite) (pairs, next []byte, err error) {
	r.Scan(first, nil, func(key, value []byte) bool {
		if len(pairs) >= size {
			next = bytes.Clone(key)
			return false
		}
		if rewrite != nil {
			value, err = rewrite(key, value)
		}
		pairs = codec.AppendBytes(codec.AppendBytes(pairs, key), value)
		return err == nil
	})
	return pairs, next, err
}

// A tableWriter is a table.Writer whose writes are all made, or none.
type tableWriter struct {
	reader
	batch *pebble.Batch
	// nextFilter is being filled, or is nil.
	nextFilter *keyFilter
	recent     *recentRows
}

func (w *tableWriter) Get(key []byte) ([]byte, bool) {
	if row := w.recent.get(key); row != nil {
		return bytes.Clone(row.value), row.found
	}
	value, found := w.reader.Get(key)
	if found {
		w.recent.keep(key, &recentRow{bytes.Clone(value), true})
	}
	return value, found
}

func (w *tableWriter) Set(key, value []byte) {
	w.filter.add(key)
	w.nextFilter.add(key)
	w.recent.set(key, value)
	must(w.batch.Set(key, value, nil))
}

func (w *tableWriter) Delete(key []byte) {
	if !w.filter.lacks(key) {
		w.recent.keep(key, &recentRow{})
		must(w.batch.Delete(key, nil))
	}
}

func (w *tableWriter) DeleteRange(first, end []byte) {
	if bytes.Compare(first, end) < 0 {
		w.recent.dropRange(first, end)
		must(w.batch.DeleteRange(first, end, nil))
	}
}

// setPage sets what page encoded.
func (w *tableWriter) setPage(pairs []byte) {
	w.Set(partialKey, nil)
	in := codec.NewReader(pairs)
	for in.Len() > 0 {
		w.Set(in.Bytes(), in.Bytes())
	}
	must(in.Close())
}

func (g *tableDB) update(write func(*tableWriter)) error {
	g.filters.writing.Lock()
	defer g.filters.writing.Unlock()
	batch := g.db.NewIndexedBatch()
	err := attempt(func() {
		w := &tableWriter{reader{from: batch, filter: g.filters.inUse.Load()}, batch, g.filters.next, &g.recent}
		defer w.close()
		write(w)
	})
	if err == nil {
		err = batch.Commit(pebble.NoSync)
	}
	if err != nil {
		g.recent = recentRows{}
	}
	return errors.Join(err, batch.Close())
}
