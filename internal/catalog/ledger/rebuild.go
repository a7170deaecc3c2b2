package ledger

import (
	"cmp"
	"maps"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

type rebuild struct {
	ID        wire.RebuildID
	Providers []peer.ID
	// Parts are the publishers that it reads, in order.
	Parts []part
	// Without are the publishers that the operator has revoked since the order. A provider's own key cannot lose its right.
	Without []peer.ID
	// TookTurns are the providers for which it may have applied two publishers' advertisements in another order than the live chains did.
	TookTurns []peer.ID
	// Accepted is the operator's word to swap even so.
	Accepted bool
	// Converted means that it finishes what an earlier release began, and that no operator has ordered it.
	Converted bool
	// OrderInDoubt is a provider whose publishers may have taken turns, with an effect that the live answers would not show. It may be empty.
	OrderInDoubt peer.ID
	// LeftAt is when it last learnt that a chain has left what it applied, or 0.
	LeftAt index.Position
}

func (r *rebuild) Code(c *coding.Coder) {
	coding.Number(c, &r.ID)
	coding.List(c, &r.Providers, coding.Text)
	coding.List(c, &r.Parts, coding.Record)
	coding.List(c, &r.Without, coding.Text)
	coding.List(c, &r.TookTurns, coding.Text)
	c.Flag(&r.Accepted)
	c.Flag(&r.Converted)
	coding.Text(c, &r.OrderInDoubt)
	coding.Number(c, &r.LeftAt)
}

// A part is one publisher's chain in a rebuild.
type part struct {
	Publisher peer.ID
	// Named means that the operator has given it its place in the order.
	Named bool
	// Older means that its chain waited for its order when the operator ordered the rebuild. It is read first, and as far as it has been followed.
	Older   bool
	Goal    wire.Goal
	Checked headCheck
	// Latest is, for each of the rebuild's Providers, the last position at which a live chain applied something of it that this part has applied.
	Latest []index.Position
	// Undated means that the last that it has applied has no row, and may be newer than any other part's.
	Undated bool
	// Place is the Sequence that the live chain had where this part is now.
	Place uint64
}

func (p *part) Code(c *coding.Coder) {
	coding.Text(c, &p.Publisher)
	c.Flag(&p.Named)
	p.Goal.Code(c)
	p.Checked.Code(c)
	coding.List(c, &p.Latest, coding.Number)
	c.Flag(&p.Undated)
	coding.Number(c, &p.Place)
	if c.Has(coding.Seventh) {
		c.Flag(&p.Older)
	}
}

func (r *rebuild) names(provider peer.ID) bool {
	return r != nil && slices.Contains(r.Providers, provider)
}

// part returns a publisher's, or nil.
func (r *rebuild) part(publisher peer.ID) *part {
	if i := r.place(publisher); i >= 0 {
		return &r.Parts[i]
	}
	return nil
}

func (r *rebuild) place(publisher peer.ID) int {
	return slices.IndexFunc(r.Parts, func(p part) bool { return p.Publisher == publisher })
}

// latest returns a provider's item of a part's Latest. Two providers' cannot be compared, since one may have been rebuilt.
func (r *rebuild) latest(p *part, provider peer.ID) *index.Position {
	if len(p.Latest) == 0 {
		p.Latest = make([]index.Position, len(r.Providers))
	}
	return &p.Latest[slices.Index(r.Providers, provider)]
}

// rebuildCache holds the rebuilds that a step or a query has read or started, and nil for those that are over.
type rebuildCache struct{ Map[wire.RebuildID, *rebuild] }

func (s *state) cachedRebuilds() *rebuildCache { return local[rebuildCache](s) }

// hasEnded reports whether this step has ended a rebuild, or started it again.
func (x *tx) hasEnded(r *rebuild) bool { return x.cachedRebuilds().Map[r.ID] == nil }

// rebuildByID returns nil for one that is over. s is the live state.
func (s *state) rebuildByID(id wire.RebuildID) *rebuild {
	r, known := s.cachedRebuilds().Map[id]
	if stored := new(rebuild); !known && id != 0 && s.load(key(rebuildSpace, ordered(id)), stored) {
		r = stored
	}
	s.cachedRebuilds().Set(id, r)
	return r
}

func (s *state) rebuildOf(provider peer.ID) *rebuild {
	return s.rebuildByID(s.provider(provider).Rebuild)
}

// allRebuilds returns those under way, oldest first.
func (s *state) allRebuilds() (all []*rebuild) {
	s.scan(key(rebuildSpace), "", func(_ string, value []byte) bool {
		var r rebuild
		mustDecode(value, &r)
		s.rebuildByID(r.ID)
		return true
	})
	cached := s.cachedRebuilds().Map
	for _, id := range slices.Sorted(maps.Keys(cached)) {
		if r := cached[id]; r != nil {
			all = append(all, r)
		}
	}
	return all
}

// rebuildsReading returns those that have a part for a publisher, oldest first. It reads no others: an upgrade may leave thousands waiting.
func (s *state) rebuildsReading(publisher peer.ID) (reading []*rebuild) {
	for _, id := range s.spokenFor(publisher) {
		if r := s.rebuildOf(id); r != nil && r.part(publisher) != nil && !slices.Contains(reading, r) {
			reading = append(reading, r)
		}
	}
	slices.SortFunc(reading, func(a, b *rebuild) int { return cmp.Compare(a.ID, b.ID) })
	return reading
}

func (x *tx) saveRebuild(r *rebuild) { x.set(key(rebuildSpace, ordered(r.ID)), r) }

// orderRebuild is the operator's order. It takes over any other rebuild of those providers.
func (x *tx) orderRebuild(providers []peer.ID, accepted bool) *wire.Refusal {
	r := x.rebuildOf(providers[0])
	if r == nil || r.Converted && (!accepted || !x.draftOf(r).needsAcceptance()) || slices.ContainsFunc(providers, func(id peer.ID) bool { return !r.names(id) }) {
		r = &rebuild{}
		for _, id := range providers {
			if earlier := x.rebuildOf(id); earlier != nil {
				r.Providers, r.Without = append(r.Providers, earlier.Providers...), append(r.Without, earlier.Without...)
				x.cancelRebuild(earlier)
			} else if !r.names(id) && x.provider(id).Number == 0 && !slices.ContainsFunc(x.speakers(id), x.followed) {
				return wire.Refuse(wire.Invalid, "nothing is stored for provider %s, and none of its publishers is followed", id)
			} else if !r.names(id) {
				r.Providers = append(r.Providers, id)
			}
		}
		x.startRebuild(r)
		x.countForgets(r, 1)
	}
	r = x.putWaitingFirst(r)
	r.Accepted = r.Accepted || accepted
	x.saveRebuild(r)
	x.swapIfReady(r)
	return nil
}

// orderCancel is the operator's order to end a provider's rebuild.
func (x *tx) orderCancel(id peer.ID) *wire.Refusal {
	switch r := x.rebuildOf(id); {
	case r == nil:
		return wire.Refuse(wire.Invalid, "provider %s is not being rebuilt", id)
	case x.restoresErased(r):
		return wire.Refuse(wire.Invalid, "an earlier release dropped or had yet to read content of a provider of this rebuild, and only the rebuild brings it back")
	default:
		x.cancelRebuild(r)
		return nil
	}
}

func (s *state) restoresErased(r *rebuild) bool {
	return slices.ContainsFunc(r.Providers, func(id peer.ID) bool { return s.provider(id).Erased || len(s.provider(id).Guessed) > 0 })
}

func (x *tx) cancelRebuild(r *rebuild) {
	x.countForgets(r, -1)
	x.discardRebuild(r)
}

// countForgets keeps the count by which a restore tells that it undoes the operator's order.
func (x *tx) countForgets(r *rebuild, n int) {
	for _, id := range r.Providers {
		for _, publisher := range x.everSpeakers(id) {
			if ch := x.chain(publisher); !r.Converted && ch.Known() {
				x.editChain(publisher).Forgets = uint64(max(int(ch.Forgets)+n, 0))
			}
		}
	}
}

// interruptRebuild is for a provider whose entries are dropped. Its rebuild ends, unless nothing else would bring a provider back.
func (x *tx) interruptRebuild(r *rebuild) {
	if r.Converted || x.restoresErased(r) {
		x.restartRebuild(r)
	} else {
		x.discardRebuild(r)
	}
}

// startRebuild gives r an empty draft.
func (x *tx) startRebuild(r *rebuild) {
	x.global.LastRebuild++
	r.ID = x.global.LastRebuild
	x.cachedRebuilds().Set(r.ID, r)
	for _, id := range r.Providers {
		x.editProvider(id).Rebuild = r.ID
	}
	x.addParts(r)
}

// addParts gives r a part for each publisher of its providers that has none: first those that it had, then those
// that the operator has put in order, and then the others by when they last spoke. It drops those that are revoked.
func (x *tx) addParts(r *rebuild) {
	var named, speakers []peer.ID
	var spoke [][]peer.ID
	for _, id := range r.Providers {
		named, speakers = append(named, x.policy(id).Succession...), append(speakers, x.speakers(id)...)
		var order []peer.ID
		for _, l := range x.provider(id).Furthest {
			order = append(order, l.Publisher)
		}
		spoke = append(spoke, order)
	}
	for _, publisher := range slices.Concat(named, mergeOrders(spoke), speakers) {
		if r.part(publisher) == nil {
			r.Parts = append(r.Parts, part{Publisher: publisher, Named: slices.Contains(named, publisher)})
		}
	}
	r.Parts = slices.DeleteFunc(r.Parts, func(p part) bool {
		return !slices.Contains(speakers, p.Publisher) || slices.Contains(r.Without, p.Publisher)
	})
	for _, p := range r.Parts {
		x.wake(p.Publisher)
	}
	x.saveRebuild(r)
}

// mergeOrders returns one order of publishers that agrees with each of orders, if they do not contradict each other.
func mergeOrders(orders [][]peer.ID) []peer.ID {
	var merged []peer.ID
	for left := slices.Concat(orders...); len(left) > 0; {
		ready := func(id peer.ID) bool {
			return !slices.ContainsFunc(orders, func(order []peer.ID) bool {
				i := slices.Index(order, id)
				return i > 0 && slices.Contains(left, order[i-1])
			})
		}
		next := left[max(0, slices.IndexFunc(left, ready))]
		merged = append(merged, next)
		left = slices.DeleteFunc(left, func(id peer.ID) bool { return id == next })
	}
	return merged
}

// restartRebuild discards what r has read, and keeps its order of publishers.
func (x *tx) restartRebuild(r *rebuild) *rebuild {
	x.discardRebuild(r)
	next := &rebuild{Providers: r.Providers, Without: r.Without, Accepted: r.Accepted, Converted: r.Converted}
	for _, p := range r.Parts {
		next.Parts = append(next.Parts, part{Publisher: p.Publisher, Named: p.Named, Older: p.Older})
	}
	x.startRebuild(next)
	return next
}

func (x *tx) discardRebuild(r *rebuild) {
	d := x.draftOf(r)
	for _, id := range r.Providers {
		if number := d.provider(id).Number; number != 0 {
			x.deleteStored(number)
			x.change.RemovedProviders = append(x.change.RemovedProviders, number)
		}
	}
	x.deleteAll(key(draftSpace, ordered(r.ID)))
	x.endRebuild(r)
}

func (x *tx) endRebuild(r *rebuild) {
	for _, id := range r.Providers {
		x.editProvider(id).Rebuild = 0
	}
	x.cachedRebuilds().Set(r.ID, nil)
	x.delete(key(rebuildSpace, ordered(r.ID)))
}

// noteMoved restarts the rebuilds that have read something which a live chain has now left, or gone on from in another way.
func (x *tx) noteMoved(publisher peer.ID, forked bool) {
	for _, r := range x.rebuildsReading(publisher) {
		if goal := r.part(publisher).Goal; goal.Chosen && (forked || goal.Replaces && goal.Cursor != x.chain(publisher).Cursor) {
			x.restartRebuild(r)
		} else if forked {
			x.noteLeft(r)
		}
	}
}

// notePolicy brings the rebuilds in line with an order that has changed a policy. One starts again if it might have decided otherwise.
func (x *tx) notePolicy(change *policy_Change) {
	o := change.Command
	// A provider's own key cannot lose its permission, so a command about that changes no policy. It still concerns the rebuild.
	if r := x.rebuildOf(o.Peer); !change.Changed && (r == nil || o.Publisher != o.Peer || (o.Verb == wire.AllowPublisher) != (r.part(o.Peer) == nil)) {
		return
	}
	for _, r := range x.allRebuilds() {
		if x.hasEnded(r) {
			continue // another's swap has restarted it
		}
		d, named := x.draftOf(r), r.names(o.Peer)
		revoked := named && o.Verb == wire.RevokePublisher
		if revoked && o.Publisher == o.Peer {
			r.Without = append(r.Without, o.Publisher)
		} else if named && o.Verb.AllowsPublisher() {
			r.Without = slices.DeleteFunc(r.Without, func(id peer.ID) bool { return id == o.Publisher })
		}
		rejected := slices.ContainsFunc(r.Parts, func(p part) bool { return d.chain(p.Publisher).Gaps })
		// No refresh reaches a draft's records.
		extended := slices.ContainsFunc(r.Providers, func(id peer.ID) bool { return d.provider(id).ExtendedBytes > 0 })
		switch {
		case named && o.Verb == wire.SetSuccession:
			r.Parts = nil
			r = x.restartRebuild(r)
		case revoked, named && change.StopsSigning, change.Widened && rejected && (named || o.Verb == wire.AllowPublisher), change.DenialChanged && extended:
			r = x.restartRebuild(r)
		case named:
			x.addParts(r)
		}
		x.swapIfReady(r)
	}
}
