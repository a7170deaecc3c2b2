package chain

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"pgregory.net/rapid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/ingest/chain/apply"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/proto/control"
)

const (
	modelHashes = 8
	// keptContext is never removed, so its entries can never be superseded.
	keptContext = "kept"
)

// A model is one provider after some advertisements.
type model struct {
	addr     string
	metadata map[string]string
	hashes   map[string][]int
}

func (m model) after(ad wire.Ad, hashes []int) model {
	if ad.Invalid != "" {
		return m
	}
	m.metadata, m.hashes = maps.Clone(m.metadata), maps.Clone(m.hashes)
	id := string(ad.ContextID)
	if len(ad.Addrs) > 0 {
		m.addr = ad.Addrs[0]
	}
	if ad.Remove {
		delete(m.hashes, id)
	} else if len(ad.Metadata) > 0 {
		m.metadata[id], m.hashes[id] = string(ad.Metadata), slices.Concat(m.hashes[id], hashes)
	}
	return m
}

func (m model) answers() (all []string) {
	for id, hashes := range m.hashes {
		for _, n := range hashes {
			all = append(all, fmt.Sprintf("%d:%s=%s@%s", n, id, m.metadata[id], m.addr))
		}
	}
	slices.Sort(all)
	return slices.Compact(all)
}

// A history is a chain, and each state that chain order lets a reader see.
type history struct {
	*source
	// mirror is a second publisher of the same chain.
	mirror *source
	ads    []cid.Cid
	// states has one entry for each piece. Advertisement i is whole in states[whole[i]].
	states [][]string
	whole  []int
	last   model
	// seen is the earliest state that fits all that was observed so far.
	seen int
	// supersedes is set if entries may fail until they are superseded. Until the end, only the contexts that are never removed are then compared.
	supersedes bool
}

func (h *history) extend(t *rapid.T) {
	ad := wire.Ad{ContextID: []byte(rapid.SampledFrom([]string{"", "a", "b", keptContext}).Draw(t, "context"))}
	ad.Addrs = rapid.SliceOfN(rapid.SampledFrom([]string{"x", "y"}), 0, 1).Draw(t, "addrs")
	chunks := [][]int{nil}
	switch kind := rapid.IntRange(0, 9).Draw(t, "kind"); kind {
	case 0:
	case 1, 2:
		ad.Remove = string(ad.ContextID) != keptContext
	default:
		ad.Metadata = []byte(rapid.SampledFrom([]string{"m", "n"}).Draw(t, "metadata"))
		if kind > 3 {
			chunks = rapid.SliceOfN(rapid.SliceOfN(rapid.IntRange(0, modelHashes-1), 0, 2), 1, 3).Draw(t, "chunks")
			ad.Entries = h.link(chunks...)
		}
		if kind == 9 {
			ad.Invalid = "bad signature"
		}
	}
	for _, chunk := range chunks {
		h.last = h.last.after(ad, chunk)
		h.states = append(h.states, h.last.answers())
	}
	h.ads, h.whole = append(h.ads, h.publish(ad)), append(h.whole, len(h.states)-1)
}

// removedFrom reports whether a context is removed by advertisement i or a later one.
func (h *history) removedFrom(i int, context string) bool {
	return slices.ContainsFunc(h.ads[i:], func(id cid.Cid) bool {
		return h.world.ads[id].Remove && string(h.world.ads[id].ContextID) == context
	})
}

func (h *history) compared(answers []string) []string {
	if !h.supersedes {
		return answers
	}
	return slices.DeleteFunc(slices.Clone(answers), func(answer string) bool {
		return h.removedFrom(0, answer[strings.Index(answer, ":")+1:strings.Index(answer, "=")])
	})
}

// removes reports whether a block holds entries of a context that the chain goes on to remove.
func (h *history) removes(block cid.Cid) bool {
	for i, id := range h.ads {
		ad := h.world.ads[id]
		for n := range h.entries[ad.Entries] {
			if (block == ad.Entries || block == name(ad.Entries, byte(n))) && h.removedFrom(i, string(ad.ContextID)) {
				return true
			}
		}
	}
	return false
}

// check fails unless the index shows a state no earlier than the last one seen, with all that it has acknowledged.
func (h *history) check(t *rapid.T) {
	var got []string
	for n := range modelHashes {
		for _, r := range h.Find(hash(n)) {
			if r.Provider.ID == h.id {
				got = append(got, fmt.Sprintf("%d:%s", n, r))
			}
		}
	}
	slices.Sort(got)
	for i := len(h.ads) - 1; i >= 0 && h.whole[i] > h.seen; i-- {
		if h.status(h.ads[i]).State == wire.Acknowledged {
			h.seen = h.whole[i]
		}
	}
	ahead := slices.IndexFunc(h.states[h.seen:], func(state []string) bool { return slices.Equal(h.compared(state), h.compared(got)) })
	if ahead < 0 {
		t.Fatalf("the index shows %q, which is none of %q", got, h.states[h.seen:])
	}
	h.seen += ahead
}

// TestChainsMatchModel runs two providers that share context IDs and entries
// links through lost, repeated and late steps, failed fetches, crashes, second
// publishers with old heads, and followers that do not know that they have been replaced.
func TestChainsMatchModel(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		w := newWorld(t)
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		supersedes := rapid.Bool().Draw(t, "supersedes")
		var chains []*history
		for _, name := range []string{"p", "q"} {
			h := &history{source: w.publisher(name), supersedes: supersedes, states: [][]string{nil}, last: model{"", map[string]string{}, map[string][]int{}}}
			h.extend(t)
			h.sync()
			h.mirror = w.publisher(name + "'s mirror")
			w.order(operator.Command{Verb: operator.AllowPublisher, Peer: h.id, Publisher: h.mirror.id})
			h.mirror.head = h.head
			h.mirror.sync()
			chains = append(chains, h)
		}
		var late []func() control.Receipt
		var rival func()
		faulty := true
		w.Intercept = func(_ control.Step, apply func() control.Receipt) (receipt control.Receipt, err error) {
			if run := rival; run != nil && random.IntN(2) == 0 {
				rival = nil
				run()
			}
			switch fate := random.IntN(16); {
			case !faulty || fate > 3:
				receipt = apply()
			case fate == 0:
				err = control.ErrBusy
			case fate == 1:
				late, err = append(late, apply), control.ErrUnavailable
			case fate == 2:
				apply()
				err = control.ErrUnavailable
			default:
				apply()
				receipt = apply()
			}
			for _, h := range chains {
				h.check(t)
			}
			return receipt, err
		}
		// A block may fail again and again, for rounds on end. In half of the runs, entries that
		// a later advertisement removes fail just once, which must never supersede them.
		failed, failuresLeft := map[cid.Cid]bool{}, map[cid.Cid]int{}
		w.fault = func(id cid.Cid) error {
			w.now = w.now.Add(time.Duration(random.IntN(2)) * apply.StepAge) // cuts steps at random places
			if failuresLeft[id] == 0 && random.IntN(12) == 0 {
				failuresLeft[id] = 1 + random.IntN(2)*random.IntN(12)
			}
			spared := !supersedes && failed[id] && slices.ContainsFunc(chains, func(h *history) bool { return h.removes(id) })
			if !faulty || failuresLeft[id] == 0 || spared {
				return nil
			}
			failed[id] = true
			failuresLeft[id]--
			return fetch.ErrUnreachable
		}
		pick := func(t *rapid.T) *history { return chains[rapid.IntRange(0, 1).Draw(t, "chain")] }
		t.Repeat(map[string]func(*rapid.T){
			"publish": func(t *rapid.T) {
				h := pick(t)
				for range rapid.IntRange(1, 8).Draw(t, "count") {
					h.extend(t)
				}
			},
			"round":   func(t *rapid.T) { _ = pick(t).round() },
			"restart": func(t *rapid.T) { pick(t).restart() },
			"rival": func(t *rapid.T) {
				h := pick(t)
				old := h.follower
				h.restart()
				rival = func() { _, _ = old.Round(t.Context()) }
				_ = h.round()
			},
			"mirror": func(t *rapid.T) {
				h := pick(t)
				h.mirror.head = rapid.SampledFrom(h.ads).Draw(t, "head")
				if rapid.Bool().Draw(t, "racing") {
					rival = func() { _ = h.round() }
				}
				_ = h.mirror.round()
				rival = nil
			},
			"deliver": func(*rapid.T) {
				for _, apply := range late {
					apply()
				}
				late = nil
			},
		})
		faulty, rival = false, nil
		for _, h := range chains {
			h.sync()
			h.seen, h.supersedes = len(h.states)-1, false
			h.check(t)
			for i, ad := range h.ads {
				want := wire.Acknowledged
				if w.ads[ad].Invalid != "" {
					want = wire.Rejected
				} else if supersedes && h.removedFrom(i+1, string(w.ads[ad].ContextID)) && w.status(ad).State == wire.Superseded {
					want = wire.Superseded
				}
				w.wantState(want, ad)
			}
			state := wire.Idle
			if w.ads[h.head].Invalid != "" {
				state = wire.Rejected
			}
			if p := h.chain(); p.State() != state || !p.Forked.IsZero() {
				t.Fatalf("the chain ends as %+v", p)
			}
		}
	})
}

func wantText(t *testing.T, got, part string) {
	t.Helper()
	if !strings.Contains(got, part) {
		t.Fatalf("got %q, want it to mention %q", got, part)
	}
}
