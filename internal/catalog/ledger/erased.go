package ledger

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/seal"
)

// An earlier release that erased a provider promised that nothing would show which the provider had taken back, even through
// another publisher or on an abandoned branch. So the rebuild that the upgrade starts for it heeds what that release recorded.

// oldRow returns the row that an earlier release wrote for ad, if the state is the draft of such a rebuild.
func (s *state) oldRow(ad *wire.Ad) (row applied, found bool) {
	if s.rebuild == nil || !s.rebuild.Converted {
		return row, false
	}
	return s.live.row(ad.CID)
}

// TakenBack reports whether ad's context is recorded as removed.
func (inherited_Data) TakenBack(s *state, ad *wire.Ad) bool {
	row, found := s.oldRow(ad)
	if !found || ad.Remove {
		return false
	}
	if row.Sequence != 0 || !s.live.void(&row) {
		_, removed := s.live.removalOf(&row)
		return removed
	}
	// Release 92966d8 recorded no removals. Later ones kept the contexts that it had left, under the provider's former number.
	if !s.live.load(removalKey(row.Provider, keptContexts(row.Number)), &removal{}) {
		return false
	}
	c := s.context(row.Number, ad.ContextID)
	lives := c.life() != 0 && c.life() <= s.globals().Inherited
	if ad.Entries.Defined() {
		return !lives || !s.hasLink(row.Number, c, ad.Entries) && !s.owes(row.Number, c, ad.Entries)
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
func (inherited_Data) WithoutTakenBack(s *state, ad *wire.Ad, e wire.Extension) wire.Extension {
	if row, found := s.oldRow(ad); found && (s.live.void(&row) || row.old) {
		e.Providers = slices.DeleteFunc(e.Providers, func(p seal.Extended) bool {
			_, unlisted := s.t.Get(key(unlistedSpace, string(ad.Provider), string(p.ID), string(ad.ContextID)))
			return unlisted
		})
	}
	return e
}

// CheckOrder is for an advertisement that part p of such a rebuild applies. It notes if one that another part has applied may have come later.
func (inherited_Data) CheckOrder(d *state, ad cid.Cid, p *part, id peer.ID) {
	row, found := d.live.row(ad)
	latest := d.rebuild.latest(p, id)
	*latest, p.Undated = max(*latest, cmp.Or(row.rank, row.Position)), !found
	for _, l := range d.provider(id).Furthest {
		if other := d.rebuild.part(l.Publisher); other != p && (!p.Named || !other.Named) && (other.Undated || *d.rebuild.latest(other, id) > *latest) {
			d.rebuild.OrderInDoubt = id
		}
	}
}

// Awaited returns why a chain must wait for such a rebuild, or "". A guessed cursor without
// a row may lie past advertisements that were never applied, and later ones must not show before those.
func (inherited_Data) Awaited(s *state, publisher peer.ID) string {
	ch := s.chain(publisher)
	if !ch.Guess.Defined() || ch.Guess != ch.Cursor {
		return ""
	}
	if _, passed := s.row(ch.Guess); passed {
		return ""
	}
	for _, r := range s.rebuildsReading(publisher) {
		for _, id := range r.Providers {
			if p := s.provider(id); !p.Erased && slices.Contains(p.Guessed, publisher) {
				return fmt.Sprintf("an earlier release was reading this chain again, so it goes on once provider %s is rebuilt", id)
			}
		}
	}
	return ""
}

// FallsShort reports whether such a rebuild has yet to come to an advertisement that lookups show. The
// earliest releases kept too little to tell for sure how far a chain had been, and nobody has ordered to drop anything.
func (inherited_Data) FallsShort(s *state) bool {
	d := draft{s}
	return d.rebuild.Converted && slices.ContainsFunc(d.rebuild.Providers, func(id peer.ID) bool {
		p := d.live.provider(id)
		return slices.ContainsFunc(p.Guessed, d.shortOfAnyProvider) || !p.Erased && slices.ContainsFunc(p.Furthest, func(l lastAd) bool {
			return l.Ad.Defined() && d.rebuild.part(l.Publisher) != nil && !d.contains(l.Publisher, l.Ad)
		})
	})
}

// shortOfAnyProvider reports whether the draft has yet to pass the last advertisement of some provider
// on publisher's chain. That shows that the chain's cursor was guessed from a stale head.
func (d draft) shortOfAnyProvider(publisher peer.ID) bool {
	return d.rebuild.part(publisher) != nil && slices.ContainsFunc(d.spokenFor(publisher), func(id peer.ID) bool {
		last := d.live.provider(id).furthestOn(publisher).Ad
		return last.Defined() && !d.contains(publisher, last)
	})
}

// Swapped is for a provider that has been rebuilt. No row that counts names those removals any more.
func (inherited_Data) Swapped(x *tx, id peer.ID) {
	x.scanFrom(key(removalSpace, string(id)), ordered(keptContexts(x.global.InheritedProviders)), func(generation string, _ []byte) bool {
		x.deleteStored(index.ProviderNumber(math.MaxUint64 - binary.BigEndian.Uint64([]byte(generation))))
		return true
	})
	x.deleteAll(key(removalSpace, string(id)))
	x.deleteAll(key(unlistedSpace, string(id)))
}
