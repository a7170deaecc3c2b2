package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// sketchSize makes a count of up to so many keys all but exact, and a larger one good to about a quarter.
const sketchSize = 16

// A distinctCount estimates a context's distinct keys, so that advertising the same ones again never makes it large.
// It is exact for those that come in one run.
type distinctCount struct {
	Count uint64
	// Lowest is a k-minimum-values sketch of the keys' last two bytes, in order. It is empty past MaxSmallLimit.
	Lowest []uint16
}

func (d *distinctCount) Code(c *coding.Coder) {
	coding.Number(c, &d.Count)
	coding.List(c, &d.Lowest, coding.Number)
}

// add counts a run, and reports whether the count has risen. Sent counts all the context's keys so far, repeats included.
func (d *distinctCount) add(run index.Run, sent uint64) (rose bool) {
	before, size := *d, uint64(run.Len())
	if d.Count = max(d.Count, size); d.Count > wire.MaxSmallLimit {
		d.Lowest = nil
		return d.Count > before.Count
	}
	d.Lowest = slices.Clone(d.Lowest)
	for i := range run.Len() {
		tail := binary.BigEndian.Uint16(run.Entry(i)[index.KeySize-2:])
		if at, found := slices.BinarySearch(d.Lowest, tail); !found && at <= sketchSize {
			d.Lowest = slices.Insert(d.Lowest[:min(len(d.Lowest), sketchSize)], at, tail)
		}
	}
	if !slices.Equal(before.Lowest, d.Lowest) {
		d.Count = max(d.Count, min(d.estimate(), sent))
	}
	return d.Count > before.Count
}

func (d *distinctCount) estimate() uint64 {
	if len(d.Lowest) <= sketchSize {
		return uint64(len(d.Lowest))
	}
	return sketchSize<<16/uint64(d.Lowest[sketchSize]) + 1
}
