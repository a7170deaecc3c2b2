package chain

import (
	"fmt"
	"testing"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/platform/auth"
)

// mirrorAt has a mirror serve a head, and returns how its chain ends.
func (s *source) mirrorAt(head cid.Cid) error {
	s.head = head
	return s.try()
}

func TestAHeadIsFollowedAfterAMirrorHasAppliedTheBacklogBeforeIt(t *testing.T) {
	for _, at := range []string{"another address", "a stand-in"} {
		for _, lastIsInvalid := range []bool{false, true} {
			t.Run(fmt.Sprint(at, " ", lastIsInvalid), func(t *testing.T) {
				w := newWorld(t)
				p := w.publisher("p")
				mirror := w.publishersOf(p.id, "mirror")[0]
				old := p.add("a", "m", 1)
				p.sync()
				if at == "a stand-in" {
					p.fallBack(false)
				}
				if p.add("b", "m", 2); lastIsInvalid {
					p.publish(wire.Ad{Invalid: "bad signature"})
				}
				p.lacks = w.link([]int{2})
				_ = p.try()
				if err := mirror.mirrorAt(p.add("c", "m", 3)); err != nil {
					t.Fatal(err)
				}
				for _, ad := range []wire.Ad{p.adding("d", "m", 4), removing("a")} {
					newest := p.publish(ad)
					if err := p.announce(); err != nil {
						t.Fatal(err)
					}
					if at == "another address" {
						p.head, p.otherHeads = old, []cid.Cid{newest}
					}
					_ = p.settle()
					w.wantState(wire.Acknowledged, newest)
					p.head = newest
				}
				w.wantFound(1)
			})
		}
	}
}

// inGap returns a chain that has superseded context b, and waits right after that. Hash 1 is in b, then also in d, and ends in c.
func inGap(t *testing.T, last ...int) (p, mirror *source, ads map[string]cid.Cid) {
	w := newWorld(t)
	p, ads = w.publisher("p"), map[string]cid.Cid{}
	mirror = w.publishersOf(p.id, "mirror")[0]
	ads["add b"] = p.add("b", "m", 1, 2)
	ads["add x"] = p.add("x", "m", 5)
	ads["add d"] = p.add("d", "m", 1)
	ads["remove d"] = p.remove("d")
	ads["add c"] = p.publish(wire.Ad{ContextID: []byte("c"), Metadata: []byte("m"), Entries: w.link(append(last, 3), []int{1})})
	ads["remove b"] = p.remove("b")
	w.failing[w.link([]int{1, 2})], w.failing[w.link([]int{5})] = fetch.ErrMissing, fetch.ErrUnreachable
	_ = p.try()
	w.wantState(wire.Superseded, ads["add b"])
	delete(w.failing, w.link([]int{5}))
	w.cutEveryStep()
	return p, mirror, ads
}

func TestAMirrorInsideAGapMakesNothingVanish(t *testing.T) {
	for _, stops := range [][]string{{"add x"}, {"add d"}, {"remove d"}, {"add c"}, {"add x", "add d", "remove d", "add c"}} {
		for _, finisher := range []string{"publisher", "new worker", "mirror"} {
			t.Run(fmt.Sprint(stops, finisher), func(t *testing.T) {
				p, mirror, ads := inGap(t)
				var seen bool
				p.afterEachStep(func() {
					if seen = seen || len(p.find(1)) > 0; seen && len(p.find(1)) == 0 {
						t.Fatal("nobody has the content any more")
					}
				})
				for _, stop := range stops {
					_ = mirror.mirrorAt(ads[stop])
				}
				switch finisher {
				case "mirror":
					mirror.head = p.head
					mirror.sync()
				case "new worker":
					p.restart()
				}
				p.sync()
				p.wantFound(1, "c=m@")

				p.Intercept = nil // the gap is over for both
				if err := mirror.mirrorAt(p.remove("c")); err != nil {
					t.Fatal(err)
				}
				p.remove("x")
				p.sync()
				p.wantFound(1)
				p.wantFound(5)
			})
		}
	}
}

func TestAnOpenGapDoesNotDelayAnotherChainsRemoval(t *testing.T) {
	p, other, _ := inGap(t)
	other.publishFor(p.id, other.adding("own", "m", 7))
	other.sync()
	other.publishFor(p.id, removing("own"))
	other.sync()
	p.wantFound(7)
}

// afterSkip returns a chain that has skipped a missing advertisement, and so has never seen the one before that.
// first names who has applied an advertisement before those.
func afterSkip(t *testing.T, first string, unseen, later func(*source) wire.Ad) (p, mirror *source, unseenAd, missing cid.Cid) {
	w := newWorld(t)
	p = w.publisher("p")
	mirror = w.publishersOf(p.id, "mirror")[0]
	w.skipMissing(p.id)
	if first != "nobody" {
		mirror.head = p.add("first", "m", 0)
		map[string]*source{"publisher": p, "mirror": mirror}[first].sync()
		p.sync()
		mirror.sync()
	}
	unseenAd, missing = p.publish(unseen(p)), p.add("lost", "m", 9)
	p.publish(later(p))
	w.failing[missing] = fetch.ErrMissing
	p.syncPruned()
	clear(w.failing)
	return p, mirror, unseenAd, missing
}

func addingDeal(metadata string) func(*source) wire.Ad {
	return func(p *source) wire.Ad { return p.adding("deal", metadata, 1) }
}

func removingDeal(*source) wire.Ad { return removing("deal") }

func TestWhatMayPrecedeAMissingAdvertisementUndoesNothingAfterIt(t *testing.T) {
	for kind, c := range map[string]struct {
		unseen, later func(*source) wire.Ad
		want          []string
	}{
		"addition": {addingDeal("m"), removingDeal, nil},
		"removal":  {removingDeal, addingDeal("m"), []string{"deal=m@"}},
		"metadata": {addingDeal("old"), addingDeal("new"), []string{"deal=new@"}},
	} {
		for _, first := range []string{"nobody", "publisher", "mirror"} {
			for _, server := range []string{"mirror", "publisher"} {
				t.Run(fmt.Sprint(kind, ", first read by ", first, ", served by the ", server), func(t *testing.T) {
					p, s, unseen, missing := afterSkip(t, first, c.unseen, c.later)
					tip := p.head
					if server == "publisher" {
						s = p
					}
					for _, head := range []cid.Cid{unseen, missing, tip} {
						_ = s.mirrorAt(head)
						p.wantFound(1, c.want...)
					}
					s.publishFor(p.id, s.adding("next", "m", 2))
					s.sync()
					p.wantFound(2, "next=m@")
					p.wantFound(1, c.want...)
				})
			}
		}
	}
}

func TestABacklogThatASkipHasOvertakenIsNotApplied(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	mirror := w.publishersOf(p.id, "mirror")[0]
	w.skipMissing(p.id)
	p.add("deal", "m", 1)
	missing := p.add("lost", "m", 9)
	w.failing[w.link([]int{1})] = fetch.ErrUnreachable
	p.add("deal", "m", 1, 2)
	_ = mirror.mirrorAt(p.add("kept", "m", 3))
	w.failing[missing] = fetch.ErrMissing
	p.remove("deal")
	p.syncPruned()
	clear(w.failing)
	_ = mirror.settle()
	w.wantFound(1)
	if state := mirror.chain(); state.Waiting != "" {
		t.Fatal(state.Waiting)
	}
}

func (s *source) accept() {
	s.t.Helper()
	s.order(operator.Command{Verb: operator.Accept, Peer: s.id, Ad: s.chain().Blocked})
}

func TestANewChainAfterASkipWaitsForTheOperatorOnce(t *testing.T) {
	p, successor, _, _ := afterSkip(t, "nobody", addingDeal("m"), func(p *source) wire.Ad { return p.adding("kept", "m", 4) })
	w := p.world
	successor.publishFor(p.id, successor.adding("own", "m", 2))
	wantText(t, fmt.Sprint(successor.try()), "hushdex provider accept "+successor.id.String())
	w.wantState(wire.Waiting, successor.head)
	if n := w.fetched[successor.head]; n != 2 {
		t.Fatalf("its head was walked %d times", n)
	}
	successor.accept()
	successor.sync()
	w.wantFound(2, "own=m@")

	w.failing[p.add("lost again", "m", 9)] = fetch.ErrMissing
	p.remove("kept")
	_ = p.try()
	p.skipStuck()
	p.sync()
	successor.publishFor(p.id, removing("own"))
	successor.sync()
	w.wantFound(2)

	w.failing[w.link([]int{6})] = fetch.ErrUnreachable
	p.add("slow", "m", 6)
	_ = p.try()
	_, err := w.Client(auth.Admin).Send(w.now, &operator.Command{Verb: operator.Accept, Peer: p.id, Ad: p.head})(t.Context())
	wantText(t, fmt.Sprint(err), "not in doubt")
}

func TestTheOperatorMayAcceptARemovalInsideAGap(t *testing.T) {
	wide := make([]int, 60_000)
	for i := range wide {
		wide[i] = i + 10
	}
	for _, why := range []string{"does not lead that far", "more than 2 MiB"} {
		s, mirror, ads := inGap(t, wide...)
		if _ = mirror.mirrorAt(ads["remove d"]); why == "does not lead that far" {
			s = mirror
		}
		wantText(t, fmt.Sprint(s.try()), why)
		s.wantFound(1, "d=m@")
		s.accept()
		s.sync()
		s.wantState(wire.Acknowledged, ads["remove d"], s.head)
	}
}

func TestAStaleHeadDoesNotEndAGap(t *testing.T) {
	p, _, ads := inGap(t)
	tip := p.head
	p.restart()
	wantText(t, fmt.Sprint(p.mirrorAt(ads["add c"])), "does not lead that far")
	p.wantFound(1, "d=m@")
	p.alwaysFound(1)
	p.head = tip
	p.sync()
	p.wantFound(1, "c=m@")
}

func TestAStaleHeadThatLeadsToAnotherMissingAdvertisementWaits(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	w.skipMissing(p.id)
	w.failing[p.add("lost", "m", 8)] = fetch.ErrMissing
	stale := p.add("deal", "m", 1)
	w.failing[p.add("lost too", "m", 9)] = fetch.ErrMissing
	p.remove("deal")
	p.syncPruned()
	wantText(t, fmt.Sprint(p.mirrorAt(stale)), "cannot be told from an old one")
	w.wantFound(1)
}

func TestAChainWithASkipMayGoOnFromAMirrorInPieces(t *testing.T) {
	p, mirror, _, _ := afterSkip(t, "nobody", addingDeal("m"), removingDeal)
	mirror.head = p.head
	mirror.sync()
	p.failing[p.add("lost again", "m", 8)] = fetch.ErrMissing
	p.publish(wire.Ad{Invalid: "bad signature"})
	_ = p.try()
	p.skipStuck()
	p.sync()
	clear(p.failing)
	mirror.head = p.add("mirrored", "m", 2)
	mirror.sync()
	p.cutEveryStep()
	p.publish(wire.Ad{ContextID: []byte("pieces"), Metadata: []byte("m"), Entries: p.link([]int{3}, []int{4})})
	p.sync()
	p.wantFound(4, "pieces=m@")
}

func TestStaleHeadsThatLookLikeARestartWaitAfterASkip(t *testing.T) {
	p, _, unseen, _ := afterSkip(t, "publisher", addingDeal("old"), addingDeal("new"))
	_ = p.mirrorAt(p.ads[unseen].previous)
	wantText(t, fmt.Sprint(p.mirrorAt(unseen)), "may be from before a missing advertisement")
	p.wantFound(1, "deal=new@")
}

func TestAForkMayStartAtWhatAMirrorHasSkipped(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	mirror := w.publishersOf(p.id, "mirror")[0]
	mirror.skipped(p.id, p.adding("skipped", "m", 0))
	skipped := mirror.head
	mirror.publishFor(p.id, p.adding("abandoned", "m", 1))
	mirror.sync()
	_ = p.mirrorAt(mirror.head)
	p.head = skipped
	p.add("fork", "m", 2)
	p.sync()
	w.wantShown(1, 2)
}
