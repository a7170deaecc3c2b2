package records_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/replicatest"
	"github.com/hushdex/hushdex/internal/node/store/storetest"
	"github.com/hushdex/hushdex/internal/platform/fuzzing"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/records"
)

var must = storetest.Must

// An origin is a node, and a model of its records.
type origin struct {
	testing.TB
	catalog   *replicatest.Catalog
	node      *replicatest.Node
	random    *rand.Rand
	providers map[index.ProviderNumber][]byte
	contexts  map[index.Generation]index.Context
	newest    index.Generation
	serial    int
}

func newOrigin(t testing.TB, providers int) *origin {
	o := &origin{
		TB: t, catalog: replicatest.New(t, index.Compact), random: rand.New(rand.NewPCG(1, 1)),
		providers: map[index.ProviderNumber][]byte{}, contexts: map[index.Generation]index.Context{},
	}
	o.node = o.catalog.Start(replicatest.Owner)
	var c index.Change
	for n := range index.ProviderNumber(providers) {
		c.Providers = append(c.Providers, index.Provider{Number: n + 1, Hidden: n == 0, Sealed: o.sealed(150)})
	}
	o.publish(c)
	return o
}

func (o *origin) sealed(size int) []byte {
	o.serial++
	return fmt.Appendf(nil, "%*d", size, o.serial)
}

func (o *origin) publish(c index.Change) {
	for _, p := range c.Providers {
		o.providers[p.Number] = p.Sealed
	}
	for _, record := range c.Contexts {
		o.contexts[record.Generation] = record
	}
	for _, g := range c.Removed {
		delete(o.contexts, g)
	}
	for _, n := range c.RemovedProviders {
		delete(o.providers, n)
		maps.DeleteFunc(o.contexts, func(_ index.Generation, c index.Context) bool { return c.Provider == n })
	}
	o.catalog.Publish(c)
}

func (o *origin) grow(contexts, size int) {
	var c index.Change
	providers := slices.Sorted(maps.Keys(o.providers))
	for range contexts {
		o.newest++
		c.Contexts = append(c.Contexts, index.Context{Generation: o.newest, Provider: providers[o.random.IntN(len(providers))], Sealed: o.sealed(size)})
	}
	o.publish(c)
}

// churn makes changes of every kind.
func (o *origin) churn() {
	var c index.Change
	for range o.random.IntN(50) {
		record, live := o.contexts[1+index.Generation(o.random.Uint64N(uint64(o.newest)))]
		if live && o.random.IntN(2) == 0 {
			c.Removed = append(c.Removed, record.Generation)
		} else if live {
			record.Sealed = o.sealed(1 + o.random.IntN(3000))
			c.Contexts = append(c.Contexts, record)
		}
	}
	providers := slices.Sorted(maps.Keys(o.providers))
	n := providers[o.random.IntN(len(providers))]
	if o.random.IntN(8) == 0 && n != providers[len(providers)-1] {
		c.RemovedProviders, n = []index.ProviderNumber{n}, providers[len(providers)-1]+1
	}
	c.Providers = []index.Provider{{Number: n, Sealed: o.sealed(1 + o.random.IntN(3000))}}
	o.publish(c)
	o.grow(o.random.IntN(30), 110)
}

func (o *origin) fetch(_ context.Context, request []byte) ([]byte, error) {
	source := o.node.Records()
	defer source.Release()
	response, err := records.Respond(nil, source, request)
	if len(request) > records.MaxRequestSize || len(response) > records.MaxResponseSize {
		o.Errorf("a request of %d bytes drew %d", len(request), len(response))
	}
	return response, err
}

func (o *origin) step(c *records.Copy) (more bool, err error) {
	response, err := o.fetch(o.Context(), c.Request())
	must(o, err)
	defer clear(response)
	return c.Update(response)
}

func (o *origin) finish(c *records.Copy) {
	for more := true; more; {
		var err error
		more, err = o.step(c)
		must(o, err)
	}
}

// check fails unless v has exactly the present records that it claims.
func (o *origin) check(v *records.Version) {
	o.Helper()
	held := v.Held()
	for g := index.Generation(0); g <= o.newest+1; g++ {
		e := []lookup.Entry{{Generation: g, Provider: []byte("whole")}}
		want, err := o.contexts[g], v.Resolve(e)
		if !held.HasContext(g) {
			want = index.Context{}
		}
		if !bytes.Equal(e[0].Context, want.Sealed) || e[0].ProviderNumber != want.Provider || errors.Is(err, records.ErrMissing) != (want.Sealed == nil) {
			o.Fatalf("context %d is %q, want %q (%v)", g, e[0].Context, want.Sealed, err)
		}
	}
	for n := range held.Providers + 1 {
		e := []lookup.Entry{{Context: []byte("whole"), ProviderNumber: n}}
		if err := v.Resolve(e); !bytes.Equal(e[0].Provider, o.providers[n]) || (err == nil) != (o.providers[n] != nil) {
			o.Fatalf("provider %d is %q, want %q (%v)", n, e[0].Provider, o.providers[n], err)
		}
	}
}

func TestACopyIsExactWhileItDownloadsAndFollows(t *testing.T) {
	for _, limit := range []int{0, 1000, 100_000, 700_000, 64 << 20} {
		o, c := newOrigin(t, 20), records.NewCopy(limit)
		o.grow(15_000, 110)
		for range 25 {
			_, err := o.step(c)
			must(t, err)
			pinned := c.Current()
			o.check(pinned)
			if pinned.Size() > limit {
				t.Fatalf("the copy takes %d bytes of %d", pinned.Size(), limit)
			}
			o.churn()
		}
		o.finish(c)
		o.finish(c) // the last changes may have cost it a whole chunk
		o.check(c.Current())
		if v := c.Current(); v.Complete() != (limit == 64<<20) || !v.Complete() && v.Size() < limit-4000 {
			t.Errorf("with room for %d bytes: it has %d, and complete is %v", limit, v.Size(), v.Complete())
		}
	}
}

func TestAPinnedVersionNeverChanges(t *testing.T) {
	o, c := newOrigin(t, 20), records.NewCopy(1<<20)
	o.grow(1000, 110)
	o.finish(c)
	pinned, then := c.Current(), *o
	then.contexts, then.providers = maps.Clone(o.contexts), maps.Clone(o.providers)
	for range 20 {
		o.churn()
		o.finish(c)
	}
	then.check(pinned)
}

func TestACopyThatCannotBeContinuedStartsAgain(t *testing.T) {
	for name, disturb := range map[string]func(*origin) *origin{
		"another cluster": func(*origin) *origin {
			other := newOrigin(t, 3)
			other.node.Stop()
			other.catalog.Cluster++
			other.node = other.catalog.Start(replicatest.Owner)
			other.grow(10, 50)
			return other
		},
		"a catalog rolled back": func(*origin) *origin { return newOrigin(t, 3) },
		"a catalog rolled back and written again": func(*origin) *origin {
			other := newOrigin(t, 20)
			other.catalog.Epoch++
			other.grow(1000, 90)
			return other
		},
		"one change too large for any update": func(o *origin) *origin {
			var c index.Change
			for _, record := range o.contexts {
				record.Sealed = o.sealed(5000)
				c.Contexts = append(c.Contexts, record)
			}
			o.publish(c)
			return o
		},
	} {
		o, c := newOrigin(t, 20), records.NewCopy(64<<20)
		o.grow(1000, 110)
		o.finish(c)
		next, refusals := disturb(o), 0
		for ; c.Current() != nil && refusals < 100; refusals++ {
			if _, err := next.step(c); !errors.Is(err, records.ErrCannotContinue) {
				t.Fatalf("%s: %v", name, err)
			}
		}
		if refusals < 2 {
			t.Errorf("%s: one server's refusal cost the whole copy", name)
		}
		next.finish(c)
		next.check(c.Current())
	}
}

func TestACopyCatchesUpWithManyLargeChangesInParts(t *testing.T) {
	o, c := newOrigin(t, 20), records.NewCopy(64<<20)
	o.grow(100_000, 110)
	o.finish(c)
	changed := 0
	for first := index.Generation(1); first <= 8000; first += 500 {
		o.churn()
		var step index.Change
		for g := first - first/2; g < first+500; g += 1 + first/1000 { // some change again and again
			if record, live := o.contexts[g]; live {
				record.Sealed = o.sealed(2000)
				step.Contexts, changed = append(step.Contexts, record), changed+len(record.Sealed)
			}
		}
		o.publish(step)
	}
	source := o.node.Records()
	defer source.Release()
	fetched, parts := 0, 0
	for more := true; more; parts++ {
		response, err := o.fetch(t.Context(), c.Request())
		must(t, err)
		more, err = c.Update(response)
		must(t, err)
		fetched += len(response)
		v := c.Current()
		held := v.Held()
		for g, want := range o.contexts {
			e := []lookup.Entry{{Generation: g, Provider: []byte("whole")}}
			named := held.HasContext(g) && source.ContextChanged(g) <= held.Mark.Position
			if err := v.Resolve(e); (err == nil) != named || named && !bytes.Equal(e[0].Context, want.Sealed) {
				t.Fatalf("after part %d: context %d is %q (%v), and whether it is named is %v", parts, g, e[0].Context, err, named)
			}
		}
		if !source.Knows(held.Mark) {
			t.Fatalf("the node does not know the mark of part %d", parts)
		}
	}
	o.check(c.Current())
	if parts < 2 || fetched > changed || !c.Current().Complete() {
		t.Errorf("%d bytes in %d parts, for changes of %d", fetched, parts, changed)
	}
}

func TestFollowDownloadsWithoutPausing(t *testing.T) {
	o, c := newOrigin(t, 20), records.NewCopy(64<<20)
	o.grow(20_000, 110)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	c.Follow(ctx, func(ctx context.Context, request []byte) ([]byte, error) {
		if c.Current().Complete() {
			cancel()
		}
		return o.fetch(ctx, request)
	}, func(err error) { t.Error(err) })
	o.check(c.Current())
}

func FuzzRespond(f *testing.F) {
	o, c := newOrigin(f, 3), records.NewCopy(1000)
	o.grow(20, 50)
	o.finish(c)
	o.churn()
	f.Add(c.Request())
	f.Add([]byte{2})
	f.Fuzz(func(t *testing.T, request []byte) {
		defer fuzzing.Bound(t, len(request))()
		source := o.node.Records()
		defer source.Release()
		if response, err := records.Respond(nil, source, request); err != nil && !errors.Is(err, records.ErrBadRequest) || len(response) > records.MaxResponseSize {
			t.Errorf("%d bytes, %v", len(response), err)
		}
	})
}

func FuzzUpdate(f *testing.F) {
	const limit = 1000
	o := newOrigin(f, 3)
	o.grow(20, 50)
	first, err := o.fetch(f.Context(), records.NewCopy(limit).Request())
	must(f, err)
	f.Add(first)
	f.Fuzz(func(t *testing.T, response []byte) {
		defer fuzzing.Bound(t, len(response))()
		c := records.NewCopy(limit)
		_, err := c.Update(first)
		must(t, err)
		before := c.Current()
		if _, err := c.Update(response); err != nil && c.Current() != before || c.Current().Size() > limit {
			t.Errorf("%d bytes after %v", c.Current().Size(), err)
		}
		for g := range index.Generation(30) {
			if err := c.Current().Resolve([]lookup.Entry{{Generation: g}}); err != nil && !errors.Is(err, records.ErrMissing) {
				t.Error(err)
			}
		}
	})
}

func BenchmarkMillionContexts(b *testing.B) {
	o := newOrigin(b, 420)
	for range 16 {
		o.grow(1<<16, 110)
		o.catalog.Forget()
	}
	heap := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	var c *records.Copy
	b.Run("download", func(b *testing.B) {
		for b.Loop() {
			c = records.NewCopy(256 << 20)
			o.finish(c)
		}
		with := heap()
		c = records.NewCopy(256 << 20)
		b.ReportMetric(float64(with-heap())/1e6, "MB/copy")
		o.finish(c)
	})
	b.Run("resolve", func(b *testing.B) {
		for v := c.Current(); b.Loop(); {
			if err := v.Resolve([]lookup.Entry{{Generation: 1 + index.Generation(o.random.IntN(1<<20))}}); err != nil {
				b.Fatal(err)
			}
		}
	})
}
