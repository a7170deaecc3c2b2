package ledger

import (
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/address"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// content_Begin gives a provider its number, with its first advertisement.
func (x *tx) content_Begin(p *provider) { p.Number, p.Draft = x.newProviderNumber(), x.rebuild != nil }

// content_UpdateProvider shows a provider, with the addresses and extended providers that an advertisement gives it.
func (x *tx) content_UpdateProvider(p *provider, ad *wire.Ad) {
	p.Hidden = false
	addrs := ad.Addrs
	if !slices.Equal(addrs, p.Addrs) { // They rarely change, and parsing them takes microseconds.
		addrs = address.Dialable(addrs)
	}
	if len(addrs) > 0 {
		p.Addrs, p.AddrsBy = wire.FitAddrs(addrs, x.rules().Addrs), ad.CID
	}
	if ad.Extends && len(ad.ContextID) == 0 {
		p.Extended, p.ExtendedBy = x.extensionOf(ad).Providers, ad.CID
	}
}

// extensionOf returns the extended providers that ad lists, as they are kept.
func (s *state) extensionOf(ad *wire.Ad) wire.Extension {
	e, _ := s.rules().FitExtension(ad)
	return s.inherited.WithoutTakenBack(s, ad, e)
}

// content_SetHidden takes a provider out of answers, or lets it back in.
func content_SetHidden(p *provider, hidden bool) { p.Hidden = hidden }

// content_Swap puts a draft's row in the place of a provider's, and drops the old contexts. It returns the old row,
// from which the other packages then carry over what they need.
func (x *tx) content_Swap(id peer.ID, next provider) (old provider) {
	p := x.editProvider(id)
	if old = *p; old.Number != 0 {
		x.deleteStored(old.Number)
		x.noteRows(old.milestoneAt(x.at).Count)
	}
	x.global.Contexts += next.Contexts - x.providerBefore(id).Contexts
	next.Hidden, next.HiddenAt = old.Hidden, old.HiddenAt
	x.replaceProvider(id, next) // This is what nodes have under its number.
	p.Draft = false
	if p.ExtendedBytes > 0 { // The draft may have records from earlier rules.
		x.restartRefresh()
	}
	// Until the swap is visible, the last advertisement is the old provider's.
	p.History, p.Clock = slices.DeleteFunc(slices.Clone(old.History), func(m milestone) bool { return m.Position == x.at }), old.Clock
	p.tick(x.now)
	p.History = append(p.History, milestone{x.at, next.milestoneAt(x.at).Ad, p.Clock, old.milestoneAt(x.at).Count})
	return old
}
