package storetest

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"reflect"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
)

type twin struct {
	key        index.Key
	generation index.Generation
}

// A Model is the plainest possible store, and never changes.
type Model struct {
	State     store.State
	providers map[index.ProviderNumber]index.Provider
	contexts  map[index.Generation]index.Context
	entries   map[twin][]byte
	// small says which contexts are. It makes no difference to what a scan finds.
	small map[index.Generation]bool
	// aliasKeys has the key of each small context's alias, until its slot is dropped.
	aliasKeys map[index.Generation]index.Key
}

func copyOf[K comparable, V any](m map[K]V) map[K]V { return maps.Collect(maps.All(m)) }

// After returns the model that u leads to.
func (m Model) After(u store.Update) Model {
	m = Model{u.State, copyOf(m.providers), copyOf(m.contexts), copyOf(m.entries), copyOf(m.small), copyOf(m.aliasKeys)}
	maps.DeleteFunc(m.aliasKeys, func(_ index.Generation, k index.Key) bool { return u.Drop.Covers(index.Exact(k).Span()) })
	maps.DeleteFunc(m.entries, func(e twin, _ []byte) bool { return u.Drop.Covers(index.Exact(e.key).Span()) })
	for _, c := range u.Changes {
		for _, p := range c.Providers {
			m.providers[p.Number] = p
		}
		for _, record := range c.Contexts {
			if _, ok := m.providers[record.Provider]; ok {
				m.contexts[record.Generation], m.small[record.Generation] = record, false
			}
		}
		for g := range c.Small.All() {
			m.small[g] = true
		}
		for _, record := range c.Inline {
			if len(record.Alias) > 0 {
				m.aliasKeys[record.Generation] = index.AliasKey(record.Alias)
			}
			if _, ok := m.providers[record.Provider]; ok && (c.Small.Has(record.Generation) || m.small[record.Generation] && !m.live(record.Generation)) {
				m.contexts[record.Generation] = record
			}
		}
		for _, run := range c.Runs {
			for i := range run.Len() {
				m.entries[twin{run.Key(i), run.Generation}] = run.Value(i)
			}
		}
		for _, g := range c.Removed {
			delete(m.small, g)
		}
		for _, n := range c.RemovedProviders {
			delete(m.providers, n)
		}
		maps.DeleteFunc(m.contexts, func(g index.Generation, record index.Context) bool {
			return slices.Contains(c.Removed, g) || slices.Contains(c.RemovedProviders, record.Provider)
		})
		maps.DeleteFunc(m.entries, func(e twin, _ []byte) bool { return !m.live(e.generation) })
	}
	return m
}

func (m Model) live(g index.Generation) bool {
	_, ok := m.contexts[g]
	return ok
}

// large lists the large contexts in order.
func (m Model) large() []index.Generation {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(m.contexts)), func(g index.Generation) bool { return m.small[g] })
}

// Matches returns the entries in r, hidden ones too.
func (m Model) Matches(r index.Range) (list []store.Match) {
	for e, value := range m.entries {
		if r.Contains(e.key) {
			c := m.contexts[e.generation]
			list = append(list, store.Match{Key: e.key, Provider: c.Provider, Generation: e.generation, Class: c.Class,
				ContextSize: uint32(len(c.Sealed)), Value: value, Context: c.Sealed})
		}
	}
	slices.SortFunc(list, func(a, b store.Match) int {
		return cmp.Or(a.Key.Compare(b.Key), cmp.Compare(a.Generation, b.Generation))
	})
	return list
}

func (m Model) dedup(run index.Run) index.Run {
	rest := index.Run{Generation: run.Generation, ValueSize: run.ValueSize}
	for i := range run.Len() {
		if _, stored := m.entries[twin{run.Key(i), run.Generation}]; !stored {
			rest.Data = append(rest.Data, run.Entry(i)...)
		}
	}
	return rest
}

func sameMatch(a, b store.Match) bool {
	return a.Key == b.Key && a.Generation == b.Generation && a.Provider == b.Provider && a.Class == b.Class && a.ContextSize == b.ContextSize &&
		bytes.Equal(a.Value, b.Value) && bytes.Equal(a.Context, b.Context)
}

func sameContext(a, b index.Context) bool { return bytes.Equal(a.Append(nil), b.Append(nil)) }

// CheckScan pages through r and compares what it finds with the model: first with a fetch, and then waiting for the disk.
func (m Model) CheckScan(v store.View, r index.Range, limit int) error {
	var fetch store.Fetch
	defer fetch.Release()
	if err := m.checkScan(v, r, limit, store.Buffer{Fetch: &fetch}); err != nil {
		return err
	}
	return m.checkScan(v, r, limit, store.Buffer{})
}

func (m Model) checkScan(v store.View, r index.Range, limit int, buf store.Buffer) error {
	for rest := m.Matches(r); ; {
		var more bool
		err := Fetching(v, buf.Fetch, func() (err error) {
			more, err = v.Scan(r, store.Limit{Matches: limit, Skipped: limit}, &buf)
			if err == nil {
				_, err = v.ReadContexts(buf.Matches, func(*store.Match) bool { return true }, math.MaxInt, &buf)
			}
			return err
		})
		if err != nil {
			return err
		}
		var want []store.Match
		for ; len(rest) > 0 && rest[0].Key.Compare(buf.Through) <= 0; rest = rest[1:] {
			if !m.providers[rest[0].Provider].Hidden {
				want = append(want, rest[0])
			} else if !slices.Contains(buf.Hidden, rest[0].Provider) {
				return fmt.Errorf("scan of %x: hidden provider %d is not listed", r, rest[0].Provider)
			}
		}
		if !slices.EqualFunc(buf.Matches, want, sameMatch) {
			return fmt.Errorf("scan of %x: got %d matches, which differ from the %d wanted", r, len(buf.Matches), len(want))
		}
		for _, got := range buf.Matches {
			if m.small[got.Generation] != (got.ContextChanged == store.NeverHeld) {
				return fmt.Errorf("scan of %x: generation %d changed at %d, and small is %v", r, got.Generation, got.ContextChanged, m.small[got.Generation])
			}
		}
		early, late := len(want) < limit && buf.Skipped <= limit, len(want) > limit && want[limit-1].Key != want[len(want)-1].Key
		if more == (buf.Through == r.Last) || more && early || late {
			return fmt.Errorf("scan of %x: more is %v after %d matches, with a limit of %d", r, more, len(want), limit)
		}
		if !more {
			return nil
		}
		r.First, _ = buf.Through.Next()
	}
}

// Check compares all of a view with the model.
func (m Model) Check(v store.View) error {
	if got := v.State(); got.Position != m.State.Position || got.Copying != m.State.Copying || !bytes.Equal(got.Note, m.State.Note) {
		return fmt.Errorf("state is %v, want %v", got, m.State)
	}
	var providers []index.Provider
	for _, n := range slices.Sorted(maps.Keys(m.providers)) {
		p, _ := v.Provider(n)
		if !reflect.DeepEqual(p, m.providers[n]) {
			return fmt.Errorf("provider %d is %v, want %v", n, p, m.providers[n])
		}
		providers = append(providers, p)
	}
	if got := v.Providers(); len(got)+len(providers) > 0 && !reflect.DeepEqual(got, providers) {
		return fmt.Errorf("providers are %v, want %v", got, providers)
	}
	if err := errors.Join(m.checkContexts(v), m.checkSmall(v)); err != nil {
		return err
	}
	return m.CheckScan(v, index.Everything.Range(), 1+len(m.entries)/2)
}

func (m Model) checkContexts(v store.View) error {
	asked := slices.Sorted(maps.Keys(m.contexts))
	slices.Reverse(asked)
	if got, err := v.ContextsOf(slices.Concat(asked, asked, []index.Generation{1, 2, 3})); err != nil {
		return err
	} else if !slices.EqualFunc(got, m.large(), func(c index.Context, g index.Generation) bool { return sameContext(c, m.contexts[g]) }) {
		return fmt.Errorf("the large contexts among all are %v, want %v", got, m.large())
	}
	const page = 5
	after := index.Generation(0)
	for want := m.large(); ; want = want[page:] {
		got, err := v.Contexts(after, page)
		if err != nil {
			return err
		}
		if !slices.EqualFunc(got, want[:min(page, len(want))], func(c index.Context, g index.Generation) bool { return sameContext(c, m.contexts[g]) }) {
			return fmt.Errorf("contexts after %d are %v, want the first of %v", after, got, want)
		}
		if len(got) < page {
			break
		}
		after = got[page-1].Generation
	}
	for i := range aliases {
		want, held := m.holder(alias(i))
		if _, stored := m.aliasKeys[want.Generation]; m.small[want.Generation] && !stored {
			held = false
		}
		var got index.Context
		var found bool
		fetch := []*store.Fetch{nil, {}}[i%2]
		err := Fetching(v, fetch, func() (err error) {
			got, found, err = v.Alias(alias(i), fetch)
			return err
		})
		if err != nil {
			return err
		}
		if found != held || (found && !sameContext(got, want)) {
			return fmt.Errorf("alias %d leads to %v (%v), want %v (%v)", i, got, found, want, held)
		}
	}
	return nil
}

func (m Model) checkSmall(v store.View) error {
	const page = 3
	listed := map[index.Generation]bool{}
	for set := v.Small(0, page); ; set = v.Small(set.Last(), page) {
		for g := range set.All() {
			listed[g] = true
		}
		if len(set) < page {
			break
		}
	}
	want := copyOf(m.small)
	maps.DeleteFunc(want, func(_ index.Generation, small bool) bool { return !small })
	if !maps.Equal(listed, want) {
		return fmt.Errorf("the small generations are %v, want %v", listed, want)
	}
	return nil
}

// CheckFiltered scans r for an asker who holds every record that can be held. Only entries of large contexts may come undescribed.
func (m Model) CheckFiltered(v store.View, r index.Range) error {
	buf := store.Buffer{Filter: new(store.Filter)}
	buf.Filter.Reset(0, index.MaxGeneration)
	v.StopChanged(buf.Filter, m.State.Position)
	if more, err := v.Scan(r, store.Limit{Matches: 1 << 20, Skipped: 1 << 20, AllOrNothing: true}, &buf); err != nil || more {
		return fmt.Errorf("filtered scan of %x: more is %v: %w", r, more, err)
	}
	var got []store.Match
	add := func(passed index.Rows) {
		for _, row := range passed.List {
			got = append(got, store.Match{Key: row.Key(), Generation: row.Generation, Value: passed.Data[row.ValueAt:][:row.ValueSize]})
		}
	}
	for _, match := range buf.Matches {
		add(buf.Passed.CutBefore(&match.Key, match.Generation))
		got = append(got, match)
	}
	add(buf.Passed)
	want := slices.DeleteFunc(m.Matches(r), func(e store.Match) bool { return m.providers[e.Provider].Hidden })
	if !slices.EqualFunc(got, want, func(a, b store.Match) bool {
		return a.Key == b.Key && a.Generation == b.Generation && bytes.Equal(a.Value, b.Value) && (a.Provider == b.Provider || a.Provider == 0 && !m.small[a.Generation])
	}) {
		return fmt.Errorf("filtered scan of %x: got %d entries, which differ from the %d wanted", r, len(got), len(want))
	}
	return nil
}

func (m Model) holder(alias []byte) (index.Context, bool) {
	for _, c := range m.contexts {
		if bytes.Equal(c.Alias, alias) {
			return c, true
		}
	}
	return index.Context{}, false
}
