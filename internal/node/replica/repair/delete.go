package repair

import (
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// This file decides when a node deletes slots or its whole folder. A shard map alone never makes it do so.

// irreplaceable returns the slots that the node must not delete: those that it may have whole, and that no other node has just
// read or confirmed. replaced are slots that the catalog's log or the archive has just been found to fill.
func (r *Repairer) irreplaceable(replaced index.Spans) index.Spans {
	slots := r.wholeSlots().Without(replaced).Without(r.census.confirmed())
	if r.proof != nil {
		slots = slots.Without(r.proof.slots)
	}
	return slots
}

// wholeSlots returns those of which the node's folder may have every entry.
func (r *Repairer) wholeSlots() index.Spans {
	if !r.cfg.Placeholder {
		return r.cfg.Stored.Whole().With(r.cfg.Log.Ahead().Whole()...)
	}
	if s := r.survey; s != nil && s.shards != nil && s.shards.Version == 1 { // No other map can have given it any.
		_, wanted := s.shards.DutiesOf(r.cfg.Stored.Name)
		return wanted.Within(r.cfg.UnopenedSlots)
	}
	return r.cfg.UnopenedSlots
}

// renewProofs forgets what other nodes said too long ago, and asks the owners of the kept slots whether they have them.
func (r *Repairer) renewProofs() {
	catalog, stored, now := r.cfg.Catalog, r.cfg.Stored, r.cfg.Env.Now()
	if r.proof.stale() {
		r.proof = nil
	}
	if c := r.census; c != nil && (now >= c.endsAt || catalog.Contradicted() || !r.cfg.Placeholder && c.shards != stored.Map) {
		r.census = nil
	}
	if len(stored.Kept) == 0 {
		r.keptSince = now
	} else if stored.Map.Version == catalog.MapVersion() && !catalog.Contradicted() { // The store also passes through maps that were taken back.
		r.takeCensus(stored.Map, stored.Kept, stored.Position(), index.Group.Majority)
	}
}

func (r *Repairer) takeCensus(shards *index.Map, slots index.Spans, atLeast index.Position, enough func(index.Group) int) {
	if r.census == nil {
		r.census = newCensus(r.cfg.Env, shards, slots, replication.Request{Cluster: r.cfg.Catalog.Cluster(), AtLeast: atLeast}, enough)
	}
	r.census.ask()
}

// restart returns nil unless all that the folder has is replaceable.
func (r *Repairer) restart(reason error, from *Start, replaced index.Spans) *Restart {
	if len(r.irreplaceable(replaced)) > 0 || r.cfg.Damage.Rechecking() {
		return nil
	}
	return &Restart{reason, from}
}

// proveStore returns a Restart once other nodes have proved the records and the slots that the catalog's log would not bring back.
func (r *Repairer) proveStore(s *survey, reason error) *Restart {
	if r.proof == nil || !r.proof.whole {
		r.proof = &proof{pager: r.pager, whole: true}
	}
	p, cluster, name := r.proof, r.cfg.Catalog.Cluster(), r.cfg.Stored.Name
	p.atLeast = max(s.oldest, s.after+1)
	needed := r.wholeSlots()
	if r.cfg.Placeholder { // It will not copy other groups' slots back, so one node's word will do for those.
		_, wanted := s.shards.DutiesOf(name)
		r.takeCensus(s.shards, needed.Without(wanted), p.atLeast, func(index.Group) int { return 1 })
		needed = needed.Within(wanted)
	}
	switch needed = needed.Without(s.fills(name)); {
	case !p.slots.Includes(needed):
		p.askForSlots(cluster, needed, func(span index.Span) []Source { return r.cfg.Sources.Entries(span, s.shards, s.shards) })
	case s.feeds():
		return r.restart(reason, nil, s.fills(name))
	case p.records:
		// The start of the log may seem to be there, and would lead to the same gap.
		return r.restart(reason, &Start{Map: s.shards, AtLeast: p.atLeast}, nil)
	case r.pager.due(&p.pageStream):
		r.pager.askRecords(&p.pageStream, r.cfg.Sources.Records(s.shards), replication.RecordsRequest{Request: replication.Request{Cluster: cluster, AtLeast: p.atLeast}})
	}
	return nil
}

// Unwanted returns the slots that a map has taken away, and that may be dropped now.
func (r *Repairer) Unwanted() index.Spans {
	stored := r.cfg.Stored
	if len(stored.Kept) == 0 {
		return stored.Surplus
	}
	return stored.Surplus.With(stored.Kept.Within(r.census.confirmed()).Without(r.cfg.Log.Ahead().Wanted)...)
}

// TakeDrop returns a write that deletes slots, if one is due: unwanted ones, and lost ones that have
// a replacement. The latter go in batches, since each drop is a flush, and are then copied again.
func (r *Repairer) TakeDrop() (_ Write, due bool) {
	now, lost, slots := r.cfg.Env.Now(), r.cfg.Damage.Lost(), r.Unwanted()
	if len(lost)+len(slots) == 0 {
		return Write{}, false
	}
	irreplaceable := r.irreplaceable(nil)
	if now >= r.dropAt || len(lost.Within(irreplaceable)) == 0 {
		slots = slots.With(lost...)
	}
	if slots = slots.Without(irreplaceable); len(slots) == 0 {
		return Write{}, false
	}
	next := *r.cfg.Stored
	next.Held, next.Surplus, r.dropAt = next.Held.Without(slots), next.Surplus.Without(slots), now+storeEvery
	next.Kept, next.Followed = next.Kept.Without(slots), next.Followed.Without(slots)
	return Write{store.Update{Drop: slots}, next, func() {
		if wanted := slots.Within(next.Wanted); len(wanted) > 0 {
			r.cfg.Logger.Warn("dropped damaged slots, to copy them again", "slots", wanted.Len())
		}
		if r.proof.ofSlots() {
			r.proof.slots = r.proof.slots.Without(slots)
		}
		r.cfg.Damage.Forget(slots)
		r.entries.abandonSlots(slots)
	}}, true
}
