package chain

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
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

func (w *world) forget(id peer.ID, others ...peer.ID) {
	w.order(operator.Command{Verb: operator.Reset, Peer: id, Others: others, Forget: true})
}

func (w *world) rebuild(id peer.ID) wire.RebuildStatus {
	status, err := w.Client(auth.Admin).Rebuild(context.Background(), id)
	if err != nil {
		w.t.Fatal(err)
	}
	return status
}

func (w *world) wantRebuild(id peer.ID, state wire.State, reason string) {
	w.t.Helper()
	if status := w.rebuild(id); status.State != state || !strings.Contains(status.Reason, reason) {
		w.t.Fatalf("the rebuild is %+v, want it %s for %q", status, state, reason)
	}
}

func (w *world) wantNoRebuild() {
	w.t.Helper()
	if all, err := w.Client(auth.Admin).Rebuilds(context.Background()); err != nil || len(all) > 0 {
		w.t.Fatalf("the rebuilds are %+v (%v)", all, err)
	}
}

// shown returns the hashes below n that lookups give.
func (w *world) shown(n int) (hashes []int) {
	for i := range n {
		if len(w.Find(hash(i))) > 0 {
			hashes = append(hashes, i)
		}
	}
	return hashes
}

func (w *world) wantShown(hashes ...int) {
	w.t.Helper()
	if got := w.shown(20); !slices.Equal(got, hashes) {
		w.t.Fatalf("lookups give %v, want %v", got, hashes)
	}
}

func isSubset(some, all []int) bool {
	return !slices.ContainsFunc(some, func(n int) bool { return !slices.Contains(all, n) })
}

// syncAll has every publisher with a chain announce it, and gives each enough turns to wait for all the others.
func (w *world) syncAll() {
	for range len(w.sources) + 1 {
		for _, name := range slices.Sorted(maps.Keys(w.sources)) {
			if s := w.sources[name]; s.head.Defined() && s.announce() == nil || s.chain().Contact.Position != 0 {
				_ = s.settle()
			}
		}
	}
}

// skipStuck gives the order of `hushdex provider skip`.
func (s *source) skipStuck() {
	s.t.Helper()
	if s.recalling {
		return
	}
	_, stuck := new(s.chain()).Stuck(cid.Undef)
	if err := admin.Skip(context.Background(), s.Client(auth.Admin), io.Discard, s.id, cid.Undef, stuck.Walking); err != nil {
		s.t.Fatal(err)
	}
}

// abandonBranch leaves a provider with hash 0, hash 1 of an abandoned branch, and hash 2.
func (s *source) abandonBranch() {
	base := s.add("kept", "m", 0)
	s.add("abandoned", "m", 1)
	s.sync()
	s.head = base
	s.add("present", "m", 2)
	s.sync()
}

func TestARebuildShowsTheOldContentUntilItsSwap(t *testing.T) {
	for end, test := range map[string]struct {
		free func(p *source)
		want []int
	}{
		"served":    {func(p *source) { clear(p.failing) }, []int{0, 2, 3}},
		"skipped":   {(*source).skipStuck, []int{0, 3}},
		"removed":   {func(p *source) { p.remove("present") }, []int{0, 3}},
		"cancelled": {func(p *source) { p.order(operator.Command{Verb: operator.CancelRebuild, Peer: p.id}) }, []int{0, 1, 2, 3}},
	} {
		t.Run(end, func(t *testing.T) {
			w := newWorld(t)
			p := w.publisher("p")
			p.abandonBranch()
			w.skipMissing(p.id)
			w.failing[w.link([]int{2})] = fetch.ErrMissing
			w.afterEachStep(func() { w.wantFound(0, "kept=m@") })
			w.forget(p.id)
			meanwhile := p.add("meanwhile", "m", 3)
			_ = p.try()
			w.forget(p.id) // which changes nothing
			w.wantRebuild(p.id, wire.Waiting, "hushdex provider skip")
			w.wantShown(0, 1, 2, 3)
			w.wantState(wire.Acknowledged, meanwhile)

			test.free(p)
			p.sync()
			w.wantNoRebuild()
			for range 2 { // before and after the draft's rows have moved
				w.wantShown(test.want...)
				w.wantState(wire.Acknowledged, meanwhile)
				w.sweep()
			}
			if w.fetched[w.link([]int{0})] != 2 {
				t.Fatalf("the first entries were fetched %d times", w.fetched[w.link([]int{0})])
			}
		})
	}
}

func TestStatusFollowsTheLiveProviderUntilTheSwapIsPublished(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	p.skipped(p.id, p.adding("skipped", "m", 1))
	skipped := p.head
	last := p.add("kept", "m", 0)
	p.sync()
	before := w.provider(p.id)
	w.Hold(true)
	w.forget(p.id)
	p.sync()
	w.wantRebuild(p.id, wire.Rebuilding, "do not show the swap")
	w.wantState(wire.InProgress, skipped)
	w.wantState(wire.Acknowledged, last)
	if now := w.provider(p.id); now.LastAd != last || now.LastAdTime != before.LastAdTime {
		t.Fatalf("the provider is %+v", now)
	}
	w.Hold(false)
	w.wantState(wire.Acknowledged, skipped, last)
	if now := w.provider(p.id); now.LastAd != last || !now.LastAdTime.After(before.LastAdTime) {
		t.Fatalf("go-libipni's reader would keep its copy of %+v", now)
	}
}

func TestARebuildGoesBackOnlyIfNoHeadLeadsThroughTheCursor(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	old, newest := p.add("a", "m", 1), p.remove("a")
	p.sync()
	p.head, p.otherHeads = old, []cid.Cid{newest}
	w.forget(p.id)
	p.sync()
	w.wantNoRebuild()
	w.wantShown()

	p.otherHeads, p.otherDown = nil, true
	w.forget(p.id)
	_ = p.try()
	w.wantRebuild(p.id, wire.Waiting, "stopped answering")
	p.otherDown = false
	p.sync()
	w.wantShown(1)
	p.head = newest
	p.sync()
	w.wantShown()
}

func TestMovingTheCursorTakesEveryProviderOfTheChain(t *testing.T) {
	w := newWorld(t)
	shared, a, b := w.sharedChain()
	shared.publishFor(a, shared.adding("old", "m", 0))
	shared.publishFor(b, shared.adding("old", "m", 1))
	old := shared.head
	shared.publishFor(a, shared.adding("new", "m", 2))
	shared.publishFor(b, shared.adding("new", "m", 3))
	newest := shared.head
	shared.sync()
	shared.head = old
	w.forget(a)
	_ = shared.try()
	w.wantRebuild(a, wire.Waiting, b.String())
	w.wantShown(0, 1, 2, 3)
	w.forget(a, b)
	shared.sync()
	w.wantShown(0, 1)
	shared.head = newest
	shared.sync()
	w.wantShown(0, 1, 2, 3)
}

func TestARebuildStartsAgainWhenTheChainForksUnderIt(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	base := p.add("kept", "m", 0)
	p.add("abandoned", "m", 1)
	p.add("stuck", "m", 2)
	p.sync()
	w.forget(p.id)
	p.stuckAt(2)
	p.head = base
	p.add("fork", "m", 3)
	p.sync()
	w.wantNoRebuild()
	w.wantShown(0, 3)
}

func TestARebuildReadsPublishersInTheOrderInWhichTheySpoke(t *testing.T) {
	for end, want := range map[string][]int{"returns": {0, 2, 3}, "is empty": {2, 3}, "is revoked": {2, 3}} {
		t.Run(end, func(t *testing.T) {
			w := newWorld(t)
			p := w.publisher("p")
			earlier := p.twoPublishers()
			earlier.down = true
			w.forget(p.id)
			w.syncAll()
			w.wantRebuild(p.id, wire.Waiting, earlier.id.String())
			w.wantShown(0, 2, 3)
			switch end {
			case "returns":
				earlier.down = false
			case "is empty":
				earlier.down, earlier.head = false, cid.Undef
			default:
				w.order(operator.Command{Verb: operator.RevokePublisher, Peer: p.id, Publisher: earlier.id})
			}
			w.syncAll()
			w.wantNoRebuild()
			w.wantShown(want...)
		})
	}
}

func TestARebuildDoesWithoutAChainThatAnotherContains(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	successor := w.publishersOf(p.id, "successor")[0]
	successor.head = p.add("a", "m", 1)
	p.sync()
	successor.publishFor(p.id, p.adding("b", "m", 2))
	successor.sync()
	p.down = true
	w.forget(p.id)
	w.syncAll()
	w.wantNoRebuild()
	w.wantShown(1, 2)

	t.Log("but reads it in its turn once the other has left it")
	p.down, successor.head = false, cid.Undef
	successor.publishFor(p.id, removing("a"))
	successor.sync()
	w.forget(p.id)
	successor.sync()
	w.syncAll()
	w.wantNoRebuild()
	w.wantShown()
}

func TestASwapThatMayMisorderPublishersWaitsForTheOperator(t *testing.T) {
	for _, swept := range []bool{false, true} {
		w, id := newWorld(t), peerID("p")
		w.forgetful(1)
		all := w.publishersOf(id, "a", "b")
		a, b := all[0], all[1]
		b.publishFor(id, b.adding("own", "m", 0))
		b.publishFor(id, removing("deal"))
		b.sync()
		a.publishFor(id, a.adding("other", "m", 1))
		a.sync()
		b.fill(id, 1)
		w.forget(id)
		w.syncAll()
		w.wantNoRebuild() // they took turns, to no effect

		a.publishFor(id, a.adding("deal", "m", 2))
		a.sync()
		if b.publishFor(id, b.adding("last", "m", 3)); swept {
			b.fill(id, 5)
		}
		b.sync()
		w.forget(id)
		w.syncAll()
		w.wantRebuild(id, wire.NeedsAcceptance, "--accept")
		wantText(t, fmt.Sprint(w.rebuild(id).Differences), `context "deal": would be removed`)
		w.wantShown(0, 1, 2, 3)
		w.order(operator.Command{Verb: operator.Reset, Peer: id, Forget: true, Accept: true})
		w.wantShown(0, 1, 3)
	}
}

func TestARebuildIgnoresADenialAndWaitsAtAQuota(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	p.abandonBranch()
	w.setStanding(p.id, operator.Denied)
	w.order(operator.Command{Verb: operator.SetQuota, Peer: p.id, Quota: operator.Quota{Contexts: 1}})
	w.afterEachStep(func() { w.wantShown() })
	w.forget(p.id)
	_ = p.settle()
	w.wantRebuild(p.id, wire.Waiting, "quota of 1 contexts")
	w.order(operator.Command{Verb: operator.SetQuota, Peer: p.id, Quota: operator.Quota{Contexts: 2}})
	_ = p.settle()
	w.wantNoRebuild()
	w.Intercept = nil
	w.setStanding(p.id, operator.Allowed)
	w.wantShown(0, 2)
}

func TestASwapShowsNoExtendedProviderThatWasDeniedMeanwhile(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	p.publish(listing(p.adding("a", "m", 1), peerID("e")))
	p.add("b", "m", 2)
	p.sync()
	w.forget(p.id)
	p.stuckAt(2)
	w.setStanding(peerID("e"), operator.Denied)
	w.afterEachStep(func() {
		if extended := w.Find(hash(1))[0].Context.Extended; len(extended) > 0 {
			t.Fatalf("lookups give %v", extended)
		}
	})
	clear(w.failing)
	p.sync()
	w.wantNoRebuild()
}

func TestADeletionOrAReindexDiscardsARebuild(t *testing.T) {
	for _, how := range []string{"expiry", "reindex"} {
		w := newWorld(t)
		p := w.publisher("p")
		p.abandonBranch()
		w.forget(p.id)
		p.stuckAt(2)
		rereadings[how](p)
		clear(w.failing)
		w.wantNoRebuild()
		p.sync()
		if w.wantShown(0, 1, 2); how == "reindex" {
			wantText(t, w.shortfalls(), "undoes a rebuild")
			w.forget(p.id)
			p.sync()
			w.wantWhole()
		}
	}
}

func TestTheLiveChainGoesOnDuringALongRebuild(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	for n := range 600 {
		p.add(fmt.Sprint(n), "m", 100+n)
	}
	p.sync()
	w.fault = func(cid.Cid) error {
		w.now = w.now.Add(40 * time.Millisecond)
		return nil
	}
	w.forget(p.id)
	for n := 0; w.rebuild(p.id).State != ""; n++ {
		began, ad := w.now, p.add("new", "m", n)
		_ = p.announce()
		_ = p.round()
		if w.wantState(wire.Acknowledged, ad); w.now.Sub(began) > lastStretch+time.Second && w.rebuild(p.id).State != "" || n == 99 {
			t.Fatalf("round %d has taken %v", n, w.now.Sub(began))
		}
	}
	w.wantFound(699, "599=m@")
	w.wantFound(1, "new=m@")
}

func TestAnOldHeadBringsNothingBackAfterOneProviderOfAChainIsRebuilt(t *testing.T) {
	w := newWorld(t)
	w.forgetful(2)
	shared, a, b := w.sharedChain()
	var heads []cid.Cid
	for n := range 5 {
		shared.publishFor(a, shared.adding(fmt.Sprint(n), "m", 10+n))
		shared.publishFor(b, shared.adding("brief", "m", 1))
		heads = append(heads, shared.head)
		shared.publishFor(b, removing("brief"))
	}
	shared.fill(b, 1)
	w.forget(a)
	shared.sync()
	shared.fill(b, 1)
	for _, shared.head = range heads {
		_ = shared.try()
		w.wantShown(10, 11, 12, 13, 14)
	}
}

func TestTurnsCountAlsoOnceTheirRowsAreSwept(t *testing.T) {
	w := newWorld(t)
	w.forgetful(1)
	shared, id, host := w.sharedChain()
	shared.follower.Positions = allAcknowledged
	other := w.publishersOf(id, "other")[0]
	shared.publishFor(host, shared.adding("first", "m", 0))
	shared.publishFor(id, removing("site"))
	shared.sync()
	other.publishFor(id, other.adding("site", "m", 1))
	other.sync()
	for range 3 {
		shared.fill(id, 2)
	}
	w.forget(id)
	w.syncAll()
	w.wantRebuild(id, wire.NeedsAcceptance, "publishers alternated")
	w.wantShown(0, 1)
}

func TestAForkFromBeforeARebuiltRemovalIsNotAcknowledged(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	addition := p.add("removed", "m", 1)
	p.remove("removed")
	p.sync()
	w.forget(p.id)
	p.sync()
	p.head = addition
	p.add("fork", "m", 2)
	p.sync()
	w.wantShown(2)
	w.wantState(wire.Superseded, addition)
}

func TestMirrorsOfOneChainDoNotTakeTurns(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	mirror := w.publishersOf(p.id, "mirror")[0]
	p.skipped(p.id, p.adding("skipped", "m", 0))
	for n := 1; n < 6; n++ {
		mirror.head = p.add(fmt.Sprint(n), "m", n)
		[]*source{mirror, p}[n%2].sync()
	}
	w.syncAll()
	w.forget(p.id)
	p.stuckAt(3)
	clear(w.failing)
	w.syncAll()
	w.wantNoRebuild()
	w.wantShown(0, 1, 2, 3, 4, 5)
}

func TestTheSkipThatARebuildAdvisesGivesUpNothingLive(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	p.add("kept", "m", 0)
	lost := p.add("lost", "m", 1)
	p.sync()
	w.forget(p.id)
	p.stuckAt(1)
	p.add("live", "m", 2)
	p.stuckAt(2)
	w.wantRebuild(p.id, wire.Waiting, "--ad "+lost.String())
	if err := admin.Skip(t.Context(), w.Client(auth.Admin), io.Discard, p.id, lost, false); err != nil {
		t.Fatal(err)
	}
	if err := admin.Skip(t.Context(), w.Client(auth.Admin), io.Discard, p.id, lost, false); err != nil { // which changes nothing
		t.Fatal(err)
	}
	wantText(t, fmt.Sprint(admin.Skip(t.Context(), w.Client(auth.Admin), io.Discard, p.id, name("other"), false)), "is not waiting at")
	clear(w.failing)
	p.sync()
	w.wantShown(0, 2)
}

func TestASkipThatWentWithItsRebuildIsNoLongerInForce(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	p.add("kept", "m", 0)
	lost := p.add("lost", "m", 1)
	p.add("later", "m", 2)
	p.sync()
	skip := func() error { return admin.Skip(t.Context(), w.Client(auth.Admin), io.Discard, p.id, lost, false) }
	w.forget(p.id)
	p.stuckAt(1)
	if err := skip(); err != nil {
		t.Fatal(err)
	}
	w.order(operator.Command{Verb: operator.CancelRebuild, Peer: p.id})
	wantText(t, fmt.Sprint(skip()), "is not waiting at")
	w.forget(p.id)
	wantText(t, fmt.Sprint(skip()), "is not waiting at")
	p.stuckAt(1)
	for range 3 { // in the rebuild, after its swap, and once more
		if err := skip(); err != nil {
			t.Fatal(err)
		}
		w.syncAll()
	}
	w.wantNoRebuild()
	w.wantShown(0, 2)
}

func TestAnEarlierRebuildOfAnotherProviderIsNoTurn(t *testing.T) {
	w := newWorld(t)
	first, a, b := w.sharedChain()
	second := w.publishersOf(a, "second")[0]
	first.publishFor(a, first.adding("first", "m", 0))
	first.publishFor(b, first.adding("first", "m", 1))
	first.sync()
	second.skipped(a, second.adding("skipped", "m", 2))
	second.publishFor(a, second.adding("second", "m", 3))
	second.sync()
	w.forget(b)
	w.syncAll()
	w.forget(a, b)
	w.syncAll()
	w.wantNoRebuild()
	w.wantShown(0, 1, 2, 3)
}

func TestASkipJustAfterASwapLosesNoPieceThatHadShown(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	p.add("kept", "m", 0)
	entries := w.link([]int{1}, []int{2})
	w.failing[name(entries, byte(1))] = fetch.ErrMissing
	cut := p.publish(wire.Ad{ContextID: []byte("cut"), Metadata: []byte("m"), Entries: entries})
	_ = p.try()
	w.wantShown(0, 1)
	for w.forget(p.id); w.rebuild(p.id).State != ""; {
		_ = p.round()
	}
	if w.tryOrder(operator.Command{Verb: operator.Skip, Peer: p.id, Ad: cut, Accept: true}) != nil {
		_ = p.try()
		p.skipStuck()
	}
	w.wantShown(0, 1)
}

func TestANewHeadThatOnlyARebuildFollowsIsATurn(t *testing.T) {
	w := newWorld(t)
	w.forgetful(1)
	p := w.publisher("p")
	p.follower.Positions = allAcknowledged
	later := w.publishersOf(p.id, "later")[0]
	base := p.add("first", "m", 0)
	for range 3 {
		p.fill(p.id, 3)
	}
	later.publishFor(p.id, removing("site"))
	later.sync()
	p.head = base
	p.add("site", "m", 1)
	wantText(t, fmt.Sprint(p.try()), "reset --forget")
	w.forget(p.id)
	w.syncAll()
	w.wantRebuild(p.id, wire.NeedsAcceptance, "may have alternated")
}

func TestThePiecesOfASkippedAdvertisementAreATurn(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	earlier := p.twoPublishers()
	entries := w.link([]int{4}, []int{5})
	w.failing[name(entries, byte(1))] = fetch.ErrMissing
	earlier.publishFor(p.id, wire.Ad{ContextID: []byte("removed"), Metadata: []byte("m"), Entries: entries})
	_ = earlier.try()
	earlier.skipStuck()
	w.forget(p.id)
	w.syncAll()
	w.wantShown(0, 2, 3, 4)
	w.wantRebuild(p.id, wire.NeedsAcceptance, "publishers alternated")
}

func TestAPublisherOfNothingButPiecesKeepsItsPlaceInARebuild(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	earlier := w.publishersOf(p.id, "earlier")[0]
	entries := w.link([]int{1}, []int{2})
	w.failing[name(entries, byte(1))] = fetch.ErrUnreachable
	earlier.publishFor(p.id, wire.Ad{ContextID: []byte("removed"), Metadata: []byte("m"), Entries: entries})
	_ = earlier.try()
	earlier.skipStuck()
	p.remove("removed")
	p.add("kept", "m", 0)
	p.sync()
	w.forget(p.id)
	w.syncAll()
	earlier.skipStuck()
	w.syncAll()
	w.wantNoRebuild()
	w.wantShown(0)
}

func TestTurnsThatOneRebuildFoundHarmlessCountInTheNext(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	other := w.publishersOf(p.id, "other")[0]
	base := p.remove("site")
	p.sync()
	other.publishFor(p.id, p.adding("site", "m", 1))
	other.sync()
	p.add("site", "m", 1)
	p.sync()
	w.forget(p.id)
	w.syncAll()
	w.wantNoRebuild()
	p.head = base
	p.add("fork", "m", 2)
	p.sync()
	w.forget(p.id)
	w.syncAll()
	w.wantShown(1, 2)
}

func TestARebuildWaitsOnlyForMissingEntriesThatLookupsShow(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	w.skipMissing(p.id)
	skipped := p.uploads(cid.Undef, 100, 50)
	for _, ad := range skipped {
		w.failing[w.ads[ad].Entries] = fetch.ErrMissing
	}
	shown := p.add("shown", "m", 0)
	p.sync()
	for range 2 {
		w.failing[w.ads[shown].Entries] = fetch.ErrMissing
		w.forget(p.id)
		_ = p.try()
		w.wantRebuild(p.id, wire.Waiting, "--ad "+shown.String())
		delete(w.failing, w.ads[shown].Entries)
		p.sync()
		w.wantNoRebuild()
		w.wantShown(0)
		w.wantState(wire.Skipped, skipped...)
	}
}

func TestASwapAsksBeforeItDropsOneOfManyLinks(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	other := w.publishersOf(p.id, "other")[0]
	p.remove("site")
	p.sync()
	other.publishFor(p.id, p.adding("site", "m", 1))
	other.sync()
	for n := range 5 {
		p.add("site", "m", 100+n)
	}
	p.sync()
	w.order(operator.Command{Verb: operator.Reset, Peer: p.id}) // which leaves no count of hashes to compare
	w.fault = func(cid.Cid) error { return fetch.ErrMissing }
	w.syncAll()
	w.fault = nil
	w.forget(p.id)
	w.syncAll()
	w.wantShown(1)
	w.wantRebuild(p.id, wire.NeedsAcceptance, "publishers alternated")
}

func TestThePiecesOfASkippedAdvertisementAreNoDifference(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	earlier := p.twoPublishers()
	entries := w.link([]int{4}, []int{5})
	w.failing[name(entries, byte(1))] = fetch.ErrMissing
	earlier.publishFor(p.id, wire.Ad{ContextID: []byte("cut"), Metadata: []byte("m"), Entries: entries})
	_ = earlier.try()
	earlier.skipStuck()
	w.forget(p.id)
	w.syncAll()
	w.wantNoRebuild()
	w.wantShown(0, 2, 3, 4)
}

func TestTurnsThatPublishersTookDuringADenialCount(t *testing.T) {
	w, id := newWorld(t), peerID("p")
	all := w.publishersOf(id, "a", "b")
	for _, s := range all {
		s.publishFor(id, s.adding(s.id.String(), "m", 0))
		s.sync()
	}
	w.setStanding(id, operator.Denied)
	all[1].publishFor(id, removing("site"))
	all[1].sync()
	all[0].publishFor(id, all[0].adding("site", "m", 1))
	all[0].sync()
	w.forget(id)
	w.syncAll()
	w.wantRebuild(id, wire.NeedsAcceptance, "may have alternated")
}

func TestARebuildGoesByNoHeadThatWasServedOnlyForAWhile(t *testing.T) {
	for _, brief := range []string{"empty", "older"} {
		for _, then := range []string{"announces", "is quiet", "is denied and goes on"} {
			t.Run(brief+"/"+then, func(t *testing.T) {
				w := newWorld(t)
				p := w.publisher("p")
				other := w.publishersOf(p.id, "other")[0]
				older, newest := p.add("a", "m", 0), p.add("b", "m", 1)
				p.sync()
				other.publishFor(p.id, p.adding("c", "m", 2))
				if other.sync(); then == "is denied and goes on" {
					w.setStanding(p.id, operator.Denied)
					newest = p.remove("none")
				}
				p.head = map[string]cid.Cid{"older": older}[brief]
				w.forget(p.id)
				_ = p.settle()
				if p.head = newest; then == "announces" {
					p.sync()
				}
				_ = other.settle()
				w.syncAll()
				w.wantNoRebuild()
				w.setStanding(p.id, operator.Allowed)
				w.wantShown(0, 1, 2)
			})
		}
	}
}

func TestARebuildReadsANewChainThatNeverRests(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	p.add("old", "m", 0)
	p.sync()
	w.setStanding(p.id, operator.Denied)
	p.head = cid.Undef
	w.forget(p.id)
	for n := range 10 {
		p.add("new", "m", 100+n)
		_ = p.round()
	}
	w.wantNoRebuild()
}
