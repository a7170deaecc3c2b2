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
	"github.com/hushdex/hushdex/internal/proto/control"
)

// A tenant is a provider on a shared chain, and what the index should say of it.
type tenant struct {
	id peer.ID
	// own is its second publisher, with a chain of its own.
	own    *source
	model  model
	denied bool
}

func (w *world) answersOf(id peer.ID) (all []string) {
	for n := range modelHashes {
		for _, r := range w.Find(hash(n)) {
			if r.Provider.ID == id {
				all = append(all, fmt.Sprintf("%d:%s", n, r))
			}
		}
	}
	slices.Sort(all)
	return all
}

// TestWhatWasDecidedStaysSo runs two providers with a shared chain, a mirror of it and a chain each, through postponed entries, rejections, denials,
// resets, reindexing, replays, failures and a ledger that forgets quickly. A provider is either out of all answers, or exactly as in the model.
func TestWhatWasDecidedStaysSo(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		w, rules := newWorld(t), wire.NewestRules()
		rules.RecentAds, rules.RefreshRows = rapid.Uint64Range(1, 5).Draw(t, "recent"), rapid.Uint64Range(2, 20).Draw(t, "rows")
		rules.SweepRows, rules.SweepShare = 7, 1<<40
		w.Adopt(rules)
		shared, mirror := w.publisher("shared"), w.publisher("mirror")
		publishers, heads := []*source{shared, mirror}, map[*source][]cid.Cid{}
		var tenants []*tenant
		for _, name := range []string{"a", "b"} {
			own := w.publisher(name)
			w.allowPublisher(own.id, shared.id)
			w.allowPublisher(own.id, mirror.id)
			publishers, tenants = append(publishers, own), append(tenants, &tenant{id: own.id, own: own, model: model{"", map[string]string{}, map[string][]int{}}})
		}
		w.order(operator.Command{Verb: operator.SetOnMissing, OnMissing: operator.MissingIsSkipped})
		restart := func(s *source) {
			s.restart()
			s.follower.Positions = allAcknowledged
		}
		// changing is the provider whose new advertisements are being applied, and links counts the entries made.
		var changing *tenant
		var links int
		missing := map[cid.Cid]error{}
		w.fault = func(block cid.Cid) error { return missing[block] }
		check := func() {
			for _, p := range tenants {
				got := w.answersOf(p.id)
				if out := p.denied || w.provider(p.id).Refetching; p != changing && (out && len(got) > 0 || !out && !slices.Equal(got, p.model.answers())) {
					t.Fatalf("the index shows %q, and the model has %q", got, p.model.answers())
				}
			}
		}
		w.Intercept = func(_ control.Step, apply func() control.Receipt) (control.Receipt, error) {
			receipt := apply()
			check()
			return receipt, nil
		}
		pick := func(t *rapid.T) *tenant { return tenants[rapid.IntRange(0, 1).Draw(t, "provider")] }
		anyPublisher := func(t *rapid.T) *source { return publishers[rapid.IntRange(0, len(publishers)-1).Draw(t, "publisher")] }
		publish := func(t *rapid.T, p *tenant, s *source) {
			changing = p
			for range rapid.IntRange(1, 6).Draw(t, "count") {
				ad := wire.Ad{ContextID: []byte(rapid.SampledFrom([]string{"", "x", "y"}).Draw(t, "context"))}
				addrs, hashes, lost := rapid.SliceOfN(rapid.SampledFrom([]string{"/dns4/x/tcp/1", "/dns4/y/tcp/1"}), 0, 1).Draw(t, "addrs"), []int(nil), false
				kind := rapid.IntRange(0, 9).Draw(t, "kind")
				if ad.Remove = kind < 3; !ad.Remove {
					ad.Metadata = []byte(rapid.SampledFrom([]string{"m", "n"}).Draw(t, "metadata"))
				}
				if kind > 3 {
					hashes, links = rapid.SliceOfN(rapid.IntRange(0, modelHashes-1), 1, 2).Draw(t, "hashes"), links+1
					ad.Entries = s.link(hashes[:1], append(hashes[1:], modelHashes+links))
				}
				switch {
				case kind == 8:
					ad.Signer = peerID("stranger")
				case kind == 9 && !p.denied:
					lost, missing[ad.Entries] = true, fetch.ErrMissing
					if w.provider(p.id).Refetching || rapid.Bool().Draw(t, "for good") {
						hashes = nil
					}
				}
				ad.Addrs = addrs
				if s.publishFor(p.id, ad, addrs...); ad.Signer == "" {
					p.model = p.model.after(ad, hashes)
				}
				if heads[s] = append(heads[s], s.head); lost {
					_ = s.tryAsNewer()
					if hashes != nil {
						delete(missing, ad.Entries)
						s.followFor(DefaultTiming.Poll)
					}
				}
			}
			if err := s.tryAsNewer(); err != nil {
				t.Fatal(err)
			}
			changing = nil
		}
		for _, p := range tenants {
			restart(p.own)
			p.own.publish(wire.Ad{ContextID: []byte("own")}) // or it might repeat the shared chain byte for byte
			publish(t, p, shared)
		}
		restart(shared)
		t.Repeat(map[string]func(*rapid.T){
			"":        func(*rapid.T) { check() },
			"publish": func(t *rapid.T) { publish(t, pick(t), shared) },
			"publish alone": func(t *rapid.T) {
				if p := pick(t); !p.denied {
					publish(t, p, p.own)
				}
			},
			"replay": func(t *rapid.T) {
				s := anyPublisher(t)
				of := map[bool]*source{true: shared, false: s}[s == mirror]
				if newest := s.head; len(heads[of]) > 0 {
					s.head = rapid.SampledFrom(heads[of]).Draw(t, "head")
					_ = s.announce()
					if _ = s.round(); s != mirror {
						s.head = newest
					}
				}
			},
			"fail": func(t *rapid.T) {
				if all := slices.SortedFunc(maps.Keys(w.entries), compareLinks); len(all) > 0 {
					w.failing[name(rapid.SampledFrom(all).Draw(t, "link"), byte(1))] = fetch.ErrUnreachable
				}
				_ = anyPublisher(t).round()
				clear(w.failing)
			},
			"restart": func(t *rapid.T) { restart(anyPublisher(t)) },
			"sweep":   func(*rapid.T) { w.sweep() },
			"deny or allow": func(t *rapid.T) {
				p := pick(t)
				changing, p.denied = p, !p.denied
				w.setStanding(p.id, map[bool]operator.Standing{true: operator.Denied, false: operator.Allowed}[p.denied])
				if rapid.Bool().Draw(t, "the mirror is first") {
					_ = mirror.round()
				}
				shared.syncAsNewer()
				changing = nil
			},
			"refill": func(t *rapid.T) {
				if p := pick(t); w.provider(p.id).ID != "" {
					refetches[rapid.SampledFrom(slices.Sorted(maps.Keys(refetches))).Draw(t, "how")](w, p.id)
				}
			},
		})
		for _, p := range tenants {
			changing, p.denied = p, false
			w.setStanding(p.id, operator.Allowed)
			shared.syncAsNewer()
			p.own.syncAsNewer()
			if mirror.head.Defined() {
				mirror.head = shared.head
				mirror.syncAsNewer()
			}
			changing = nil
			if strings.Contains(w.provider(p.id).Problem.Reason, "is in doubt") { // which after a reindex takes the operator's word
				w.order(operator.Command{Verb: operator.AcceptRollback, Peer: p.id})
			}
			if check(); w.provider(p.id).Refetching {
				t.Fatalf("the provider ends as %+v", w.provider(p.id))
			}
		}
	})
}

func compareLinks(a, b cid.Cid) int { return strings.Compare(a.KeyString(), b.KeyString()) }
