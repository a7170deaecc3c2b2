// Package storetest checks a store against the contract of package store.
package storetest

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"pgregory.net/rapid"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// An Opener opens the store under test.
type Opener func(fs vfs.FS, dir string, log *slog.Logger) (store.Store, error)

// Dir is where the suite keeps its stores.
const Dir = "node/store"

// T is the part of a test that the helpers need.
type T interface {
	Helper()
	Fatal(args ...any)
}

// Must ends the test on an error.
func Must(t T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Open opens the store in Dir, or ends the test.
func (open Opener) Open(t T, fs vfs.FS) store.Store {
	t.Helper()
	s, err := open(fs, Dir, slog.New(slog.DiscardHandler))
	Must(t, err)
	return s
}

// Settle flushes a store and does all its upkeep.
func Settle(t T, s store.Store) {
	t.Helper()
	Must(t, s.Flush())
	for more := true; more; {
		var err error
		more, err = s.Maintain(true)
		Must(t, err)
	}
	for more := true; more; {
		var err error
		more, err = s.Cache()
		Must(t, err)
	}
}

// Run runs the suite.
func Run(t *testing.T, open Opener) {
	t.Run("model", rapid.MakeCheck(func(t *rapid.T) {
		m := &machine{open: open, fs: vfs.NewCrashableMem(), source: NewSource(rapid.Uint64().Draw(t, "seed")), history: []Model{{}}}
		m.store = open.Open(t, m.fs)
		defer m.close(t)
		t.Repeat(map[string]func(*rapid.T){
			"apply": m.apply, "apply again": m.apply, "apply more": m.apply,
			"copy": m.copy, "flush": m.flush, "maintain": m.maintain, "cache": m.cache, "scrub": m.scrub, "hold": m.hold, "crash": m.crash, "": m.check,
		})
	}))
	t.Run("removal", func(t *testing.T) { removal(t, open) })
}

type heldView struct {
	store.View
	model Model
}

// A machine drives a store and its model together.
type machine struct {
	open    Opener
	fs      *vfs.MemFS
	store   store.Store
	source  *Source
	history []Model // what each Apply since the last flush left
	held    []heldView
}

func (m *machine) model() Model { return m.history[len(m.history)-1] }

func (m *machine) apply(t *rapid.T) { m.lend(t, m.source.Update(m.model())) }

func (m *machine) lend(t *rapid.T, u store.Update) {
	m.history = append(m.history, m.model().After(u))
	// The store gets memory that is then wiped, so it has to copy what it keeps.
	lent := codec.AppendList(codec.AppendBytes(nil, u.State.Note), u.Changes, index.Change.Append)
	r := codec.NewReader(lent)
	u.State.Note, u.Changes = r.Bytes(), codec.List(r, index.ReadChange)
	Must(t, m.store.Apply(u))
	clear(lent)
}

// copy exports some slots, drops them, follows some changes with its upkeep, and imports them again.
func (m *machine) copy(t *rapid.T) {
	span, size := m.source.Range().Span(), rapid.IntRange(1, 3000).Draw(t, "page size")
	v, model := m.store.View(), m.model()
	defer v.Release()
	var pages [][]byte
	for page := (index.Page{Next: index.Cursor{Key: span.Range().First}}); !page.Done; {
		var err error
		page, err = v.Export(page.Next, span.Last, size)
		Must(t, err)
		pages = append(pages, page.Data)
	}
	model.State.Copying = true
	Must(t, m.store.Apply(store.Update{Drop: index.Spans{span}, State: model.State}))
	for range rapid.IntRange(0, 3).Draw(t, "changes meanwhile") {
		u := m.source.Update(m.model())
		u.Drop, u.State.Copying = nil, true
		m.lend(t, u)
		Settle(t, m.store)
	}
	last := store.Update{State: m.model().State}
	last.State.Copying = false
	imported, err := m.store.Import(span, pages)
	Must(t, err)
	if imported != nil {
		last.Imports = []store.Import{imported}
	}
	m.lend(t, last)
	m.flush(t)
}

func (m *machine) flush(t *rapid.T) {
	Must(t, m.store.Flush())
	m.history = m.history[len(m.history)-1:]
}

func (m *machine) maintain(t *rapid.T) {
	idle := rapid.Bool().Draw(t, "idle")
	for range rapid.IntRange(1, 20).Draw(t, "pieces") {
		_, err := m.store.Maintain(idle)
		Must(t, err)
	}
}

func (m *machine) cache(t *rapid.T) {
	_, err := m.store.Cache()
	Must(t, err)
}

func (m *machine) scrub(t *rapid.T) {
	_, err := m.store.Scrub()
	Must(t, err)
}

func (m *machine) hold(t *rapid.T) {
	if len(m.held) == 2 {
		m.release(t)
	}
	v := m.store.View()
	m.held = append(m.held, heldView{v.Retain(), m.model()})
	v.Release()
}

func (m *machine) release(t *rapid.T) {
	v := m.held[0]
	m.held = m.held[1:]
	defer v.Release()
	Must(t, v.model.Check(v))
}

func (m *machine) close(t *rapid.T) {
	for len(m.held) > 0 {
		m.release(t)
	}
	Must(t, m.store.Close())
}

func (m *machine) crash(t *rapid.T) {
	kept := rapid.SampledFrom([]int{0, 50, 100}).Draw(t, "percent kept")
	m.fs = m.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: rand.New(rand.NewPCG(m.source.Uint64(), 0))})
	m.close(t)
	m.store = m.open.Open(t, m.fs)
	m.history = []Model{Recovered(t, m.store, m.history)}
}

// Recovered returns the one of the possible models that a store was opened at.
func Recovered(t T, s store.Store, possible []Model) Model {
	t.Helper()
	v := s.View()
	defer v.Release()
	i := slices.IndexFunc(possible, func(m Model) bool { return m.State.Position == v.State().Position })
	if i < 0 {
		t.Fatal("opened at", v.State().Position, "after a flush at", possible[0].State.Position)
	}
	return possible[i]
}

func (m *machine) check(t *rapid.T) {
	v, model := m.store.View(), m.model()
	defer v.Release()
	Must(t, model.Check(v))
	ranges := []index.Range{m.source.Range(), m.source.Range(), m.source.Range(), m.source.Range()}
	v.Prefetch(ranges)
	for _, r := range ranges {
		Must(t, model.CheckScan(v, r, 1+m.source.IntN(100)))
		Must(t, model.CheckFiltered(v, r))
	}
	if g := pick(m.source, model.contexts, 0); model.live(g) {
		run := m.source.run(g)
		before := slices.Clone(run.Data)
		reads := m.store.Activity().Background.Reads
		got, err := v.Dedup(run)
		Must(t, err)
		if m.store.Activity().Background.Reads > reads { // then twins may be left, and nothing else may differ
			got = model.dedup(got)
		}
		if !bytes.Equal(got.Append(nil), model.dedup(run).Append(nil)) || !bytes.Equal(run.Data, before) {
			t.Fatalf("deduped %d entries to %d, want %d", run.Len(), got.Len(), model.dedup(run).Len())
		}
	}
	if got := m.store.Stats().Contexts; got != int64(len(model.large())) {
		t.Fatalf("counted %d contexts, want %d", got, len(model.large()))
	}
}

// removal checks that one Apply hides a large context, and that upkeep then reclaims it.
func removal(t *testing.T, open Opener) {
	const large, small = 50_000, 1000
	source, s := NewSource(1), open.Open(t, vfs.NewMem())
	defer func() { Must(t, s.Close()) }()
	fill := index.Change{Providers: []index.Provider{{Number: 1, Sealed: []byte("p")}}}
	for i, n := range []int{large, small} {
		keys := make([]index.Key, n)
		for i := range keys {
			keys[i] = index.Key(source.bytes(index.KeySize))
		}
		g := index.Generation(i + 1)
		fill.Contexts = append(fill.Contexts, index.Context{Generation: g, Provider: 1, Sealed: []byte("c")})
		fill.Runs = append(fill.Runs, MakeRun(g, 16, keys))
	}
	var model Model
	for i, step := range []struct {
		change  index.Change
		entries int64
	}{{fill, large + small}, {index.Change{Removed: []index.Generation{1}}, small}} {
		u := store.Update{Changes: []index.Change{step.change}, State: store.State{Position: index.Position(i + 1)}}
		model = model.After(u)
		Must(t, s.Apply(u))
		v := s.View()
		Must(t, model.Check(v))
		v.Release()
		Settle(t, s)
		if got := s.Stats().Entries; got != step.entries {
			t.Fatalf("%d entries are stored, want %d", got, step.entries)
		}
	}
}
