package chain

import (
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/seal"
)

// A hosting is a chain that carries another's advertisements.
type hosting struct {
	*source
	owner peer.ID
}

func (h hosting) add(signer peer.ID, context string, n int) cid.Cid {
	ad := h.adding(context, "m", n)
	ad.Provider, ad.Signer = h.owner, signer
	defer h.sync()
	return h.publish(ad)
}

func TestServingIsNotSigning(t *testing.T) {
	w := newWorld(t)
	h := hosting{w.publisher("host"), peerID("owner")}
	give := func(verb operator.Verb) {
		w.order(operator.Command{Verb: verb, Peer: h.owner, Publisher: h.id})
		h.sync()
	}
	early := h.add(h.owner, "a", 1)
	w.wantState(wire.Rejected, early)
	give(operator.AllowServing)
	forged := h.add(h.id, "b", 2)
	give(operator.AllowServing)
	w.wantState(wire.Acknowledged, early)
	w.wantState(wire.Rejected, forged)
	w.wantShown(1)

	give(operator.AllowPublisher)
	w.wantState(wire.Acknowledged, forged, h.add(h.id, "c", 3))

	give(operator.AllowServing)
	w.wantState(wire.Rejected, h.add(h.id, "d", 4))
	w.wantState(wire.Acknowledged, h.add(h.owner, "e", 5))
	w.wantShown(1, 2, 3, 5)

	w.order(operator.Command{Verb: operator.Reset, Peer: h.owner, Forget: true})
	h.sync()
	w.wantShown(1, 5)

	give(operator.RevokePublisher)
	w.wantState(wire.Rejected, h.add(h.owner, "f", 6))
	give(operator.AllowPublisher)
	w.wantState(wire.Acknowledged, h.add(h.id, "g", 7))
}

func TestAPublisherThatOnlyServesCannotSignForAnExtendedProvider(t *testing.T) {
	w := newWorld(t)
	host, owner := w.publisher("host"), peerID("owner")
	w.order(operator.Command{Verb: operator.AllowServing, Peer: owner, Publisher: host.id})
	ad := host.adding("a", "m", 1)
	ad.Extends, ad.Extension.Providers, ad.ExtendedSigners = true, []seal.Extended{{ID: owner}}, []peer.ID{host.id}
	id := host.publish(ad)
	host.sync()
	w.wantState(wire.Rejected, id)
	w.order(operator.Command{Verb: operator.AllowPublisher, Peer: owner, Publisher: host.id})
	host.sync()
	w.wantState(wire.Acknowledged, id)
}
