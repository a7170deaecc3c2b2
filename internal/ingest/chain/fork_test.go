package chain

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"
	"pgregory.net/rapid"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/index"
	_ "github.com/hushdex/hushdex/internal/platform/seeded"
	"github.com/hushdex/hushdex/internal/seal"
)

func TestRemovalOutlastsItsAdvertisement(t *testing.T) {
	for loss, lose := range map[string]func(p *source, beforeRemoval cid.Cid, signer peer.ID){
		"fork": func(p *source, beforeRemoval cid.Cid, _ peer.ID) {
			p.head = beforeRemoval
			for n := range 20 { // so that the ledger could forget the first
				p.add("later", "m", 10+n)
			}
			p.sync()
			p.sweep()
		},
		"revoked signer": func(p *source, _ cid.Cid, signer peer.ID) {
			for n := range 20 {
				p.add("later", "m", 10+n)
			}
			p.sync()
			p.sweep()
			p.order(ledger.Order{Verb: ledger.RevokePublisher, Peer: p.id, Publisher: signer})
		},
	} {
		for name, reread := range rereadings {
			t.Run(loss+" "+name, func(t *testing.T) {
				w := newWorld(t)
				w.forgetful(10)
				p, signer := w.publisher("p"), peerID("signer")
				w.order(ledger.Order{Verb: ledger.AllowPublisher, Peer: p.id, Publisher: signer})
				p.add("kept", "m", 0)
				p.add("a", "m", 1)
				last := p.add("a", "m", 2)
				removal := ledger.Ad{ContextID: []byte("a"), Remove: true}
				if loss == "revoked signer" {
					removal.Signer = signer
				}
				p.publish(removal)
				p.sync()
				lose(p, last, signer)
				for range 2 {
					reread(p)
					p.add("a", "again", 3)
					p.sync()
					w.wantFound(0, "kept=m@")
					w.wantFound(1)
					w.wantFound(2)
					w.wantFound(3, "a=again@")
				}
			})
		}
	}
}

func TestAForkNeverBringsBackAContextHoweverOld(t *testing.T) {
	const recent = 10
	for story, test := range map[string]struct {
		// firstRules has release 92966d8 begin the context. after counts the advertisements between the removal and the fork.
		firstRules, rereadFirst, fromRejected bool
		after                                 int
		followed                              bool
	}{
		"a recent removal":               {followed: true},
		"a context of the first release": {firstRules: true, followed: true},
		"a forgotten removal":            {after: 2 * recent},
		"a fork from a rejected one":     {after: 2 * recent, fromRejected: true},
		"a removal that was read again":  {rereadFirst: true},
	} {
		for how, reread := range rereadings {
			t.Run(story+"/"+how, func(t *testing.T) {
				w := newWorld(t)
				if test.firstRules {
					w.Catalog = ledgertest.NewUnderFirstRules(t, index.IPNI)
				}
				p := w.publisher("p")
				fill := func(context string, ads int) {
					for n := range ads {
						p.add(context, "m", 10+n)
					}
					p.sync()
					w.sweep()
				}
				p.add("kept", "m", 0)
				p.add("a", "m", 1)
				fill("before", 1) // the last of a step may keep its row
				w.forgetful(recent)
				fill("before", 3*recent)
				if test.fromRejected {
					p.publish(ledger.Ad{Invalid: "bad signature"})
				}
				beforeRemoval := p.head
				p.remove("a")
				fill("after", test.after)
				if test.rereadFirst {
					reread(p)
					fill("", 0)
				}
				oldBranch := p.head

				p.head = beforeRemoval
				p.add("fork", "m", 2)
				// A refill forgets no removal, so it leaves a fork as safe to follow as it was.
				if refilled := test.rereadFirst && how != "expiry"; !test.followed && !refilled {
					wantText(t, fmt.Sprint(p.try()), "reset --forget")
					reread(p)
					wantText(t, fmt.Sprint(p.try()), "reset --forget")
					w.wantFound(1)
					p.head = oldBranch
					p.add("fork", "m", 2)
				}
				for range 2 {
					fill("later", 3*recent)
					reread(p)
					w.sweep()
					p.sync()
					w.wantFound(0, "kept=m@")
					w.wantFound(1)
					w.wantFound(2, "fork=m@")
				}
			})
		}
	}
}

func TestWhatTheFirstReleaseRemovedStaysOutAfterAFork(t *testing.T) {
	for _, forkFirst := range []bool{false, true} {
		for how, reread := range rereadings {
			t.Run(fmt.Sprint(how, " with the fork before the upgrade ", forkFirst), func(t *testing.T) {
				w := newWorld(t)
				w.Catalog = ledgertest.NewUnderFirstRules(t, index.IPNI)
				p := w.publisher("p")
				for n := range 10 { // more entries links than a context's record holds
					p.add("kept", "m", 10+n)
				}
				p.add("removed", "m", 1)
				beforeRemovals := p.add("used again", "m", 2)
				p.remove("removed")
				p.remove("used again")
				p.add("used again", "m", 3)
				p.sync()
				p.head = beforeRemovals
				p.add("fork", "m", 4)
				if forkFirst {
					p.sync()
				}
				w.forgetful(2)
				p.sync()
				expect := func(removed ...string) {
					t.Helper()
					w.sweep()
					p.sync()
					for n := range 10 {
						w.wantFound(10+n, "kept=m@")
					}
					w.wantFound(1, removed...)
					w.wantFound(4, "fork=m@")
				}
				for range 2 {
					reread(p)
					expect()
					w.wantFound(2)
				}
				w.order(ledger.Order{Verb: ledger.Reset, Peer: p.id, Forget: true})
				expect("removed=m@")
			})
		}
	}
}

func TestTheFirstReleasesExtendedProvidersAfterAForkAndAReset(t *testing.T) {
	w := newWorld(t)
	w.Catalog = ledgertest.NewUnderFirstRules(t, index.IPNI)
	p := w.publisher("p")
	extend := func(context string, id peer.ID) {
		extension := ledger.Extension{Providers: []seal.Extended{{ID: id}}}
		p.publish(ledger.Ad{ContextID: []byte(context), Extends: true, Extension: extension, ExtendedSigners: []peer.ID{id}})
	}
	contexts := []string{"removed", "used again", "replaced"}
	for n, context := range contexts {
		p.add(context, "m", n)
		extend(context, peerID("first"))
	}
	forkFrom := p.head
	p.remove("removed")
	p.remove("used again")
	p.add("used again", "m", 5)
	extend("replaced", peerID("second"))
	p.sync()
	w.forgetful(100)

	p.head = forkFrom
	for n, context := range contexts {
		p.add(context, "m", 10+n)
	}
	p.sync()
	rereadings["reset"](p)
	p.sync()
	for n, context := range contexts {
		extended := w.Find(hash(10 + n))[0].Context.Extended
		if listed := len(extended) == 1 && extended[0].ID == peerID("first"); listed != (context == "replaced") {
			t.Errorf("context %q has the extended providers %v", context, extended)
		}
	}
}

// TestRemovedContentNeverReturnsAcrossForks lets a chain fork from anywhere, and go back to any
// branch, between readings by a ledger that forgets quickly. A mirror serves any head, and its right and a second signer's come and go.
// The story may begin under release 92966d8.
func TestRemovedContentNeverReturnsAcrossForks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld(t)
		recent, upgraded := uint64(rapid.IntRange(1, 6).Draw(t, "recent")), rapid.Bool().Draw(t, "upgraded")
		if upgraded {
			w.forgetful(recent)
		} else {
			w.Catalog = ledgertest.NewUnderFirstRules(t, index.IPNI)
		}
		p, signer := w.publisher("p"), peerID("signer")
		mirror, mirrored := w.publisher("mirror"), rapid.Bool().Draw(t, "mirrored")
		if mirrored {
			w.order(ledger.Order{Verb: ledger.AllowPublisher, Peer: p.id, Publisher: mirror.id})
		}
		// Each addition brings a hash of its own, which is its place in ads.
		ads, gone := []cid.Cid{p.add("first", "m", 0)}, map[int]bool{}
		p.sync()
		publish := func(t *rapid.T) {
			for range rapid.IntRange(1, 6).Draw(t, "count") {
				id := rapid.SampledFrom([]string{"a", "b", "c"}).Draw(t, "context")
				switch kind := rapid.IntRange(0, 9).Draw(t, "kind"); {
				case kind == 0:
					p.add(keptContext, "m", len(ads))
				case kind < 6:
					p.add(id, "m", len(ads))
				case kind < 9:
					p.remove(id)
				default:
					p.publish(ledger.Ad{ContextID: []byte(id), Remove: true, Signer: signer})
				}
				ads = append(ads, p.head)
			}
			_ = p.try()
		}
		t.Repeat(map[string]func(*rapid.T){
			"": func(t *rapid.T) {
				for n, ad := range ads {
					found := len(w.find(n)) > 0
					if found && gone[n] {
						t.Fatalf("hash %d is back", n)
					}
					gone[n] = gone[n] || !found && w.status(ad).State == ledger.Acknowledged
					if string(w.ads[ad].ContextID) == keptContext && (gone[n] || w.status(ad).State == ledger.Superseded) {
						t.Fatalf("hash %d is lost", n)
					}
				}
			},
			"publish": publish,
			"fork": func(t *rapid.T) {
				p.head = ads[len(ads)-1-rapid.IntRange(0, len(ads)-1).Draw(t, "back")]
				publish(t)
			},
			"serve": func(*rapid.T) { _ = p.try() },
			"mirror": func(t *rapid.T) {
				if mirrored {
					mirror.head = ads[len(ads)-1-rapid.IntRange(0, len(ads)-1).Draw(t, "back")]
					_ = mirror.try()
				}
			},
			"upkeep": func(*rapid.T) { w.sweep() },
			"signer": func(t *rapid.T) {
				verb := rapid.SampledFrom([]ledger.Verb{ledger.AllowPublisher, ledger.RevokePublisher}).Draw(t, "verb")
				who := signer
				if mirrored && rapid.Bool().Draw(t, "of the mirror") {
					who = mirror.id
				}
				w.order(ledger.Order{Verb: verb, Peer: p.id, Publisher: who})
			},
			"reread": func(t *rapid.T) {
				if !upgraded {
					w.forgetful(recent)
					upgraded = true
				} else if w.provider(p.id).ID != "" {
					rereadings[rapid.SampledFrom(slices.Sorted(maps.Keys(rereadings))).Draw(t, "how")](p)
					mirror.restart()
				}
			},
		})
	})
}

func TestAMirrorDoesNotForkFromARejectionLongPast(t *testing.T) {
	w := newWorld(t)
	w.forgetful(2)
	p, mirror := w.publisher("p"), w.publisher("mirror")
	w.order(ledger.Order{Verb: ledger.AllowPublisher, Peer: p.id, Publisher: mirror.id})
	p.add("kept", "m", 0)
	p.add("a", "m", 1)
	rejected := p.publish(ledger.Ad{ContextID: []byte("a"), Remove: true, Signer: peerID("stranger")})
	p.remove("a")
	for n := range 5 {
		p.add("later", "m", 10+n)
	}
	p.sync()
	w.sweep()
	mirror.head = p.head
	mirror.sync()

	mirror.head = rejected
	fork := mirror.adding("fork", "m", 2)
	fork.Provider = p.id
	mirror.publish(fork)
	wantText(t, fmt.Sprint(mirror.try()), "reset --forget")
}
