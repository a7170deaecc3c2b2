package chain

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/ahead"
	"github.com/hushdex/hushdex/internal/ingest/chain/list"
	"github.com/hushdex/hushdex/internal/ingest/chain/reading"
	"github.com/hushdex/hushdex/internal/ingest/chain/rebuild"
	"github.com/hushdex/hushdex/internal/ingest/chain/refetch"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
)

// Beside its live chain, a publisher may have open lists of rejected advertisements, and a part in rebuilds. Each of those
// has a reading of its own, whose client has that Scope. They take turns with the live chain, which comes first in every round.

const (
	// sideTurn is how long a round goes on with lists and rebuilds, before the next looks at the live chain again.
	sideTurn = 2 * time.Second
	// lastStretch is how long for a rebuild that has been close to its goal, so that a busy chain cannot outrun it.
	lastStretch = 10 * time.Second
)

// errHeadsUnchecked means that a rebuild has read the chain, and has yet to compare its draft with the heads that are served.
var errHeadsUnchecked = errors.New("a rebuild has yet to check the publisher's heads")

// A sideReader reads a list or a rebuild.
type sideReader interface {
	reading.Reader
	// NearGoal reports whether it has been close to a goal that the live chain keeps moving.
	NearGoal() bool
}

// A side is a list or a rebuild that is being read.
type side struct {
	reading *reading.Reading
	reader  sideReader
	session uint64
	// caughtUpAt is when it last came to a goal that the live chain had moved on.
	caughtUpAt time.Time
}

// sides are those of one follower.
type sides struct {
	open map[wire.Scope]*side
	// made counts them, to give each a session of its own.
	made uint64
	// live is what the rebuilds among them know of the live chain.
	live rebuild.Live
}

// get returns the side of a scope.
func (s *sides) get(scope wire.Scope, cfg *Config) *side {
	if s.open[scope] != nil {
		return s.open[scope]
	}
	var prefetcher *ahead.Reader
	if cfg.Shortcuts != nil {
		prefetcher = ahead.New(cfg.Shortcuts, nil, cfg.AheadMemory)
	}
	s.made++
	made := &side{reading: reading.New(prefetcher), reader: &list.Reader{}, session: cfg.Session + s.made<<32}
	if scope.Rebuild != 0 {
		made.reader = rebuild.NewReader(&s.live)
	}
	if s.open == nil {
		s.open = map[wire.Scope]*side{}
	}
	s.open[scope] = made
	return made
}

// keepOnly closes the sides of all scopes but these.
func (s *sides) keepOnly(kept []wire.Scope) {
	for scope, side := range s.open {
		if !slices.Contains(kept, scope) {
			side.reading.Close()
			delete(s.open, scope)
		}
	}
}

// holdUntil returns until when the live chain is to stand still, or zero. A swap needs all of a rebuild's chains at their goals at one instant.
// So a chain that a rebuild has had to catch up with more than once gives each of the others as long as it would have given its own reading.
func (s *sides) holdUntil(live *round.Round) (until time.Time) {
	for _, task := range live.Chain.Rebuilds {
		side, hold := s.open[wire.Scope{Rebuild: task.ID}], sideTurn*time.Duration(task.Others)
		if task.Closing {
			hold = max(hold, lastStretch)
		}
		if side != nil && task.Others > 0 && live.Began.Before(side.caughtUpAt.Add(hold)) {
			until = side.caughtUpAt.Add(hold)
		}
	}
	return until
}

// readSides gives each list and rebuild a turn, in a round that has come to err so far. It returns what the round ends with.
func (r *liveRound) readSides(err error) error {
	own, sides := r.own, &r.follower.sides
	if len(own.Chain.Lists)+len(own.Chain.Rebuilds) == 0 && !own.Applier.Effects().Deferred {
		sides.keepOnly(nil)
		return err
	}
	if round.Failed(err) && !errors.Is(err, round.ErrPaused) && !errors.Is(err, refetch.ErrAheadOfNodes) && !round.IsRefetchError(err) {
		return err
	}
	own.Turn.Give()
	sides.live.Begin(own, r.servedHead, r.follower.heads.LastReplay())
	// The round may have closed a list, or moved the cursor that a rebuild reads to.
	now, failed := r.reload()
	if failed != nil {
		return failed
	}
	var due, waiting []wire.Scope
	for _, l := range now.Lists {
		due = append(due, wire.Scope{List: l.Provider})
	}
	for _, task := range now.Rebuilds {
		switch scope := (wire.Scope{Rebuild: task.ID}); {
		case sides.live.HasLeft(task.Goal):
			return r.reportMisled(task.ID)
		case task.Due:
			due = append(due, scope)
		default: // it keeps its walk: an earlier chain that is busy takes the turn back again and again
			waiting = append(waiting, scope)
		}
	}
	sides.keepOnly(slices.Concat(due, waiting))
	for _, scope := range due {
		if failed := r.readSide(scope, len(due)); err == nil || errors.Is(failed, round.ErrPaused) {
			err = failed
		}
	}
	if len(due) > 0 && len(now.Rebuilds) > 0 {
		if now, failed = r.reload(); failed != nil {
			return failed
		}
	}
	return r.swapIfReady(now.Rebuilds, err)
}

func (r *liveRound) reload() (wire.Publisher, error) {
	return r.own.Ledger.Publisher(r.own.Ctx, r.own.Publisher, r.own.Open)
}

// reportMisled has a rebuild start again.
func (r *liveRound) reportMisled(id wire.RebuildID) error {
	return cmp.Or(r.own.Steps.Commit(wire.Advance{Misled: id}), round.ErrPaused)
}

// swapIfReady makes the step with which the ledger swaps in a rebuild that is ready. The live chain has not moved since the rebuild caught up with it.
// It takes what the round has come to so far, and returns what it ends with.
func (r *liveRound) swapIfReady(rebuilds []wire.RebuildTask, err error) error {
	switch {
	case slices.ContainsFunc(rebuilds, func(task wire.RebuildTask) bool { return task.Ready }):
		return cmp.Or(r.own.Steps.Commit(wire.Advance{}), round.ErrPaused)
	case err == nil && slices.ContainsFunc(rebuilds, func(task wire.RebuildTask) bool { return task.Due }):
		return errHeadsUnchecked
	}
	return err
}

// readSide runs one round of a list or a rebuild, which shares its time with so many.
func (r *liveRound) readSide(scope wire.Scope, sharing int) error {
	f := r.follower
	side := f.sides.get(scope, &f.Config)
	limit, wasNearGoal := sideTurn, side.reader.NearGoal()
	if wasNearGoal {
		limit = lastStretch
	}
	own, err := side.reading.Begin(r.own.Ctx, f.forSide(scope, side.session), limit/time.Duration(sharing))
	if err == nil {
		err = own.Run(side.reader)
	}
	if wasNearGoal && err == nil && !own.Chain.ChecksHeads {
		side.caughtUpAt = own.Now()
	}
	own.End(err == nil)
	if own.Applier.Effects().Postponed {
		r.refetcher.AskAgainIn(time.Second)
	}
	r.sidesApplied = r.sidesApplied || own.Steps.Tally().Applied
	switch {
	case errors.Is(err, round.ErrForgotten), errors.Is(err, round.ErrReplan):
		return round.ErrPaused
	case errors.Is(err, rebuild.ErrMisled):
		return r.reportMisled(scope.Rebuild)
	}
	return err
}

// forSide returns what the reading of a scope is given.
func (f *Follower) forSide(scope wire.Scope, session uint64) reading.Config {
	cfg := f.forReading()
	cfg.World.Ledger.Scope, cfg.World.Session, cfg.Hooks.Notes = scope, session, nil
	if scope.Rebuild != 0 {
		cfg.Hooks.Keys = nil // the files are those of the live contexts
	}
	if f.Committed != nil {
		cfg.Hooks.Committed = func(step *wire.Advance) { f.Committed(&wire.Advance{Ops: step.Ops, Progress: f.Progress()}) }
	}
	return cfg
}
