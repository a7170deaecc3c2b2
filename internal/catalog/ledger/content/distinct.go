package content

import (
	"encoding/binary"
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// sketchSize makes a count of up to so many keys all but exact, and a larger one good to about a quarter.
const sketchSize = 16

// countDistinct counts a run, and reports whether the count has risen. Sent counts all the context's keys so far, repeats included.
func countDistinct(d *rows.DistinctCount, run index.Run, sent uint64) (rose bool) {
	before, size := *d, uint64(run.Len())
	d.Count = max(d.Count, size)
	if d.Count > wire.MaxSmallLimit {
		d.Lowest = nil
		return d.Count > before.Count
	}
	d.Lowest = append(make([]uint16, 0, min(len(d.Lowest)+run.Len(), sketchSize+1)), d.Lowest...)
	for i := range run.Len() {
		tail := binary.BigEndian.Uint16(run.Entry(i)[index.KeySize-2:])
		if at, found := slices.BinarySearch(d.Lowest, tail); !found && at <= sketchSize {
			d.Lowest = slices.Insert(d.Lowest[:min(len(d.Lowest), sketchSize)], at, tail)
		}
	}
	if !slices.Equal(before.Lowest, d.Lowest) {
		d.Count = max(d.Count, min(estimateDistinct(d), sent))
	}
	return d.Count > before.Count
}

func estimateDistinct(d *rows.DistinctCount) uint64 {
	if len(d.Lowest) <= sketchSize {
		return uint64(len(d.Lowest))
	}
	return sketchSize<<16/uint64(d.Lowest[sketchSize]) + 1
}
