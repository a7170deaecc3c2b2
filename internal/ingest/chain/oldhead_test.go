package chain

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"
	"pgregory.net/rapid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/seal"
)

// forgetful makes the ledger drop rows after a few advertisements, and a few at a time.
func (w *world) forgetful(recent uint64) {
	rules := wire.NewestRules()
	rules.RecentAds, rules.SweepRows, rules.SweepShare = recent, 7, 1<<40
	w.Adopt(rules)
}

// sweep lets the ledger drop what it can, and returns how many rows are left.
func (w *world) sweep() int {
	rows, _ := w.Size()
	return rows
}

// expire keeps a publisher silent until its providers are deleted, and then lets it answer again.
func (s *source) expire() {
	s.t.Helper()
	if s.recalling {
		return
	}
	s.down, s.follower.Timing = true, Timing{Poll: DefaultTiming.Poll, Hide: DefaultTiming.Poll, Delete: 2 * DefaultTiming.Poll}
	for tries := 0; s.chain().Contact.Position != 0; tries++ {
		if _ = s.round(); tries > 1000 {
			s.t.Fatal("the publisher is still followed")
		}
	}
	s.down = false
	s.restart()
}

// rereadings are the ways in which a provider's entries come to be fetched again.
var rereadings = map[string]func(*source){
	"reset":   func(s *source) { s.order(operator.Command{Verb: operator.Reset, Peer: s.id}) },
	"expiry":  (*source).expire,
	"reindex": func(s *source) { s.Reindex(); s.restart() },
}

func TestRemovedContentStaysOutDuringARefetch(t *testing.T) {
	t.Parallel()
	for name, reread := range rereadings {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			p := w.publisher("p")
			for n := range 600 {
				p.add(fmt.Sprint(n), "m", n)
			}
			p.remove("0")
			p.remove("1")
			p.add("1", "again", 1000)
			p.sync()

			w.failing[w.link([]int{550})] = fetch.ErrRefused
			reread(p)
			if waits := p.try() != nil; waits == (name == "reset") {
				t.Fatalf("whether the chain waits: %v", waits)
			}
			w.wantFound(0)
			w.wantFound(1)
			if name == "reset" {
				w.wantFound(549, "549=m@")
			} else {
				w.wantFound(549)
			}

			clear(w.failing)
			p.restart()
			p.sync()
			w.wantFound(0)
			w.wantFound(1)
			w.wantFound(599, "599=m@")
			w.wantFound(1000, "1=again@")
			if ch := p.chain(); ch.State() != wire.Idle {
				t.Fatalf("the chain ends as %+v", ch)
			}
		})
	}
}

func TestOldHeadIsNotFollowedAfterContentWasDropped(t *testing.T) {
	for name, reread := range rereadings {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			p := w.publisher("p")
			p.add("a", "m", 1)
			old := p.add("b", "m", 2)
			newest := p.remove("a")
			p.sync()
			reread(p)
			w.sweep()

			p.head = old
			_ = p.try()
			wantText(t, p.chain().Unfollowed, "is an old one")
			w.wantFound(1)

			p.otherHeads = []cid.Cid{newest}
			p.sync()
			w.wantFound(1)
			w.wantFound(2, "b=m@")

			p.otherHeads = nil
			w.order(operator.Command{Verb: operator.Reset, Peer: p.id, Forget: true})
			p.sync()
			w.wantFound(1, "a=m@")
		})
	}
}

func TestNewChainIsFollowedAfterContentWasDropped(t *testing.T) {
	for name, reread := range rereadings {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			p := w.publisher("p")
			p.add("a", "m", 1)
			p.remove("a")
			p.sync()
			reread(p)
			p.head = cid.Undef
			for n := range 3 {
				p.add("a", "new", n)
				p.sync()
				w.wantFound(n, "a=new@")
			}
		})
	}
}

func TestStandingOrderLetsNoForgottenHeadThrough(t *testing.T) {
	for name, forget := range map[string]func(*source){"swept": func(*source) {}, "reset": rereadings["reset"], "expiry": rereadings["expiry"]} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.forgetful(2)
			w.order(operator.Command{Verb: operator.SetOnMissing, OnMissing: operator.MissingIsSkipped})
			p := w.publisher("p")
			p.add("kept", "m", 0)
			withheld, old := p.add("a", "m", 1), p.add("a", "m", 2)
			p.remove("a")
			for n := range 5 {
				p.add("later", "m", 10+n)
			}
			p.sync()
			forget(p)
			w.sweep()

			newest := p.head
			p.head, w.failing[withheld] = old, fetch.ErrMissing
			wantText(t, fmt.Sprint(p.try()), "hushdex provider skip ")
			w.wantFound(2)

			p.head = newest
			p.sync()
			w.wantFound(2)
			w.wantFound(14, "later=m@")

			t.Log("a real gap takes the operator's word")
			gap := p.add("b", "m", 3)
			p.add("c", "m", 4)
			w.failing[gap] = fetch.ErrMissing
			_ = p.try()
			w.order(operator.Command{Verb: operator.Skip, Peer: p.id, Ad: gap, Accept: true})
			p.sync()
			w.wantFound(4, "c=m@")
		})
	}
}

func TestContentThatAnotherPublisherRemovedStaysOut(t *testing.T) {
	w := newWorld(t)
	p, other := w.publisher("p"), w.publisher("other")
	w.order(operator.Command{Verb: operator.AllowPublisher, Peer: p.id, Publisher: other.id})
	p.add("a", "m", 1)
	p.add("b", "m", 2)
	p.sync()
	other.publish(wire.Ad{Provider: p.id, ContextID: []byte("a"), Remove: true})
	other.sync()
	for range 2 {
		w.order(operator.Command{Verb: operator.Reset, Peer: p.id})
		w.sweep()
		other.sync()
		p.sync()
		w.wantFound(1)
		w.wantFound(2, "b=m@")
	}
}

func TestResetOfOneProviderLeavesTheOthersOfItsChain(t *testing.T) {
	w := newWorld(t)
	w.forgetful(2)
	shared, p, q := w.publisher("shared"), peerID("p"), peerID("q")
	publish := func(provider peer.ID, ad wire.Ad) {
		ad.Provider = provider
		shared.publish(ad)
	}
	for n, id := range []peer.ID{p, q} {
		w.order(operator.Command{Verb: operator.AllowPublisher, Peer: id, Publisher: shared.id})
		publish(id, shared.adding("kept", "m", n))
	}
	var heads []cid.Cid
	for range 5 {
		for _, id := range []peer.ID{p, q} {
			publish(id, shared.adding("brief", "m", 2))
			heads = append(heads, shared.head)
			publish(id, wire.Ad{ContextID: []byte("brief"), Remove: true})
		}
	}
	shared.sync()
	replayAll := func() {
		newest := shared.head
		w.sweep()
		for _, shared.head = range heads {
			_ = shared.try()
			w.wantFound(2)
		}
		shared.head = newest
	}
	for n, id := range []peer.ID{p, p, q} {
		w.sweep()
		w.order(operator.Command{Verb: operator.Reset, Peer: id})
		replayAll()
		shared.sync()
		replayAll()
		publish(q, shared.adding("new", "m", 10+n))
		shared.sync()
		w.wantFound(0, "kept=m@")
		w.wantFound(1, "kept=m@")
		w.wantFound(2)
		w.wantFound(10+n, "new=m@")
	}
}

func TestChainIsIdleOnlyOnceItIsPublished(t *testing.T) {
	w := newWorld(t)
	p := w.publisher("p")
	w.Hold(true)
	p.add("a", "m", 1)
	p.sync()
	for _, want := range []wire.State{wire.InProgress, wire.Idle} {
		if ch := p.chain(); ch.State() != want {
			t.Fatalf("the chain is %s, want %s", ch.State(), want)
		}
		w.Hold(false)
	}
}

func TestClearedExtendedProvidersStayOut(t *testing.T) {
	for _, context := range []string{"", "a"} {
		w := newWorld(t)
		p, gone := w.publisher("p"), peerID("gone")
		p.add("a", "m", 1)
		p.publish(wire.Ad{
			ContextID: []byte(context), Extends: true,
			Extension: wire.Extension{Providers: []seal.Extended{{ID: gone}}}, ExtendedSigners: []peer.ID{gone},
		})
		p.add("b", "m", 2)
		p.publish(wire.Ad{ContextID: []byte(context), Extends: true})
		p.sync()
		w.failing[w.link([]int{2})] = fetch.ErrRefused
		for _, reread := range []func(){w.Reindex, p.expire} {
			reread()
			_ = p.try()
			w.order(operator.Command{Verb: operator.Skip, Peer: p.id})
			if r := w.Find(hash(1)); len(r) != 1 || len(r[0].Provider.Extended)+len(r[0].Context.Extended) > 0 {
				t.Fatalf("context %q: found %+v", context, r)
			}
		}
	}
}

func TestRowsDoNotOutgrowWhatIsStored(t *testing.T) {
	const recent, slack = 20, 10
	w := newWorld(t)
	w.forgetful(recent)
	empty := w.sweep()
	wantRows := func(when string, most int) {
		t.Helper()
		if rows := w.sweep() - empty; rows > most {
			t.Fatalf("%s, the ledger has %d rows, want at most %d", when, rows, most)
		}
	}
	p := w.publisher("p")
	kept := p.add("kept", "m", 0)
	var old cid.Cid
	for n := range 500 {
		if ad := p.add("brief", "m", 1); n == 100 {
			old = ad
		}
		p.remove("brief")
	}
	p.sync()
	const removals = recent / 2
	wantRows("after removals", recent+removals+slack)
	w.wantState(wire.Acknowledged, kept, p.head)

	newest := p.head
	p.head = old
	wantText(t, fmt.Sprint(p.try()), "is not followed")
	w.wantFound(1)
	p.head = newest
	p.sync()
	wantRows("after a replay", recent+removals+slack)

	w.order(operator.Command{Verb: operator.Reset, Peer: p.id, Forget: true})
	p.sync()
	empty++ // for the order
	wantRows("after a rebuild", recent+removals+slack)
	p.expire()
	wantRows("after expiry", recent+removals+slack)

	empty = w.sweep()
	for n := range 50 {
		stranger := w.publisher(fmt.Sprint("stranger ", n))
		stranger.publishFor(p.id, stranger.adding("a", "m", 1)) // which is rejected
		stranger.down = n%2 == 0                                // these are only announced
		_ = stranger.try()
		stranger.expire()
	}
	wantRows("after strangers have come and gone", 0)

	p.sync()
	empty = w.sweep() + 1 // for the order
	w.order(operator.Command{Verb: operator.Reset, Peer: p.id})
	p.sync()
	wantRows("after a refill", 0)
}

// TestRemovedContentNeverReturns mixes all ways of reading a chain again with old
// heads, lost entries, mirrors, changes of policy, and a ledger that forgets quickly.
func TestRemovedContentNeverReturns(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld(t)
		w.forgetful(uint64(rapid.IntRange(1, 4).Draw(t, "recent")))
		p, mirror := w.publisher("p"), w.publisher("mirror")
		mirrored, reindexed := rapid.Bool().Draw(t, "mirrored"), false
		if mirrored {
			w.order(operator.Command{Verb: operator.AllowPublisher, Peer: p.id, Publisher: mirror.id})
		}
		// Each addition brings a hash of its own. live lists them by context, and removedBy by removal.
		ads, live, removedBy, gone := []cid.Cid{p.add("first", "m", 0)}, map[string][]int{"first": {0}}, map[cid.Cid][]int{}, []int{}
		p.sync()
		check := func(*rapid.T) {
			for _, removal := range ads {
				if hashes := removedBy[removal]; len(hashes) > 0 && w.status(removal).State == wire.Acknowledged {
					gone, removedBy[removal] = append(gone, hashes...), nil
				}
			}
			for _, n := range gone {
				w.wantFound(n)
			}
		}
		serve := func(t *rapid.T, s *source) {
			s.head = ads[len(ads)-1]
			if rapid.Bool().Draw(t, "old") {
				s.head = ads[rapid.IntRange(0, len(ads)-1).Draw(t, "head")]
			}
			if rapid.Bool().Draw(t, "announced") {
				_ = s.announce()
			}
			_ = s.round()
		}
		t.Repeat(map[string]func(*rapid.T){
			"": check,
			"publish": func(t *rapid.T) {
				p.head = ads[len(ads)-1]
				for range rapid.IntRange(1, 6).Draw(t, "count") {
					id := rapid.SampledFrom([]string{"a", "b", "c"}).Draw(t, "context")
					if rapid.Bool().Draw(t, "remove") {
						removedBy[p.remove(id)], live[id] = live[id], nil
					} else {
						p.add(id, "m", len(ads))
						live[id] = append(live[id], len(ads))
					}
					ads = append(ads, p.head)
				}
			},
			"serve": func(t *rapid.T) { serve(t, p) },
			"mirror": func(t *rapid.T) {
				if mirrored {
					serve(t, mirror)
				}
			},
			"lose entries": func(t *rapid.T) {
				clear(w.failing)
				w.failing[name([][]int{{rapid.IntRange(0, len(ads)).Draw(t, "lost")}})] = fetch.ErrRefused
			},
			"restart": func(*rapid.T) { p.restart() },
			"upkeep": func(t *rapid.T) {
				for range rapid.IntRange(1, 20).Draw(t, "steps") {
					w.KeepUp()
				}
			},
			"deny and allow": func(*rapid.T) {
				w.order(operator.Command{Verb: operator.SetStanding, Peer: p.id, Standing: operator.Denied})
				w.order(operator.Command{Verb: operator.SetStanding, Peer: p.id, Standing: operator.Allowed})
			},
			"reread": func(t *rapid.T) {
				if w.provider(p.id).ID != "" {
					how := rapid.SampledFrom(slices.Sorted(maps.Keys(rereadings))).Draw(t, "how")
					rereadings[how](p)
					reindexed = reindexed || strings.Contains(how, "reindex")
					mirror.restart()
				}
			},
		})
		clear(w.failing)
		p.head = ads[len(ads)-1]
		p.sync()
		if mirror.head = p.head; mirrored && reindexed { // the provider then waits for the publisher that spoke last
			mirror.sync()
		}
		for id, hashes := range live {
			for _, n := range hashes {
				w.wantFound(n, id+"=m@")
			}
		}
		for _, hashes := range removedBy {
			gone = append(gone, hashes...)
		}
		check(t)
	})
}
