// Package pebblestore keeps a node's entries and records in Pebble.
package pebblestore

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/codec"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/read/store"
)

// The first byte of a Pebble key says what it holds.
const (
	aliasSpace    = 'a' // alias: generation
	contextSpace  = 'c' // generation: record
	entrySpace    = 'e' // key and generation: sealed value
	headSpace     = 'h' // the head
	formatVersion = 2
)

// pieceSize is how many entries one call of Maintain or Scrub reads.
const pieceSize = 1 << 15

func aliasKey(alias []byte) []byte { return append([]byte{aliasSpace}, alias...) }

func contextKey(g index.Generation) []byte {
	return binary.BigEndian.AppendUint64([]byte{contextSpace}, uint64(g))
}

// entryKey keeps 32 bits of the generation, which is enough for a race.
func entryKey(k index.Key, g index.Generation) []byte {
	key := append(make([]byte, 0, 1+index.KeySize+4), entrySpace)
	return binary.BigEndian.AppendUint32(append(key, k[:]...), uint32(g))
}

func splitEntryKey(key []byte) (index.Key, index.Generation) {
	return index.Key(key[1:]), index.Generation(binary.BigEndian.Uint32(key[1+index.KeySize:]))
}

func entryBounds(r index.Range) (first, end []byte) {
	return entryKey(r.First, 0), entryKey(r.Last, ^index.Generation(0))
}

// A head is the small part of the state, which every Apply rewrites.
type head struct {
	state             store.State
	entries, contexts uint64
	// removals counts the updates that removed a context; swept is its value
	// when the last complete sweep began.
	removals, swept uint64
	providers       map[index.ProviderNumber]index.Provider
	// records spares scans a Get for each entry. It is copied on change, so it suits only few contexts.
	records map[index.Generation]index.Context
}

func (h *head) providerList() (list []index.Provider) {
	for _, n := range slices.Sorted(maps.Keys(h.providers)) {
		list = append(list, h.providers[n])
	}
	return list
}

func (h *head) encode() []byte {
	b := codec.AppendUints(nil, []uint64{formatVersion, uint64(h.state.Position), h.entries, h.contexts, h.removals, h.swept})
	return codec.AppendList(codec.AppendBytes(b, h.state.Note), h.providerList(), index.Provider.Append)
}

func decodeHead(b []byte) (head, error) {
	r := codec.NewReader(b)
	n := codec.List(r, (*codec.Reader).Uint64)
	if len(n) != 6 || n[0] != formatVersion {
		return head{}, errors.New("store has an unknown format")
	}
	h := head{store.State{Position: index.Position(n[1]), Note: r.Bytes()}, n[2], n[3], n[4], n[5], map[index.ProviderNumber]index.Provider{}, nil}
	for _, p := range codec.List(r, index.ReadProvider) {
		h.providers[p.Number] = p
	}
	return h, r.Close()
}

type pebbleStore struct {
	db *pebble.DB

	writing    sync.Mutex // orders Apply and the sweep, and guards what follows
	head       head
	sweepAt    []byte // nil between sweeps
	sweepBegan uint64

	scrubAt []byte

	mu      sync.Mutex
	current *view
}

// Open opens the store in dir, or makes an empty one.
func Open(fs vfs.FS, dir string, log *slog.Logger) (store.Store, error) {
	options := &pebble.Options{
		FS:         fs,
		DisableWAL: true, // the node has its own
		Logger:     logger{log},
		// By default Pebble ends the process, and prints keys.
		EventListener: &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}},

		FormatMajorVersion:    pebble.FormatNewest, // columnar blocks
		CacheSize:             512 << 20,           // half of a node's memory
		MemTableSize:          128 << 20,           // so that only the node's Flush flushes
		LBaseMaxBytes:         256 << 20,
		L0StopWritesThreshold: 1000,
		MaxOpenFiles:          10_000,
	}
	options.TargetFileSizes[0] = 16 << 20
	for i := range options.Levels {
		options.Levels[i].FilterPolicy = bloom.FilterPolicy(10) // for Sift
		options.Levels[i].IndexBlockSize = 256 << 10
	}
	options.Levels[6].FilterPolicy = pebble.NoFilterPolicy
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	db, err := pebble.Open(dir, options)
	if err != nil {
		return nil, classify(err)
	}
	s := &pebbleStore{db: db, head: head{providers: map[index.ProviderNumber]index.Provider{}}}
	saved, found, err := get(db, []byte{headSpace})
	if found {
		s.head, err = decodeHead(saved)
	}
	s.head.records = map[index.Generation]index.Context{}
	err = errors.Join(err, visit(db, []byte{contextSpace}, []byte{contextSpace + 1}, func(_, value []byte) bool {
		c := index.ReadContext(codec.NewReader(slices.Clone(value)))
		s.head.records[c.Generation] = c
		return true
	}))
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	s.current = newView(db, s.head)
	return s, nil
}

func (s *pebbleStore) Apply(u store.Update) error {
	s.writing.Lock()
	defer s.writing.Unlock()
	w := writer{batch: s.db.NewIndexedBatch(), head: s.head}
	defer w.batch.Close()
	w.providers, w.records = maps.Clone(w.providers), maps.Clone(w.records)
	w.update(u)
	return s.commit(&w)
}

func (s *pebbleStore) commit(w *writer) error {
	w.set([]byte{headSpace}, w.encode())
	if w.err != nil {
		return w.err
	}
	if err := w.batch.Commit(pebble.NoSync); err != nil {
		return err
	}
	s.head = w.head
	next := newView(s.db, s.head)
	s.mu.Lock()
	old := s.current
	s.current = next
	s.mu.Unlock()
	old.Release()
	return nil
}

func (s *pebbleStore) Flush() error { return s.db.Flush() }

func (s *pebbleStore) View() store.View {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.current.Retain()
}

// Maintain sweeps the entries for those of removed generations.
func (s *pebbleStore) Maintain(idle bool) (bool, error) {
	deleted, more, err := s.sweep()
	if idle && !more && err == nil { // one level makes lookups fastest
		return false, classify(s.db.Compact(context.Background(), []byte{0}, []byte{0xff}, false))
	}
	if err != nil || deleted == nil {
		return more, err
	}
	return more, classify(s.db.Compact(context.Background(), deleted[0], append(deleted[1], 0), false))
}

// sweep deletes the dead among the next entries, and returns the first and last of them.
func (s *pebbleStore) sweep() (deleted *[2][]byte, more bool, err error) {
	s.writing.Lock()
	defer s.writing.Unlock()
	if s.sweepAt == nil {
		if s.head.swept == s.head.removals {
			return nil, false, nil
		}
		s.sweepAt, s.sweepBegan = []byte{entrySpace}, s.head.removals
	}
	w := writer{batch: s.db.NewBatch(), head: s.head}
	defer w.batch.Close()
	live := map[index.Generation]bool{}
	next, err := visitPiece(s.db, s.sweepAt, []byte{entrySpace + 1}, func(key, _ []byte) {
		_, g := splitEntryKey(key)
		if _, known := live[g]; !known {
			_, found, err := getContext(s.db, g)
			live[g] = found
			w.fail(err)
		}
		if live[g] {
			return
		}
		w.fail(w.batch.Delete(key, nil))
		w.entries -= min(w.entries, 1)
		if deleted == nil {
			deleted = &[2][]byte{slices.Clone(key)}
		}
		deleted[1] = append(deleted[1][:0], key...)
	})
	w.fail(err)
	if next == nil {
		w.swept = s.sweepBegan
	}
	if err := s.commit(&w); err != nil {
		return nil, true, err
	}
	s.sweepAt = next
	return deleted, w.swept != w.removals, nil
}

func (s *pebbleStore) Scrub() (bytes int64, err error) {
	s.scrubAt, err = visitPiece(s.db, s.scrubAt, nil, func(key, value []byte) { bytes += int64(len(key) + len(value)) })
	return bytes, err
}

func (s *pebbleStore) Stats() store.Stats {
	s.mu.Lock()
	h := s.current.head
	s.mu.Unlock()
	return store.Stats{Entries: int64(h.entries), Contexts: int64(h.contexts), DiskBytes: int64(s.db.Metrics().DiskSpaceUsage())}
}

func (s *pebbleStore) Close() error {
	s.current.Release()
	return s.db.Close()
}

// visit calls f on the pairs from first up to end, until it returns false.
func visit(r pebble.Reader, first, end []byte, f func(key, value []byte) bool) error {
	it, err := r.NewIter(&pebble.IterOptions{LowerBound: first, UpperBound: end})
	if err != nil {
		return classify(err)
	}
	for ok := it.First(); ok && f(it.Key(), it.Value()); {
		ok = it.Next()
	}
	return classify(it.Close())
}

// visitPiece visits up to pieceSize pairs, and returns the next key if there is one.
func visitPiece(r pebble.Reader, first, end []byte, f func(key, value []byte)) (next []byte, err error) {
	n := 0
	err = visit(r, first, end, func(key, value []byte) bool {
		if n++; n > pieceSize {
			next = slices.Clone(key)
			return false
		}
		f(key, value)
		return true
	})
	return next, err
}

func get(r pebble.Reader, key []byte) (value []byte, found bool, err error) {
	value, closer, err := r.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, false, nil
	} else if err != nil {
		return nil, false, classify(err)
	}
	defer closer.Close()
	return slices.Clone(value), true, nil
}

func getContext(r pebble.Reader, g index.Generation) (c index.Context, found bool, err error) {
	value, found, err := get(r, contextKey(g))
	if found {
		c = index.ReadContext(codec.NewReader(value))
	}
	return c, found, err
}

// classify turns Pebble's report of damage, which can name keys, into the store's.
func classify(err error) error {
	if !pebble.IsCorruptionError(err) {
		return err
	}
	if info := pebble.ExtractDataCorruptionInfo(err); info != nil {
		return &store.CorruptError{File: info.Path}
	}
	return &store.CorruptError{File: "MANIFEST"}
}

// logger passes on Pebble's messages without their arguments, which can hold keys.
type logger struct{ log *slog.Logger }

func (l logger) Infof(format string, _ ...any)  { l.log.Debug("pebble", "message", format) }
func (l logger) Errorf(format string, _ ...any) { l.log.Error("pebble", "message", format) }
func (l logger) Fatalf(format string, _ ...any) { panic(fmt.Sprint("pebble: ", format)) }
