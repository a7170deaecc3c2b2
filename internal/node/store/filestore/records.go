package filestore

import (
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// A locator finds a context's record, which is: checksum | alias | sealed bytes.
// These 24 bytes are all that a large context costs in memory.
type locator struct {
	// changed is the position at which the record was last written, or 0 if that was before the store was opened.
	changed      index.Position
	provider     index.ProviderNumber
	offset, size uint32
	aliasSize    uint8
	// kind is the class, plus overrideKind for a small context.
	kind uint8
	// place indexes a layout's record files; unsaved means the view's own records.
	place uint16
}

const unsaved = 0

const overrideKind = 0x80

func kindOf(class index.Class, override bool) uint8 {
	if override {
		return uint8(class) | overrideKind
	}
	return uint8(class)
}

func (l *locator) class() index.Class { return index.Class(l.kind &^ overrideKind) }
func (l *locator) isOverride() bool   { return l.kind&overrideKind != 0 }

// A listing is a locator with its generation.
type listing struct {
	generation index.Generation
	locator
}

func appendRecord(dst []byte, c *index.Context, override bool, at index.Position) ([]byte, locator) {
	start := len(dst)
	dst, _ = extend(dst, checksumSize)
	dst = append(append(dst, c.Alias...), c.Sealed...)
	putChecksum(recordSeed(c.Generation, 0), dst[start:])
	return dst, locator{at, c.Provider, uint32(start), uint32(len(dst) - start), uint8(len(c.Alias)), kindOf(c.Class, override), unsaved}
}

func (l *locator) in(records []byte) []byte   { return records[l.offset:][:l.size:l.size] }
func (l *locator) alias(record []byte) []byte { return record[checksumSize:][:l.aliasSize:l.aliasSize] }
func (l *locator) sealed(record []byte) []byte {
	return record[checksumSize+int(l.aliasSize):]
}

// A recordFile holds records in order of generation. They are verified as it becomes resident, and then lookups neither copy nor verify them.
type recordFile struct {
	file
	// lastOverride is 0 if the records are of large contexts. Otherwise they are overrides, and none came after that many.
	lastOverride uint64
	// oldest and newest bound their generations.
	oldest, newest index.Generation
}

// A recordPart is a record file and what is known of its records' fate.
type recordPart struct {
	*recordFile // nil for a free place
	// dead lists, in order, the records that were removed or replaced.
	dead      []index.Generation
	deadBytes uint32
}

// classShift puts a context's class above its provider's 32 bits, where format 1 has zeros.
const classShift = 32

func decodeRecordIndex(b []byte, body uint32, place uint16, overrides bool) ([]listing, error) {
	r := codec.NewReader(b)
	var g index.Generation
	var end uint64
	list := make([]listing, r.Count()) // whole, since growing it would be a long copy too: see readAll
	for i := range list {
		g += codec.Uint[index.Generation](r)
		owner := r.Uint64()
		l := locator{0, index.ProviderNumber(owner), uint32(end), codec.Uint[uint32](r), codec.Uint[uint8](r), kindOf(index.Class(owner>>classShift), overrides), place}
		end += uint64(l.size)
		if l.size < checksumSize+uint32(l.aliasSize) || owner>>classShift > index.MaxClasses {
			r.Fail()
		}
		list[i] = listing{g, l}
	}
	if r.Close() != nil || end != uint64(body) || len(list) == 0 {
		return nil, errDamaged
	}
	return list, nil
}

// openRecords opens a file and lists its records, dead ones too.
func (d *folder) openRecords(info recordInfo) (*recordFile, []listing, error) {
	f := &recordFile{file: file{fileInfo: info.fileInfo}, lastOverride: info.lastOverride}
	var list []listing
	b, err := d.open(&f.file)
	if err == nil {
		list, err = decodeRecordIndex(b, f.body, unsaved, f.lastOverride != 0)
	}
	if err != nil {
		return nil, nil, errors.Join(f.explain(err, nil), f.close())
	}
	f.oldest, f.newest = list[0].generation, list[len(list)-1].generation
	return f, list, nil
}

// readRecords fills dst from the first of the listed records on, and verifies them.
func (f *recordFile) readRecords(dst []byte, list []listing, via *fetch) error {
	err := f.read(dst, list[0].offset, &reader{fetch: via})
	if err == nil {
		err = f.verifyRecords(list, dst, list[0].offset)
	}
	return f.explain(err, nil)
}

// verifyRecords takes the file's body from an offset on.
func (f *recordFile) verifyRecords(list []listing, body []byte, offset uint32) error {
	for _, l := range list {
		l.offset -= offset
		if !checksumMatches(recordSeed(l.generation, f.salt), l.in(body)) {
			return errDamaged
		}
	}
	return nil
}

// list returns the file's records, dead ones too.
func (f *recordFile) list(place uint16) ([]listing, error) {
	b, err := f.readIndex()
	if err != nil {
		return nil, err
	}
	return decodeRecordIndex(b, f.body, place, f.lastOverride != 0)
}

// makeResident verifies dead records too, since older views may have them.
func (f *recordFile) makeResident(place uint16) error {
	return f.explain(f.file.makeResident(func(body []byte) error {
		list, err := f.list(place)
		if err != nil {
			return err
		}
		return f.verifyRecords(list, body, 0)
	}), nil)
}

func (p *recordPart) living(list []listing) []listing {
	return slices.DeleteFunc(list, func(l listing) bool {
		_, dead := slices.BinarySearch(p.dead, l.generation)
		return dead
	})
}

// readAll returns the live records, verified. The body may be the resident one, which lasts as long as the caller's view.
// A long copy cannot be preempted, and a collection that waits for it takes a second processor: see journal/real-sizes.md.
func (p *recordPart) readAll(place uint16, purpose purpose) (list []listing, body []byte, err error) {
	list, err = p.list(place)
	list, body = p.living(list), p.inMemory()
	if err == nil && (body == nil || purpose == forScrub) {
		body = make([]byte, p.body)
		err = p.read(body, 0, &reader{purpose: purpose})
	}
	if err == nil {
		err = p.verifyRecords(list, body, 0)
	}
	return list, body, p.explain(err, nil)
}

// writeRecords makes a file of records, which are in order, and lists them as it holds them.
func (d *folder) writeRecords(list []listing, lastOverride uint64, record func(*locator) []byte, resident bool) (f *recordFile, written []listing, err error) {
	keep := 0
	for i := 0; i < len(list) && resident; i++ {
		keep += int(list[i].size)
	}
	w := d.create(keep)
	defer func() {
		if err != nil {
			w.abandon()
		}
	}()
	b, previous := codec.AppendCount(nil, len(list)), index.Generation(0)
	for _, l := range list {
		b = codec.AppendUint(codec.AppendUint(b, l.generation-previous), uint64(l.class())<<classShift|uint64(l.provider))
		b, previous = codec.AppendUint(codec.AppendUint(b, l.size), l.aliasSize), l.generation
		w.pending = append(w.pending, record(&l.locator)...)
		putChecksum(recordSeed(l.generation, w.salt), w.pending)
		if err := w.spill(); err != nil {
			return nil, nil, err
		}
	}
	info, err := w.finish(b)
	if err != nil {
		return nil, nil, err
	}
	f, written, err = d.openRecords(recordInfo{info, lastOverride})
	if err == nil {
		w.handOver(&f.file)
	}
	return f, written, err
}

// admit gives a new file a place in l.
func (l *layout) admit(f *recordFile) (place uint16, err error) {
	free := 1 + slices.IndexFunc(l.records[1:], func(p recordPart) bool { return p.recordFile == nil })
	if free == unsaved {
		free = len(l.records)
		if free > math.MaxUint16 {
			return 0, errors.New("a store holds at most 65,535 files of records")
		}
		l.records = append(l.records, recordPart{})
	}
	l.records[free] = recordPart{recordFile: f}
	return uint16(free), nil
}

// markDead notes that records in l's files are dead, and frees the place of a file that has no others. They are in order of generation.
func (l *layout) markDead(dead []listing) {
	byPlace := map[uint16][]index.Generation{}
	for _, d := range dead {
		byPlace[d.place] = append(byPlace[d.place], d.generation)
		l.records[d.place].deadBytes += d.size
	}
	for _, place := range slices.Sorted(maps.Keys(byPlace)) {
		p := &l.records[place]
		if p.deadBytes == p.body {
			*p = recordPart{}
			continue
		}
		l.livenessLog.tail = appendDead(l.livenessLog.tail, p.number, byPlace[place])
		p.dead = slices.Concat(p.dead, byPlace[place])
		slices.Sort(p.dead)
	}
}
