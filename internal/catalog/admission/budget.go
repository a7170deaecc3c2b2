package admission

import (
	"cmp"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
)

// LogRoom returns how many more bytes the log may keep for degraded groups before additions wait, and before
// all of the workers' steps do. The last quarter of the budget is for those that add no entries, such as removals.
func LogRoom(log *logstate.View, bytesSince func(index.Position) int64, budget int64) (additions, removals int64) {
	var kept int64
	if len(log.Degraded) > 0 {
		kept = bytesSince(log.Replicated())
	}
	return max(budget-budget/4-kept, 0), max(budget-kept, 0)
}

// lacksDisk reports whether a step must wait for space in the log, or on the members' or a group's disks. An operator's command never does.
func (q *Queue) lacksDisk(by auth.Role, hasEntries bool) bool {
	_, removals := LogRoom(q.log.View, q.log.BytesSince, q.logBudget())
	return by != auth.Admin && (removals == 0 || q.shortage >= onlyCommands || hasEntries && (q.AdditionsWait() || q.shortage >= noAdditions))
}

// AdditionsWait reports whether the space that is left, in the log or on a group's disks, is being kept for removals and commands.
func (q *Queue) AdditionsWait() bool {
	additions, _ := LogRoom(q.log.View, q.log.BytesSince, q.logBudget())
	return additions == 0 || q.fullGroup != 0
}

// updateMustWait reports whether a full group's reserves could not take so many more bytes of steps that change records.
// Some go in, since a chain's removals wait behind its updates.
func (q *Queue) updateMustWait(size int) bool {
	return size > 0 && q.fullGroup != 0 && q.updatedWhileFull+size > cmp.Or(q.diskRoom, smallStepReserve)
}

// LimitEntries lowers a limit on a step's entries, where 0 is none, so that a step fits in what the smallest reserve lets be unpublished.
func (q *Queue) LimitEntries(most int) int {
	const entryRoom = 256 // twice the size of the larger format's
	if q.diskRoom == 0 {
		return most
	}
	fitting := q.diskRoom/entryRoom + 1
	return min(cmp.Or(most, fitting), fitting)
}
