package chain

import (
	"fmt"
	"io"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/admin"
)

// postpone has an advertisement applied while its entries are missing.
func (s *source) postpone(ad wire.Ad) cid.Cid {
	s.t.Helper()
	s.failing[ad.Entries] = fetch.ErrMissing
	id := s.publish(ad)
	s.sync()
	s.wantState(wire.Skipped, id)
	return id
}

// syncPruned is sync for a chain that must first wait for the operator at a missing advertisement.
func (s *source) syncPruned() {
	s.t.Helper()
	if _ = s.try(); !s.recalling && !s.chain().Pruned {
		s.t.Fatalf("the chain waits for %q", s.chain().Waiting)
	}
	s.skipStuck()
	s.sync()
}

// serveAll ends every failure, and follows the chain for a minute.
func (s *source) serveAll() {
	clear(s.failing)
	s.followFor(time.Minute)
}

func (s *source) wantLastAndPostponed(last cid.Cid, postponed uint64) {
	s.t.Helper()
	if got := s.provider(s.id); got.LastAd != last || got.Postponed != postponed || got.PassedOver != postponed {
		s.t.Fatalf("want the last advertisement %s and %d postponed, got %+v", last, postponed, got)
	}
}

func TestAnAdvertisementIsAcknowledgedOnlyOnceItsPostponedEntriesShow(t *testing.T) {
	p := skippingPublisher(t)
	first := p.head
	ads := []cid.Cid{p.postpone(p.adding("a", "m", 1)), p.postpone(p.adding("first", "new", 2)), p.postpone(p.adding("c", "m", 3))}
	p.wantFound(0, "first=new@")
	p.wantLastAndPostponed(first, 3)

	delete(p.failing, p.link([]int{2}))
	p.Hold(true)
	p.followFor(time.Minute)
	p.wantState(wire.Skipped, ads...)
	p.Hold(false)
	p.wantState(wire.Acknowledged, ads[1])
	p.wantLastAndPostponed(ads[1], 2)

	delete(p.failing, p.link([]int{1}))
	p.followFor(5 * time.Minute)
	p.wantLastAndPostponed(ads[1], 1)
	p.restart()
	p.serveAll()
	p.wantState(wire.Acknowledged, ads...)
	p.wantLastAndPostponed(ads[2], 0)
	p.wantShown(0, 1, 2, 3)
}

func TestARemovalEndsPostponedEntriesForGood(t *testing.T) {
	p := skippingPublisher(t)
	ad := p.postpone(p.adding("a", "m", 1))
	p.remove("a")
	p.add("a", "m", 2)
	p.sync()
	p.postpone(p.adding("a", "m", 3))
	clear(p.fetched)
	p.serveAll()
	p.wantShown(0, 2, 3)
	p.wantState(wire.Superseded, ad)
	if p.wantLastAndPostponed(p.head, 0); p.fetched[p.link([]int{1})] > 0 {
		t.Fatal("they were asked for")
	}
}

func TestPostponedEntriesOutliveEveryRereading(t *testing.T) {
	causes := map[string]func(*source){
		"reindex": rereadings["reindex"], "expiry": rereadings["expiry"],
		"reset":   func(p *source) { p.order(operator.Command{Verb: operator.Reset, Peer: p.id}) },
		"rebuild": func(p *source) { p.forget(p.id) },
	}
	for cause, reread := range causes {
		t.Run(cause, func(t *testing.T) {
			p := skippingPublisher(t)
			half := wire.Ad{ContextID: []byte("half"), Metadata: []byte("m"), Entries: p.link([]int{1}, []int{2}, []int{3})}
			p.failing[name(half.Entries, byte(1))], p.failing[name(half.Entries, byte(2))] = fetch.ErrMissing, fetch.ErrMissing
			ads := []cid.Cid{p.publish(half), p.postpone(p.adding("none", "m", 4))}
			delete(p.failing, name(half.Entries, byte(1)))
			last := p.add("last", "m", 5)
			p.followFor(time.Minute)
			p.wantShown(0, 1, 2, 5)

			reread(p)
			p.followFor(time.Minute)
			p.wantShown(0, 1, 2, 5)
			p.wantState(wire.Skipped, ads...)
			p.wantLastAndPostponed(last, 2)

			clear(p.failing)
			p.followFor(5 * time.Minute)
			p.wantShown(0, 1, 2, 3, 4, 5)
			p.wantState(wire.Acknowledged, ads...)
			reread(p)
			p.followFor(time.Minute)
			p.wantShown(0, 1, 2, 3, 4, 5)
			p.wantLastAndPostponed(last, 0)
		})
	}
}

func TestARebuildTakesBackNoPostponedEntries(t *testing.T) {
	p := skippingPublisher(t)
	ad := p.postpone(p.adding("a", "m", 1))
	p.add("b", "m", 2)
	p.sync()
	p.failing[p.link([]int{2})] = fetch.ErrUnreachable
	p.order(operator.Command{Verb: operator.Reset, Peer: p.id, Forget: true})
	p.followFor(10 * time.Second)

	delete(p.failing, p.link([]int{1}))
	p.followFor(time.Minute)
	p.wantState(wire.Skipped, ad) // since the draft lacks them
	p.serveAll()
	p.wantState(wire.Acknowledged, ad)

	p.failing[p.link([]int{1})] = fetch.ErrMissing
	p.order(operator.Command{Verb: operator.Reset, Peer: p.id, Forget: true})
	p.followFor(time.Minute)
	p.wantRebuild(p.id, wire.Waiting, ad.String())
	p.wantShown(0, 1, 2)
}

func TestPostponedEntriesFaceTheQuotaAndHoldUpNoOthers(t *testing.T) {
	p := skippingPublisher(t)
	p.order(operator.Command{Verb: operator.SetQuota, Peer: p.id, Quota: operator.Quota{Hashes: 3}})
	before, large, after := p.postpone(p.adding("a", "m", 1)), p.postpone(p.adding("b", "m", 2, 3, 4)), p.postpone(p.adding("c", "m", 5))
	p.serveAll()
	p.wantState(wire.Acknowledged, before, after)
	p.wantState(wire.Skipped, large)
	p.wantShown(0, 1, 5)
	p.order(operator.Command{Verb: operator.SetQuota, Peer: p.id})
	p.sync()
	p.wantShown(0, 1, 2, 3, 4, 5)
}

func TestPostponedEntriesOfARevokedPublisherStayOut(t *testing.T) {
	p := skippingPublisher(t)
	helper := p.publisher("helper")
	late := helper.adding("a", "m", 1)
	late.Provider, late.Signer = p.id, helper.id
	p.failing[late.Entries] = fetch.ErrMissing
	ad := helper.publish(late)
	helper.sync()
	p.wantState(wire.Rejected, ad)
	p.order(operator.Command{Verb: operator.AllowPublisher, Peer: p.id, Publisher: helper.id})
	helper.sync()
	p.wantState(wire.Skipped, ad)

	p.order(operator.Command{Verb: operator.RevokePublisher, Peer: p.id, Publisher: helper.id})
	p.serveAll()
	helper.serveAll()
	p.wantShown(0)
	p.order(operator.Command{Verb: operator.AllowPublisher, Peer: p.id, Publisher: helper.id})
	helper.sync()
	p.wantShown(0, 1)
}

func TestANoticeOnlyPostpones(t *testing.T) {
	for _, failure := range []error{fetch.ErrMissing, fetch.ErrCorrupt} {
		p := newWorld(t).publisher("p")
		p.failing[p.link([]int{1})] = failure
		ad := p.add("site", "m", 1)
		p.remove(string(fetch.Replacement([]byte("site"))))
		p.sync()
		p.wantState(wire.Superseded, ad)
		p.serveAll()
		p.wantState(wire.Acknowledged, ad)
		p.wantShown(1)
	}
}

func TestManyPostponedEntriesAreAskedForLessAndLess(t *testing.T) {
	const many = 1500 // which is over a page
	p := skippingPublisher(t)
	for n := 1; n <= many; n++ {
		p.add(fmt.Sprint(n), "m", n)
		p.failing[p.link([]int{n})] = fetch.ErrMissing
	}
	oldest, last := p.link([]int{1}), p.link([]int{many})
	p.followFor(24 * time.Hour)
	if n := p.fetched[last]; n > 40 {
		t.Fatalf("asked %d times on the first day", n)
	}

	clear(p.fetched)
	young := p.postpone(p.adding("young", "m", -1))
	clear(p.failing)
	p.followFor(5 * time.Second)
	if p.wantState(wire.Acknowledged, young); p.fetched[oldest] > 0 {
		t.Fatal("a new debt has the old ones asked for")
	}
	p.followFor(24 * time.Hour)
	p.wantLastAndPostponed(young, 0)
}

func TestOneOrderFreesManyPrunedChainsAndNoOthers(t *testing.T) {
	w := newWorld(t)
	w.order(operator.Command{Verb: operator.SetOnMissing, OnMissing: operator.MissingIsSkipped})
	own, helper, down, headless := w.publisher("own"), w.publisher("helper"), w.publisher("down"), w.publisher("headless")
	w.order(operator.Command{Verb: operator.AllowPublisher, Peer: peerID("helped"), Publisher: helper.id})
	all := []*source{own, helper, down, headless}
	for n, p := range all {
		w.failing[p.add("old", "m", 10+n)] = fetch.ErrMissing
		if p == down {
			w.failing[p.head] = fetch.ErrUnreachable
		}
		if p != headless {
			p.add("new", "m", n)
		}
		p.followFor(time.Minute)
	}
	w.wantShown()
	wantText(t, own.chain().Waiting, fmt.Sprintf("`hushdex provider skip %s --drop-earlier`", own.id))

	for range 2 {
		if err := admin.SkipPruned(t.Context(), w.Client(auth.Admin), io.Discard, []peer.ID{own.id, peerID("helped"), down.id, headless.id}); err != nil {
			t.Fatal(err)
		}
	}
	wantText(t, fmt.Sprint(admin.SkipPruned(t.Context(), w.Client(auth.Admin), io.Discard, []peer.ID{peerID("typo")})), "is unknown")
	for _, p := range all {
		p.serveAll()
	}
	w.wantShown(0, 1, 2, 12, 13)
}

func TestOldPostponedEntriesThatFailHoldUpNoNewOnes(t *testing.T) {
	p := skippingPublisher(t)
	for n := 1; n <= 500; n++ {
		p.add(fmt.Sprint(n), "m", n)
		p.failing[p.link([]int{n})] = fetch.ErrMissing
	}
	p.followFor(time.Hour)
	for link := range p.failing {
		p.failing[link] = fetch.ErrUnreachable
	}
	p.restart()
	young := p.postpone(p.adding("young", "m", -1))
	delete(p.failing, p.link([]int{-1}))
	p.followFor(3 * time.Second)
	p.wantState(wire.Acknowledged, young)
}

func TestEntriesArePostponedInsideAGapThatIsOneStep(t *testing.T) {
	p := skippingPublisher(t)
	through := p.add("b", "m", 0, 1)
	p.remove("first")
	late := p.add("late", "m", 2)
	p.add("c", "m", 0)
	p.remove("b")
	p.failing[p.link([]int{0, 1})], p.failing[p.link([]int{2})] = fetch.ErrMissing, fetch.ErrMissing
	p.sync()
	p.wantState(wire.Superseded, through)
	p.wantState(wire.Skipped, late)
	p.serveAll()
	p.wantShown(0, 2)
}
