package inherited

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/content"
	"github.com/hushdex/hushdex/internal/catalog/ledger/history"
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rebuild"
	"github.com/hushdex/hushdex/internal/catalog/ledger/refetch"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/seal"
)

// An earlier release that erased a provider promised that nothing would show which the provider had taken back, even through
// another publisher or on an abandoned branch. So the rebuild that the upgrade starts for it heeds what that release recorded.

// oldRow returns the row that an earlier release wrote for ad, if the state is the draft of such a rebuild.
func oldRow(s *rows.State, ad *wire.Ad) (row history.Row, found bool) {
	if s.Rebuild == nil || !s.Rebuild.Converted {
		return row, false
	}
	return history.AnyRow(s.Live, ad.CID)
}

// TakenBack reports whether ad's context is recorded as removed.
func (Data) TakenBack(s *rows.State, ad *wire.Ad) bool {
	row, found := oldRow(s, ad)
	if !found || ad.Remove {
		return false
	}
	if row.Sequence != 0 || !history.Void(s.Live, &row) {
		_, removed := history.RemovalOf(s.Live, &row)
		return removed
	}
	// Release 92966d8 recorded no removals. Later ones kept the contexts that it had left, under the provider's former number.
	if !s.Live.Load(history.RemovalKey(row.Provider, keptContexts(row.Number)), &history.Removal{}) {
		return false
	}
	c := s.Context(row.Number, ad.ContextID)
	lives := c.Life() != 0 && c.Life() <= s.Globals().Inherited
	if ad.Entries.Defined() {
		return !lives || !content.HasLink(s, row.Number, c, ad.Entries) && !refetch.Owes(s, row.Number, c, ad.Entries)
	}
	unlisted := slices.ContainsFunc(ad.Extension.Providers, func(p seal.Extended) bool {
		return !slices.ContainsFunc(c.Extension.Providers, func(listed seal.Extended) bool { return listed.ID == p.ID })
	})
	// A live context's extended providers may just have been replaced, on a branch that the chain has left.
	return len(ad.ContextID) > 0 && unlisted && (!lives || len(ad.Metadata) == 0 && len(c.Extension.Providers) == 0)
}

// keptContexts is the generation whose removal says that the contexts of a provider number were kept.
func keptContexts(number index.ProviderNumber) index.Generation {
	return math.MaxUint64 - index.Generation(number)
}

// WithoutTakenBack leaves out of ad's extension the providers that are recorded as taken off that list.
func (Data) WithoutTakenBack(s *rows.State, ad *wire.Ad, e wire.Extension) wire.Extension {
	if row, found := oldRow(s, ad); found && (history.Void(s.Live, &row) || row.Old) {
		e.Providers = slices.DeleteFunc(e.Providers, func(p seal.Extended) bool {
			_, unlisted := s.Table.Get(rows.Key(rows.UnlistedSpace, string(ad.Provider), string(p.ID), string(ad.ContextID)))
			return unlisted
		})
	}
	return e
}

// CheckOrder is for an advertisement that part p of such a rebuild applies. It notes if one that another part has applied may have come later.
func (Data) CheckOrder(d *rows.State, ad cid.Cid, p *rows.Part, id peer.ID) {
	row, found := history.AnyRow(d.Live, ad)
	latest := rebuild.Latest(d.Rebuild, p, id)
	*latest, p.Undated = max(*latest, cmp.Or(row.Rank, row.Position)), !found
	for _, l := range d.Provider(id).Furthest {
		if other := d.Rebuild.Part(l.Publisher); other != p && (!p.Named || !other.Named) && (other.Undated || *rebuild.Latest(d.Rebuild, other, id) > *latest) {
			d.Rebuild.OrderInDoubt = id
		}
	}
}

// Awaited returns why a chain must wait for such a rebuild, or "". A guessed cursor without
// a row may lie past advertisements that were never applied, and later ones must not show before those.
func (Data) Awaited(s *rows.State, publisher peer.ID) string {
	ch := s.Chain(publisher)
	if !ch.Guess.Defined() || ch.Guess != ch.Cursor {
		return ""
	}
	if _, passed := history.AnyRow(s, ch.Guess); passed {
		return ""
	}
	for _, r := range rebuild.Reading(s, publisher) {
		for _, id := range r.Providers {
			if p := s.Provider(id); !p.Erased && slices.Contains(p.Guessed, publisher) {
				return fmt.Sprintf("an earlier release was reading this chain again, so it goes on once provider %s is rebuilt", id)
			}
		}
	}
	return ""
}

// FallsShort reports whether such a rebuild has yet to come to an advertisement that lookups show. The
// earliest releases kept too little to tell for sure how far a chain had been, and nobody has asked to drop anything.
func (Data) FallsShort(s *rows.State) bool {
	d := rebuild.Draft{State: s}
	return d.Rebuild.Converted && slices.ContainsFunc(d.Rebuild.Providers, func(id peer.ID) bool {
		p := d.Live.Provider(id)
		short := func(publisher peer.ID) bool { return shortOfAnyProvider(d, publisher) }
		return slices.ContainsFunc(p.Guessed, short) || !p.Erased && slices.ContainsFunc(p.Furthest, func(l rows.LastAd) bool {
			return l.Ad.Defined() && d.Rebuild.Part(l.Publisher) != nil && !d.Contains(l.Publisher, l.Ad)
		})
	})
}

// shortOfAnyProvider reports whether the draft has yet to pass the last advertisement of some provider
// on publisher's chain. That shows that the chain's cursor was guessed from a stale head.
func shortOfAnyProvider(d rebuild.Draft, publisher peer.ID) bool {
	return d.Rebuild.Part(publisher) != nil && slices.ContainsFunc(policy.SpokenFor(d.State, publisher), func(id peer.ID) bool {
		last := d.Live.Provider(id).FurthestOn(publisher).Ad
		return last.Defined() && !d.Contains(publisher, last)
	})
}

func (Data) RestoresErased(s *rows.State, r *rows.Rebuild) bool {
	return slices.ContainsFunc(r.Providers, func(id peer.ID) bool { return s.Provider(id).Erased || len(s.Provider(id).Guessed) > 0 })
}

// Swapped is for a provider that has been rebuilt. No row that counts names those removals any more.
func (Data) Swapped(x *rows.Tx, id peer.ID) {
	x.ScanFrom(rows.Key(rows.RemovalSpace, string(id)), rows.Ordered(keptContexts(x.Global.InheritedProviders)), func(generation string, _ []byte) bool {
		x.DeleteNumbered(index.ProviderNumber(math.MaxUint64 - binary.BigEndian.Uint64([]byte(generation))))
		return true
	})
	x.DeleteAll(rows.Key(rows.RemovalSpace, string(id)))
	x.DeleteAll(rows.Key(rows.UnlistedSpace, string(id)))
}
