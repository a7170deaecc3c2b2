// Package repeats drops entries that a context already has, before they reach the log.
//
// A worker keeps a file of keys for each large
// context, with a record for each step that added to it. A record names that step's token and the
// token of the record before. The ledger stamps the context with the same token, and takes a
// filtered run only if the context has the stamp that the worker relied on. A removal clears the stamp.
//
// So the records that lead to a context's stamp hold only keys that it has, whatever has crashed,
// been restored or come through another publisher. Whatever the files lack, nodes drop as before.
package repeats

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math/bits"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
)

const (
	// FewestKeys is the least that is worth opening a file for, or adding a record.
	FewestKeys = 256
	// A run is filtered if the file is at most readRatio times its keys. Reading a key costs about 6 ns, and
	// sending a repeat 2,000. Files stop growing at half of that, so that runs as large can still use them.
	readRatio = 128
	// A record's header holds two tokens, the size of its keys, and a checksum of all that.
	headerSize = 40
	// stampsKept is more than the advertisements between a verdict and the step that uses it.
	stampsKept = 8192
)

// A Filter filters the steps of one round, one after another.
type Filter struct {
	files *KeyFiles
	// newer and older hold the contexts that recent steps have filtered or removed. For these a verdict's stamp may be out of date.
	newer, older map[Context]keyFile
	// held is for the advertisement that the last step left unfinished, or is nil.
	held *heldKeys
}

// NewFilter returns a Filter, which drops nothing if files is nil.
func NewFilter(files *KeyFiles) *Filter { return &Filter{files: files} }

// A keyFile is how far a context's file is true.
type keyFile struct {
	stamp wire.Token
	// The records up to end lead to stamp. Those up to before, which lead to beforeStamp, are from before the current advertisement.
	before, end int64
	beforeStamp wire.Token
}

func (f *Filter) recall(context Context) (k keyFile, found bool) {
	k, found = f.newer[context]
	if !found {
		k, found = f.older[context]
	}
	return k, found
}

func (f *Filter) remember(context Context, k keyFile) {
	if f.newer == nil || len(f.newer) == stampsKept {
		f.newer, f.older = map[Context]keyFile{}, f.newer
	}
	f.newer[context] = k
}

// A Context is the hash of a provider and a context ID.
type Context [sha256.Size]byte

// A Removal is a context that a step removes, with the stamp that its verdict gave.
type Removal struct {
	Context Context
	Stamp   wire.Token
}

// An Origin says whose entries a run has.
type Origin struct {
	Context Context
	// Stamp is what the context had by the verdict on the run's first advertisement.
	Stamp wire.Token
	// Continues is whether the run starts in the middle of that advertisement, and Unfinished whether it ends in the middle of one.
	Continues, Unfinished bool
	// Removed is whether the step goes on to remove the context.
	Removed bool
}

// Step drops the repeats from the sorted runs of the step with token to, and returns what the ledger must be told of that.
func (f *Filter) Step(to wire.Token, removals []Removal, runs []index.Run, origin func(run int) Origin) (filters []wire.Filter) {
	if f.files == nil {
		return nil
	}
	if len(runs) == 0 || !origin(0).Continues { // only a step's first run can
		f.Release()
	}
	for _, r := range removals {
		if _, found := f.recall(r.Context); found || r.Stamp != (wire.Token{}) {
			f.remember(r.Context, keyFile{})
			f.files.remove(r.Context)
		}
	}
	for i := range runs {
		before := runs[i].Len()
		if before < FewestKeys || origin(i).Removed {
			continue
		}
		filter, err := f.filterRun(origin(i), &runs[i], to)
		f.files.note(before-runs[i].Len(), err)
		if filter != (wire.Filter{}) {
			filter.Run = uint32(i + 1)
			filters = append(filters, filter)
		}
	}
	return filters
}

// filterRun returns what the ledger must be told of run, also if it fails.
func (f *Filter) filterRun(u Origin, run *index.Run, to wire.Token) (filter wire.Filter, err error) {
	k, found := f.recall(u.Context)
	if !found {
		k.stamp = u.Stamp
	}
	if !found || !u.Continues {
		k.beforeStamp, k.before = k.stamp, k.end
	}
	most := readRatio * int64(run.Len()) * index.KeySize
	if k.beforeStamp != (wire.Token{}) {
		k.before, err = f.dropKnown(u, run, k.beforeStamp, most)
		switch {
		case errors.Is(err, errTooLarge):
			return filter, nil
		case err != nil:
			k = keyFile{}
		case k.beforeStamp == k.stamp:
			k.end = k.before
		}
		filter.Relies = k.stamp
	}
	if errors.Is(err, errOtherStamp) {
		err = nil
	}
	if run.Len() >= FewestKeys && k.end <= most/2 && !f.files.full.Load() {
		record := encodeRecord(k.stamp, to, *run)
		if failed := f.files.write(u.Context, record, k.end); failed != nil {
			err = failed
		} else {
			filter = wire.Filter{Relies: k.stamp, Stamps: true}
			k.stamp, k.end = to, k.end+int64(len(record))
		}
	}
	f.remember(u.Context, k)
	return filter, err
}

func appendToken(dst []byte, t wire.Token) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(dst, t.Session), t.Step)
}

func readToken(b []byte) wire.Token {
	return wire.Token{Session: binary.BigEndian.Uint64(b), Step: binary.BigEndian.Uint64(b[8:])}
}

func checksum(header, keys []byte) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(header[:headerSize-4]), crc32.IEEETable, keys)
}

func encodeRecord(previous, stamp wire.Token, run index.Run) []byte {
	size := run.Len() * index.KeySize
	record := appendToken(appendToken(make([]byte, 0, headerSize+size), previous), stamp)
	record = binary.BigEndian.AppendUint32(record, uint32(size))[:headerSize]
	for entry := range slices.Chunk(run.Data, run.Stride()) {
		record = append(record, entry[:index.KeySize]...)
	}
	binary.BigEndian.PutUint32(record[headerSize-4:], checksum(record, record[headerSize:]))
	return record
}

var (
	errTooLarge = errors.New("the file is not worth reading")
	// errOtherStamp is ordinary: files are never synced, are deleted for room, and do not follow a chain to another worker.
	errOtherStamp = errors.New("the file does not lead to the context's stamp")
)

// readRecords gives visit the keys of each record up to the one with stamp, and returns where that ends.
func readRecords(file vfs.File, stamp wire.Token, visit func(keys []byte)) (end int64, err error) {
	var last wire.Token
	var keys []byte
	read := func(into []byte) error {
		if n, err := file.ReadAt(into, end); n < len(into) && errors.Is(err, io.EOF) {
			return errOtherStamp
		} else if n < len(into) {
			return fmt.Errorf("reading keys: %w", err)
		}
		end += int64(len(into))
		return nil
	}
	for header := make([]byte, headerSize); last != stamp; last = readToken(header[16:]) {
		if err := read(header); err != nil {
			return 0, err
		}
		size := int(binary.BigEndian.Uint32(header[32:]))
		if readToken(header) != last || size > control.MaxStepSize || size%index.KeySize != 0 {
			return 0, errOtherStamp
		}
		keys = slices.Grow(keys[:0], size)[:size]
		if err := read(keys); err != nil {
			return 0, err
		}
		if checksum(header, keys) != binary.BigEndian.Uint32(header[headerSize-4:]) {
			return 0, errOtherStamp
		}
		visit(keys)
	}
	return end, nil
}

// dropKnown leaves out of run what its context had at stamp. If it fails, run is as it was.
func (f *Filter) dropKnown(u Origin, run *index.Run, stamp wire.Token, most int64) (end int64, err error) {
	if u.Unfinished && !f.holds(u.Context, stamp) {
		if err := f.hold(u.Context, stamp, most); err != nil {
			return 0, err
		}
	}
	if f.holds(u.Context, stamp) {
		run.Data = f.held.others(*run)
		return f.held.end, nil
	}
	file, _, err := f.files.open(u.Context, most)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	m := newMatcher(*run)
	end, err = readRecords(file, stamp, m.mark)
	if err == nil {
		run.Data = m.unmarked()
	}
	return end, err
}

// A matcher finds keys in a sorted run, by their first bits.
type matcher struct {
	run   index.Run
	shift int
	// The entries whose first bits are b start at starts[b].
	starts []uint32
	marked []bool
}

func newMatcher(run index.Run) *matcher {
	width := bits.Len(uint(run.Len())) + 1
	m := &matcher{run, 64 - width, make([]uint32, 1<<width+1), make([]bool, run.Len())}
	for entry := range slices.Chunk(run.Data, run.Stride()) {
		m.starts[index.Key(entry).Head()>>m.shift+1]++
	}
	for b := 1; b < len(m.starts); b++ {
		m.starts[b] += m.starts[b-1]
	}
	return m
}

func (m *matcher) mark(keys []byte) {
	for ; len(keys) > 0; keys = keys[index.KeySize:] {
		b := binary.BigEndian.Uint64(keys) >> m.shift
		from, to := int(m.starts[b]), int(m.starts[b+1])
		if from == to {
			continue
		}
		key := index.Key(keys)
		if to-from > 1 {
			from += sort.Search(to-from-1, func(i int) bool { return index.Key(m.run.Entry(from+i)).Compare(key) >= 0 })
		}
		if index.Key(m.run.Entry(from)) == key {
			m.marked[from] = true
		}
	}
}

// unmarked returns the other entries, in the run's own memory.
func (m *matcher) unmarked() []byte {
	kept := m.run.Data[:0]
	for i, marked := range m.marked {
		if !marked {
			kept = append(kept, m.run.Entry(i)...)
		}
	}
	return kept
}
