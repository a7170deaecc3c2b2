package raftlog

import "bytes"

// recentBytes bounds each half of recentRows. The rows of 5,000 busy chains and their providers take about 12 MB.
const recentBytes = 16 << 20

// recentRows holds the rows that the table's writer has lately read, as it has left them. Each step reads some ten rows that never change
// or that the last step of its chain wrote, and finding them in Pebble's memtables took a quarter of the applier's time.
// Once the young half is full it becomes the old one, so a row that is not read again drops out.
type recentRows struct {
	young, old rowsByKind
	// size is that of young, but it does not fall when rows are dropped.
	size int
}

// rowsByKind lets a range deletion drop the rows of one kind, and leave the others.
type rowsByKind map[rowKind]map[string]*[]byte

// get returns a value that the caller must not keep.
func (r *recentRows) get(key []byte) (value []byte, found bool) {
	kind := kindOf(key)
	if row := r.young[kind][string(key)]; row != nil {
		return *row, true
	} else if row = r.old[kind][string(key)]; row != nil {
		delete(r.old[kind], string(key))
		r.keep(key, *row)
		return *row, true
	}
	return nil, false
}

// keep takes over the value of a row that is in neither half.
func (r *recentRows) keep(key, value []byte) {
	const overhead = 80
	if r.young == nil || r.size > recentBytes {
		r.young, r.old, r.size = rowsByKind{}, r.young, 0
	}
	kind := kindOf(key)
	if r.young[kind] == nil {
		r.young[kind] = map[string]*[]byte{}
	}
	r.young[kind][string(key)], r.size = &value, r.size+len(key)+cap(value)+overhead
}

// set changes a row if it is there. Most rows are written and not read for long.
func (r *recentRows) set(key, value []byte) {
	if row := r.young[kindOf(key)][string(key)]; row != nil && len(value) <= cap(*row) {
		*row = append((*row)[:0], value...)
	} else if r.drop(key) {
		r.keep(key, bytes.Clone(value))
	}
}

func (r *recentRows) drop(key []byte) (found bool) {
	for _, half := range [...]rowsByKind{r.young, r.old} {
		if rows := half[kindOf(key)]; rows[string(key)] != nil {
			delete(rows, string(key))
			found = true
		}
	}
	return found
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
