package raftlog

import "bytes"

// recentBytes bounds each half of recentRows. The rows of 5,000 busy chains and their providers take about 12 MB.
const recentBytes = 32 << 20

// recentRows holds the rows that the table's writer has lately read or deleted, as it has left them. Each step reads some ten rows that never change
// or that the last step of its chain wrote, and finding them in Pebble's memtables took a quarter of the applier's time.
// Once the young half is full it becomes the old one, so a row that is not read again drops out.
type recentRows struct {
	young, old rowsByKind
	// size is that of young, but it does not fall when rows are dropped.
	size int
}

// rowsByKind lets a range deletion drop the rows of one kind, and leave the others.
type rowsByKind map[rowKind]map[string]*recentRow

// A recentRow may be known to be absent. Pebble's Get of a deleted key goes on through every level, and the filter does not forget it.
type recentRow struct {
	value []byte
	found bool
}

// get returns a row that the caller must not keep, or nil.
func (r *recentRows) get(key []byte) *recentRow {
	kind := kindOf(key)
	row := r.young[kind][string(key)]
	if row == nil {
		if row = r.old[kind][string(key)]; row != nil {
			r.keep(key, row)
		}
	}
	return row
}

// keep takes over a row, in place of any with its key.
func (r *recentRows) keep(key []byte, row *recentRow) {
	const overhead = 80
	if r.young == nil || r.size > recentBytes {
		r.young, r.old, r.size = rowsByKind{}, r.young, 0
	}
	kind := kindOf(key)
	if r.young[kind] == nil {
		r.young[kind] = map[string]*recentRow{}
	}
	delete(r.old[kind], string(key))
	r.young[kind][string(key)], r.size = row, r.size+len(key)+cap(row.value)+overhead
}

// set changes a row if it is there. Most rows are written and not read for long.
func (r *recentRows) set(key, value []byte) {
	if row := r.get(key); row != nil && len(value) <= cap(row.value) {
		*row = recentRow{append(row.value[:0], value...), true}
	} else if row != nil {
		r.keep(key, &recentRow{bytes.Clone(value), true})
	}
}

// dropRange drops at least the rows from first up to end.
func (r *recentRows) dropRange(first, end []byte) {
	from, to := kindOf(first), kindOf(end)
	for _, half := range [...]rowsByKind{r.young, r.old} {
		for kind := range half {
			if bytes.Compare(from[:], kind[:]) <= 0 && bytes.Compare(kind[:], to[:]) <= 0 {
				delete(half, kind)
			}
		}
	}
}
