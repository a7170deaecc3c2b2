package filestore

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/node/store/storetest"
	"github.com/hushdex/hushdex/internal/platform/diskio"
	_ "github.com/hushdex/hushdex/internal/platform/seeded"
)

// tiny makes a few hundred entries take many files and merges, and keeps only some of them in memory.
var tiny = sizes{piece: 4 << 10, unsavedLimit: 32 << 10, Options: Options{CacheBytes: 64 << 10, LargestResident: 2 << 10}, filterWords: 40, quickMerge: 50, largestFile: 6 << 10, overrideWait: 5}

func TestConformance(t *testing.T) {
	t.Parallel()
	t.Run("default", func(t *testing.T) { t.Parallel(); storetest.Run(t, Open) })
	t.Run("tiny", func(t *testing.T) { t.Parallel(); storetest.Run(t, tiny.open) })
}

func randomKeys(seed uint64, n int) []index.Key {
	random, keys := rand.New(rand.NewPCG(seed, 2)), make([]index.Key, n)
	for i := range keys {
		binary.BigEndian.PutUint64(keys[i][:], random.Uint64())
		binary.BigEndian.PutUint32(keys[i][8:], random.Uint32())
	}
	return keys
}

// adding returns an update that makes each run's context and adds its entries.
func adding(runs ...index.Run) store.Update {
	c := index.Change{Providers: []index.Provider{{Number: 1, Sealed: []byte("provider")}}, Runs: runs}
	for _, run := range runs {
		c.Contexts = append(c.Contexts, index.Context{Generation: run.Generation, Provider: 1, Sealed: make([]byte, 130)})
	}
	return store.Update{Changes: []index.Change{c}, State: store.State{Position: index.Position(runs[0].Generation)}}
}

func uniform(g index.Generation, n int) store.Update {
	return adding(storetest.MakeRun(g, 16, randomKeys(uint64(g), n)))
}

// A diskCalls counts a store's calls to its disk.
type diskCalls struct{ reads, writes atomic.Int64 }

func metered(t *testing.T, z sizes) (store.Store, *diskCalls) {
	m := new(diskCalls)
	s := storetest.Opener(z.open).Open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		switch op.Kind {
		case errorfs.OpFileReadAt:
			m.reads.Add(1)
		case errorfs.OpFileWrite:
			m.writes.Add(1)
		}
		return nil
	})))
	t.Cleanup(func() { must(t, s.Close()) })
	return s, m
}

func TestCostsOfASettledStore(t *testing.T) {
	const contexts, each = 40, 10_000
	s, disk := metered(t, sizes{piece: 1 << 20, unsavedLimit: 2 << 20, filterWords: 1 << 10})
	for g := range index.Generation(contexts) {
		must(t, s.Apply(uniform(1<<20+g, each)))
	}
	storetest.Settle(t, s)
	if size := float64(s.Stats().DiskBytes) / (contexts * each); size > 31 {
		t.Errorf("an entry takes %.2f bytes", size)
	}

	v := s.View()
	defer v.Release()
	var buf store.Buffer
	keys, i := randomKeys(1<<20, 1000), 0
	disk.reads.Store(0)
	allocations := testing.AllocsPerRun(len(keys)-1, func() {
		if _, err := v.Scan(index.Bucket(keys[i], 14), store.Limit{Matches: 1000, Skipped: 2048}, &buf); err != nil || len(buf.Matches) == 0 {
			t.Fatalf("%d matches, error %v", len(buf.Matches), err)
		}
		i++
	})
	if reads := disk.reads.Load(); allocations > 0 || reads > 1010 {
		t.Errorf("1,000 lookups took %d reads, and %v allocations each", reads, allocations)
	}

	disk.writes.Store(0)
	repeat, err := v.Dedup(uniform(1<<20, each).Changes[0].Runs[0])
	storetest.Settle(t, s)
	if err != nil || repeat.Len() > 0 || disk.writes.Load() > 0 {
		t.Errorf("a repeat left %d entries and made %d writes, error %v", repeat.Len(), disk.writes.Load(), err)
	}

	must(t, s.Apply(uniform(1<<21, 0)))
	newer := s.View()
	defer newer.Release()
	disk.reads.Store(0)
	if fresh, err := newer.Dedup(uniform(1<<21, each).Changes[0].Runs[0]); err != nil || fresh.Len() != each || disk.reads.Load() > 0 {
		t.Errorf("dedup a new generation left %d entries and made %d reads, error %v", fresh.Len(), disk.reads.Load(), err)
	}
}

func TestRemovalIsReclaimedWithoutAFlush(t *testing.T) {
	s, _ := metered(t, sizes{piece: 64 << 10, unsavedLimit: 1 << 20, filterWords: 1 << 10})
	removal := index.Change{}
	for g := range index.Generation(2000) {
		must(t, s.Apply(uniform(g+1, 20)))
		if g%10 != 0 {
			removal.Removed = append(removal.Removed, g+1)
		}
	}
	storetest.Settle(t, s)
	before := s.Stats().DiskBytes
	must(t, s.Apply(store.Update{Changes: []index.Change{removal}}))
	for more := true; more; {
		var err error
		more, err = s.Maintain(false)
		must(t, err)
		if s.Stats().DiskBytes > before*11/10 {
			t.Fatalf("reclaiming grew the store from %d to %d bytes", before, s.Stats().DiskBytes)
		}
	}
	if after := s.Stats().DiskBytes; after > before/8 {
		t.Fatalf("removing nine tenths of %d bytes left %d", before, after)
	}
}

func TestCrowdsCostOnlyThemselves(t *testing.T) {
	s, _ := metered(t, defaultSizes)
	hot := index.Key{0x80, 0, 0, 7}
	inSlot := randomKeys(9, 50_000)
	for i := range inSlot {
		copy(inSlot[i][:], hot[:2])
	}
	runs := []index.Run{storetest.MakeRun(1, 16, append(inSlot, randomKeys(1, 50_000)...))}
	for g := range index.Generation(26_000) {
		runs = append(runs, storetest.MakeRun(g+2, 16, []index.Key{hot}))
	}
	must(t, s.Apply(adding(runs...)))
	for _, step := range []func() error{func() error { return nil }, s.Flush} {
		must(t, step())
		v := s.View()
		var buf store.Buffer
		if _, err := v.Scan(index.Exact(hot), store.Limit{Matches: 1, Skipped: 2048}, &buf); err != nil || len(buf.Matches) != 26_000 {
			t.Fatalf("%d matches, error %v", len(buf.Matches), err)
		}
		usual := store.Limit{Matches: 2048, Skipped: 2048, AllOrNothing: true}
		for _, r := range []index.Range{index.Exact(hot), index.Bucket(hot, 28)} {
			more, err := v.Scan(r, usual, &buf)
			if read := len(buf.Work.(*work).rows); !more || err != nil || read > 5000 {
				t.Fatalf("finding that the crowd is too large read %d rows, error %v", read, err)
			}
		}
		next, _ := hot.Next()
		for _, k := range append(inSlot[:500:500], next, index.Key{0x80, 0, 0, 6, 255}) {
			more, err := v.Scan(index.Exact(k), usual, &buf)
			if read := len(buf.Work.(*work).data); more || err != nil || read > 3*blockBytes {
				t.Fatalf("a neighbour of the crowd read %d bytes, error %v", read, err)
			}
		}
		v.Release()
	}
}

func TestTwinsNeverShow(t *testing.T) {
	s, _ := metered(t, defaultSizes)
	u := uniform(1, 100)
	for range 2 {
		must(t, errors.Join(s.Apply(u), s.Apply(u), check(s, storetest.Model{}.After(u)), s.Flush()))
	}
	storetest.Settle(t, s)
	if s.Stats().Entries != 100 {
		t.Fatalf("%d entries are stored", s.Stats().Entries)
	}
}

func TestColdFloodOfRepeatsIsLeftToMerges(t *testing.T) {
	t.Parallel()
	const contexts, each = 20, 5000
	s, disk := metered(t, sizes{piece: 256 << 10, unsavedLimit: 1 << 20, filterWords: 64})
	var model storetest.Model
	for g := range index.Generation(contexts) {
		model = model.After(uniform(g+1, each))
		must(t, s.Apply(uniform(g+1, each)))
	}
	storetest.Settle(t, s)
	disk.reads.Store(0)
	for g := range index.Generation(contexts) {
		u, v := uniform(g+1, each), s.View()
		rest, err := v.Dedup(u.Changes[0].Runs[0])
		v.Release()
		if g == 0 && rest.Len() > 0 {
			t.Fatalf("%d repeats were let through within the budget", rest.Len())
		}
		u.Changes[0].Runs[0] = rest
		must(t, errors.Join(err, s.Apply(u)))
	}
	if reads := disk.reads.Load(); reads > 2*probeBurst {
		t.Errorf("%d repeats took %d reads", contexts*each, reads)
	}
	must(t, check(s, model))
	storetest.Settle(t, s)
	if s.Stats().Entries > contexts*each*65/64 {
		t.Errorf("%d entries are stored for %d", s.Stats().Entries, contexts*each)
	}
}

func settledStore(t *testing.T, z sizes, contexts index.Generation, each int) store.Store {
	s, _ := metered(t, z)
	for g := range contexts {
		must(t, s.Apply(uniform(g+1, each)))
	}
	storetest.Settle(t, s)
	return s
}

// 12,000 repeats a second are three times what is probed.
func TestColdRepeatsGrowAStoreByUnderTwoPercent(t *testing.T) {
	t.Parallel()
	const contexts, each = 300, 1500
	s := settledStore(t, sizes{piece: 1 << 20, unsavedLimit: 4 << 20, filterWords: 64}, contexts, each)
	settled, peak := s.Stats().Entries, int64(0)
	for g := range index.Generation(40) {
		run, v := uniform(g+1, each).Changes[0].Runs[0], s.View()
		rest, err := v.Dedup(run)
		v.Release()
		must(t, errors.Join(err, s.Apply(store.Update{Changes: []index.Change{{Runs: []index.Run{rest}}}}), s.Flush()))
		for more := true; more; {
			peak = max(peak, s.Stats().Entries)
			more, err = s.Maintain(false)
			must(t, err)
		}
	}
	if peak == settled || peak > settled*102/100 {
		t.Errorf("the store grew from %d to %d entries", settled, peak)
	}
}

func TestConcurrentUse(t *testing.T) {
	t.Chdir(t.TempDir())
	s, source := openTiny(t, diskio.Disk), storetest.NewSource(5)
	defer s.Close()
	var updates []store.Update
	var model storetest.Model
	models := map[index.Position]storetest.Model{0: model}
	for range 150 {
		u := source.Update(model)
		model = model.After(u)
		updates, models[u.State.Position] = append(updates, u), model
	}
	var done atomic.Bool
	var group errgroup.Group
	read := func() error {
		v := s.View()
		defer v.Release()
		return models[v.State().Position].Check(v)
	}
	maintain := func() error { _, err := s.Maintain(true); return err }
	cache := func() error { _, err := s.Cache(); return err }
	scrub := func() error { _, err := s.Scrub(); return err }
	for _, work := range []func() error{read, read, maintain, cache, scrub} {
		group.Go(func() (err error) {
			for err == nil && !done.Load() {
				err = work()
			}
			return err
		})
	}
	group.Go(func() (err error) {
		defer done.Store(true)
		for i, u := range updates {
			if err = errors.Join(err, s.Apply(u)); i%3 == 0 {
				err = errors.Join(err, s.Flush())
			}
		}
		return err
	})
	must(t, errors.Join(group.Wait(), check(s, model)))
}

// Merges get only the turns that the store insists on. The flood is a quarter of the store.
func TestPressureBoundsAColdFloodOfRepeats(t *testing.T) {
	t.Parallel()
	const contexts, each = 200, 2000
	s := settledStore(t, sizes{piece: 64 << 10, unsavedLimit: 4 << 20, filterWords: 64}, contexts, each)
	if s.Pressure() != (store.Pressure{}) {
		t.Fatalf("new entries caused pressure: %+v", s.Pressure())
	}
	settled, peak, passed := s.Stats().DiskBytes, int64(0), 0
	for g := range index.Generation(contexts / 4) {
		run, v := uniform(g+1, each).Changes[0].Runs[0], s.View()
		rest, err := v.Dedup(run)
		v.Release()
		passed += rest.Len()
		must(t, errors.Join(err, s.Apply(store.Update{Changes: []index.Change{{Runs: []index.Run{rest}}}})))
		if s.Pressure().Flush {
			must(t, s.Flush())
		}
		for s.Pressure().Wait {
			peak = max(peak, s.Stats().DiskBytes)
			_, err := s.Maintain(false)
			must(t, err)
		}
	}
	if passed < contexts*each/8 || peak < settled || peak > settled*109/100 {
		t.Errorf("%d repeats were let through, and grew the store from %d to %d bytes", passed, settled, peak)
	}
}

func TestARemovalIsNoticedWhenEveryKeyHasTwoEntries(t *testing.T) {
	s, _ := metered(t, defaultSizes)
	keys := randomKeys(1, 20_000)
	must(t, s.Apply(adding(storetest.MakeRun(1, 16, keys), storetest.MakeRun(2, 16, keys))))
	storetest.Settle(t, s)
	must(t, s.Apply(store.Update{Changes: []index.Change{{Removed: []index.Generation{2}}}}))
	storetest.Settle(t, s)
	if got := s.Stats().Entries; got != 20_000 {
		t.Fatalf("%d entries are stored", got)
	}
}
