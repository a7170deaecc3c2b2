package chain

import (
	"errors"
	"fmt"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

func (w *world) setStanding(id peer.ID, standing operator.Standing) {
	w.order(operator.Command{Verb: operator.SetStanding, Peer: id, Standing: standing})
}

// sharedChain returns a publisher that speaks for the providers a and b.
func (w *world) sharedChain() (shared *source, a, b peer.ID) {
	shared, a, b = w.publisher("shared"), peerID("a"), peerID("b")
	w.allowPublisher(a, shared.id)
	w.allowPublisher(b, shared.id)
	return shared, a, b
}

func (s *source) fill(provider peer.ID, ads int) {
	for range ads {
		s.publishFor(provider, wire.Ad{ContextID: []byte("filler"), Metadata: []byte("m")})
	}
	s.sync()
	s.sweep()
}

func TestAllowingOneProviderRepeatsNothingOfAnother(t *testing.T) {
	for _, forget := range []bool{false, true} {
		w := newWorld(t)
		w.forgetful(2)
		shared, a, b := w.sharedChain()
		shared.fill(a, 1)
		shared.publishFor(b, shared.adding("site", "m", 1), "/dns4/old/tcp/1")
		shared.publishFor(b, removing("site"), "/dns4/old/tcp/1")
		shared.sync()
		own := w.publisher("b")
		own.follower.Positions = allAcknowledged
		own.publishFor(b, own.adding("site", "m", 2), "/dns4/new/tcp/1")
		own.sync()
		own.fill(b, 1)
		shared.fill(a, 10)

		w.setStanding(a, operator.Denied)
		shared.publishFor(a, shared.adding("late", "m", 3))
		shared.sync()
		w.setStanding(a, operator.Allowed)
		w.wantState(wire.Queued, shared.head)
		if forget {
			w.order(operator.Command{Verb: operator.Reset, Peer: a, Forget: true})
		}
		shared.sync()
		w.wantFound(2, "site=m@/dns4/new/tcp/1")
		w.wantFound(3, "late=m@")
	}
}

func TestAllowingAProviderLeavesSkipsAsTheyWere(t *testing.T) {
	w := newWorld(t)
	shared, a, b := w.sharedChain()
	shared.fill(a, 1)
	shared.publishFor(a, shared.adding("lost", "m", 4))
	lost := shared.head
	w.failing[lost], w.failing[w.link([]int{1})] = fetch.ErrMissing, fetch.ErrMissing
	shared.publishFor(a, shared.adding("skipped", "m", 1))
	skipped := shared.head
	w.setStanding(b, operator.Denied)
	shared.publishFor(b, shared.adding("late", "m", 2))
	for range 2 {
		_ = shared.try()
		shared.skipStuck()
	}
	shared.sync()

	delete(w.failing, w.link([]int{1}))
	w.setStanding(b, operator.Allowed)
	shared.sync()
	w.wantState(wire.Skipped, lost, skipped)
	w.wantFound(1)
	w.wantFound(2, "late=m@")
}

func TestAnOldHeadDoesNotHoldUpAList(t *testing.T) {
	w := newWorld(t)
	shared, a, b := w.sharedChain()
	w.setStanding(a, operator.Denied)
	shared.fill(a, 1)
	old := shared.head
	shared.publishFor(a, shared.adding("late", "m", 1))
	shared.fill(b, 1)
	w.setStanding(a, operator.Allowed)
	shared.head = old
	shared.sync()
	w.wantFound(1, "late=m@")
}

func TestAChainGoesOnAfterAProviderWasAppliedLate(t *testing.T) {
	for _, forget := range []bool{false, true} {
		w := newWorld(t)
		w.forgetful(2)
		shared, a, b := w.sharedChain()
		w.setStanding(b, operator.Denied)
		shared.publishFor(b, removing("old"))
		shared.fill(b, 10)
		shared.publishFor(a, shared.adding("a", "m", 1))
		shared.sync()
		w.setStanding(b, operator.Allowed)
		shared.sync()
		if forget {
			w.order(operator.Command{Verb: operator.Reset, Peer: b, Forget: true})
			shared.sync()
		}
		w.sweep()
		shared.publishFor(a, removing("a"))
		shared.sync()
		w.wantFound(1)
	}
}

func TestTheRightToSignForAnExtendedProviderReachesItsChain(t *testing.T) {
	w := newWorld(t)
	shared, a, _ := w.sharedChain()
	ad := listing(shared.adding("a", "m", 1), peerID("e"))
	ad.ExtendedSigners = []peer.ID{peerID("key")}
	shared.publishFor(a, ad)
	shared.sync()
	w.wantState(wire.Rejected, shared.head)
	w.sweep()
	w.allowPublisher(peerID("e"), peerID("key"))
	shared.sync()
	w.wantState(wire.Acknowledged, shared.head)
}

func TestWhatWasPassedOverStaysSoForMirrorsAndReplays(t *testing.T) {
	for _, lost := range []string{"entries", "advertisement", "start"} {
		for _, by := range []string{"p", "mirror"} {
			if lost == "start" && by == "mirror" {
				continue // which cannot be told from a second publisher with a chain of its own
			}
			t.Run(lost+"/"+by, func(t *testing.T) {
				w := newWorld(t)
				p := w.publisher("p")
				w.skipMissing(p.id)
				if lost != "start" {
					p.add("c", "m", 1)
					p.sync()
				}
				second, third := p.add("c", "m", 2), p.add("other", "m", 3)
				w.failing[map[bool]cid.Cid{true: w.link([]int{2}), false: third}[lost == "entries"]] = fetch.ErrMissing
				if lost == "entries" {
					p.sync() // or they would be superseded
				}
				p.remove("c")
				map[bool]func(){true: p.sync, false: p.syncPruned}[lost == "entries"]()
				clear(w.failing)

				s := p
				if by == "mirror" {
					s = w.publisher(by)
					w.allowPublisher(p.id, s.id)
				}
				s.head = second
				_ = s.try()
				w.wantFound(2)
			})
		}
	}
}

func TestAMirrorsSkipEndsNoOtherWalk(t *testing.T) {
	w := newWorld(t)
	shared, a, b := w.sharedChain()
	mirror := w.publisher("mirror")
	w.allowPublisher(a, mirror.id)
	w.skipMissing(mirror.id)
	shared.publishFor(b, shared.adding("b", "m", 1))
	shared.publishFor(a, shared.adding("1", "m", 2))
	w.failing[shared.head] = fetch.ErrMissing
	shared.publishFor(a, shared.adding("2", "m", 3))
	mirror.head = shared.head
	mirror.syncPruned()
	clear(w.failing)
	shared.sync()
	w.wantFound(1, "b=m@")
}

func TestALatePublisherReadsWhatWasErasedOnASharedChain(t *testing.T) {
	w := newWorld(t)
	shared, a, b := w.sharedChain()
	shared.publishFor(a, shared.adding("a", "m", 1))
	shared.fill(b, 1)
	w.order(operator.Command{Verb: operator.Reset, Peer: a, Forget: true})
	late := w.publisher("late")
	w.allowPublisher(a, late.id)
	late.head = shared.head
	late.sync()
	w.wantFound(1, "a=m@")
}

func TestPublishersAreReadInTheOrderThatTheOperatorNames(t *testing.T) {
	w := newWorld(t)
	p, earlier := w.publisher("p"), w.publisher("earlier")
	w.allowPublisher(p.id, earlier.id)
	earlier.publishFor(p.id, p.adding("gone", "m", 1))
	earlier.publishFor(p.id, removing("site"))
	p.remove("gone")
	p.add("site", "m", 2)
	w.order(operator.Command{Verb: operator.SetSuccession, Peer: p.id, Succession: []peer.ID{earlier.id, p.id}})
	if wantText(t, fmt.Sprint(p.try()), "is read after"); !p.chain().Awaits {
		t.Fatal("its announces would be refused")
	}
	earlier.sync()
	p.sync()
	w.wantShown(2)
}

func TestTheSweepLeavesAnotherPublishersWalkAlone(t *testing.T) {
	w := newWorld(t)
	w.forgetful(2)
	p, second := w.publisher("p"), w.publisher("second")
	w.allowPublisher(p.id, second.id)
	for range 20 {
		p.publish(wire.Ad{ContextID: []byte("filler"), Metadata: []byte("m")})
		second.publishFor(p.id, wire.Ad{ContextID: []byte("second"), Metadata: []byte("m")})
	}
	p.sync()
	if err := second.announce(); err != nil {
		t.Fatal(err)
	}
	w.fault = func(cid.Cid) error {
		if second.chain().Lag > 0 {
			w.sweep()
		}
		return nil
	}
	if err := second.round(); err != nil {
		t.Fatal(err)
	}
}

func TestAdvertisementsThatAreInForceKeepTheirStatus(t *testing.T) {
	w := newWorld(t)
	w.forgetful(2)
	p := w.publisher("p")
	p.add("a", "m", 1)
	ads := []cid.Cid{
		p.publish(listing(wire.Ad{}, peerID("e"))),
		p.publish(listing(wire.Ad{ContextID: []byte("without entries")}, peerID("e"))),
		p.publish(wire.Ad{Addrs: []string{"/dns4/a/tcp/1"}}),
	}
	p.fill(p.id, 10)
	w.wantState(wire.Acknowledged, ads...)
}

func TestOnlyAProvidersOwnPublishersSetAStatus(t *testing.T) {
	w := newWorld(t)
	p, mirror, stranger := w.publisher("p"), w.publisher("mirror"), w.publisher("stranger")
	w.allowPublisher(p.id, mirror.id)
	p.add("first", "m", 1)
	rejected := p.publish(wire.Ad{ContextID: []byte("a"), Remove: true, Signer: stranger.id})
	mirror.head, mirror.lacks = p.remove("b"), w.link([]int{1})
	_ = mirror.try()
	skipped := p.add("b", "m", 2)
	w.failing[w.link([]int{2})] = fetch.ErrMissing
	w.skipMissing(p.id)
	p.sync()
	stranger.head, stranger.down = skipped, true
	_ = stranger.try()
	w.wantState(wire.Rejected, rejected)
	w.wantState(wire.Skipped, skipped)

	t.Log("nor does a stranger's rejection hide a wait")
	waiting := p.add("c", "m", 3)
	w.failing[w.link([]int{3})] = fetch.ErrUnreachable
	_ = p.try()
	stranger.head, stranger.down = waiting, false
	_ = stranger.try()
	w.wantState(wire.Waiting, waiting)
	other := w.publisher("another stranger")
	other.head = waiting
	if err := other.announce(); err != nil {
		t.Fatal(err)
	}
	w.wantState(wire.Waiting, waiting)
}

func TestAMirrorRepeatsNothingThatIsForgotten(t *testing.T) {
	for _, rejectedFirst := range []bool{false, true} {
		w := newWorld(t)
		w.forgetful(2)
		shared, a, b := w.sharedChain()
		mirror := w.publisher("mirror")
		w.allowPublisher(a, mirror.id)
		w.allowPublisher(b, mirror.id)
		shared.follower.Positions = allAcknowledged
		shared.publishFor(a, wire.Ad{Signer: peerID("stranger")}) // after which its rows end no other walk
		shared.fill(a, 1)
		if rejectedFirst {
			w.setStanding(b, operator.Denied)
		}
		shared.publishFor(b, removing("site"))
		shared.publishFor(a, shared.adding("kept", "m", 0))
		if mirror.head = shared.head; rejectedFirst {
			mirror.sync()
			w.setStanding(b, operator.Allowed)
		}
		shared.sync()
		shared.publishFor(b, shared.adding("site", "m", 1))
		shared.sync()
		shared.publishFor(b, wire.Ad{})
		shared.sync()
		w.sweep()
		_ = mirror.try()
		w.wantFound(1, "site=m@")
	}
}

func TestAnOldHeadThatAMirrorAppliedIsNoFork(t *testing.T) {
	w := newWorld(t)
	p, mirror := w.publisher("p"), w.publisher("mirror")
	w.allowPublisher(p.id, mirror.id)
	p.add("a", "m", 1)
	p.sync()
	old := p.add("b", "m", 2)
	mirror.head = p.publish(wire.Ad{Signer: peerID("stranger")}) // after which its rows end no other walk
	mirror.sync()
	newest := p.add("c", "m", 3)
	p.sync()
	p.head = old
	p.sync()
	if ch := p.chain(); ch.Cursor != newest || !ch.Forked.IsZero() {
		t.Fatalf("the chain has gone back: %+v", ch)
	}
}

func TestTheOrderOfPublishersHoldsForThreeAndOverASecondReset(t *testing.T) {
	for _, twice := range []bool{false, true} {
		w, id := newWorld(t), peerID("p")
		first, second, third := w.publisher("first"), w.publisher("second"), w.publisher("third")
		first.publishFor(id, first.adding("kept", "m", 0))
		second.publishFor(id, second.adding("gone", "m", 1))
		third.publishFor(id, removing("gone"))
		for _, s := range []*source{first, second, third} {
			w.allowPublisher(id, s.id)
			s.sync()
		}
		w.order(operator.Command{Verb: operator.Reset, Peer: id, Forget: true})
		if twice {
			first.sync()
			w.order(operator.Command{Verb: operator.Reset, Peer: id, Forget: true})
		}
		_ = second.try()
		first.sync()
		third.sync()
		second.sync()
		third.sync()
		w.wantNoRebuild()
		w.wantFound(1)
	}
}

func TestANamedOrderOfPublishersGoesOnAndCanBeGivenUp(t *testing.T) {
	w := newWorld(t)
	own, present, later := w.publisher("p"), w.publisher("present"), w.publisher("later")
	w.order(operator.Command{Verb: operator.SetSuccession, Peer: own.id, Succession: []peer.ID{own.id, present.id}})
	w.allowPublisher(own.id, present.id)
	w.allowPublisher(own.id, later.id)
	own.add("first", "m", 0)
	present.publishFor(own.id, present.adding("gone", "m", 1))
	later.publishFor(own.id, removing("gone"))
	for _, s := range []*source{own, present, later} {
		s.sync()
	}
	w.order(operator.Command{Verb: operator.Reset, Peer: own.id, Forget: true})
	own.down = true
	_ = own.try()
	later.sync()
	present.sync()
	w.wantRebuild(own.id, wire.Waiting, own.id.String())
	w.order(operator.Command{Verb: operator.RevokePublisher, Peer: own.id, Publisher: own.id})
	present.sync()
	later.sync()
	w.wantShown()
}

func TestAMovedChainIsFollowedPastAStaleHeadThatAMirrorApplied(t *testing.T) {
	w := newWorld(t)
	p, mirror := w.publisher("p"), w.publisher("mirror")
	w.allowPublisher(p.id, mirror.id)
	stale := p.add("a", "m", 1)
	mirror.head = stale
	mirror.sync()
	p.add("b", "m", 2)
	p.sync()
	newest := p.add("c", "m", 3)
	p.head = stale
	p.sync()
	p.otherHeads = []cid.Cid{newest}
	p.sync()
	w.wantFound(3, "c=m@")
}

func TestStaleAddressesDoNotHoldUpAChainThatIsJudgedAgain(t *testing.T) {
	w, denied := newWorld(t), peerID("denied")
	p := w.publisher("p")
	w.allowPublisher(denied, p.id)
	w.setStanding(denied, operator.Denied)
	var heads []cid.Cid
	for n := range 3 {
		p.publish(wire.Ad{Invalid: fmt.Sprint("flaw ", n)})
		p.publishFor(denied, removing("a"))
		p.publishFor(denied, p.adding("a", "m", n))
		heads = append(heads, p.add("own", "m", 9))
	}
	p.sync()
	p.head, p.otherHeads = heads[0], heads[1:]
	w.setStanding(denied, operator.Allowed)
	w.afterEachStep(func() { w.wantFound(0) })
	_ = p.settle()
	w.wantFound(2, "a=m@")
	if forked := p.chain().Forked; !forked.IsZero() {
		t.Fatal("the chain has forked")
	}
}

func TestAListNeedsNoWalkAndHoldsUpOnlyItsProvider(t *testing.T) {
	for _, end := range []string{"served", "skipped"} {
		w := newWorld(t)
		shared, a, b := w.sharedChain()
		w.setStanding(a, operator.Denied)
		shared.publishFor(a, shared.adding("site", "m", 1))
		first := shared.head
		shared.publishFor(b, shared.adding("other", "m", 10))
		pruned := shared.head
		shared.publishFor(a, shared.adding("stuck", "m", 2))
		stuck := shared.head
		shared.sync()
		w.failing[pruned], w.failing[stuck] = fetch.ErrMissing, fetch.ErrUnreachable
		w.setStanding(a, operator.Allowed)
		shared.publishFor(a, removing("site"))
		removal := shared.head
		shared.publishFor(b, shared.adding("other", "m", 11))
		_ = shared.try()
		w.wantShown(1, 10, 11)
		w.wantState(wire.Acknowledged, first, shared.head)
		w.wantState(wire.Waiting, stuck, removal)

		want := []int{2, 10, 11}
		if delete(w.failing, stuck); end == "skipped" {
			shared.skipStuck()
			want = want[1:]
		}
		shared.sync()
		w.wantShown(want...)
		if ch := shared.chain(); ch.State() != wire.Idle || ch.Rejections.Count > 0 {
			t.Fatalf("the chain ends as %+v", ch)
		}
	}
}

func TestALaterAdvertisementEmptiesAList(t *testing.T) {
	for _, on := range []string{"the same chain", "another chain"} {
		w := newWorld(t)
		p, signer := w.publisher("p"), peerID("signer")
		later := map[string]*source{"the same chain": p, "another chain": w.publishersOf(p.id, "other")[0]}[on]
		removal := p.publish(wire.Ad{ContextID: []byte("site"), Remove: true, Signer: signer})
		p.sync()
		later.publishFor(p.id, later.adding("site", "m", 1))
		later.sync()
		w.allowPublisher(p.id, signer)
		w.syncAll()
		w.wantShown(1)
		w.wantState(wire.Rejected, removal)
		wantText(t, w.status(removal).Reason, wire.Overtaken)
	}
}

func TestTheListsOfTwoChainsDoNotOvertakeEachOther(t *testing.T) {
	w, id := newWorld(t), peerID("p")
	all := w.publishersOf(id, "a", "b")
	w.setStanding(id, operator.Denied)
	for n := range 4 {
		all[n%2].publishFor(id, all[n%2].adding(fmt.Sprint(n), "m", n))
		all[n%2].sync()
	}
	w.setStanding(id, operator.Allowed)
	w.syncAll()
	w.wantShown(0, 1, 2, 3)
}

func TestAForkDropsWhatItAbandonsOfAList(t *testing.T) {
	for story, want := range map[string][]int{"a fork": {0, 2}, "after a rebuild": {0, 2}, "and back": {0, 1, 3}} {
		t.Run(story, func(t *testing.T) {
			w := newWorld(t)
			shared, a, b := w.sharedChain()
			w.setStanding(a, operator.Denied)
			shared.publishFor(a, shared.adding("kept", "m", 0))
			shared.fill(b, 1)
			base := shared.head
			shared.publishFor(a, shared.adding("first branch", "m", 1))
			first := shared.head
			if shared.sync(); story == "after a rebuild" {
				w.forget(b)
				shared.sync()
			}
			shared.head = base
			shared.publishFor(a, shared.adding("second branch", "m", 2))
			if shared.fill(b, 1); story == "and back" {
				shared.head = first
				shared.publishFor(a, shared.adding("first branch", "m", 3))
				shared.sync()
			}
			w.setStanding(a, operator.Allowed)
			shared.sync()
			w.wantShown(want...)
		})
	}
}

func TestAProviderThatWasDeniedAtAReindexWaitsForItsList(t *testing.T) {
	w := newWorld(t)
	shared, a, _ := w.sharedChain()
	shared.publishFor(a, shared.adding("gone", "m", 1))
	shared.sync()
	w.setStanding(a, operator.Denied)
	w.Reindex()
	shared.publishFor(a, removing("gone"))
	shared.sync()
	w.failing[shared.head] = fetch.ErrUnreachable
	w.afterEachStep(func() { w.wantShown() })
	w.setStanding(a, operator.Allowed)
	_ = shared.try()
	clear(w.failing)
	shared.sync()
	w.wantState(wire.Acknowledged, shared.head)
}

func TestAProvidersListsAreAppliedInTheOrderInWhichTheyCame(t *testing.T) {
	for _, listed := range []bool{true, false} {
		w, id := newWorld(t), peerID("p")
		all := w.publishersOf(id, "earlier", "later")
		earlier, later := all[0], all[1]
		w.setStanding(id, operator.Denied)
		earlier.publishFor(id, earlier.adding("gone", "m", 1))
		earlier.publishFor(id, removing("site"))
		earlier.sync()
		later.publishFor(id, removing("gone"))
		if later.publishFor(id, later.adding("site", "m", 2)); listed {
			later.sync()
		}
		w.setStanding(id, operator.Allowed)
		earlier.stuckAt(1)
		wantText(t, fmt.Sprint(later.try()), earlier.id.String())
		w.wantState(wire.Waiting, later.head)
		clear(w.failing)
		w.syncAll()
		w.wantShown(2)
	}
}

func TestAMirrorReadsAListThatItsPublisherCannot(t *testing.T) {
	for _, listed := range []bool{true, false} {
		w, id := newWorld(t), peerID("p")
		all := w.publishersOf(id, "first", "mirror")
		first, mirror := all[0], all[1]
		w.setStanding(id, operator.Denied)
		for n := range 3 {
			first.publishFor(id, first.adding(fmt.Sprint(n), "m", n))
		}
		first.sync()
		mirror.head = first.head
		if mirror.publishFor(id, mirror.adding("last", "m", 3)); listed {
			mirror.sync()
		}
		w.setStanding(id, operator.Allowed)
		mirror.sync()
		w.wantShown(0, 1, 2, 3)
	}
}

func TestADeniedPublishersListHoldsUpNoOtherChain(t *testing.T) {
	w, id := newWorld(t), peerID("p")
	all := w.publishersOf(id, "denied", "other")
	w.setStanding(id, operator.Denied)
	all[0].publishFor(id, all[0].adding("listed", "m", 1))
	all[0].sync()
	w.setStanding(all[0].id, operator.Denied)
	w.setStanding(id, operator.Allowed)
	all[1].publishFor(id, all[1].adding("new", "m", 2))
	all[1].sync()
	w.wantShown(2)
}

func TestAListThatWaitsDoesNotRepeatWhatItHasPassed(t *testing.T) {
	w := newWorld(t)
	p, mirror := w.publisher("p"), w.publisher("mirror")
	first := p.add("a", "m", 1)
	cut := p.publish(wire.Ad{ContextID: []byte("cut"), Metadata: []byte("m"), Entries: w.link([]int{2}, []int{3})})
	w.failing[name(w.ads[cut].Entries, byte(1))] = fetch.ErrMissing
	mirror.head, p.head = cut, first
	mirror.sync()
	p.sync()
	w.allowPublisher(p.id, mirror.id)
	_ = mirror.round()
	mirror.follower.Committed = func(step *wire.Advance) {
		if len(step.Ops) > 0 {
			t.Errorf("it commits %s again", step.Ops[0].Ad.CID)
		}
	}
	if err := mirror.round(); !errors.Is(err, fetch.ErrMissing) {
		t.Fatalf("the round ends with %v", err)
	}
}
