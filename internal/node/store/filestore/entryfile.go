package filestore

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sort"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

const (
	// cellBytes is the least mean size of a cell; the most is twice that. A lookup
	// copies and verifies whole cells, and each costs 10 bytes of disk and 4 of memory.
	cellBytes = 384
	// blockBytes splits only the cells that are crowded.
	blockBytes = 1280
	// wholeCellBytes is the largest cell that is always read whole, and so needs no fences in memory.
	wholeCellBytes = 2 * blockBytes
	// maxSamples, or at least half as many, resolve a dead share of about 1%.
	maxSamples = 512
)

// A fence marks a block that is not the first of its cell.
type fence struct {
	first  key
	offset uint32
	// generation is that of the first entry. Only a file with inline records has it.
	generation index.Generation
}

// An entryIndex finds keys among the blocks of a file. No block crosses a cell.
type entryIndex struct {
	grid
	starts  []uint32 // each cell's offset, and then the end
	fences  []fence  // in an open file, only those of cells over wholeCellBytes
	entries uint64
	// oldest and newest bound the entries' generations.
	oldest, newest index.Generation
	samples        []entrySample
	// inlineBytes is how much of the body is inline records.
	inlineBytes uint32
	origin
}

// An origin says what wrote a file. It is zero for imports, and before format 4.
type origin struct {
	// overridesSeen is the summary's overridesPut.
	overridesSeen uint64
	// run, unless it is 0, is the first file of the same merge. They make one sorted run: their keys do not overlap.
	run fileNumber
}

func (x *entryIndex) encode() []byte {
	b := codec.AppendUint(codec.AppendUint(nil, x.shift), x.base)
	b = codec.AppendCount(b, x.cells)
	for i := range x.cells {
		b = codec.AppendUint(b, x.starts[i+1]-x.starts[i])
	}
	b = codec.AppendList(b, x.fences, func(f fence, b []byte) []byte {
		var first index.Key
		f.first.put(&first)
		return codec.AppendUint(append(b, first[:]...), f.offset)
	})
	b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, x.entries), x.oldest), x.newest)
	b = codec.AppendList(b, x.samples, func(s entrySample, b []byte) []byte { return codec.AppendUint(b, s.generation) })
	b = codec.AppendUint(codec.AppendUint(codec.AppendUint(b, x.overridesSeen), x.run), x.inlineBytes)
	for i := 0; i < len(x.samples) && x.inlineBytes > 0; i++ {
		b = codec.AppendUint(codec.AppendUint(b, x.samples[i].provider), x.samples[i].inlineSize)
	}
	for i := 0; i < len(x.fences) && x.inlineBytes > 0; i++ {
		b = codec.AppendUint(b, x.fences[i].generation)
	}
	return b
}

func decodeEntryIndex(b []byte, body uint32) (x entryIndex, err error) {
	r := codec.NewReader(b)
	x.grid = grid{shift: codec.Uint[uint8](r), base: r.Uint64(), cells: r.Count()}
	x.starts = make([]uint32, x.cells+1)
	end := uint64(0)
	for i := range x.cells {
		end += uint64(codec.Uint[uint32](r))
		x.starts[i+1] = uint32(end)
	}
	previous := uint32(0)
	x.fences = codec.List(r, func(r *codec.Reader) fence {
		var first index.Key
		copy(first[:], r.Fixed(index.KeySize))
		f := fence{first: keyOf(first[:]), offset: codec.Uint[uint32](r)}
		if f.offset <= previous || f.offset >= body {
			r.Fail()
		}
		previous = f.offset
		return f
	})
	x.entries, x.oldest, x.newest = r.Uint64(), codec.Uint[index.Generation](r), codec.Uint[index.Generation](r)
	x.samples = codec.List(r, func(r *codec.Reader) entrySample { return entrySample{generation: codec.Uint[index.Generation](r)} })
	if r.Len() > 0 { // from format 4 on
		x.overridesSeen, x.run, x.inlineBytes = r.Uint64(), codec.Uint[fileNumber](r), codec.Uint[uint32](r)
	}
	for i := 0; i < len(x.samples) && x.inlineBytes > 0; i++ {
		x.samples[i].provider, x.samples[i].inlineSize = codec.Uint[index.ProviderNumber](r), codec.Uint[uint32](r)
	}
	for i := 0; i < len(x.fences) && x.inlineBytes > 0; i++ {
		x.fences[i].generation = codec.Uint[index.Generation](r)
	}
	if r.Close() != nil || x.shift > 63 || x.cells == 0 || end != uint64(body) || len(x.samples) == 0 {
		return entryIndex{}, errDamaged
	}
	return x, nil
}

// dropSmallCellsFences forgets most fences of a file with inline records, where eight entries fill a block.
func (x *entryIndex) dropSmallCellsFences() {
	x.fences = slices.DeleteFunc(x.fences, func(f fence) bool {
		cell := x.cellAt(f.offset)
		return x.starts[cell+1]-x.starts[cell] <= wholeCellBytes
	})
}

// An extent is whole blocks of a file, from one offset up to another.
type extent struct{ from, to uint32 }

func (e extent) size() int { return int(e.to - e.from) }

// find returns the blocks that hold the keys in r.
func (x *entryIndex) find(r keyRange) extent { return x.narrow(x.cellsOf(r), r) }

func (x *entryIndex) cellsOf(r keyRange) extent {
	e := extent{x.starts[x.cell(r.first.head)], x.starts[x.cell(r.last.head)+1]}
	if x.bitsIn(&r) == 0 || x.misses(&r) {
		e.to = e.from
	}
	return e
}

// narrow leaves out the blocks of crowded cells that lie outside r.
func (x *entryIndex) narrow(e extent, r keyRange) extent {
	if e.size() <= wholeCellBytes {
		return e
	}
	if i := sort.Search(len(x.fences), func(i int) bool { return !x.fences[i].first.less(r.first) }); i > 0 {
		e.from = max(e.from, x.fences[i-1].offset)
	}
	if i := sort.Search(len(x.fences), func(i int) bool { return r.last.less(x.fences[i].first) }); i < len(x.fences) {
		e.to = min(e.to, x.fences[i].offset)
	}
	return extent{min(e.from, e.to), e.to}
}

// narrowInsideKey leaves out the blocks of one key's extent that have none of some generations, if the fences can tell.
func (x *entryIndex) narrowInsideKey(e extent, k key, oldest, newest index.Generation) extent {
	if x.inlineBytes == 0 {
		return e
	}
	if n := x.fencesBefore(k, oldest); n > 0 {
		e.from = min(max(e.from, x.fences[n-1].offset), e.to)
	}
	if n := x.fencesBefore(k, newest+1); n < len(x.fences) {
		e.to = max(min(e.to, x.fences[n].offset), e.from)
	}
	return e
}

// fencesBefore counts those whose block starts before an entry.
func (x *entryIndex) fencesBefore(k key, g index.Generation) int {
	return sort.Search(len(x.fences), func(i int) bool {
		f := &x.fences[i]
		return k.less(f.first) || k == f.first && g <= f.generation
	})
}

func (x *entryIndex) cellAt(offset uint32) int {
	return sort.Search(x.cells-1, func(i int) bool { return x.starts[i+1] > offset })
}

// holds reports whether a key with this head belongs in the block at an offset.
func (x *entryIndex) holds(offset uint32, head uint64) bool {
	cell := head>>x.shift - x.base
	return cell < uint64(x.cells) && x.starts[cell] <= offset && offset < x.starts[cell+1]
}

// keyAt returns the earliest key that the block around an offset can hold.
func (x *entryIndex) keyAt(offset uint32) key {
	k := key{head: x.start(x.cellAt(offset))}
	if i := sort.Search(len(x.fences), func(i int) bool { return x.fences[i].offset > offset }); i > 0 && k.less(x.fences[i-1].first) {
		return x.fences[i-1].first
	}
	return k
}

// slotsAt returns the slots whose lookups can read the byte at an offset.
func (x *entryIndex) slotsAt(offset uint32) index.Span {
	cell := x.cellAt(offset)
	return index.Span{First: key{head: x.start(cell)}.slot(), Last: key{head: x.start(cell+1) - 1}.slot()}
}

// weight estimates the bytes that hold a span's entries. It is 0 only if there are none.
func (x *entryIndex) weight(s index.Span) float64 {
	before := func(slot int) float64 {
		at := math.Ldexp(float64(slot), slotShift-int(x.shift)) - float64(x.base)
		cell := int(min(max(at, 0), float64(x.cells-1)))
		return float64(x.starts[cell]) + min(max(at-float64(cell), 0), 1)*float64(x.starts[cell+1]-x.starts[cell])
	}
	return before(int(s.Last)+1) - before(int(s.First))
}

// An entryFile holds sorted entries in blocks.
type entryFile struct {
	file
	entryIndex
	// lost is set if the file or its index could not be read. Then its slots cannot be served.
	lost   bool
	lostBy error
	damage knownDamage
	// seeded is Cache's.
	seeded bool
}

// runNumber is the same for the files of one sorted run, and for no others.
func (f *entryFile) runNumber() fileNumber { return cmp.Or(f.run, f.number) }

// openEntries opens a file even if it is lost. Only its writer can tell what is occupied.
func (d *folder) openEntries(info fileInfo, occupied []uint64) (*entryFile, error) {
	f := &entryFile{file: file{fileInfo: info}}
	b, err := d.open(&f.file)
	if err == nil {
		f.entryIndex, err = decodeEntryIndex(b, f.body)
	}
	f.lost, f.lostBy = errors.Is(err, errDamaged), err
	if err != nil && !f.lost {
		return nil, errors.Join(err, f.close())
	}
	f.occupied = occupied
	f.dropSmallCellsFences()
	freeStarts, freeFences, freeOccupied := adoptDirectory(d.memory, &f.starts), adoptDirectory(d.memory, &f.fences), adoptDirectory(d.memory, &f.occupied)
	f.freeIndex = func() {
		freeStarts()
		freeFences()
		freeOccupied()
	}
	return f, nil
}

// An entryWriter makes an entryFile from rows that come in order.
type entryWriter struct {
	fileWriter
	entryIndex
	span                    index.Span // of the entries so far
	sampleEvery, nextSample uint64
}

// A forecast describes an entry file before it is written.
type forecast struct {
	keys  keyRange // holds all its entries
	bytes float64
	// light is set if another file holds the bulk of its slots. Then, until the store
	// closes, its grid says what is occupied, which would take too much memory for all files.
	light bool
	// resident is set if its entries come from memory, and so should stay there.
	resident bool
	origin
}

func (d *folder) createEntries(f forecast) *entryWriter {
	keep := 0
	if f.resident {
		keep = int(f.bytes)*5/4 + 2*blockBytes
	}
	w := &entryWriter{fileWriter: d.create(keep), sampleEvery: 1}
	w.grid, w.oldest, w.origin = newGrid(f.keys, int(f.bytes/cellBytes)), maxGeneration, f.origin
	if f.light {
		w.occupied = make([]uint64, w.cells)
	}
	return w
}

func (w *entryWriter) write(rows []row, data []byte) error {
	if len(rows) == 0 {
		return nil
	}
	if w.entries == 0 {
		w.span.First = rows[0].key().slot()
	}
	w.span.Last = rows[len(rows)-1].key().slot()
	w.describe(rows, data)
	for len(rows) > 0 {
		cell, n := w.cell(rows[0].head), 0
		for size := 0; n < len(rows) && size < blockBytes && rows[n].head>>w.shift == rows[0].head>>w.shift; n++ {
			size += index.KeySize + rows[n].dataSize(data)
		}
		if cell < len(w.starts) {
			w.fences = append(w.fences, fence{rows[0].key(), w.offset(), rows[0].generation()})
		}
		w.startCells(cell)
		w.pending = appendBlock(w.pending, blockSeed(w.number, w.salt, w.offset()), rows[:n], data)
		rows = rows[n:]
	}
	return w.spill()
}

// startCells ends the cells before the given one.
func (w *entryWriter) startCells(cell int) {
	for len(w.starts) <= cell {
		w.starts = append(w.starts, w.offset())
	}
}

// scatter picks a sample's place in its stretch. At a fixed stride, a file whose keys all have two entries would show only the older.
func scatter(n uint64) uint64 { return (n + 1) * golden >> 32 }

func (w *entryWriter) describe(rows []row, data []byte) {
	for i := range rows {
		g := rows[i].generation()
		w.oldest, w.newest = min(w.oldest, g), max(w.newest, g)
		if w.occupied != nil {
			w.occupy(rows[i].head)
		}
		if rows[i].hasInline() {
			w.inlineBytes += uint32(len(rows[i].inline(data)))
		}
		if w.entries+uint64(i) != w.nextSample {
			continue
		}
		w.samples = append(w.samples, sampleOf(&rows[i], data))
		if len(w.samples) == maxSamples {
			for j := range maxSamples / 2 {
				w.samples[j] = w.samples[2*j+int(scatter(w.nextSample+uint64(j))%2)]
			}
			w.samples, w.sampleEvery = w.samples[:maxSamples/2], 2*w.sampleEvery
		}
		w.nextSample = uint64(len(w.samples))*w.sampleEvery + scatter(w.nextSample)%w.sampleEvery
	}
	w.entries += uint64(len(rows))
}

// finish opens the file, which must have entries, and so verifies its index.
func (w *entryWriter) finish() (*entryFile, error) {
	w.startCells(w.cells)
	info, err := w.fileWriter.finish(w.encode())
	if err != nil {
		return nil, err
	}
	f, err := w.folder.openEntries(info, w.occupied)
	if err != nil {
		return nil, err
	}
	if f.lost {
		return nil, errors.Join(errors.New("a new store file did not read back"), f.close())
	}
	w.handOver(&f.file)
	return f, nil
}
