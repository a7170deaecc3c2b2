package chain

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// Beside its live chain, a publisher may have open lists of rejected advertisements, and a part in rebuilds. Each of those
// has a Follower of its own, whose client has that Scope. They take turns with the live chain, which comes first in every round.

const (
	// sideTurn is how long a round goes on with lists and rebuilds, before the next looks at the live chain again.
	sideTurn = 2 * time.Second
	// lastStretch is how long for a rebuild that has been close to its goal, so that a busy chain cannot outrun it.
	lastStretch = 10 * time.Second
)

// errPaused means that a round has stopped in the middle of such work, and the next can go on at once.
var errPaused = errors.New("the round has used up its time")

// readOnTheSide gives each list and rebuild a turn, after a round that ended with err. It returns what the round ends with.
func (r *round) readOnTheSide(err error) error {
	if len(r.chain.Lists)+len(r.chain.Rebuilds) == 0 && !r.deferred {
		r.closeSides(nil)
		return err
	}
	if err != nil && !isBlocking(err) && !errors.Is(err, errPaused) && !errors.Is(err, errAheadOfNodes) && !isUnfilled(err) {
		return err
	}
	r.turn.give()
	// The round may have closed a list, or moved the cursor that a rebuild reads to.
	now, failed := r.Ledger.Publisher(r.ctx, r.Publisher, r.Open)
	if failed != nil {
		return failed
	}
	var scopes, waiting []wire.Scope
	for _, l := range now.Lists {
		scopes = append(scopes, wire.Scope{List: l.Provider})
	}
	for _, task := range now.Rebuilds {
		if task.Goal.Replaces && r.hasLeft(task.Goal) {
			return cmp.Or(r.commit(&step{Advance: wire.Advance{Misled: task.ID}}), errPaused)
		}
		if task.Due {
			scopes = append(scopes, wire.Scope{Rebuild: task.ID})
		} else { // it keeps its walk: an earlier chain that is busy takes the turn back again and again
			waiting = append(waiting, wire.Scope{Rebuild: task.ID})
		}
	}
	r.closeSides(slices.Concat(scopes, waiting))
	for _, scope := range scopes {
		failed := r.readInScope(scope, len(scopes))
		if errors.Is(failed, errMisled) {
			failed = cmp.Or(r.commit(&step{Advance: wire.Advance{Misled: scope.Rebuild}}), errPaused)
		}
		if err == nil || errors.Is(failed, errPaused) {
			err = failed
		}
	}
	err = cmp.Or(r.swapRebuilds(&now, len(scopes) > 0), err)
	if err == nil && slices.ContainsFunc(now.Rebuilds, func(task wire.RebuildTask) bool { return task.Due }) {
		return errHeadsUnchecked
	}
	return err
}

// readInScope runs one round of a list's or a rebuild's follower, which shares its time with so many.
func (r *round) readInScope(scope wire.Scope, sharing int) error {
	side := r.side(scope).newRound(r.ctx)
	limit := sideTurn
	if side.nearGoal {
		limit = lastStretch
	}
	side.until = side.began.Add(limit / time.Duration(sharing))
	defer side.end()
	read := side.readList
	if scope.Rebuild != 0 {
		read = func() error { return side.readForRebuild(r) }
	}
	again := side.nearGoal
	err := side.run(read)
	if again && err == nil && !side.chain.ChecksHeads {
		side.caughtUpAt = r.Runtime.Now()
	}
	side.early.End(err == nil)
	if side.postponedNow {
		r.askAgainIn(time.Second)
	}
	if r.applied = r.applied || side.applied; errors.Is(err, ErrForgotten) || errors.Is(err, errReplan) {
		return errPaused
	}
	return err
}

// holdForRebuilds reports whether the live chain is to stand still for now. A swap needs all of a rebuild's chains at their goals at one instant.
// So a chain that a rebuild has had to catch up with more than once gives each of the others as long as it would have given its own reading.
func (r *round) holdForRebuilds() bool {
	for _, task := range r.chain.Rebuilds {
		side, hold := r.sides[wire.Scope{Rebuild: task.ID}], sideTurn*time.Duration(task.Others)
		if task.Closing {
			hold = max(hold, lastStretch)
		}
		if side != nil && task.Others > 0 && r.began.Before(side.caughtUpAt.Add(hold)) {
			r.heldUntil = side.caughtUpAt.Add(hold)
		}
	}
	return !r.heldUntil.IsZero()
}

// side returns the follower of a scope.
func (f *Follower) side(scope wire.Scope) *Follower {
	if side := f.sides[scope]; side != nil {
		return side
	}
	cfg := f.Config
	f.sidesMade++
	cfg.Ledger.Scope, cfg.Session, cfg.Workers = scope, f.Session+f.sidesMade<<32, nil
	cfg.Notes = nil
	if scope.Rebuild != 0 {
		cfg.Keys = nil // the files are those of the live contexts
	}
	if f.Committed != nil {
		cfg.Committed = func(step *wire.Advance) { f.Committed(&wire.Advance{Ops: step.Ops, Progress: f.reported}) }
	}
	f.sides[scope] = New(cfg)
	return f.sides[scope]
}

// closeSides closes the followers of all scopes but these.
func (f *Follower) closeSides(kept []wire.Scope) {
	for scope, side := range f.sides {
		if !slices.Contains(kept, scope) {
			side.Close()
			delete(f.sides, scope)
		}
	}
}

// timeIsUp reports whether a list's or a rebuild's round should let the live chain go on.
func (r *round) timeIsUp() bool { return !r.until.IsZero() && r.Runtime.Now().After(r.until) }

// pause commits what the applier has, and returns errPaused, if the round's time is up.
func (a *applier) pause() error {
	if !a.timeIsUp() || a.span != nil || !a.applied && len(a.pending)+len(a.draft.Ops) == 0 {
		return nil
	}
	return cmp.Or(a.flushOps(), a.awaitSteps(0), errPaused)
}
