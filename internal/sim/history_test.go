package sim

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sort"
	"testing"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/node/store/storetest"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/seal"
)

// A history is the truth at every position. It stands between the catalog and
// the ledger, and checks there that all members agree on each step, and that each
// step leaves every provider at a stage of its chain no earlier than before.
type history struct {
	control.Ledger
	t         *testing.T
	providers []*provider

	model   storetest.Model
	records map[index.ProviderNumber]index.Provider
	owners  map[index.ProviderNumber]peer.ID
	changes map[index.Position][]byte
	opened  map[row]opened
	newest  index.Position
	states  []state

	transitions transitions
	// While unread is set, steps change only what no reader asks for, and are left out.
	unread bool
}

// A state is the whole index from one position until the next state's.
type state struct {
	position index.Position
	rows     []row // without those of hidden providers
	listings map[peer.ID]string
	stages   map[peer.ID]int
}

// A row is all that an answer says about one entry, sealed.
type row struct {
	key                      index.Key
	generation               index.Generation
	value, context, provider string
}

type opened struct {
	provider peer.ID
	line     string
}

func rowsOf(matches []store.Match, provider func(index.ProviderNumber) []byte) (rows []row) {
	for _, m := range matches {
		rows = append(rows, row{m.Key, m.Generation, string(m.Value), string(m.Context), string(provider(m.Provider))})
	}
	return rows
}

var keys = func() (keys []index.Key) {
	for _, h := range contents {
		keys = append(keys, seal.ContentHash(h).Second().Key())
	}
	return keys
}()

func newHistory(t *testing.T, ledger control.Ledger, providers []*provider) *history {
	return &history{
		Ledger: ledger, t: t, providers: providers, states: []state{{}},
		records: map[index.ProviderNumber]index.Provider{}, owners: map[index.ProviderNumber]peer.ID{},
		changes: map[index.Position][]byte{}, opened: map[row]opened{},
	}
}

func (h *history) Apply(t table.Writer, sealing control.Sealing, at index.Position, by auth.Role, step control.Step) control.Outcome {
	outcome := h.Ledger.Apply(t, sealing, at, by, step)
	change := outcome.Change
	for i, generation := range outcome.Generations {
		if run := step.Runs[i]; generation != 0 {
			run.Generation = generation
			change.Runs = append(change.Runs, run)
		}
	}
	encoded := change.Append(slices.Clone(outcome.Reply))
	if at <= h.newest {
		if !bytes.Equal(encoded, h.changes[at]) {
			h.t.Fatalf("members disagree on the step at %d", at)
		}
		return outcome
	}
	h.newest, h.changes[at] = at, encoded
	if !change.Empty() && !h.unread {
		h.extend(sealing.Format, at, change)
	}
	return outcome
}

func (h *history) extend(format index.Format, at index.Position, change index.Change) {
	h.transitions.note(&change)
	h.model = h.model.After(store.Update{Changes: []index.Change{change}})
	for _, p := range change.Providers {
		h.records[p.Number] = p
	}
	next := state{position: at, listings: map[peer.ID]string{}, stages: map[peer.ID]int{}}
	maps.Copy(next.stages, h.states[len(h.states)-1].stages)
	matches := h.model.Matches(index.Everything.Range())
	lines := map[peer.ID][]string{}
	for i, r := range rowsOf(matches, func(n index.ProviderNumber) []byte { return h.records[n].Sealed }) {
		if r.value == "" { // a denial
			next.rows = append(next.rows, r)
			continue
		}
		o, known := h.opened[r]
		if !known {
			var err error
			o.provider, o.line, err = r.open(format)
			if err != nil {
				h.t.Fatalf("at %d: %v", at, err)
			}
			h.opened[r] = o
		}
		lines[o.provider] = append(lines[o.provider], o.line)
		h.owners[matches[i].Provider] = o.provider
		if !h.records[matches[i].Provider].Hidden {
			next.rows = append(next.rows, r)
		}
	}
	for _, p := range h.providers {
		from, got := next.stages[p.id], listing(lines[p.id])
		if p.reset && h.hides(p.id) {
			// It is out of every answer, and must come back with all the advertisements that it had.
			next.stages[p.id] = p.wholeStage(from)
			continue
		}
		ahead := slices.Index(p.stages[from:], got)
		if ahead < 0 {
			h.t.Fatalf("at %d, provider %s is at no stage of its chain from %d on: %s", at, p.id, from, got)
		}
		next.listings[p.id], next.stages[p.id] = got, from+ahead
	}
	h.states = append(h.states, next)
}

// hides reports whether nodes have no record that lets a provider into answers.
func (h *history) hides(id peer.ID) bool {
	for n, owner := range h.owners {
		if owner == id && !h.records[n].Hidden {
			return false
		}
	}
	return true
}

// open reads a row as a reader would.
func (r row) open(format index.Format) (peer.ID, string, error) {
	content := slices.Index(keys, r.key)
	secret, err := seal.OpenValue(nil, format, seal.ContentHash(contents[content]), []byte(r.value), []byte(r.context))
	if err != nil {
		return "", "", err
	}
	context, providerSecret, err := secret.Open([]byte(r.context))
	if err != nil {
		return "", "", err
	}
	p, err := providerSecret.Open([]byte(r.provider))
	if err != nil || len(p.Addrs) != 1 {
		return "", "", errors.Join(err, fmt.Errorf("addresses are %v", p.Addrs))
	}
	return p.ID, line(content, string(context.ID), string(context.Metadata), p.Addrs[0]), nil
}

// between returns the states in force at the positions from first to last.
func (h *history) between(first, last index.Position) []state {
	after := func(at index.Position) int {
		return sort.Search(len(h.states), func(i int) bool { return h.states[i].position > at })
	}
	return h.states[after(first)-1 : after(last)]
}

// allows reports whether rows are all that r held at some position from first to last.
func (h *history) allows(r index.Range, rows []row, first, last index.Position) bool {
	return slices.ContainsFunc(h.between(first, last), func(s state) bool {
		from := sort.Search(len(s.rows), func(i int) bool { return s.rows[i].key.Compare(r.First) >= 0 })
		to := sort.Search(len(s.rows), func(i int) bool { return s.rows[i].key.Compare(r.Last) > 0 })
		return slices.Equal(s.rows[from:to], rows)
	})
}

// denials counts those of a key.
func (s state) denials(key index.Key) (n int) {
	for _, r := range s.rows {
		if r.key == key && r.value == "" {
			n++
		}
	}
	return n
}

// includes reports whether the index at a position shows all of an advertisement, or what came after it.
func (h *history) includes(at index.Position, p *provider, ad advertisement) bool {
	return slices.Contains(p.stages[ad.stage:], h.between(at, at)[0].listings[p.id])
}
