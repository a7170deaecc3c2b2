package inherited

import (
	"bytes"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/address"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// Up to the fifth rules, a fork from an unconfirmed address was followed as a provisional branch: it could add, and alter
// what it had added, but had to leave what it found. No worker starts one now, but old logs and lists still have their steps.

// An alteration says what an advertisement would remove or overwrite of that which lookups show now.
type alteration uint8

const (
	// altersNothing means that it only adds.
	altersNothing alteration = iota
	// altersBranch means a context that the chain's provisional branch has added, with no other publisher since.
	altersBranch
	// altersInherited means any other context, or the provider's addresses or extended providers.
	altersInherited
)

func alterationBy(s *rows.State, publisher peer.ID, ad *wire.Ad) alteration {
	ch, p := s.Chain(publisher), s.Provider(ad.Provider)
	extendsAll := ad.Extends && len(ad.ContextID) == 0 && (len(p.Extended) > 0 || p.Number != 0 && len(ad.Extension.Providers) > 0)
	if len(p.Addrs) > 0 && !slices.Equal(ad.Addrs, p.Addrs) && readdresses(s, p, ad) || extendsAll {
		return altersInherited
	}
	c := s.Context(p.Number, ad.ContextID)
	switch {
	case c.Life() == 0 && len(c.Extension.Providers) == 0:
		return altersNothing
	case !ad.Remove && !ad.Extends && (len(ad.Metadata) == 0 || c.Life() == 0 || bytes.Equal(ad.Metadata, c.Metadata)):
		return altersNothing
	case ch.Provisional && p.Publisher == publisher && c.Life() > max(ch.Inherited, p.Handover):
		return altersBranch
	}
	return altersInherited
}

// readdresses reports whether ad would give p other addresses.
func readdresses(s *rows.State, p *rows.Provider, ad *wire.Ad) bool {
	addrs := wire.FitAddrs(address.Dialable(ad.Addrs), s.Rules().Addrs)
	return len(addrs) > 0 && !slices.Equal(addrs, p.Addrs)
}

// NoteProgress marks where a provisional branch starts, before the ops of the step that reports it.
func (Data) NoteProgress(x *rows.Tx, ch *wire.Chain, next *wire.Progress) {
	if next.Provisional && (!ch.Provisional || !next.Forked.Equal(ch.Forked)) {
		ch.Inherited = x.Global.LastGeneration
	}
	ch.Provisional = next.Provisional
}

// CheckChange is for an advertisement that is about to have its effect. The worker has judged
// it during its walk, but another publisher may since have added what it would take back.
func (Data) CheckChange(x *rows.Tx, publisher peer.ID, ad *wire.Ad, cause wire.Cause) *wire.Refusal {
	if x.Chain(publisher).Provisional && alterationBy(x.State, publisher, ad) == altersInherited {
		return wire.Refuse(cause, "advertisement %s is on a provisional branch, and would now take back what another has advertised", ad.CID)
	}
	return nil
}
