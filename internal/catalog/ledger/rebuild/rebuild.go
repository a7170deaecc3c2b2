// Package rebuild serves `provider reset --forget`. It decides which chains are read into a draft, in which order and how far, and
// swaps the draft in once it has caught up. Package reading applies the advertisements.
package rebuild

import (
	"cmp"
	"maps"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/contacts"
	"github.com/hushdex/hushdex/internal/catalog/ledger/lists"
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/recovery"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// rebuildCache holds the rebuilds that a step or a query has read or started, and nil for those that are over.
type rebuildCache struct {
	rows.Map[wire.RebuildID, *rows.Rebuild]
}

func cachedRebuilds(s *rows.State) *rebuildCache { return rows.Local[rebuildCache](s) }

// hasEnded reports whether this step has ended a rebuild, or started it again.
func hasEnded(x *rows.Tx, r *rows.Rebuild) bool { return cachedRebuilds(x.State).Map[r.ID] == nil }

// allRebuilds returns those under way, oldest first.
func allRebuilds(s *rows.State) (all []*rows.Rebuild) {
	s.Scan(rows.Key(rows.RebuildSpace), "", func(_ string, value []byte) bool {
		var r rows.Rebuild
		rows.MustDecode(value, &r)
		byID(s, r.ID)
		return true
	})
	cached := cachedRebuilds(s).Map
	for _, id := range slices.Sorted(maps.Keys(cached)) {
		if r := cached[id]; r != nil {
			all = append(all, r)
		}
	}
	return all
}

// Reading returns those that have a part for a publisher, oldest first. It reads no others: an upgrade may leave thousands waiting.
func Reading(s *rows.State, publisher peer.ID) (reading []*rows.Rebuild) {
	for _, id := range policy.SpokenFor(s, publisher) {
		if r := Of(s, id); r != nil && r.Part(publisher) != nil && !slices.Contains(reading, r) {
			reading = append(reading, r)
		}
	}
	slices.SortFunc(reading, func(a, b *rows.Rebuild) int { return cmp.Compare(a.ID, b.ID) })
	return reading
}

func saveRebuild(x *rows.Tx, r *rows.Rebuild) {
	x.Set(rows.Key(rows.RebuildSpace, rows.Ordered(r.ID)), r)
}

func cancelRebuild(x *rows.Tx, r *rows.Rebuild) {
	countForgets(x, r, -1)
	discardRebuild(x, r)
}

// countForgets keeps the count by which a restore tells that it undoes the operator's command.
func countForgets(x *rows.Tx, r *rows.Rebuild, n int) {
	for _, id := range r.Providers {
		for _, publisher := range policy.EverSpeakers(x.State, id) {
			if ch := x.Chain(publisher); !r.Converted && ch.Known() {
				x.EditChain(publisher).Forgets = uint64(max(int(ch.Forgets)+n, 0))
			}
		}
	}
}

// interruptRebuild is for a provider whose entries are dropped. Its rebuild ends, unless nothing else would bring a provider back.
func interruptRebuild(x *rows.Tx, r *rows.Rebuild) {
	if r.Converted || x.Inherited.RestoresErased(x.State, r) {
		restartRebuild(x, r)
	} else {
		discardRebuild(x, r)
	}
}

// startRebuild gives r an empty draft.
func startRebuild(x *rows.Tx, r *rows.Rebuild) {
	x.Global.LastRebuild++
	r.ID = x.Global.LastRebuild
	cachedRebuilds(x.State).Set(r.ID, r)
	for _, id := range r.Providers {
		x.EditProvider(id).Rebuild = r.ID
	}
	addParts(x, r)
}

// addParts gives r a part for each publisher of its providers that has none: first those that it had, then those
// that the operator has put in order, and then the others by when they last spoke. It drops those that are revoked.
func addParts(x *rows.Tx, r *rows.Rebuild) {
	var named, speakers []peer.ID
	var spoke [][]peer.ID
	for _, id := range r.Providers {
		named, speakers = append(named, x.Policy(id).Succession...), append(speakers, policy.Speakers(x.State, id)...)
		var order []peer.ID
		for _, l := range x.Provider(id).Furthest {
			order = append(order, l.Publisher)
		}
		spoke = append(spoke, order)
	}
	for _, publisher := range slices.Concat(named, mergeOrders(spoke), speakers) {
		if r.Part(publisher) == nil {
			r.Parts = append(r.Parts, rows.Part{Publisher: publisher, Named: slices.Contains(named, publisher)})
		}
	}
	r.Parts = slices.DeleteFunc(r.Parts, func(p rows.Part) bool {
		return !slices.Contains(speakers, p.Publisher) || slices.Contains(r.Without, p.Publisher)
	})
	for _, p := range r.Parts {
		contacts.Wake(x, p.Publisher)
	}
	saveRebuild(x, r)
}

// mergeOrders returns one command of publishers that agrees with each of orders, if they do not contradict each other.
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
func restartRebuild(x *rows.Tx, r *rows.Rebuild) *rows.Rebuild {
	discardRebuild(x, r)
	next := &rows.Rebuild{Providers: r.Providers, Without: r.Without, Accepted: r.Accepted, Converted: r.Converted}
	for _, p := range r.Parts {
		next.Parts = append(next.Parts, rows.Part{Publisher: p.Publisher, Named: p.Named, Older: p.Older})
	}
	startRebuild(x, next)
	return next
}

func discardRebuild(x *rows.Tx, r *rows.Rebuild) {
	d := draftOf(x.State, r)
	for _, id := range r.Providers {
		if number := d.Provider(id).Number; number != 0 {
			x.DeleteNumbered(number)
			x.Change.RemovedProviders = append(x.Change.RemovedProviders, number)
		}
	}
	x.DeleteAll(rows.Key(rows.DraftSpace, rows.Ordered(r.ID)))
	endRebuild(x, r)
}

func endRebuild(x *rows.Tx, r *rows.Rebuild) {
	for _, id := range r.Providers {
		x.EditProvider(id).Rebuild = 0
	}
	cachedRebuilds(x.State).Set(r.ID, nil)
	x.Delete(rows.Key(rows.RebuildSpace, rows.Ordered(r.ID)))
}

// Latest returns a provider's item of a part's Latest. Two providers' cannot be compared, since one may have been rebuilt.
func Latest(r *rows.Rebuild, p *rows.Part, provider peer.ID) *index.Position {
	if len(p.Latest) == 0 {
		p.Latest = make([]index.Position, len(r.Providers))
	}
	return &p.Latest[slices.Index(r.Providers, provider)]
}

// Start is the operator's command. It takes over any other rebuild of those providers.
func Start(x *rows.Tx, providers []peer.ID, accepted bool) *wire.Refusal {
	r := Of(x.State, providers[0])
	if r == nil || r.Converted && (!accepted || !draftOf(x.State, r).needsAcceptance()) ||
		slices.ContainsFunc(providers, func(id peer.ID) bool { return !r.Names(id) }) {
		r = &rows.Rebuild{}
		for _, id := range providers {
			if earlier := Of(x.State, id); earlier != nil {
				r.Providers, r.Without = append(r.Providers, earlier.Providers...), append(r.Without, earlier.Without...)
				cancelRebuild(x, earlier)
			} else if !r.Names(id) && x.Provider(id).Number == 0 && !slices.ContainsFunc(policy.Speakers(x.State, id), x.Followed) {
				return wire.Refuse(wire.Invalid, "nothing is stored for provider %s, and none of its publishers is followed", id)
			} else if !r.Names(id) {
				r.Providers = append(r.Providers, id)
			}
		}
		startRebuild(x, r)
		countForgets(x, r, 1)
	}
	r = putWaitingFirst(x, r)
	r.Accepted = r.Accepted || accepted
	saveRebuild(x, r)
	swapIfReady(x, r)
	return nil
}

// Cancel is the operator's command to end a provider's rebuild.
func Cancel(x *rows.Tx, id peer.ID) *wire.Refusal {
	switch r := Of(x.State, id); {
	case r == nil:
		return wire.Refuse(wire.Invalid, "provider %s is not being rebuilt", id)
	case x.Inherited.RestoresErased(x.State, r):
		return wire.Refuse(wire.Invalid, "an earlier release dropped or had yet to read content of a provider of this rebuild, and only the rebuild brings it back")
	default:
		cancelRebuild(x, r)
		return nil
	}
}

// byID returns nil for one that is over. s is the live state.
func byID(s *rows.State, id wire.RebuildID) *rows.Rebuild {
	r, known := cachedRebuilds(s).Map[id]
	if stored := new(rows.Rebuild); !known && id != 0 && s.Load(rows.Key(rows.RebuildSpace, rows.Ordered(id)), stored) {
		r = stored
	}
	cachedRebuilds(s).Set(id, r)
	return r
}

// Of returns the rebuild that is under way for a provider, or nil.
func Of(s *rows.State, provider peer.ID) *rows.Rebuild {
	return byID(s, s.Provider(provider).Rebuild)
}

// putWaitingFirst is for the operator's command to rebuild. It takes the chains that wait for the older ones, and its swap needs acceptance.
func putWaitingFirst(x *rows.Tx, r *rows.Rebuild) *rows.Rebuild {
	for i, p := range r.Parts {
		waits := func(id peer.ID) bool {
			l := lists.Opened(x.State, p.Publisher, id)
			return recovery.WaitsForOrder(x.State, &x.Chain(p.Publisher).Reading, p.Publisher, id) || l != nil && recovery.WaitsForOrder(x.State, &l.Reading, p.Publisher, id)
		}
		if !p.Older && slices.ContainsFunc(r.Providers, waits) {
			p.Older, r.Accepted = true, false
			r.Parts = slices.Concat([]rows.Part{p}, r.Parts[:i], r.Parts[i+1:])
			return putWaitingFirst(x, restartRebuild(x, r))
		}
	}
	return r
}

// StateIn returns the live state s as a scope sees it, or nil if the scope's rebuild is over.
func StateIn(s *rows.State, scope wire.Scope) *rows.State {
	if scope.Rebuild == 0 {
		return s
	}
	if r := byID(s, scope.Rebuild); r != nil {
		return s.DraftOf(r)
	}
	return nil
}

// Reads reports whether any rebuild has a part for a publisher.
func Reads(s *rows.State, publisher peer.ID) bool { return len(Reading(s, publisher)) > 0 }
