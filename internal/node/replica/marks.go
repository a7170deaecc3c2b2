package replica

import (
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// maxEpochs bounds the leaders remembered. A holder of records from before them gets whole answers.
const maxEpochs = 32

// knownMarks is the stretches of the node's log whose epoch it knows, oldest first. One
// leader's positions are consecutive, so two marks of an epoch vouch for all between them.
type knownMarks []epochRun

type epochRun struct {
	epoch       replication.Epoch
	first, last index.Position
}

// with returns k and a mark that the log has reached. Snapshots share k, so it is not changed.
func (k knownMarks) with(m replication.Mark) knownMarks {
	if m.Epoch == 0 || k.includes(m) {
		return k
	}
	if n := len(k); n > 0 && k[n-1].epoch == m.Epoch {
		return append(slices.Clone(k[:n-1]), epochRun{m.Epoch, k[n-1].first, m.Position})
	}
	return append(slices.Clone(k[max(len(k)-maxEpochs+1, 0):]), epochRun{m.Epoch, m.Position, m.Position})
}

// includes reports whether the log passes through m: it has a position as late from the same leader.
func (k knownMarks) includes(m replication.Mark) bool {
	return slices.ContainsFunc(k, func(run epochRun) bool { return run.epoch == m.Epoch && m.Position <= run.last })
}

// covers reports whether the log passes through all the marks of other. A node may not know where legacy epochs lie.
func (k knownMarks) covers(other knownMarks) bool {
	return !slices.ContainsFunc(other, func(run epochRun) bool {
		return !run.epoch.Legacy() && !k.includes(replication.Mark{Position: run.last, Epoch: run.epoch})
	})
}

// epochAt returns the epoch that wrote a position, or 0 if that is not known.
func (k knownMarks) epochAt(p index.Position) replication.Epoch {
	for _, run := range slices.Backward(k) {
		if run.first <= p && p <= run.last {
			return run.epoch
		}
	}
	return 0
}
