package ledger

import (
	"bytes"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/address"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// Up to the fifth rules, a fork from an unconfirmed address was followed as a provisional branch: it could add, and alter
// what it had added, but had to leave what it found. No worker starts one now, but old logs and lists still have their steps.

// An Alteration says what an advertisement would remove or overwrite of that which lookups show now.
type Alteration uint8

const (
	// AltersNothing means that it only adds.
	AltersNothing Alteration = iota
	// AltersBranch means a context that the chain's provisional branch has added, with no other publisher since.
	AltersBranch
	// AltersInherited means any other context, or the provider's addresses or extended providers.
	AltersInherited
)

func (s *state) alteration(publisher peer.ID, ad *wire.Ad) Alteration {
	ch, p := s.chain(publisher), s.provider(ad.Provider)
	extendsAll := ad.Extends && len(ad.ContextID) == 0 && (len(p.Extended) > 0 || p.Number != 0 && len(ad.Extension.Providers) > 0)
	if len(p.Addrs) > 0 && !slices.Equal(ad.Addrs, p.Addrs) && s.readdresses(p, ad) || extendsAll {
		return AltersInherited
	}
	c := s.context(p.Number, ad.ContextID)
	switch {
	case c.life() == 0 && len(c.Extension.Providers) == 0:
		return AltersNothing
	case !ad.Remove && !ad.Extends && (len(ad.Metadata) == 0 || c.life() == 0 || bytes.Equal(ad.Metadata, c.Metadata)):
		return AltersNothing
	case ch.Provisional && p.Publisher == publisher && c.life() > max(ch.Inherited, p.Handover):
		return AltersBranch
	}
	return AltersInherited
}

// readdresses reports whether ad would give p other addresses.
func (s *state) readdresses(p *provider, ad *wire.Ad) bool {
	addrs := wire.FitAddrs(address.Dialable(ad.Addrs), s.rules().Addrs)
	return len(addrs) > 0 && !slices.Equal(addrs, p.Addrs)
}

// noteProvisional marks where a provisional branch starts, before the ops of the step that reports it.
func (x *tx) noteProvisional(ch *wire.Chain, next *wire.Progress) {
	if next.Provisional && (!ch.Provisional || !next.Forked.Equal(ch.Forked)) {
		ch.Inherited = x.global.LastGeneration
	}
	ch.Provisional = next.Provisional
}

// checkProvisional is for an advertisement that is about to have its effect. The worker has judged
// it during its walk, but another publisher may since have added what it would take back.
func (x *tx) checkProvisional(publisher peer.ID, ad *wire.Ad) *wire.Refusal {
	if x.chain(publisher).Provisional && x.alteration(publisher, ad) == AltersInherited {
		cause := wire.Outdated // its worker walks again
		if x.listOf != "" {
			cause = wire.Forbidden
		}
		return wire.Refuse(cause, "advertisement %s is on a provisional branch, and would now take back what another has advertised", ad.CID)
	}
	return nil
}
