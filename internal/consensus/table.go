package consensus

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"

	"github.com/hushdex/hushdex/internal/codec"
	"github.com/hushdex/hushdex/internal/table"
)

const tableVersion = 1

var (
	appliedKey = []byte{table.ConsensusSpace, 'a'}
	membersKey = []byte{table.ConsensusSpace, 'm'}

	errNewerTable = errors.New("the table is from a newer program")
)

// A reader is a table.Reader that keeps its first error, and finds nothing after it.
type reader struct {
	from pebble.Reader
	err  error
}

func (r *reader) fail(err error) {
	if r.err == nil {
		r.err = err
	}
}

func (r *reader) Get(key []byte) ([]byte, bool) {
	if r.err != nil {
		return nil, false
	}
	value, closer, err := r.from.Get(key)
	if err != nil {
		if !errors.Is(err, pebble.ErrNotFound) {
			r.fail(err)
		}
		return nil, false
	}
	value = bytes.Clone(value)
	r.fail(closer.Close())
	return value, true
}

func (r *reader) Scan(first, end []byte, visit func(key, value []byte) bool) {
	if r.err != nil || end != nil && bytes.Compare(first, end) >= 0 {
		return
	}
	it, err := r.from.NewIter(&pebble.IterOptions{LowerBound: first, UpperBound: end})
	if err != nil {
		r.fail(err)
		return
	}
	for ok := it.First(); ok; ok = it.Next() {
		value, err := it.ValueAndErr()
		if r.fail(err); err != nil || !visit(it.Key(), value) {
			break
		}
	}
	r.fail(it.Close())
}

// decode reads one of this package's own values, if it is there.
func (r *reader) decode(key []byte, read func(*codec.Reader)) {
	if value, found := r.Get(key); found {
		in := codec.NewReader(value)
		read(in)
		r.fail(in.Close())
	}
}

func (r *reader) applied() (p position) {
	r.decode(appliedKey, func(in *codec.Reader) {
		if version := in.Uint64(); version != tableVersion {
			r.fail(fmt.Errorf("%w: format %d", errNewerTable, version))
		}
		p = readPosition(in)
	})
	return p
}

func (r *reader) members() (ms membership) {
	r.decode(membersKey, func(in *codec.Reader) { ms = readMembership(in) })
	return ms
}

// page encodes about size bytes of the table from the key first on. next is nil at the end.
func (r *reader) page(first []byte, size int) (pairs, next []byte) {
	r.Scan(first, nil, func(key, value []byte) bool {
		if len(pairs) >= size {
			next = bytes.Clone(key)
			return false
		}
		pairs = codec.AppendBytes(codec.AppendBytes(pairs, key), value)
		return true
	})
	return pairs, next
}

// A tableWriter is a table.Writer whose writes are all made, or none.
type tableWriter struct {
	reader
	batch *pebble.Batch
}

func (w *tableWriter) Set(key, value []byte) { w.fail(w.batch.Set(key, value, nil)) }
func (w *tableWriter) Delete(key []byte)     { w.fail(w.batch.Delete(key, nil)) }

func (w *tableWriter) DeleteRange(first, end []byte) {
	if bytes.Compare(first, end) < 0 {
		w.fail(w.batch.DeleteRange(first, end, nil))
	}
}

// setPage sets what page encoded.
func (w *tableWriter) setPage(pairs []byte) {
	in := codec.NewReader(pairs)
	for in.Len() > 0 {
		w.Set(in.Bytes(), in.Bytes())
	}
	w.fail(in.Close())
}

func update(db *pebble.DB, write func(*tableWriter)) error {
	batch := db.NewIndexedBatch()
	w := &tableWriter{reader{from: batch}, batch}
	if write(w); w.err == nil {
		w.err = batch.Commit(pebble.NoSync)
	}
	return errors.Join(w.err, batch.Close())
}
