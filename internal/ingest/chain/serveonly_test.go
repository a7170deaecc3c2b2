package chain

import (
	"strings"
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

func newHosting(t *testing.T) hosting {
	h := hosting{newWorld(t).publisher("host"), peerID("owner")}
	h.order(operator.Command{Verb: operator.AllowServing, Peer: h.owner, Publisher: h.id})
	return h
}

func (h hosting) wantDoubt(text string) {
	h.t.Helper()
	if err := h.try(); err == nil || !strings.Contains(err.Error(), text) || h.chain().Doubt != wire.MayBeMadeUp {
		h.t.Fatalf("the chain ends with %v, in doubt %d", err, h.chain().Doubt)
	}
}

func TestAPublisherThatOnlyServesAddsNoExtendedProviderUnasked(t *testing.T) {
	h, helper := newHosting(t), peerID("helper")
	h.add(h.owner, "a", 1)
	h.publishFor(h.owner, listing(wire.Ad{}, h.owner))
	h.sync()

	h.publishFor(h.owner, listing(wire.Ad{}, h.owner, h.id))
	h.wantDoubt("makes " + h.id.String() + " an extended provider")
	h.skipStuck()
	h.sync()
	if got := h.provider(h.owner).Extended; len(got) != 1 {
		t.Fatalf("the extended providers are %v", got)
	}

	h.publishFor(h.owner, listing(wire.Ad{}, h.owner, helper))
	h.wantDoubt("hushdex provider accept " + h.id.String())
	h.accept()
	h.sync()
	h.publishFor(h.owner, listing(h.adding("b", "m", 2), h.owner, helper)) // which names nobody new
	h.sync()
	h.wantShown(1, 2)
}

func TestAPublisherThatOnlyServesUsesNoSignatureTwice(t *testing.T) {
	for _, by := range []string{"the same host", "a mirror"} {
		h := newHosting(t)
		before := h.add(h.owner, "a", 1)
		h.publishFor(h.owner, removing("a"))
		h.add(h.owner, "b", 2)
		if by == "a mirror" {
			h.source = h.publisher("mirror")
			h.order(operator.Command{Verb: operator.AllowServing, Peer: h.owner, Publisher: h.id})
			h.head = before
			h.sync()
		}
		h.head = before
		h.publishFor(h.owner, removing("b")) // The signature of the other removal fits this one.
		h.wantDoubt("does not follow the provider's last advertisement")
		h.wantShown(2)

		h.accept() // The provider says that it has restored its chain.
		h.sync()
		h.add(h.owner, "c", 3)
		h.wantShown(3)
	}
}

func TestAProviderMovesItsChainBetweenHostsThatOnlyServeUnaided(t *testing.T) {
	h := newHosting(t)
	last := h.add(h.owner, "a", 1)
	h.source = h.publisher("next")
	h.order(operator.Command{Verb: operator.AllowServing, Peer: h.owner, Publisher: h.id})
	h.head = last
	h.add(h.owner, "b", 2)
	h.wantShown(1, 2)
}

// signed publishes an advertisement of the owner's, and follows no chain.
func (h hosting) signed(ad wire.Ad) cid.Cid {
	ad.Provider, ad.Signer = h.owner, h.owner
	return h.publish(ad)
}

func TestASecondHostThatOnlyServesBeginsNoChainUnasked(t *testing.T) {
	h := newHosting(t)
	h.add(h.owner, "a", 1)
	h.publishFor(h.owner, removing("a"))
	h.sync()
	h.source = h.publisher("next")
	h.order(operator.Command{Verb: operator.AllowServing, Peer: h.owner, Publisher: h.id})
	h.signed(h.adding("again", "m", 1))
	h.wantDoubt("does not follow")
	h.wantShown()
	h.accept()
	h.add(h.owner, "b", 2)
	h.wantShown(1, 2)
}

func TestAnExtendedProviderIsAcceptedOnceForAllContexts(t *testing.T) {
	h, helper := newHosting(t), peerID("helper")
	h.publishFor(h.owner, listing(h.adding("a", "m", 1), h.owner, helper))
	h.wantDoubt("an extended provider")
	h.publishFor(h.owner, listing(h.adding("b", "m", 2), h.owner, helper)) // which comes in the same step
	h.accept()
	h.sync()
	h.publishFor(h.owner, listing(h.adding("c", "m", 3), h.owner, helper))
	h.sync()
	h.wantShown(1, 2, 3)
}

// forgeRemoval serves the signature of an old removal for a context that came later.
func (h hosting) forgeRemoval(meanwhile func()) {
	before := h.add(h.owner, "a", 1)
	h.signed(removing("other"))
	h.add(h.owner, "b", 2)
	meanwhile()
	h.head = before
	h.signed(removing("a"))
}

func TestAMadeUpForkGetsInByNoList(t *testing.T) {
	h := newHosting(t)
	h.forgeRemoval(func() { h.order(operator.Command{Verb: operator.RevokePublisher, Peer: h.owner, Publisher: h.id}) })
	_ = h.settle()
	h.order(operator.Command{Verb: operator.AllowServing, Peer: h.owner, Publisher: h.id})
	_ = h.settle()
	h.wantShown(1, 2)
}

func TestAMadeUpForkGetsInByNoRebuild(t *testing.T) {
	for _, skipped := range []bool{false, true} {
		h := newHosting(t)
		h.forgeRemoval(func() {})
		if h.wantDoubt("does not follow"); skipped {
			h.skipStuck()
			h.sync()
		}
		h.order(operator.Command{Verb: operator.Reset, Peer: h.owner, Forget: true})
		for range 3 {
			_ = h.settle()
		}
		h.wantShown(1, 2)
	}
}
