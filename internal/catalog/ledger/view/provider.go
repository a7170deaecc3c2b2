package view

import (
	"cmp"
	"slices"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/content"
	"github.com/hushdex/hushdex/internal/catalog/ledger/lists"
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/recovery"
	"github.com/hushdex/hushdex/internal/catalog/ledger/refetch"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
)

func providerStatus(s *rows.State, id peer.ID, visible, acknowledged index.Position) *wire.ProviderStatus {
	p := s.Provider(id)
	ch := s.Chain(p.Publisher)
	progress := ch.Progress
	last, committed := p.MilestoneAt(acknowledged), p.MilestoneAt(^index.Position(0))
	changing := p.HiddenAt > shown(s, visible).Through
	status := &wire.ProviderStatus{
		ID: id, Number: p.Number, Addrs: p.Addrs, Extended: content.Without(p.Extended, p.Withheld), Hidden: p.Hidden && !changing, Changing: changing,
		LastAd: last.Ad, LastAdTime: last.Time,
		Lag:    progress.Outstanding() + committed.Count - last.Count,
		Hashes: p.Hashes, Contexts: p.Contexts, Quota: policy.QuotaUnder(s, id, s.Globals()),
		Publisher: p.Publisher, Progress: progress, Postponed: shownPostponed(p, acknowledged), PassedOver: shownPostponed(p, acknowledged),
	}
	if problem := ch.Problem(); problem.State != wire.Rejected || ch.Rejections.Provider == "" || ch.Rejections.Provider == id {
		status.Problem = problem
	}
	for _, publisher := range policy.Speakers(s, id) {
		if other := s.Chain(publisher); recovery.WaitsForOrder(s, &other.Reading, publisher, id) {
			status.Problem = wire.Problem{State: wire.Waiting, Reason: "publisher " + publisher.String() + " waits: " + other.Waiting, Since: other.WaitingSince}
		}
		if l := lists.Opened(s, publisher, id); l != nil && (l.Lag > 0 || publisher == p.Publisher) {
			status.Lag += max(l.Lag, 1)
			if l.Waiting != "" {
				status.Problem = wire.Problem{State: wire.Waiting, Reason: l.Waiting, Since: l.WaitingSince}
			}
		}
	}
	for _, publisher := range slices.Compact(slices.Sorted(slices.Values(policy.EverSpeakers(s, id)))) {
		status.PassedOver += s.Chain(publisher).Rejections.Count + s.Chain(publisher).Skips
	}
	r := &p.Refetch
	if r.Gate.GivenUp() {
		status.PassedOver += r.Owed
	}
	status.Refetching, status.Restored, status.Owed = p.Erased || r.Pending() || r.WholeAt > acknowledged, r.Restored, r.Owed
	status.Resends, status.Recounting = r.Resends, r.Stage == rows.Recounting
	status.Held = r.Gate == rows.HeldForChains && !p.Hidden
	status.Behind = ch.CatchUp.IsBehind() && recovery.Behind(s, p.Publisher) || ch.CatchUp.At > acknowledged
	if status.Refetching {
		status.LastAd, status.LastAdTime, status.Lag = cid.Undef, time.Time{}, status.Lag+r.Owed
		status.Problem = cmp.Or(refetchProblem(s, id), status.Problem)
	}
	if status.LastAd.Defined() && slices.Contains([]wire.State{wire.Skipped, wire.Superseded}, adStatus(s, status.LastAd, visible, acknowledged).State) {
		status.LastAd = cid.Undef // its entries were given up, or release 202b94c noted one that it superseded
	}
	if p.ExtendedBytes > 0 {
		s.Scan(rows.Key(rows.ExtensionSpace, rows.Ordered(p.Number)), "", func(contextID string, _ []byte) bool {
			id := []byte(contextID)
			c := s.Context(p.Number, id)
			extension := wire.Extension{Providers: content.Without(c.Extension.Providers, c.Withheld), Override: c.Extension.Override}
			status.Contextual = append(status.Contextual, wire.ContextExtension{ContextID: id, Extension: extension})
			return true
		})
	}
	return status
}

// shownPostponed counts the debts, and at least one until lookups show that the last has ended.
func shownPostponed(p *rows.Provider, acknowledged index.Position) uint64 {
	if p.SettledAt > acknowledged {
		return max(p.Postponed, 1)
	}
	return p.Postponed
}

// refetchProblem returns why a pending refetch gets nowhere, unless some publisher may still be serving it.
func refetchProblem(s *rows.State, id peer.ID) (problem wire.Problem) {
	if r := &s.Provider(id).Refetch; !r.Pending() || r.Emptied() {
		return wire.Problem{}
	}
	if r := &s.Provider(id).Refetch; r.Gate.Behind() {
		problem = recovery.HeldProblem(s, id)
		if problem.State != "" || r.Owed == 0 {
			return problem
		}
	}
	problem = wire.Problem{State: wire.Waiting, Reason: "no publisher is followed that could give them"}
	for _, publisher := range refetch.Served(s, id) {
		ch := s.Chain(publisher)
		if ch.RefetchWaiting == "" && ch.Waiting == "" {
			return wire.Problem{}
		}
		problem.Reason, problem.Since = cmp.Or(ch.RefetchWaiting, ch.Waiting), ch.WaitingSince
	}
	problem.Reason = "the provider's entries must be fetched again: " + problem.Reason
	return problem
}

// DeniedProviders returns, in order, the numbers of the stored providers that the operator has denied.
// Exporters ask each second, so it does not go through the policies, of which an allow list can have a million.
func DeniedProviders(s *rows.State) (numbers []index.ProviderNumber) {
	s.Scan(rows.Key(rows.ProviderSpace), "", func(name string, _ []byte) bool {
		if id := peer.ID(name); s.Policy(id).Standing == operator.Denied && s.Provider(id).Number != 0 {
			numbers = append(numbers, s.Provider(id).Number)
		}
		return true
	})
	slices.Sort(numbers)
	return numbers
}
