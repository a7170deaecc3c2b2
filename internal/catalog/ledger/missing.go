package ledger

import (
	"cmp"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// skipsMissing reports whether a chain may go on without entries that are missing. It takes the provider's setting, or else the publisher's, or else that for all.
func (s *state) skipsMissing(publisher, provider peer.ID) bool {
	return cmp.Or(s.policy(provider).OnMissing, s.policy(publisher).OnMissing, s.globals().OnMissing) == wire.MissingIsSkipped
}

// setOnMissing needs no fence, since each op that relies on the setting is checked against it.
func (x *tx) setOnMissing(id peer.ID, setting wire.OnMissing) *wire.Refusal {
	if setting > wire.MissingIsSkipped {
		return wire.Refuse(wire.Invalid, "the order is unknown or incomplete")
	}
	x.policy_SetOnMissing(id, setting)
	var concerned []peer.ID
	if id == "" {
		x.scan(key(contactSpace), "", func(publisher string, _ []byte) bool {
			concerned = append(concerned, peer.ID(publisher))
			return true
		})
	} else {
		concerned = x.speakers(id)
	}
	for _, publisher := range concerned {
		if ch := x.chain(publisher); ch.Blocked.Defined() || ch.RefetchWaiting != "" || len(x.openLists(publisher)) > 0 {
			x.wake(publisher)
		}
	}
	return nil
}
