package replication

import (
	"slices"

	"github.com/hushdex/hushdex/internal/index"
)

// maxEpochs bounds the leaders remembered. A holder of records from before them gets whole answers.
const maxEpochs = 32

// A History is the stretches of a log whose epoch is known, oldest first. One
// leader's positions are consecutive, so two marks of an epoch vouch for all between them.
type History []epochRun

type epochRun struct {
	epoch       Epoch
	first, last index.Position
}

// With returns h and a mark that the log has reached. Snapshots share h, so it is not changed.
func (h History) With(m Mark) History {
	if m.Epoch == 0 || h.Includes(m) {
		return h
	}
	if n := len(h); n > 0 && h[n-1].epoch == m.Epoch {
		return append(slices.Clone(h[:n-1]), epochRun{m.Epoch, h[n-1].first, m.Position})
	}
	return append(slices.Clone(h[max(len(h)-maxEpochs+1, 0):]), epochRun{m.Epoch, m.Position, m.Position})
}

// Includes reports whether the log passes through m: it has a position as late from the same leader.
func (h History) Includes(m Mark) bool {
	return slices.ContainsFunc(h, func(run epochRun) bool { return run.epoch == m.Epoch && m.Position <= run.last })
}

// Covers reports whether the log passes through all the marks of other. A node may not know where legacy epochs lie.
func (h History) Covers(other History) bool {
	return !slices.ContainsFunc(other, func(run epochRun) bool {
		return !run.epoch.Legacy() && !h.Includes(Mark{Position: run.last, Epoch: run.epoch})
	})
}

// EpochAt returns the epoch that wrote a position, or 0 if that is not known.
func (h History) EpochAt(p index.Position) Epoch {
	for _, run := range slices.Backward(h) {
		if run.first <= p && p <= run.last {
			return run.epoch
		}
	}
	return 0
}

// Ends yields the last mark of each stretch.
func (h History) Ends(yield func(Mark) bool) {
	for _, run := range h {
		if !yield(Mark{Position: run.last, Epoch: run.epoch}) {
			return
		}
	}
}
