package ledger

import (
	"cmp"
	"slices"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// byProgress orders the states of marks. When publishers differ, the status is the furthest along.
var byProgress = []wire.State{wire.Unknown, wire.Rejected, wire.Skipped, wire.Waiting, wire.Queued, wire.InProgress}

// maxMarks bounds how many publishers' marks one status looks at.
const maxMarks = 256

func (s *state) adStatus(ad cid.Cid, published, acknowledged index.Position) *wire.AdStatus {
	if a, ok := s.applied(ad); ok && a.Retired {
		return &wire.AdStatus{State: wire.Unknown}
	} else if ok {
		status := &wire.AdStatus{State: wire.Acknowledged, Publisher: a.Publisher, Provider: a.Provider, Since: a.Time, Lag: s.chain(a.Publisher).Outstanding()}
		switch p, ch := s.provider(a.Provider), s.chain(a.Publisher); {
		case a.shownAt(p) > acknowledged:
			status.State = wire.InProgress
		case a.Superseded != "" || a.PaidAt > acknowledged:
			c := s.context(a.Number, a.ContextID)
			status.State, status.Reason = s.withoutEntries(&a)
			status.Owed = c.life() == a.Generation && (c.Postponed > 0 || a.PaidAt > acknowledged)
		case p.HiddenAt > published:
			status.State = wire.InProgress
		case p.Hidden && s.policy(a.Provider).Standing == wire.Denied && p.Refill.pending():
			status.State, status.Reason = wire.Rejected, "its provider is denied by the operator, and its entries have been dropped"
		case p.Hidden && s.policy(a.Provider).Standing == wire.Denied:
			status.State, status.Reason = wire.Hidden, "its provider is denied by the operator"
		case p.Refill.deleted():
			status.State, status.Reason = wire.Hidden, "the operator deletes silent providers' entries, and they are fetched again once its publisher announces"
		case p.Hidden:
			status.State, status.Reason = wire.Hidden, "the operator hides silent providers, and its provider returns once its publisher serves a head"
		case ch.Repeat.Head == ad && ch.Repeat.Undone && ch.Unfollowed != "" && !s.mirrored(a.Publisher, a.Provider):
			status.State, status.Reason = wire.Waiting, ch.Unfollowed
		case s.removedOffChain(&a):
			status.State, status.Reason = wire.Superseded, "its context was removed before the chain forked, and a fork undoes no removal"
		default:
			s.refillStatus(&a, status, acknowledged)
			status.Owed = status.State == wire.Skipped
		}
		return status
	}
	return s.markedStatus(ad)
}

// markedStatus returns the status of an advertisement that is not applied. Anyone can announce it, or put it in a chain. So once
// a publisher that speaks for its provider has gone past it, only the publishers that share a provider with that one count.
func (s *state) markedStatus(ad cid.Cid) *wire.AdStatus {
	var statuses []*wire.AdStatus
	var decided, waiting *wire.AdStatus
	announced := map[*wire.AdStatus]bool{}
	s.scan(markKey(ad, ""), "", func(publisher string, value []byte) bool {
		var m mark
		mustDecode(value, &m)
		status := s.markStatus(ad, peer.ID(publisher), &m)
		status.Publisher, statuses = peer.ID(publisher), append(statuses, status)
		if m.Kind == markInvalid && status.State == wire.Rejected {
			statuses, decided, waiting = []*wire.AdStatus{status}, nil, nil
			return false
		}
		if (status.State == wire.Rejected || status.State == wire.Skipped) && !m.Foreign {
			decided = status
		}
		if announced[status] = m.Kind == markAnnounced; status.State == wire.Waiting && !announced[status] {
			waiting = status
		}
		return len(statuses) < maxMarks
	})
	if decided != nil {
		sharing := s.sharingWith(decided.Publisher)
		statuses = slices.DeleteFunc(statuses, func(other *wire.AdStatus) bool {
			// A chain that waits would reject it for the same reason.
			return !slices.Contains(sharing, other.Publisher) || decided.State == wire.Rejected && other.State == wire.Waiting
		})
	}
	if waiting != nil && decided == nil { // nor does a bare announce hide that a chain has found it under a signed head
		statuses = slices.DeleteFunc(statuses, func(other *wire.AdStatus) bool { return announced[other] })
	}
	if len(statuses) == 0 {
		return &wire.AdStatus{State: wire.Unknown}
	}
	return slices.MaxFunc(statuses, func(a, b *wire.AdStatus) int {
		return slices.Index(byProgress, a.State) - slices.Index(byProgress, b.State)
	})
}

func (s *state) markStatus(ad cid.Cid, publisher peer.ID, m *mark) *wire.AdStatus {
	ch := s.chain(publisher)
	reading, status := &ch.Reading, &wire.AdStatus{State: wire.Queued, Reason: m.Reason, Since: m.Time, Distance: m.Distance, Lag: ch.Outstanding()}
	list := s.listAwaited(ad, publisher, m)
	if list != nil {
		reading, status.Lag = &list.Reading, status.Lag+list.Lag
		status.Reason = "it is on the list of its provider's advertisements that are tried again, since the policy has changed"
	}
	switch {
	case !m.holds(ch) && m.Kind == markAnnounced:
		status.State, status.Reason = wire.Unknown, cmp.Or(ch.Unfollowed, "it was announced, but is not under its publisher's signed head")
	case !m.holds(ch):
		status.State = wire.Unknown
	case m.Kind == markRejected && list == nil, m.Kind == markInvalid:
		status.State, status.Reason = wire.Rejected, cmp.Or(s.reason(publisher, m), "a permission that it needs was revoked, or its branch abandoned, before it was applied")
	case m.Kind == markSkipped:
		status.State = wire.Skipped
	case reading.Waiting != "":
		status.State, status.Reason, status.Since = wire.Waiting, reading.Waiting, reading.WaitingSince
	case reading.Partial.Ad == ad:
		status.State = wire.InProgress
	}
	return status
}

// listAwaited returns the open list that has yet to come to a marked advertisement, or nil.
func (s *state) listAwaited(ad cid.Cid, publisher peer.ID, m *mark) *wire.OpenList {
	if _, listed := s.onList(ad, publisher); !listed {
		return nil
	}
	provider := m.Whose
	l := s.openList(publisher, provider)
	if l == nil || overtakes(l, m) || m.Sequence < s.provider(provider).furthestOn(publisher).Sequence || !l.Search && m.Sequence <= l.Through {
		return nil
	}
	return l
}

func (s *state) providerStatus(id peer.ID, published, acknowledged index.Position) *wire.ProviderStatus {
	p := s.provider(id)
	ch := s.chain(p.Publisher)
	progress := ch.Progress
	last, committed := p.milestoneAt(acknowledged), p.milestoneAt(^index.Position(0))
	changing := p.HiddenAt > s.shown(published).Through
	status := &wire.ProviderStatus{
		ID: id, Number: p.Number, Addrs: p.Addrs, Extended: without(p.Extended, p.Withheld), Hidden: p.Hidden && !changing, Changing: changing,
		LastAd: last.Ad, LastAdTime: last.Time,
		Lag:    progress.Outstanding() + committed.Count - last.Count,
		Hashes: p.Hashes, Contexts: p.Contexts, Quota: s.quotaUnder(id, s.globals()),
		Publisher: p.Publisher, Progress: progress, Postponed: p.shownPostponed(acknowledged), PassedOver: p.shownPostponed(acknowledged),
	}
	if problem := ch.Problem(); problem.State != wire.Rejected || ch.Rejections.Provider == "" || ch.Rejections.Provider == id {
		status.Problem = problem
	}
	for _, publisher := range s.speakers(id) {
		if other := s.chain(publisher); s.waitsForOrder(&other.Reading, publisher, id) {
			status.Problem = wire.Problem{State: wire.Waiting, Reason: "publisher " + publisher.String() + " waits: " + other.Waiting, Since: other.WaitingSince}
		}
		if l := s.openList(publisher, id); l != nil && (l.Lag > 0 || publisher == p.Publisher) {
			if status.Lag += max(l.Lag, 1); l.Waiting != "" {
				status.Problem = wire.Problem{State: wire.Waiting, Reason: l.Waiting, Since: l.WaitingSince}
			}
		}
	}
	for _, publisher := range slices.Compact(slices.Sorted(slices.Values(s.everSpeakers(id)))) {
		status.PassedOver += s.chain(publisher).Rejections.Count + s.chain(publisher).Skips
	}
	r := &p.Refill
	if r.Gate.GivenUp() {
		status.PassedOver += r.Owed
	}
	status.Refetching, status.Restored, status.Owed = p.Erased || r.pending() || r.WholeAt > acknowledged, r.Restored, r.Owed
	status.Resends, status.Recounting = r.Resends, r.Stage == recounting
	status.Held = r.Gate == heldForChains && !p.Hidden
	status.Behind = ch.CatchUp.IsBehind() && s.behind(p.Publisher) || ch.CatchUp.At > acknowledged
	if status.Refetching {
		status.LastAd, status.LastAdTime, status.Lag = cid.Undef, time.Time{}, status.Lag+r.Owed
		status.Problem = cmp.Or(s.refillProblem(id), status.Problem)
	}
	if status.LastAd.Defined() && slices.Contains([]wire.State{wire.Skipped, wire.Superseded}, s.adStatus(status.LastAd, published, acknowledged).State) {
		status.LastAd = cid.Undef // its entries were given up, or release 202b94c noted one that it superseded
	}
	if p.ExtendedBytes > 0 {
		s.scan(key(extensionSpace, ordered(p.Number)), "", func(contextID string, _ []byte) bool {
			id := []byte(contextID)
			c := s.context(p.Number, id)
			status.Contextual = append(status.Contextual, wire.ContextExtension{ContextID: id, Extension: wire.Extension{Providers: without(c.Extension.Providers, c.Withheld), Override: c.Extension.Override}})
			return true
		})
	}
	return status
}
