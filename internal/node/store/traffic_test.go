//go:build linux

package store_test

import (
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

var (
	rate     = flag.Int("rate", 20_000, "lookups a second")
	together = flag.Int("together", 8, "lookups that arrive together")
	length   = flag.Duration("for", 5*time.Second, "how long each period of traffic lasts")
	periods  = flag.Int("periods", 3, "periods to report")
	apps     = flag.Float64("apps", 0, "share of lookups that read their records")
	even     = flag.Bool("even", false, "make the hot keys equally hot, in place of Zipf")
	replicas = flag.Int("replicas", 3, "ask only for the slots that prefer the first of so many replicas")
	inflow   = flag.Int("inflow", 0, "new entries a second, which are flushed and merged as a node would")
	sweep    = flag.Bool("sweep", false, "first remove a tenth of the contexts, so that every file has to be merged")
)

// standardKey draws as the standard workload does: half of the keys are absent, and 1% of the others draw 40% of the rest.
func standardKey(random *rand.Rand) (k index.Key, present bool) {
	for {
		i, hot := random.IntN(*entries), *entries/200
		switch draw := random.IntN(10); {
		case draw < 5:
			i += 4 * *entries
		case draw < 7 && *even:
			i = random.IntN(hot)
		case draw < 7:
			i = int(math.Pow(float64(hot), random.Float64()))
		}
		if k = keyOf(i); lookup.Preferred(k.Slot(), *replicas, 1) == 0 {
			return k, i < *entries
		}
	}
}

// An asking is one lookup of open-loop traffic.
type asking struct {
	store.Fetch
	view         store.View
	key          index.Key
	present, app bool
	due          time.Time
}

// A traffic sends lookups on schedule, and never waits for the disk.
type traffic struct {
	*rig
	askings, buffers sync.Pool
	underWay         atomic.Int64

	mu     sync.Mutex
	delays []time.Duration
	err    error
}

// try answers the lookups that it can, and has the disk read for the others.
func (t *traffic) try(fetches []*store.Fetch) {
	buf := t.buffers.Get().(*store.Buffer)
	defer t.buffers.Put(buf)
	view, lacking := fetches[0].Owner.(*asking).view, fetches[:0]
	for _, f := range fetches {
		a := f.Owner.(*asking)
		buf.Fetch = f
		_, err := view.Scan(around(a.key), store.Limit{Matches: 2048, Skipped: 2048}, buf)
		if err == nil && a.app {
			_, err = view.ReadContexts(buf.Matches, func(*store.Match) bool { return true }, math.MaxInt, buf)
		}
		if errors.Is(err, store.ErrNotFetched) {
			lacking = append(lacking, f)
			continue
		}
		if err == nil && a.present != slices.ContainsFunc(buf.Matches, func(m store.Match) bool { return m.Key == a.key }) {
			err = fmt.Errorf("wrong answer for a key whose presence is %v", a.present)
		}
		t.mu.Lock()
		t.delays, t.err = append(t.delays, time.Since(a.due)), errors.Join(t.err, err)
		t.mu.Unlock()
		f.Release()
		view.Release()
		t.askings.Put(a)
		t.underWay.Add(-1)
	}
	if len(lacking) > 0 {
		view.Fetch(lacking, t.try)
	}
}

// send returns once its lookups are answered. Those that are late go together, and no more than 256 are under way.
func (t *traffic) send(random *rand.Rand) {
	began, gap := time.Now(), time.Second/time.Duration(*rate)
	var fetches []*store.Fetch
	for sent := 0; time.Duration(sent)*gap < *length; {
		time.Sleep(time.Until(began.Add(time.Duration(sent) * gap)))
		for t.underWay.Load() > 256-64 {
			time.Sleep(time.Microsecond)
		}
		view, now := t.View(), time.Now()
		for fetches = fetches[:0]; len(fetches) < 64 && (sent%*together > 0 || now.Sub(began) >= time.Duration(sent)*gap); sent++ {
			a := t.askings.Get().(*asking)
			a.Owner, a.view, a.app = a, view.Retain(), random.Float64() < *apps
			a.due = began.Add(time.Duration(sent-sent%*together) * gap)
			a.key, a.present = standardKey(random)
			fetches = append(fetches, &a.Fetch)
		}
		t.underWay.Add(int64(len(fetches)))
		t.try(fetches)
		view.Release()
	}
	for t.underWay.Load() > 0 {
		time.Sleep(time.Millisecond)
	}
}

// upkeep ingests, merges and fills the cache at about a node's pace, until stop is set.
func (r *rig) upkeep(stop *atomic.Bool) (wait func() error) {
	var all errgroup.Group
	repeat := func(step func() (rest time.Duration, err error)) {
		all.Go(func() error {
			for !stop.Load() {
				rest, err := step()
				if err != nil {
					return err
				}
				time.Sleep(rest)
			}
			return nil
		})
	}
	paced := func(work func() (bool, error), factor func() float64) {
		repeat(func() (time.Duration, error) {
			began := time.Now()
			if more, err := work(); !more {
				return time.Second, err
			}
			return time.Duration(factor() * float64(time.Since(began))), nil
		})
	}
	paced(r.Cache, func() float64 { return 1 })
	paced(func() (bool, error) { return r.Maintain(false) }, func() float64 {
		if r.Pressure().Merge {
			return 1
		}
		return 8
	})
	next, flushed := 8**entries+int(r.Stats().Entries), time.Now()
	repeat(func() (time.Duration, error) {
		if *inflow == 0 {
			return time.Second, nil
		}
		run := runOf(next, next+*inflow/8)
		next, run.Generation = next+run.Len(), index.Generation(*contexts/4+rand.IntN(*contexts/4))
		v := r.View()
		run, err := v.Dedup(run)
		v.Release()
		if err == nil {
			err = r.Apply(store.Update{Changes: []index.Change{{Runs: []index.Run{run}}}})
		}
		if err == nil && time.Since(flushed) > time.Minute {
			flushed, err = time.Now(), r.Flush()
		}
		return time.Second / 8, err
	})
	return all.Wait
}

// BenchmarkTraffic prints a line for each period of open-loop lookups. Run it with -benchtime 1x.
func BenchmarkTraffic(b *testing.B) {
	t := &traffic{rig: newRig(b)}
	t.askings.New, t.buffers.New = func() any { return new(asking) }, func() any { return new(store.Buffer) }
	must(b, t.Close())
	began := time.Now()
	t.start(b)
	fmt.Printf("opened %d MiB in %v\n", t.Stats().DiskBytes>>20, time.Since(began).Round(time.Millisecond))
	t.fillCache(b)
	if *sweep {
		var removal index.Change
		for g := range *contexts / 10 {
			removal.Removed = append(removal.Removed, index.Generation(g+1))
		}
		must(b, t.Apply(store.Update{Changes: []index.Change{removal}}))
	}
	var stop atomic.Bool
	wait, random := t.upkeep(&stop), rand.New(rand.NewPCG(rand.Uint64(), 0))
	for range *periods {
		t.delays = t.delays[:0]
		cpu, before := usage().cpu, t.Activity()
		t.send(random)
		cpu, after, n := usage().cpu-cpu, t.Activity(), len(t.delays)
		must(b, t.err)
		reads := after.Lookups.Reads - before.Lookups.Reads
		slices.Sort(t.delays)
		self, err := procfs.Self()
		must(b, err)
		status, err := self.NewStatus()
		must(b, err)
		fmt.Printf("a lookup: %.1f µs of CPU, %.3f reads of %v, %.3f in the background; p50 %v, p99 %v; MiB: store %d, directories %d, files %d, blocks %d, process %d\n",
			float64(cpu)/float64(n)/1e3, float64(reads)/float64(n), ((after.Lookups.Time - before.Lookups.Time) / time.Duration(max(reads, 1))).Round(time.Microsecond),
			float64(after.Background.Reads-before.Background.Reads)/float64(n),
			t.delays[n/2].Round(10*time.Microsecond), t.delays[n*99/100].Round(10*time.Microsecond),
			t.Stats().DiskBytes>>20, after.Directories>>20, after.Files>>20, after.Blocks>>20, status.VmRSS>>20)
	}
	stop.Store(true)
	must(b, wait())
}
