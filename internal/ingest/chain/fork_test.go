package chain

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"
	"pgregory.net/rapid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	_ "github.com/hushdex/hushdex/internal/platform/seeded"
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
			p.order(operator.Command{Verb: operator.RevokePublisher, Peer: p.id, Publisher: signer})
		},
	} {
		for name, reread := range rereadings {
			t.Run(loss+" "+name, func(t *testing.T) {
				w := newWorld(t)
				w.forgetful(10)
				p, signer := w.publisher("p"), peerID("signer")
				w.order(operator.Command{Verb: operator.AllowPublisher, Peer: p.id, Publisher: signer})
				p.add("kept", "m", 0)
				p.add("a", "m", 1)
				last := p.add("a", "m", 2)
				removal := wire.Ad{ContextID: []byte("a"), Remove: true}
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
		// after counts the advertisements between the removal and the fork.
		rereadFirst, fromRejected bool
		after                     int
		followed                  bool
	}{
		"a recent removal":           {followed: true},
		"a forgotten removal":        {after: 2 * recent},
		"a fork from a rejected one": {after: 2 * recent, fromRejected: true},
		"a removal before a refetch": {rereadFirst: true, followed: true},
	} {
		for how, reread := range rereadings {
			t.Run(story+"/"+how, func(t *testing.T) {
				w := newWorld(t)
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
					p.publish(wire.Ad{Invalid: "bad signature"})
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
				if !test.followed {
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

// TestRemovedContentNeverReturnsAcrossForks lets a chain fork from anywhere, and go back to any
// branch, between readings by a ledger that forgets quickly. A mirror serves any head, and its permission and a second signer's come and go.
func TestRemovedContentNeverReturnsAcrossForks(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld(t)
		w.forgetful(uint64(rapid.IntRange(1, 6).Draw(t, "recent")))
		p, signer := w.publisher("p"), peerID("signer")
		mirror, mirrored := w.publisher("mirror"), rapid.Bool().Draw(t, "mirrored")
		if mirrored {
			w.order(operator.Command{Verb: operator.AllowPublisher, Peer: p.id, Publisher: mirror.id})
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
					p.publish(wire.Ad{ContextID: []byte(id), Remove: true, Signer: signer})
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
					gone[n] = gone[n] || !found && w.status(ad).State == wire.Acknowledged
					if string(w.ads[ad].ContextID) == keptContext && (gone[n] || w.status(ad).State == wire.Superseded) {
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
				verb := rapid.SampledFrom([]operator.Verb{operator.AllowPublisher, operator.RevokePublisher}).Draw(t, "verb")
				who := signer
				if mirrored && rapid.Bool().Draw(t, "of the mirror") {
					who = mirror.id
				}
				w.order(operator.Command{Verb: verb, Peer: p.id, Publisher: who})
			},
			"reread": func(t *rapid.T) {
				if w.provider(p.id).ID != "" {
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
	w.order(operator.Command{Verb: operator.AllowPublisher, Peer: p.id, Publisher: mirror.id})
	p.add("kept", "m", 0)
	p.add("a", "m", 1)
	rejected := p.publish(wire.Ad{ContextID: []byte("a"), Remove: true, Signer: peerID("stranger")})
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
