package chain

import (
	"fmt"
	"slices"
	"testing"

	"github.com/ipfs/go-cid"
	"pgregory.net/rapid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// Three publishers of one provider mirror each other, fork, and lose their permissions, while it is rebuilt. Each hash has a context of its own.
// A swap may undo an applied advertisement only if no publisher with permission still serves it.
func TestASwapUndoesNothingThatIsStillServed(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		w, rules := newWorld(t), wire.NewestRules()
		rules.RecentAds, rules.RefreshRows = rapid.Uint64Range(2, 40).Draw(t, "recent"), rapid.Uint64Range(2, 20).Draw(t, "rows")
		rules.SweepRows, rules.SweepShare = 7, 1<<40
		w.Adopt(rules)
		p := w.publisher("p")
		all := append(w.publishersOf(p.id, "first", "second"), p)
		additions, removals := []cid.Cid{p.add("0", "m", 0)}, map[int]cid.Cid{}
		p.sync()
		// served has the head that each publisher with permission last announced.
		served, revoked := map[*source]cid.Cid{p: p.head}, map[*source]bool{}
		isServed := func(ad cid.Cid) bool {
			return slices.ContainsFunc(all, func(s *source) bool {
				return slices.Contains(w.branch(served[s]), ad) && slices.Contains(w.branch(s.head), ad)
			})
		}
		shown, removed := map[int]bool{0: true}, map[int]bool{}
		w.afterEachStep(func() {
			for n, addition := range additions {
				shows := len(w.find(n)) > 0
				if shown[n] && !shows && !removals[n].Defined() && isServed(addition) {
					t.Fatalf("hash %d is lost", n)
				} else if removed[n] && shows && isServed(removals[n]) {
					t.Fatalf("hash %d is back", n)
				}
				removed[n] = !shows && (removed[n] && isServed(removals[n]) || removals[n].Defined() && w.status(removals[n]).State == wire.Acknowledged)
				shown[n] = shows
			}
		})
		pick := func(t *rapid.T, of []*source) *source { return of[rapid.IntRange(0, len(of)-1).Draw(t, "publisher")] }
		announce := func(t *rapid.T, s *source) {
			if revoked[s] || !s.head.Defined() || s.announce() != nil {
				return
			}
			t.Log(s.settle())
			served[s] = s.head
		}
		t.Repeat(map[string]func(*rapid.T){
			"add": func(t *rapid.T) {
				s, n := pick(t, all), len(additions)
				s.publishFor(p.id, s.adding(fmt.Sprint(n), "m", n))
				additions = append(additions, s.head)
			},
			"remove": func(t *rapid.T) {
				s, n := pick(t, all), rapid.IntRange(0, len(additions)-1).Draw(t, "hash")
				if !removals[n].Defined() && slices.Contains(w.branch(s.head), additions[n]) {
					s.publishFor(p.id, removing(fmt.Sprint(n)))
					removals[n] = s.head
				}
			},
			"mirror": func(t *rapid.T) {
				if s, from := pick(t, all), pick(t, all); !slices.Contains(w.branch(s.head), from.head) && from.head.Defined() {
					s.head = from.head
					announce(t, s)
				}
			},
			"announce": func(t *rapid.T) { announce(t, pick(t, all)) },
			"announce all": func(t *rapid.T) {
				for _, i := range rapid.Permutation([]int{0, 1, 2}).Draw(t, "order") {
					announce(t, all[i])
				}
			},
			"failing round": func(t *rapid.T) {
				w.failing[rapid.SampledFrom(additions).Draw(t, "advertisement")] = fetch.ErrUnreachable
				t.Log(pick(t, all).round())
				clear(w.failing)
			},
			"revoke or allow": func(t *rapid.T) {
				s := pick(t, all[:2])
				if revoked[s] = !revoked[s]; revoked[s] {
					delete(served, s)
					p.revoke(s)
				} else {
					w.allowPublisher(p.id, s.id)
				}
			},
			"go back": func(t *rapid.T) {
				s := pick(t, all)
				heads := append(w.branch(s.head), cid.Undef)
				heads[0] = cid.Undef // Its first advertisement would restart the chain, which is then applied on top.
				s.head = heads[rapid.IntRange(0, len(heads)-1).Draw(t, "head")]
				delete(served, s)
				announce(t, s)
			},
			"cancel":  func(*rapid.T) { _ = w.tryOrder(operator.Command{Verb: operator.CancelRebuild, Peer: p.id}) },
			"reset":   func(*rapid.T) { _ = w.tryOrder(operator.Command{Verb: operator.Reset, Peer: p.id}) },
			"forget":  func(*rapid.T) { w.forget(p.id) },
			"restart": func(t *rapid.T) { pick(t, all).restart() },
			"sweep":   func(*rapid.T) { w.sweep() },
		})
	})
}
