package chain

import (
	"slices"
	"testing"

	"github.com/ipfs/go-cid"
	"pgregory.net/rapid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// A mirrored is one chain that three publishers serve, each up to a head of its own.
type mirrored struct {
	*world
	publishers []*source
	ads        []cid.Cid
	// has[i] lists the hashes that the provider has after advertisement i.
	has [][]int
}

func drawMirrored(t *rapid.T) *mirrored {
	w := newWorld(t)
	p := w.publisher("p")
	m := &mirrored{world: w, publishers: append(w.publishersOf(p.id, "first mirror", "second mirror"), p)}
	contexts := map[string][]int{}
	length := rapid.IntRange(6, 14).Draw(t, "length")
	for i := range length {
		// Context "b" holds hash 0 from the first advertisement to the last, which removes it. "kept" is never removed.
		context, n, removes := "b", 0, i == length-1
		if i == 1 {
			context, n = "kept", 2
		} else if i > 0 && !removes {
			context, n = rapid.SampledFrom([]string{"a", "c"}).Draw(t, "context"), rapid.IntRange(0, 1).Draw(t, "hash")
			removes = len(contexts[context]) > 0 && rapid.Bool().Draw(t, "removes")
		}
		if removes {
			m.ads = append(m.ads, p.remove(context))
			delete(contexts, context)
		} else {
			// The shared hash is in the second chunk, so that a step can end before it.
			m.ads = append(m.ads, p.publish(wire.Ad{ContextID: []byte(context), Metadata: []byte("m"), Entries: w.link([]int{10 + i}, []int{n})}))
			contexts[context] = append(contexts[context], n)
		}
		m.has = append(m.has, slices.Concat(contexts["a"], contexts["b"], contexts["c"]))
	}
	w.cutEveryStep()
	return m
}

// applied returns the places of the advertisements that have had their effect.
func (m *mirrored) applied() (places []int) {
	for i, ad := range m.ads {
		if state := m.status(ad).State; state == wire.Acknowledged || state == wire.Superseded {
			places = append(places, i)
		}
	}
	return places
}

// finish gives every publisher the newest head. No chain may then need the operator.
func (m *mirrored) finish(t *rapid.T) {
	for range 2 {
		for _, s := range m.publishers {
			t.Log(s.mirrorAt(m.ads[len(m.ads)-1]), m.applied())
		}
	}
	for _, s := range m.publishers {
		s.head = m.ads[len(m.ads)-1]
		s.publishFor(peerID("p"), removing("never added"))
		s.sync()
		if state := m.status(s.head); state.State != wire.Acknowledged {
			t.Fatalf("the chain ends as %+v", state)
		}
	}
}

func TestMirrorsKeepChainOrderAroundMissingAdvertisements(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		m := drawMirrored(t)
		var before []int
		m.afterEachStep(func() {
			for _, i := range m.applied() {
				if !slices.Contains(before, i) {
					before = append(before, i)
				}
			}
			if !slices.IsSorted(before) {
				t.Fatalf("advertisements were applied in the order %v", before)
			}
		})
		for range rapid.IntRange(1, 8).Draw(t, "turns") {
			s, head := m.publishers[rapid.IntRange(0, 2).Draw(t, "publisher")], rapid.IntRange(0, len(m.ads)-1).Draw(t, "head")
			fault := m.ads[rapid.IntRange(0, len(m.ads)-1).Draw(t, "fault")]
			switch rapid.IntRange(0, 3).Draw(t, "kind") {
			case 0:
				s.restart()
			case 1:
				m.failing[name(m.world.ads[fault].Entries, byte(1))] = fetch.ErrUnreachable
			default:
				m.failing[fault] = fetch.ErrMissing
			}
			if _ = s.mirrorAt(m.ads[head]); s.chain().Pruned && s.chain().Blocked == fault {
				s.skipStuck()
				_ = s.try()
			}
			clear(m.failing)
			t.Log(m.applied(), s.chain().Waiting)
		}
		m.finish(t)
	})
}

func TestMirrorsLetNothingVanishAroundSupersededAdvertisements(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		m := drawMirrored(t)
		// A hash that has shown may go only if the chain, from that point on, is ever without it.
		shownAt := map[int]int{}
		m.afterEachStep(func() {
			at := slices.Max(append(m.applied(), 0))
			for n := range 2 {
				from, shown := shownAt[n]
				if len(m.find(n)) > 0 {
					shownAt[n] = at
				} else if shown && !slices.ContainsFunc(m.has[from:], func(has []int) bool { return !slices.Contains(has, n) }) {
					t.Fatalf("hash %d showed after advertisement %d, and is gone after %d", n, from, at)
				}
			}
		})
		for _, ad := range m.ads[:2] { // the first is superseded, and the chain waits at the second
			m.failing[m.world.ads[ad].Entries] = fetch.ErrUnreachable
		}
		_ = m.publishers[0].mirrorAt(m.ads[len(m.ads)-1])
		clear(m.failing)
		for range rapid.IntRange(1, 8).Draw(t, "turns") {
			s, head := m.publishers[rapid.IntRange(0, 2).Draw(t, "publisher")], rapid.IntRange(0, len(m.ads)-1).Draw(t, "head")
			for _, i := range rapid.SliceOfN(rapid.IntRange(0, len(m.ads)-1), 0, 3).Draw(t, "failing") {
				m.failing[m.world.ads[m.ads[i]].Entries] = fetch.ErrUnreachable
			}
			if rapid.Bool().Draw(t, "restarts") {
				s.restart()
			}
			_ = s.mirrorAt(m.ads[head])
			clear(m.failing)
			t.Log(m.applied(), s.chain().Gap, s.chain().Waiting)
		}
		m.finish(t)
	})
}
