package admission

import (
	"cmp"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// Nodes store a copy of a small context's record beside each of its entries, which can make a step nearly forty times as large.
// Only the ledger knows which contexts are small. So a step counts with the most that it could add until it is applied, and then with what it does add.

// NoteSmallContexts takes the ledger's limits.
func (q *Queue) NoteSmallContexts(small control.SmallContexts) { q.small = small }

func (q *Queue) mostCopies(run index.Run) int {
	if uint64(run.Len()) > q.small.Entries {
		return 0
	}
	return (run.Len() + 1) * int(q.small.RecordSize)
}

// resize corrects the size of an unpublished step.
func (q *Queue) resize(at index.Position, by int) {
	i, found := slices.BinarySearchFunc(q.admitted, at, func(s Step, at index.Position) int { return cmp.Compare(s.At, at) })
	if !found {
		return
	}
	step := &q.admitted[i]
	step.Size, step.source.unpublished, q.unpublished = step.Size+by, step.source.unpublished+by, q.unpublished+by
}
