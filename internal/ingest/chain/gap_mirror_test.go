package chain

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// withPartialMirror returns a chain for providers p and q, which each have a context "old", and a mirror that speaks only for q.
func withPartialMirror(t *testing.T) (p, mirror *source) {
	w, q := newWorld(t), peerID("q")
	all := w.publishersOf(q, "p", "mirror")
	p, mirror = all[0], all[1]
	p.add("old", "m", 8)
	p.publishFor(q, p.adding("old", "m", 9))
	p.sync()
	p.add("unmirrored", "m", 7)
	mirror.head = p.head
	mirror.sync()
	p.sync()
	w.cutEveryStep()
	return p, mirror
}

func TestAGapEndsAtARemovalThatAMirrorHasApplied(t *testing.T) {
	for _, inside := range []bool{true, false} {
		t.Run(fmt.Sprint("own removal inside the gap: ", inside), func(t *testing.T) {
			p, mirror := withPartialMirror(t)
			q := peerID("q")
			p.publishFor(q, p.adding("b", "m", 1))
			superseded := p.head
			p.publishFor(q, p.adding("x", "m", 2))
			p.add("y", "m", 3)
			p.publishFor(q, p.adding("z", "m", 4))
			if inside {
				p.remove("old")
			}
			if p.publishFor(q, removing("b")); !inside {
				p.remove("old")
			}
			p.failing[p.link([]int{1})], p.failing[p.link([]int{4})] = fetch.ErrMissing, fetch.ErrUnreachable
			_ = mirror.mirrorAt(p.head) // a step ends inside the gap
			delete(p.failing, p.link([]int{4}))
			mirror.sync()
			p.wantState(wire.Superseded, superseded)
			p.sync()
			p.wantFound(8)
		})
	}
}

// publisherInGap has p supersede its context b, apply an advertisement of q, and wait.
func publisherInGap(t *testing.T, rest func(p *source)) (p, mirror *source) {
	p, mirror = withPartialMirror(t)
	superseded := p.add("b", "m", 1)
	p.publishFor(peerID("q"), p.adding("x", "m", 2))
	p.publishFor(peerID("q"), p.adding("slow", "m", 3))
	rest(p)
	p.failing[p.link([]int{1})], p.failing[p.link([]int{3})] = fetch.ErrMissing, fetch.ErrUnreachable
	_ = p.try()
	p.wantState(wire.Superseded, superseded)
	delete(p.failing, p.link([]int{3}))
	return p, mirror
}

func TestAGapEndsAtARemovalThatAMirrorHasNoRightTo(t *testing.T) {
	p, mirror := publisherInGap(t, func(p *source) { p.remove("b") })
	end := p.head
	p.publishFor(peerID("q"), p.adding("later", "m", 4))
	mirror.head = p.head
	mirror.sync()
	last := p.remove("old")
	for _, head := range []cid.Cid{end, last} {
		p.head = head
		p.sync()
	}
	p.wantFound(8)
}

func TestAForgedRemovalEndsNoGap(t *testing.T) {
	var short cid.Cid
	_, mirror := publisherInGap(t, func(p *source) {
		forged := removing("b")
		forged.Signer = peerID("stranger")
		p.publish(forged)
		p.publishFor(peerID("q"), removing("old"))
		short = p.head
		p.remove("b")
	})
	wantText(t, fmt.Sprint(mirror.mirrorAt(short)), "does not lead that far")
}

// The gaps of two providers overlap, and count as one that ends with the later.
func TestAGapStaysOpenUpToARemovalThatAMirrorHasApplied(t *testing.T) {
	p, mirror := withPartialMirror(t)
	q := peerID("q")
	p.add("b", "m", 1, 2)
	p.publishFor(q, p.adding("b", "m", 1, 2))
	b := p.head
	p.moveThroughGap(p.id)
	p.publishFor(q, removing("b"))
	p.stopInGap(p.head, b)
	mirror.head = p.head
	mirror.sync()
	p.applySlowly(p.head)
	p.sync()
	p.wantFound(1, "c=m@")
}

// applySlowly ends a step before each of the additions in moveThroughGap, and fails the test if hash 1 ever vanishes.
func (s *source) applySlowly(head cid.Cid) {
	var seen bool
	s.afterEachStep(func() {
		if seen = seen || len(s.find(1)) > 0; seen && len(s.find(1)) == 0 {
			s.t.Fatal("nobody has the content any more")
		}
	})
	for _, slow := range []cid.Cid{s.link([]int{6}), s.link([]int{4, 1})} {
		s.failing[slow] = fetch.ErrUnreachable
		_ = s.mirrorAt(head)
		delete(s.failing, slow)
	}
}

// moveThroughGap moves hash 1 from context d to c, so that only b has it in between. It returns the removal of d.
func (s *source) moveThroughGap(provider peer.ID) (removal cid.Cid) {
	s.publishFor(provider, s.adding("slow", "m", 5))
	s.publishFor(provider, s.adding("d", "m", 1))
	s.publishFor(provider, s.adding("e", "m", 6))
	s.publishFor(provider, removing("d"))
	removal = s.head
	s.publishFor(provider, s.adding("c", "m", 4, 1))
	s.publishFor(provider, removing("b"))
	return removal
}

// stopInGap supersedes context b, and waits at the first advertisement of moveThroughGap.
func (s *source) stopInGap(head, b cid.Cid) {
	s.failing[s.link([]int{1, 2})], s.failing[s.link([]int{5})] = fetch.ErrMissing, fetch.ErrUnreachable
	_ = s.mirrorAt(head)
	s.wantState(wire.Superseded, b)
	delete(s.failing, s.link([]int{5}))
}

func TestAChainJoinsAGapThatFollowsItsOwnAdvertisements(t *testing.T) {
	p, mirror := withPartialMirror(t)
	p.add("own", "m", 3)
	p.publishFor(peerID("q"), p.adding("b", "m", 1, 2))
	b := p.head
	p.moveThroughGap(peerID("q"))
	mirror.stopInGap(p.head, b)
	p.applySlowly(p.head)
	p.sync()
	p.wantFound(1, "c=m@")
}

func TestAnotherProvidersAdvertisementDoesNotEndAMirrorsGap(t *testing.T) {
	p, mirror := withPartialMirror(t)
	p.publishFor(peerID("stranger"), p.adding("rejected", "m", 3)) // so that the mirror goes past each of p's advertisements
	p.publishFor(peerID("q"), p.adding("b", "m", 1, 2))
	b := p.head
	p.add("own", "m", 3)
	removal := p.moveThroughGap(peerID("q"))
	p.stopInGap(p.head, b)
	mirror.applySlowly(removal)
	p.sync()
	p.wantFound(1, "c=m@")
}

func TestAMirrorThatKnewNothingOfAGapDoesNotEndIt(t *testing.T) {
	p, mirror := withPartialMirror(t)
	b := p.add("b", "m", 1, 2)
	p.add("slow too", "m", 5)
	p.publishFor(peerID("q"), p.adding("mirrored", "m", 3))
	stale := p.moveThroughGap(p.id)
	tip := p.head
	mirror.head = tip
	mirror.sync()
	p.stopInGap(tip, b)
	p.restart()
	p.applySlowly(stale)
	p.head = tip
	p.sync()
	p.wantFound(1, "c=m@")
}

func TestAChainInTwoGapsThatSeesNeitherEndWaits(t *testing.T) {
	for _, wayOut := range []string{"a newer head", "provider accept"} {
		t.Run(wayOut, func(t *testing.T) {
			p, mirror := withPartialMirror(t)
			q := peerID("q")
			b := p.add("b", "m", 1, 2)
			p.add("slow too", "m", 5)
			p.publishFor(q, p.adding("missing", "m", 10))
			p.publishFor(q, p.adding("mirrored", "m", 3))
			stale := p.add("own", "m", 11)
			p.moveThroughGap(p.id)
			p.publishFor(q, removing("missing"))
			tip := p.head
			p.failing[p.link([]int{10})], mirror.head = fetch.ErrMissing, tip
			mirror.sync()
			p.stopInGap(tip, b)
			p.restart()
			wantText(t, fmt.Sprint(p.mirrorAt(stale)), "is in two gaps")
			if wayOut == "provider accept" {
				p.mustAccept(p.chain().Blocked)
			} else {
				p.applySlowly(tip)
			}
			p.sync()
			p.wantFound(11, "own=m@")
		})
	}
}

// forkInGap has a mirror stop inside a gap, whose end a fork then abandons. The fork starts at the mirror's head, or just after it.
// It returns how the mirror fares with a removal on the new branch.
func forkInGap(t *testing.T, atMirrorsHead bool) error {
	var mirrored, next cid.Cid
	p, mirror := publisherInGap(t, func(p *source) {
		mirrored = p.head
		if !atMirrorsHead {
			next = p.add("next", "m", 6)
		}
		p.remove("b")
	})
	_ = mirror.mirrorAt(mirrored)
	p.sync()
	p.head = cmp.Or(next, mirrored)
	p.publishFor(peerID("stranger"), p.adding("rejected", "m", 5)) // so that the mirror goes past each of p's advertisements
	p.publishFor(peerID("q"), p.adding("forked", "m", 4))
	p.sync()
	p.publishFor(peerID("q"), removing("old"))
	return mirror.mirrorAt(p.head)
}

func TestAMirrorLeavesAGapThatAForkHasEnded(t *testing.T) {
	if err := forkInGap(t, false); err != nil {
		t.Fatal(err)
	}
}

// The publisher takes the gap back from the mirror's row, although its end has been applied.
func TestAForkAtAMirrorsHeadInsideAGapNeedsNoOperator(t *testing.T) {
	if err := forkInGap(t, true); err != nil {
		t.Fatal(err)
	}
}

// Two providers share a chain, whose mirrors each speak for one or both. Any head may be served at any time.
func TestPartialMirrorsLetNothingVanishAndNeedNoOperator(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*gapSeeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			p := playPartialMirrors(t, seed)
			p.sync()
			p.wantFound(0)
			p.wantFound(1)
		})
	}
}

// A stale head leads through one mirror's row inside a gap that is long over, and then only through another mirror's rows.
func TestAStaleHeadInsideAMirrorsOldGapNeedsNoOperator(t *testing.T) {
	p := playPartialMirrors(t, 1586)
	p.sync()
	p.wantFound(0)
	p.wantFound(1)
}

var gapSeeds = flag.Int("gap-seeds", 60, "how many chains to play with partial mirrors")

// playPartialMirrors returns the publisher, whose head now removes everything.
func playPartialMirrors(t *testing.T, seed uint64) *source {
	random := rand.New(rand.NewPCG(seed, 0))
	w, providers := newWorld(t), []peer.ID{peerID("p"), peerID("q")}
	all := []*source{w.publishersOf(providers[1], "p")[0], w.publisher("first mirror"), w.publisher("second mirror")}
	for _, mirror := range all[1:] {
		speaksFor := [][]peer.ID{providers[:1], providers[1:], providers}[random.IntN(3)]
		for _, id := range speaksFor {
			w.allowPublisher(id, mirror.id)
		}
		t.Log("a mirror for", speaksFor)
	}

	// Provider n has hash n, which is in its context "b" from near the start to near the end.
	var ads []cid.Cid
	var has [][2]bool
	filled, length := [2]map[string]bool{{}, {}}, 8+random.IntN(10)
	for i := range length {
		n, context := random.IntN(2), []string{"a", "c"}[random.IntN(2)]
		if i < 2 || i == length-2 || i == length-3 {
			n, context = i%2, "b"
		}
		ad := removing(context)
		if filled[n][context] {
			delete(filled[n], context)
		} else {
			filled[n][context], ad = true, wire.Ad{ContextID: []byte(context), Metadata: []byte("m"), Entries: w.link([]int{10 + i}, []int{n})}
		}
		all[0].publishFor(providers[n], ad)
		ads, has = append(ads, all[0].head), append(has, [2]bool{len(filled[0]) > 0, len(filled[1]) > 0})
		t.Log(i, "provider", n, context, "removes:", ad.Remove)
	}

	shownAt := map[int]int{}
	w.cutEveryStep()
	w.afterEachStep(func() {
		for n, id := range providers {
			at := 0
			for i, ad := range ads {
				if state := w.status(ad).State; w.ads[ad].Provider == id && (state == wire.Acknowledged || state == wire.Superseded) {
					at = i
				}
			}
			if from, shown := shownAt[n]; len(w.find(n)) > 0 {
				shownAt[n] = at
			} else if shown && !slices.ContainsFunc(has[from:], func(has [2]bool) bool { return !has[n] }) {
				t.Fatalf("hash %d showed after advertisement %d, and is gone after %d", n, from, at)
			}
		}
	})
	for turn := range 1 + random.IntN(8) {
		who, head := random.IntN(3), min(random.IntN(2*length), length-1)
		failing := []int{random.IntN(length), random.IntN(length), random.IntN(2), 0, 1}[:3+2*random.IntN(2)]
		for _, i := range failing {
			w.failing[w.ads[ads[i]].Entries] = fetch.ErrUnreachable
		}
		if turn%3 == 2 {
			all[who].restart()
		}
		_ = all[who].mirrorAt(ads[head])
		clear(w.failing)
		state := all[who].chain()
		t.Log("publisher", who, "serves", head, "without", failing, "and comes to", slices.Index(ads, state.Cursor), state.Gap)
	}
	for range 2 {
		for _, s := range all {
			_ = s.mirrorAt(ads[length-1])
		}
	}
	for _, id := range providers {
		all[0].publishFor(id, removing("a"))
		all[0].publishFor(id, removing("c"))
	}
	w.Intercept = nil
	return all[0]
}

func TestAListGoesOnInItsChainsGap(t *testing.T) {
	w := newWorld(t)
	id := peerID("provider")
	w.setStanding(id, operator.Allowed)
	p := w.publishersOf(id, "host")[0]
	p.publishFor(id, p.adding("pruned", "m", 1, 2))
	pruned := p.head
	for _, ad := range []wire.Ad{p.adding("held", "m", 5), p.adding("middle", "m", 1), p.adding("between", "m", 6), removing("middle"), p.adding("last", "m", 1, 3), removing("pruned")} {
		p.publishFor(id, ad)
	}
	held := [][]int{{5}, {6}, {1, 3}}
	for _, hashes := range held {
		w.failing[w.link(hashes)] = fetch.ErrUnreachable
	}
	w.failing[w.link([]int{1, 2})] = fetch.ErrMissing
	_ = p.try()
	w.wantState(wire.Superseded, pruned)
	w.setStanding(id, operator.Denied)
	p.sync()
	w.setStanding(id, operator.Allowed)
	var shown bool
	for _, hashes := range held {
		delete(w.failing, w.link(hashes))
		if _ = p.try(); shown && len(w.find(1)) == 0 {
			t.Fatal("the moving content has vanished")
		}
		shown = len(w.find(1)) > 0
	}
	w.wantFound(1, "last=m@")
}

func TestAnotherChainOfTheProviderEndsNoGap(t *testing.T) {
	for _, superseded := range []int{1, 40} {
		w, id := newWorld(t), peerID("provider")
		all := w.publishersOf(id, "p", "mirror", "second")
		p, mirror, second := all[0], all[1], all[2]
		p.publishFor(id, p.adding("first", "m", 9))
		p.sync()
		for n := range superseded {
			p.publishFor(id, p.adding(fmt.Sprint(n), "m", 1))
		}
		p.publishFor(id, p.adding("slow", "m", 2))
		p.publishFor(id, p.adding("middle", "m", 1, 3))
		p.publishFor(id, removing("middle"))
		short := p.head
		p.publishFor(id, p.adding("last", "m", 1, 4))
		for n := range superseded {
			p.publishFor(id, removing(fmt.Sprint(n)))
		}
		w.failing[w.link([]int{1})], w.failing[w.link([]int{2})] = fetch.ErrMissing, fetch.ErrUnreachable
		_ = p.try()
		delete(w.failing, w.link([]int{2}))
		second.publishFor(id, second.adding("own", "m", 5))
		second.sync()
		_ = mirror.mirrorAt(short)
		w.wantFound(1, "middle=m@")
	}
}
