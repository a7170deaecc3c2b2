package history

import (
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// A chain learns of a gap from an advertisement's row, which does not say whether that gap is long over. Its providers' rows do.

// mostLacking bounds those that a provider's row lists.
const mostLacking = 32

// mayBeInGap reports whether lookups may lack entries that a provider has not removed yet.
func mayBeInGap(s *rows.State, id peer.ID) bool {
	p := s.Provider(id)
	if p.Lacking.Known || p.Number == 0 {
		return len(p.Lacking.IDs) > 0
	}
	return slices.ContainsFunc(p.Furthest, func(l rows.LastAd) bool {
		last, found := Applied(s, l.Ad)
		return !found || last.Gap != 0
	})
}

// GapsAreOver reports whether every gap has ended that a publisher's chain could be in, or could tell another chain of.
func GapsAreOver(s *rows.State, publisher peer.ID) bool {
	return !slices.ContainsFunc(slices.Compact(slices.Sorted(slices.Values(policy.SharingWith(s, publisher)))), func(other peer.ID) bool {
		return slices.ContainsFunc(policy.SpokenFor(s, other), func(id peer.ID) bool { return mayBeInGap(s, id) })
	})
}

// NoteNewProvider starts a new provider's list of the contexts that lack entries.
func NoteNewProvider(p *rows.Provider) { p.Lacking = rows.LackingContexts{Known: true} }

// noteLacking is for an op that has had its whole effect.
func noteLacking(l *rows.LackingContexts, op *wire.Op) {
	id := op.Ad.ContextID
	switch {
	case op.Ad.Remove:
		l.IDs = slices.DeleteFunc(l.IDs, func(other string) bool { return other == string(id) })
	case op.Action != wire.Supersede && !op.Noticed || !l.Known || slices.Contains(l.IDs, string(id)):
	case len(l.IDs) == mostLacking:
		*l = rows.LackingContexts{}
	default:
		l.IDs = append(l.IDs, string(id))
	}
}
