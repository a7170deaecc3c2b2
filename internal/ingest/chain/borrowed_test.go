package chain

import (
	"testing"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/proto/control"
)

func TestARebuildKeepsWhatAPublisherServesAndOnlyItsMirrorApplied(t *testing.T) {
	for how, leave := range map[string]func(p, mirror, successor *source){
		"revoked": func(p, mirror, _ *source) {
			p.revoke(mirror)
		},
		"emptied": func(_, mirror, _ *source) { mirror.head = cid.Undef },
		"gone over": func(p, mirror, successor *source) {
			successor.publishFor(p.id, removing("none"))
			successor.sync()
			successor.publishFor(p.id, removing("none"))
			mirror.head = successor.head
			mirror.sync()
			successor.sync()
		},
	} {
		for _, own := range []string{"applied nothing", "applied some", "has a stale primary address", "is stuck"} {
			t.Run(how+"/"+own, func(t *testing.T) {
				w := newWorld(t)
				p := w.publisher("p")
				others := w.publishersOf(p.id, "mirror", "successor")
				stale := p.add("first", "m", 0)
				if p.add("second", "m", 1); own != "applied nothing" {
					p.sync()
				}
				p.add("third", "m", 2)
				others[0].head = p.remove("first")
				others[0].sync()
				if own == "has a stale primary address" {
					p.head, p.otherHeads = stale, []cid.Cid{p.head}
				}
				p.sync()
				leave(p, others[0], others[1])
				w.afterEachStep(func() { w.wantShown(1, 2) })
				if own == "is stuck" {
					p.add("later", "m", 30)
					p.stuckAt(30)
				}
				w.forget(p.id)
				w.syncAll()
				clear(w.failing)
				w.syncAll()
				w.wantNoRebuild()
			})
		}
	}
}

func (s *source) revoke(publisher *source) {
	s.order(operator.Command{Verb: operator.RevokePublisher, Peer: s.id, Publisher: publisher.id})
}

// Each case leaves a provider with hash 1, which only its mirror has applied, and gives the order to rebuild it without that mirror.
func TestARebuildWithoutAMirrorLosesNothingOfItsPublisher(t *testing.T) {
	for name, happen := range map[string]func(p, mirror *source, order func()){
		"its head is another provider's": func(p, mirror *source, order func()) {
			guest := peerID("guest")
			p.allowPublisher(guest, p.id)
			p.allowPublisher(guest, mirror.id)
			p.publishFor(guest, removing("none"))
			_ = mirror.mirrorAt(p.head)
			p.sync()
			order()
		},
		"it is denied": func(p, mirror *source, order func()) {
			_ = mirror.mirrorAt(p.head)
			p.setStanding(p.id, operator.Denied)
			order()
			p.syncAll()
			p.wantNoRebuild()
			p.setStanding(p.id, operator.Allowed)
		},
		"its walk fails once": func(p, mirror *source, order func()) {
			_ = mirror.mirrorAt(p.head)
			order()
			p.fault = func(cid.Cid) error {
				p.fault = nil
				return fetch.ErrUnreachable
			}
			_ = p.round()
		},
		"it is stuck, and the stretch starts with an invalid advertisement": func(p, mirror *source, order func()) {
			p.head = p.chain().Cursor
			p.publish(wire.Ad{Invalid: "invalid"})
			_ = mirror.mirrorAt(p.add("second", "m", 1))
			p.add("stuck", "m", 30)
			p.stuckAt(30)
			order()
			p.syncAll()
			p.wantNoRebuild()
		},
		"it is stuck before the stretch": func(p, mirror *source, order func()) {
			p.head = p.chain().Cursor
			p.allowPublisher(peerID("guest"), p.id)
			p.publishFor(peerID("guest"), p.adding("stuck", "m", 30))
			_ = mirror.mirrorAt(p.add("second", "m", 1))
			p.stuckAt(30)
			order()
			p.syncAll()
			p.wantRebuild(p.id, wire.Waiting, "has yet to come to")
		},
		"it is no longer followed": func(p, mirror *source, order func()) {
			copied := p.publishersOf(p.id, "copy")[0]
			copied.head = p.chain().Cursor
			copied.publishFor(p.id, removing("none"))
			copied.sync()
			_ = mirror.mirrorAt(p.head)
			p.sync()
			p.expire()
			order()
			_ = copied.try()
			p.wantRebuild(p.id, wire.Waiting, "must announce")
		},
		"the order comes during its round": func(p, mirror *source, order func()) {
			later := p.publishersOf(p.id, "later")[0]
			later.head, p.head = p.head, p.chain().Cursor
			_ = mirror.mirrorAt(later.head)
			later.sync()
			_ = later.announce()
			p.Intercept = func(_ control.Step, apply func() control.Receipt) (control.Receipt, error) {
				p.Intercept = nil
				order()
				_ = p.try()
				return apply(), nil
			}
			_ = later.round()
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			p := w.publisher("p")
			mirror := w.publishersOf(p.id, "mirror")[0]
			p.add("first", "m", 0)
			p.sync()
			p.add("second", "m", 1)
			happen(p, mirror, func() {
				p.revoke(mirror)
				w.forget(p.id)
			})
			w.wantShown(0, 1)
			w.afterEachStep(func() { w.wantShown(0, 1) })
			clear(w.failing)
			w.syncAll()
			w.wantNoRebuild()
		})
	}
}

func TestWhatARebuildDroppedWithAMirrorIsAppliedOnceItsPublisherServesIt(t *testing.T) {
	w := newWorld(t)
	p, guest := w.publisher("p"), peerID("guest")
	mirror := w.publishersOf(p.id, "mirror")[0]
	w.allowPublisher(guest, mirror.id)
	served := p.add("removed", "m", 0)
	p.sync()
	p.remove("removed")
	p.publishFor(guest, removing("none"))
	_ = mirror.mirrorAt(p.head)
	p.head = served
	p.revoke(mirror)
	w.forget(p.id)
	w.syncAll()
	w.wantShown(0)
	p.head = mirror.head
	p.add("new", "m", 1)
	p.sync()
	w.wantShown(1)
}

func TestARebuildDoesWithoutASilentMirrorThatSpokeLast(t *testing.T) {
	for _, dropped := range []bool{false, true} {
		w := newWorld(t)
		p := w.publisher("p")
		mirror := w.publishersOf(p.id, "mirror")[0]
		_ = mirror.mirrorAt(p.add("a", "m", 0))
		if p.sync(); dropped {
			mirror.expire()
		}
		mirror.down = true
		w.afterEachStep(func() { w.wantShown(0) })
		w.forget(p.id)
		_, _ = mirror.settle(), p.settle()
		w.wantNoRebuild()
	}
}

func TestARebuildKeepsWhatAPublisherServesAfterItWasFoundEmpty(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	others := w.publishersOf(p.id, "mirror", "other")
	mirror, other := others[0], others[1]
	p.add("old", "m", 0)
	p.sync()
	other.publishFor(p.id, other.adding("other", "m", 1))
	other.sync()
	p.head = cid.Undef
	w.forget(p.id)
	_ = p.settle()
	_ = mirror.mirrorAt(p.add("new", "m", 2))
	_ = p.try()
	w.afterEachStep(func() { w.wantFound(2, "new=m@") })
	_ = mirror.mirrorAt(other.head)
	_ = other.try()
	w.syncAll()
	w.wantShown(1, 2)
}

func TestARebuildKeepsWhatLookupsShowUnderAHeadThatWasNeverFollowed(t *testing.T) {
	w := newWorld(t)
	w.forgetful(1)
	p := w.publisher("p")
	p.follower.Positions = allAcknowledged
	mirror := w.publishersOf(p.id, "mirror")[0]
	back := p.add("first", "m", 0)
	mirror.head = p.add("second", "m", 1)
	for range 3 {
		p.fill(p.id, 3)
	}
	mirror.publishFor(p.id, p.adding("fork", "m", 2))
	wantText(t, mirror.try().Error(), "reset --forget")
	p.head = back
	w.forget(p.id)
	w.syncAll()
	w.wantShown(0, 1, 2)
	mirror.sync()
}

func TestAChainGoesOnFromWhatOnlyItsMirrorRejectedInARebuild(t *testing.T) {
	w := newWorld(t)
	w.forgetful(1)
	p := w.publisher("p")
	mirror := w.publishersOf(p.id, "mirror")[0]
	base := p.add("first", "m", 0)
	mirror.head, mirror.follower.Positions = p.add("abandoned", "m", 1), allAcknowledged
	p.sync()
	for range 3 {
		mirror.fill(p.id, 3)
	}
	w.setStanding(p.id, operator.Denied)
	p.head = base
	mirror.head = p.publish(wire.Ad{Invalid: "invalid"})
	w.forget(p.id)
	w.syncAll()
	w.wantNoRebuild()
	w.setStanding(p.id, operator.Allowed)
	p.add("new", "m", 2)
	p.sync()
	w.wantFound(2, "new=m@")
}

func TestStatusSaysWhyAnAnnouncedHeadAtAnotherAddressIsDeclined(t *testing.T) {
	w := newWorld(t)
	w.forgetful(1)
	p := w.publisher("p")
	p.follower.Positions = allAcknowledged
	base := p.add("first", "m", 0)
	for range 3 {
		p.fill(p.id, 3)
	}
	stale := p.head
	p.head = base
	p.otherHeads = []cid.Cid{p.add("fork", "m", 1)}
	_ = p.announce()
	p.head = stale
	_ = p.settle()
	wantText(t, p.chain().Unfollowed, "reset --forget")
}
