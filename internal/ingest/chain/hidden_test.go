package chain

import (
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
)

// fallSilent keeps a publisher down until its providers are hidden.
func (s *source) fallSilent() {
	s.down, s.follower.Timing = true, Timing{Poll: DefaultTiming.Poll, Hide: DefaultTiming.Poll}
	for tries := 0; tries < 1000 && s.chain().Presence != wire.Silent; tries++ {
		_ = s.round()
	}
	s.wantShown()
}

func TestALatePermissionShowsNoSilentProvider(t *testing.T) {
	w, helper := newWorld(t), peerID("helper")
	p := w.publisher("p")
	p.add("site", "m", 1)
	signed := p.adding("more", "m", 2)
	signed.Signer = helper
	rejected := p.publish(signed)
	p.sync()
	p.fallSilent()
	w.allowPublisher(p.id, helper)
	for range 20 {
		_ = p.round()
	}
	w.wantState(wire.Hidden, rejected)
	w.wantShown()
	p.down = false
	p.sync()
	w.wantShown(1, 2)
}

func TestRevokingASilentHostShowsNoProvider(t *testing.T) {
	w, guest := newWorld(t), peerID("guest")
	host := w.hostOf(guest, "host")
	host.publishFor(guest, host.adding("site", "m", 1))
	host.sync()
	host.fallSilent()
	w.order(operator.Command{Verb: operator.RevokePublisher, Peer: guest, Publisher: host.id})
	w.setStanding(guest, operator.Allowed)
	w.wantShown()
	next := w.hostOf(guest, "next")
	next.publishFor(guest, next.adding("more", "m", 2))
	next.sync()
	w.wantShown(1, 2)
}

func TestAllowingShowsAProviderWhoseRevokedHostIsSilent(t *testing.T) {
	h := newHosting(t)
	h.add(h.owner, "a", 1)
	h.order(operator.Command{Verb: operator.RevokePublisher, Peer: h.owner, Publisher: h.id})
	h.down, h.follower.Timing.Hide = true, DefaultTiming.Poll
	h.followFor(10 * DefaultTiming.Poll)
	for _, standing := range []operator.Standing{operator.Denied, operator.Allowed} {
		h.order(operator.Command{Verb: operator.SetStanding, Peer: h.owner, Standing: standing})
	}
	h.wantShown(1)
}
