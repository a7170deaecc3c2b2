package ledger

import (
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// A chain learns of a gap from an advertisement's row, which does not say whether that gap is long over. Its providers' rows do.

// lackingContexts are a provider's contexts that lack a superseded advertisement's entries, and have yet to be removed.
type lackingContexts struct {
	// Known means that IDs has them all.
	Known bool
	IDs   []string
}

// mostLacking bounds those that a provider's row lists.
const mostLacking = 32

func (l *lackingContexts) Code(c *coding.Coder) {
	c.Flag(&l.Known)
	coding.List(c, &l.IDs, coding.Text)
}

// note is for an op that has had its whole effect.
func (l *lackingContexts) note(op *wire.Op) {
	id := string(op.Ad.ContextID)
	switch {
	case op.Ad.Remove:
		l.IDs = slices.DeleteFunc(l.IDs, func(other string) bool { return other == id })
	case op.Action != wire.Supersede && !op.Noticed || !l.Known || slices.Contains(l.IDs, id):
	case len(l.IDs) == mostLacking:
		*l = lackingContexts{}
	default:
		l.IDs = append(l.IDs, id)
	}
}

// mayBeInGap reports whether lookups may lack entries that a provider has not removed yet.
func (s *state) mayBeInGap(id peer.ID) bool {
	p := s.provider(id)
	if p.Lacking.Known || p.Number == 0 {
		return len(p.Lacking.IDs) > 0
	}
	return slices.ContainsFunc(p.Furthest, func(l lastAd) bool {
		last, found := s.applied(l.Ad)
		return !found || last.Gap != 0
	})
}

func (s *state) gapsAreOver(publisher peer.ID) bool {
	return !slices.ContainsFunc(slices.Compact(slices.Sorted(slices.Values(s.sharingWith(publisher)))), func(other peer.ID) bool {
		return slices.ContainsFunc(s.spokenFor(other), s.mayBeInGap)
	})
}

// history_NoteNewProvider is for a provider's first advertisement, from which on its row lists the contexts that lack entries.
func history_NoteNewProvider(p *provider) { p.Lacking = lackingContexts{Known: true} }
