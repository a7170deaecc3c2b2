package filestore

import (
	"errors"
	"math"
	"slices"
	"sync/atomic"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// A locator finds a context's record, which is: checksum | alias | sealed bytes.
// These 24 bytes are all that a context costs in memory.
type locator struct {
	// changed is the position at which the record was last written, or 0 if that was before the store was opened.
	changed      index.Position
	provider     index.ProviderNumber
	offset, size uint32
	aliasSize    uint8
	class        index.Class
	// place indexes a layout's record files; unsaved means the view's own records.
	place uint16
}

const unsaved = 0

// A contextTable holds the live generations. Removing one from it hides all its entries.
type contextTable = radix[index.Generation, locator]

// A listing is a locator with its generation.
type listing struct {
	generation index.Generation
	locator
}

func appendRecord(dst []byte, c *index.Context, at index.Position) ([]byte, locator) {
	start := len(dst)
	dst, _ = extend(dst, checksumSize)
	dst = append(append(dst, c.Alias...), c.Sealed...)
	putChecksum(uint64(c.Generation), dst[start:])
	return dst, locator{at, c.Provider, uint32(start), uint32(len(dst) - start), uint8(len(c.Alias)), c.Class, unsaved}
}

func (l *locator) in(records []byte) []byte   { return records[l.offset:][:l.size:l.size] }
func (l *locator) alias(record []byte) []byte { return record[checksumSize:][:l.aliasSize:l.aliasSize] }
func (l *locator) sealed(record []byte) []byte {
	return record[checksumSize+int(l.aliasSize):]
}

// A recordFile holds records in order of generation.
type recordFile struct {
	file
	// memory is the verified body, if it is kept. Then lookups neither copy nor verify its records.
	memory atomic.Pointer[[]byte]
	// reads counts the records that lookups have read while it was not.
	reads atomic.Int64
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

func decodeRecordIndex(b []byte, body uint32, place uint16) ([]listing, error) {
	r := codec.NewReader(b)
	var g index.Generation
	var end uint64
	list := codec.List(r, func(r *codec.Reader) listing {
		g += codec.Uint[index.Generation](r)
		owner := r.Uint64()
		l := locator{0, index.ProviderNumber(owner), uint32(end), codec.Uint[uint32](r), codec.Uint[uint8](r), index.Class(owner >> classShift), place}
		end += uint64(l.size)
		if l.size < checksumSize+uint32(l.aliasSize) || owner>>classShift > index.MaxClasses {
			r.Fail()
		}
		return listing{g, l}
	})
	if r.Close() != nil || end != uint64(body) {
		return nil, errDamaged
	}
	return list, nil
}

// openRecords opens a file and lists its records, dead ones too.
func (d *folder) openRecords(info fileInfo, place uint16, cache *cacheGauge) (*recordFile, []listing, error) {
	f := &recordFile{file: file{fileInfo: info, cache: cache}}
	var list []listing
	b, err := d.open(&f.file)
	if err == nil {
		list, err = decodeRecordIndex(b, f.body, place)
	}
	if err != nil {
		return nil, nil, errors.Join(f.explain(err, nil), f.close())
	}
	return f, list, nil
}

// readBody reads the whole file, and verifies the listed records.
func (f *recordFile) readBody(list []listing) ([]byte, error) {
	body := make([]byte, f.body)
	if err := f.read(body, 0); err != nil {
		return nil, f.explain(err, nil)
	}
	for _, l := range list {
		if !checksumMatches(uint64(l.generation), l.in(body)) {
			return nil, f.explain(errDamaged, nil)
		}
	}
	return body, nil
}

func (p *recordPart) living(list []listing) []listing {
	return slices.DeleteFunc(list, func(l listing) bool {
		_, dead := slices.BinarySearch(p.dead, l.generation)
		return dead
	})
}

// readAll returns the live records, verified.
func (p *recordPart) readAll(place uint16) (list []listing, body []byte, err error) {
	b, err := p.readIndex()
	if err == nil {
		list, err = decodeRecordIndex(b, p.body, place)
	}
	if err != nil {
		return nil, nil, p.explain(err, nil)
	}
	list = p.living(list)
	body, err = p.readBody(list)
	return list, body, err
}

// writeRecords makes a file of records, which are in order, and lists them as it holds them.
func (d *folder) writeRecords(list []listing, record func(*locator) []byte, cache *cacheGauge) (f *recordFile, written []listing, err error) {
	w := d.create()
	defer func() {
		if err != nil {
			w.abandon()
		}
	}()
	b, previous := codec.AppendCount(nil, len(list)), index.Generation(0)
	for _, l := range list {
		b = codec.AppendUint(codec.AppendUint(b, l.generation-previous), uint64(l.class)<<classShift|uint64(l.provider))
		b, previous = codec.AppendUint(codec.AppendUint(b, l.size), l.aliasSize), l.generation
		w.pending = append(w.pending, record(&l.locator)...)
		if err := w.spill(hugePage); err != nil {
			return nil, nil, err
		}
	}
	info, err := w.finish(b)
	if err != nil {
		return nil, nil, err
	}
	return d.openRecords(info, unsaved, cache)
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

// markDead notes that records in l's files are dead, and frees the place of a file that has no others.
func (l *layout) markDead(dead []listing) {
	changed := map[uint16]bool{}
	for _, d := range dead {
		p := &l.records[d.place]
		if !changed[d.place] {
			changed[d.place], p.dead = true, slices.Clone(p.dead)
		}
		p.dead, p.deadBytes = append(p.dead, d.generation), p.deadBytes+d.size
	}
	for place := range changed {
		p := &l.records[place]
		slices.Sort(p.dead)
		if p.deadBytes == p.body {
			*p = recordPart{}
		}
	}
}
