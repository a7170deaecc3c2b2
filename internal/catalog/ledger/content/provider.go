package content

import (
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/address"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/proto/version"
	"github.com/hushdex/hushdex/internal/seal"
)

// Begin gives a provider its number, with its first advertisement.
func Begin(x *rows.Tx, p *rows.Provider) { p.Number, p.Draft = x.NewProviderNumber(), x.Rebuild != nil }

// UpdateProvider gives a provider the addresses and extended providers of an advertisement.
func UpdateProvider(x *rows.Tx, p *rows.Provider, ad *wire.Ad) {
	if !x.Under(version.Eighth) { // Since then, only package presence decides that.
		p.Hidden = false
	}
	addrs := ad.Addrs
	if !slices.Equal(addrs, p.Addrs) { // They rarely change, and parsing them takes microseconds.
		addrs = address.Dialable(addrs)
	}
	if len(addrs) > 0 {
		p.Addrs, p.AddrsBy = wire.FitAddrs(addrs, x.Rules().Addrs), ad.CID
	}
	if ad.Extends && len(ad.ContextID) == 0 {
		p.Extended, p.ExtendedBy = extensionOf(x.State, ad).Providers, ad.CID
	}
}

// extensionOf returns the extended providers that ad lists, as they are kept.
func extensionOf(s *rows.State, ad *wire.Ad) wire.Extension {
	e, _ := s.Rules().FitExtension(ad)
	return s.Inherited.WithoutTakenBack(s, ad, e)
}

// SetHidden takes a provider out of answers, or lets it back in.
func SetHidden(p *rows.Provider, hidden bool) { p.Hidden = hidden }

// Swap puts a draft's row in the place of a provider's, and drops the old contexts. It returns the old row,
// from which the other packages then carry over what they need.
func Swap(x *rows.Tx, id peer.ID, next rows.Provider) (old rows.Provider) {
	p := x.EditProvider(id)
	old = *p
	if old.Number != 0 {
		x.RetireNumber(old.Number, id)
		x.NoteRows(old.MilestoneAt(x.At).Count)
	}
	x.Global.Contexts += next.Contexts - x.ProviderBefore(id).Contexts
	next.Hidden, next.HiddenAt = old.Hidden, old.HiddenAt
	x.ReplaceProvider(id, next) // This is what nodes have under its number.
	p.Draft = false
	if p.ExtendedBytes > 0 { // The draft may have records from earlier rules.
		x.RestartRefresh()
	}
	// Until the swap is visible, the last advertisement is the old provider's.
	p.Milestones, p.Clock = slices.DeleteFunc(slices.Clone(old.Milestones), func(m rows.Milestone) bool { return m.Position == x.At }), old.Clock
	tick(p, x.Now)
	p.Milestones = append(p.Milestones, rows.Milestone{Position: x.At, Ad: next.MilestoneAt(x.At).Ad, Time: p.Clock, Count: old.MilestoneAt(x.At).Count})
	return old
}

// Without returns the extended providers that are not withheld.
func Without(extended []seal.Extended, withheld []peer.ID) []seal.Extended {
	if len(withheld) == 0 {
		return extended
	}
	return slices.DeleteFunc(slices.Clone(extended), func(e seal.Extended) bool { return slices.Contains(withheld, e.ID) })
}
