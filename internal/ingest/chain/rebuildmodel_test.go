package chain

import (
	"maps"
	"slices"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"
	"pgregory.net/rapid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// A guest is a provider on a chain that forks.
type guest struct {
	id peer.ID
	// live is what lookups should give. listed are its advertisements since it was denied.
	live      model
	listed    []cid.Cid
	denied    bool
	swappedAt index.Position
	// rebuilt are the advertisements that the last swap had read.
	rebuilt []cid.Cid
}

// TestOnlyASwapChangesWhatWasDecided runs two providers of one chain through forks, old heads, rebuilds, denials, resets, deletions, failures and a
// ledger that forgets quickly. At every step a provider has all that was applied, or from its swap on exactly what the present branch gives.
func TestOnlyASwapChangesWhatWasDecided(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		w, rules := newWorld(t), wire.NewestRules()
		rules.RecentAds, rules.RefreshRows = rapid.Uint64Range(2, 40).Draw(t, "recent"), rapid.Uint64Range(2, 20).Draw(t, "rows")
		rules.SweepRows, rules.SweepShare = 7, 1<<40
		w.Adopt(rules)
		shared, a, b := w.sharedChain()
		empty := model{"", map[string]string{}, map[string][]int{}}
		guests, hashesOf := []*guest{{id: a, live: empty}, {id: b, live: empty}}, map[cid.Cid][]int{}
		restart := func() {
			shared.restart()
			shared.follower.Positions = allAcknowledged
		}
		apply := func(g *guest, m model, ads []cid.Cid) model {
			for _, ad := range ads {
				if w.ads[ad].Provider == g.id {
					m = m.after(w.ads[ad].Ad, hashesOf[ad])
				}
			}
			return m
		}
		// changing is set while new advertisements are being applied.
		var changing bool
		check := func() {
			for _, g := range guests {
				if at := w.rebuild(g.id).SwappedAt; at != g.swappedAt {
					g.rebuilt = w.branch(shared.chain().Cursor)
					g.swappedAt, g.live, g.listed = at, apply(g, empty, g.rebuilt), nil
				}
				got, status := w.answersOf(g.id), w.provider(g.id)
				if out := g.denied || status.Hidden || status.Refetching; !changing && (out && len(got) > 0 || !out && !slices.Equal(got, g.live.answers())) {
					t.Fatalf("the index shows %q, and the model has %q", got, g.live.answers())
				}
			}
		}
		w.afterEachStep(check)
		pick := func(t *rapid.T) *guest { return guests[rapid.IntRange(0, 1).Draw(t, "provider")] }
		publish := func(t *rapid.T) {
			before, from := shared.chain().Cursor, len(w.branch(shared.head))
			for range rapid.IntRange(1, 5).Draw(t, "count") {
				ad := wire.Ad{ContextID: []byte(rapid.SampledFrom([]string{"x", "y", "z"}).Draw(t, "context"))}
				hashes := []int{rapid.IntRange(0, modelHashes-1).Draw(t, "hash")}
				if ad.Remove = rapid.IntRange(0, 2).Draw(t, "kind") == 0; !ad.Remove {
					ad.Metadata, ad.Entries = []byte(rapid.SampledFrom([]string{"m", "n"}).Draw(t, "metadata")), w.link(hashes, []int{modelHashes + len(w.ads)})
				} else {
					hashes, ad.Metadata = nil, []byte{byte(len(w.ads)), byte(len(w.ads) >> 8)} // so that no branch repeats another
				}
				shared.publishFor(pick(t).id, ad)
				hashesOf[shared.head] = hashes
			}
			changing = true
			_ = shared.try()
			if changing = false; shared.chain().Cursor != shared.head {
				t.Fatalf("the chain is at %+v, from %s", shared.chain(), before)
			}
			for _, g := range guests {
				if news := slices.DeleteFunc(w.branch(shared.head)[from:], func(ad cid.Cid) bool { return slices.Contains(g.rebuilt, ad) }); g.denied {
					g.listed = append(g.listed, news...)
				} else {
					g.live = apply(g, g.live, news)
				}
			}
		}
		allow := func(g *guest) {
			changing, g.denied = true, false
			ads := w.branch(shared.head)
			w.setStanding(g.id, operator.Allowed)
			shared.sync()
			g.live = apply(g, g.live, slices.DeleteFunc(g.listed, func(ad cid.Cid) bool { return !slices.Contains(ads, ad) }))
			changing, g.listed = false, nil
		}
		restart()
		publish(t)
		t.Repeat(map[string]func(*rapid.T){
			"":        func(*rapid.T) { check() },
			"publish": publish,
			"fork": func(t *rapid.T) {
				ads := w.branch(shared.head)
				base := ads[max(len(ads)-1-rapid.IntRange(1, 4).Draw(t, "back"), 0)]
				verdicts, _ := shared.follower.Ledger.Verdicts(t.Context(), shared.id, true, wire.Ads{{CID: base}})
				if v := verdicts[0]; v.Done && v.Age != wire.Old {
					shared.head = base
					publish(t)
				}
			},
			"replay": func(t *rapid.T) {
				old, newest := rapid.SampledFrom(slices.SortedFunc(maps.Keys(w.ads), compareLinks)).Draw(t, "head"), shared.head
				// A rebuild would go back to it, and a chain's first advertisement makes its next fork a restart.
				if w.rebuild(a).State == "" && w.rebuild(b).State == "" && w.ads[old].previous.Defined() {
					shared.head = old
					_ = shared.try()
					shared.head = newest
					shared.sync()
				}
			},
			"forget": func(t *rapid.T) { w.forget(pick(t).id) },
			"cancel": func(t *rapid.T) { _ = w.tryOrder(operator.Command{Verb: operator.CancelRebuild, Peer: pick(t).id}) },
			"reset":  func(t *rapid.T) { _ = w.tryOrder(operator.Command{Verb: operator.Reset, Peer: pick(t).id}) },
			"delete": func(*rapid.T) {
				shared.expire()
				restart()
				shared.sync()
			},
			"round": func(t *rapid.T) {
				if all := slices.SortedFunc(maps.Keys(w.entries), compareLinks); len(all) > 0 {
					w.failing[name(rapid.SampledFrom(all).Draw(t, "link"), byte(1))] = fetch.ErrUnreachable
				}
				for range 2 {
					_ = shared.round()
				}
				clear(w.failing)
			},
			"restart": func(*rapid.T) { restart() },
			"sweep":   func(*rapid.T) { w.sweep() },
			"deny or allow": func(t *rapid.T) {
				if g := pick(t); g.denied {
					allow(g)
				} else {
					g.denied = true
					w.setStanding(g.id, operator.Denied)
				}
			},
		})
		for _, g := range guests {
			allow(g)
		}
		w.syncAll()
		check()
		w.wantNoRebuild()
	})
}
