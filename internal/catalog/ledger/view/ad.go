package view

import (
	"cmp"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/history"
	"github.com/hushdex/hushdex/internal/catalog/ledger/lists"
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/refetch"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
)

// byProgress orders the states of marks. When publishers differ, the status is the furthest along.
var byProgress = []wire.State{wire.Unknown, wire.Rejected, wire.Skipped, wire.Waiting, wire.Queued, wire.InProgress}

// maxMarks bounds how many publishers' marks one status looks at.
const maxMarks = 256

func adStatus(s *rows.State, ad cid.Cid, visible, acknowledged index.Position) *wire.AdStatus {
	if a, ok := history.Applied(s, ad); ok && a.Retired {
		return &wire.AdStatus{State: wire.Unknown}
	} else if ok {
		status := &wire.AdStatus{State: wire.Acknowledged, Publisher: a.Publisher, Provider: a.Provider, Since: a.Time, Lag: s.Chain(a.Publisher).Outstanding()}
		switch p, ch := s.Provider(a.Provider), s.Chain(a.Publisher); {
		case a.ShownFrom(p) > acknowledged:
			status.State = wire.InProgress
		case a.Superseded != "" || a.PaidAt > acknowledged:
			c := s.Context(a.Number, a.ContextID)
			status.State, status.Reason = withoutEntries(s, &a)
			status.Owed = c.Life() == a.Generation && (c.Postponed > 0 || a.PaidAt > acknowledged)
		case p.HiddenAt > visible:
			status.State = wire.InProgress
		case p.Hidden && s.Policy(a.Provider).Standing == operator.Denied && p.Refetch.Pending():
			status.State, status.Reason = wire.Rejected, "its provider is denied by the operator, and its entries have been dropped"
		case p.Hidden && s.Policy(a.Provider).Standing == operator.Denied:
			status.State, status.Reason = wire.Hidden, "its provider is denied by the operator"
		case p.Refetch.Deleted():
			status.State, status.Reason = wire.Hidden, "the operator deletes silent providers' entries, and they are fetched again once its publisher announces"
		case p.Hidden:
			status.State, status.Reason = wire.Hidden, "the operator hides silent providers, and its provider returns once its publisher serves a head"
		case ch.Repeat.Head == ad && ch.Repeat.Undone && ch.Unfollowed != "" && !history.Mirrored(s, a.Publisher, a.Provider):
			status.State, status.Reason = wire.Waiting, ch.Unfollowed
		case history.RemovedOffChain(s, &a):
			status.State, status.Reason = wire.Superseded, "its context was removed before the chain forked, and a fork undoes no removal"
		default:
			refetchStatus(s, &a, status, acknowledged)
			status.Owed = status.State == wire.Skipped
		}
		return status
	}
	return markedStatus(s, ad)
}

// markedStatus returns the status of an advertisement that is not applied. Anyone can announce it, or put it in a chain. So once
// a publisher that speaks for its provider has gone past it, only the publishers that share a provider with that one count.
func markedStatus(s *rows.State, ad cid.Cid) *wire.AdStatus {
	var statuses []*wire.AdStatus
	var decided, waiting *wire.AdStatus
	announced := map[*wire.AdStatus]bool{}
	s.Scan(history.MarkKey(ad, ""), "", func(publisher string, value []byte) bool {
		var m history.Mark
		rows.MustDecode(value, &m)
		status := markStatus(s, ad, peer.ID(publisher), &m)
		status.Publisher, statuses = peer.ID(publisher), append(statuses, status)
		if m.Kind == history.Invalid && status.State == wire.Rejected {
			statuses, decided, waiting = []*wire.AdStatus{status}, nil, nil
			return false
		}
		if (status.State == wire.Rejected || status.State == wire.Skipped) && !m.Foreign {
			decided = status
		}
		announced[status] = m.Kind == history.Announced
		if status.State == wire.Waiting && !announced[status] {
			waiting = status
		}
		return len(statuses) < maxMarks
	})
	if decided != nil {
		sharing := policy.SharingWith(s, decided.Publisher)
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

func markStatus(s *rows.State, ad cid.Cid, publisher peer.ID, m *history.Mark) *wire.AdStatus {
	ch := s.Chain(publisher)
	reading, status := &ch.Reading, &wire.AdStatus{State: wire.Queued, Reason: m.Reason, Since: m.Time, Distance: m.Distance, Lag: ch.Outstanding()}
	list := listAwaited(s, ad, publisher, m)
	if list != nil {
		reading, status.Lag = &list.Reading, status.Lag+list.Lag
		status.Reason = "it is on the list of its provider's advertisements that are tried again, since the policy has changed"
	}
	switch {
	case !m.Holds(ch) && m.Kind == history.Announced:
		status.State, status.Reason = wire.Unknown, cmp.Or(ch.Unfollowed, "it was announced, but is not under its publisher's signed head")
	case !m.Holds(ch):
		status.State = wire.Unknown
	case m.Kind == history.Rejected && list == nil, m.Kind == history.Invalid:
		status.State, status.Reason = wire.Rejected, cmp.Or(lists.Reason(s, publisher, m), "a permission that it needs was revoked, or its branch abandoned, before it was applied")
	case m.Kind == history.Skipped:
		status.State = wire.Skipped
	case reading.Waiting != "":
		status.State, status.Reason, status.Since = wire.Waiting, reading.Waiting, reading.WaitingSince
	case reading.Partial.Ad == ad:
		status.State = wire.InProgress
	}
	return status
}

// listAwaited returns the open list that has yet to come to a marked advertisement, or nil.
func listAwaited(s *rows.State, ad cid.Cid, publisher peer.ID, m *history.Mark) *wire.OpenList {
	if _, listed := lists.Listed(s, ad, publisher); !listed {
		return nil
	}
	provider := m.Whose
	l := lists.Opened(s, publisher, provider)
	if l == nil || lists.Overtakes(l, m) || m.Sequence < s.Provider(provider).FurthestOn(publisher).Sequence || !l.Search && m.Sequence <= l.Through {
		return nil
	}
	return l
}

// withoutEntries returns the state of an applied advertisement whose entries lookups lack, and why.
func withoutEntries(s *rows.State, row *history.Row) (wire.State, string) {
	why := cmp.Or(row.Superseded, "its entries have come late, and lookups do not show them yet")
	switch c := s.Context(row.Number, row.ContextID); {
	case !row.Postponed && index.IsTemporary(row.ContextID) && len(c.Links) > 0:
		// Told "superseded", release ab2859b0's `publish` would remove this context, which may be all that lists its content.
		return wire.Skipped, "its entries were left out, and its context has those of another advertisement"
	case !row.Postponed:
		return wire.Superseded, why
	case c.Life() != row.Generation:
		return wire.Superseded, "its context was removed before its entries came: " + why
	}
	return wire.Skipped, why + "; they are still asked for"
}

// refetchStatus changes the status of an advertisement that would be acknowledged, if its provider's entries are not all back.
func refetchStatus(s *rows.State, row *history.Row, status *wire.AdStatus, acknowledged index.Position) {
	p := s.Provider(row.Provider)
	switch r := &p.Refetch; {
	case p.Erased:
		status.State, status.Reason = wire.InProgress, "its provider is being rebuilt, since an earlier release had dropped its content"
	case r.Pending() || r.WholeAt > acknowledged:
		status.State, status.Reason = wire.InProgress, "its provider's entries are being fetched again"
		if problem := refetchProblem(s, row.Provider); problem.State != "" {
			status.State, status.Reason = wire.Waiting, problem.Reason
		}
	case !r.Gate.GivenUp() || row.Position > r.WholeAt:
	case row.Sequence == 0 && r.Owed > 0, row.Generation != 0 && refetch.Lacks(s, p.Number, row.Generation, row.ContextID, acknowledged):
		status.State, status.Reason = wire.Skipped, "entries of its context could not be fetched again, and were given up"
	}
}
