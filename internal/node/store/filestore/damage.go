package filestore

import (
	"errors"
	"sync"

	"github.com/hushdex/hushdex/internal/index"
)

// knownDamage is the slots of a file that the last look through it found unreadable.
type knownDamage struct {
	mu    sync.Mutex
	slots index.Spans
}

func (d *knownDamage) forget() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.slots = nil
}

// damageAround returns the slots of a bad block and of every other in its file. Damage
// seldom comes alone, and one repair of it all is far quicker than one for each block.
func (f *entryFile) damageAround(offset uint32) index.Spans {
	f.damage.mu.Lock()
	defer f.damage.mu.Unlock()
	if met := f.slotsAt(offset); !f.damage.slots.Covers(met) {
		if _, err := f.readIndex(); f.salt == 0 && errors.Is(err, errDamaged) {
			f.damage.slots = index.Spans{index.Everything} // it may be another store's file, some of whose blocks would pass
			return f.damage.slots
		}
		bad := []index.Span{met}
		var b batch
		var end int
		for first := 0; first < f.cells; first = end {
			for end = first + 1; end < f.cells && f.starts[end+1]-f.starts[first] <= chunkBytes; {
				end++
			}
			if f.verify(&b, extent{f.starts[first], f.starts[end]}) {
				continue
			}
			for cell := first; cell < end; cell++ {
				if e := (extent{f.starts[cell], f.starts[cell+1]}); !f.verify(&b, e) {
					bad = append(bad, f.slotsAt(e.from))
				}
			}
		}
		f.damage.slots = f.damage.slots.With(bad...)
	}
	return f.damage.slots
}

// verify reports whether an extent can be read, using b's memory.
func (f *entryFile) verify(b *batch, e extent) bool {
	b.rows, b.starts = b.rows[:0], b.starts[:0]
	b.data, _ = extend(b.data[:0], e.size())
	return f.readDisk(b.data, e.from, &f.background) == nil && f.decode(b, 0, e, keyRange{}) == e.to
}
