package ledger

import (
	"cmp"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// skipsMissing takes the provider's order, or else the publisher's, or else that for all.
// A rebuild heeds none if it could drop content that lookups show.
func (s *state) skipsMissing(publisher, provider peer.ID) bool {
	if s.rebuild != nil && slices.ContainsFunc(s.rebuild.Providers, func(id peer.ID) bool { return !s.live.provider(id).Erased }) {
		return false
	}
	return cmp.Or(s.policy(provider).OnMissing, s.policy(publisher).OnMissing, s.globals().OnMissing) == wire.MissingIsSkipped
}

// skippedLive reports whether a rebuild reads ad, which was given up before, and which no lookup shows. It loses nothing by giving it up again.
func (s *state) skippedLive(ad *wire.Ad) bool {
	if s.rebuild == nil || ad.Provider == "" {
		return false
	}
	skipped := slices.ContainsFunc(s.everSpeakers(ad.Provider), func(publisher peer.ID) bool {
		return s.live.settled(ad.CID, publisher) && s.live.markFor(ad.CID, publisher).Kind == markSkipped
	})
	_, applied := s.live.applied(ad.CID)
	return skipped && !applied
}

// mayPostpone reports whether a chain may go on without ad's entries. A rebuild also may if the live provider's are postponed still.
func (s *state) mayPostpone(publisher peer.ID, ad *wire.Ad) bool {
	if s.rebuild != nil {
		if row, applied := s.live.applied(ad.CID); applied && row.Postponed && row.Superseded != "" {
			return true
		}
	}
	return s.skipsMissing(publisher, ad.Provider)
}

// setOnMissing needs no fence, since each op that relies on the order is checked against it.
func (x *tx) setOnMissing(id peer.ID, order wire.OnMissing) *wire.Refusal {
	if order > wire.MissingIsSkipped {
		return wire.Refuse(wire.Invalid, "the order is unknown or incomplete")
	}
	var concerned []peer.ID
	if id == "" {
		x.global.OnMissing = order
		x.scan(key(contactSpace), "", func(publisher string, _ []byte) bool {
			concerned = append(concerned, peer.ID(publisher))
			return true
		})
	} else {
		x.policy(id).OnMissing = order
		x.set(key(policySpace, string(id)), x.policy(id))
		concerned = x.speakers(id)
	}
	for _, publisher := range concerned {
		if ch := x.chain(publisher); ch.Blocked.Defined() || ch.RefetchWaiting != "" || len(x.openLists(publisher)) > 0 {
			x.wake(publisher)
		}
	}
	return nil
}
