package filestore

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/node/store/storetest"
	"github.com/hushdex/hushdex/internal/platform/offheap"
)

// A script applies changes to a store and to its model.
type script struct {
	store.Store
	t       *testing.T
	sizes   sizes
	fs      vfs.FS
	model   storetest.Model
	copying bool
}

// uncached keeps no file in memory.
var uncached = sizes{piece: 64 << 10, unsavedLimit: 8 << 20, filterWords: 1 << 10}

func newScript(t *testing.T, z sizes) *script {
	s := &script{t: t, sizes: z, fs: vfs.NewMem()}
	s.Store = storetest.Opener(z.open).Open(t, s.fs)
	t.Cleanup(func() { must(t, s.Close()) })
	s.change(index.Change{Providers: []index.Provider{{Number: 1, Sealed: []byte("provider")}}})
	return s
}

func (s *script) change(c index.Change) {
	c.Position = s.model.State.Position + 1
	u := store.Update{Changes: []index.Change{c}, State: store.State{Position: c.Position, Copying: s.copying}}
	s.model = s.model.After(u)
	must(s.t, s.Apply(u))
}

func (s *script) reopen() {
	must(s.t, errors.Join(s.Flush(), s.Close()))
	s.Store = storetest.Opener(s.sizes.open).Open(s.t, s.fs)
}

// settle does all upkeep, and checks the store before and after.
func (s *script) settle() store.Stats {
	s.t.Helper()
	must(s.t, check(s, s.model))
	storetest.Settle(s.t, s)
	must(s.t, check(s, s.model))
	return s.Stats()
}

// readsPerLookup scans the bucket of each key, and reads its records.
func (s *script) readsPerLookup(keys []index.Key, bits int, records bool) float64 {
	v, before := s.View(), s.Activity().Lookups.Reads
	defer v.Release()
	var buf store.Buffer
	for _, k := range keys {
		_, err := v.Scan(index.Bucket(k, bits), store.Limit{Matches: 1 << 20, Skipped: 1 << 20}, &buf)
		must(s.t, err)
		_, err = v.ReadContexts(buf.Matches, func(*store.Match) bool { return records }, math.MaxInt, &buf)
		must(s.t, err)
	}
	return float64(s.Activity().Lookups.Reads-before) / float64(len(keys))
}

// recordsOf returns a version of the records of some generations.
func recordsOf(first, last index.Generation, version byte) (list []index.Context) {
	for g := first; g <= last; g++ {
		list = append(list, index.Context{Generation: g, Provider: 1, Class: index.Class(version), Sealed: bytes.Repeat([]byte{version, byte(g)}, 65)})
	}
	return list
}

func runsOf(first, last index.Generation, each int) (runs []index.Run) {
	for g := first; g <= last; g++ {
		runs = append(runs, storetest.MakeRun(g, 16, randomKeys(uint64(g), each)))
	}
	return runs
}

func uploads(first, last index.Generation) index.Change {
	return index.Change{Small: index.GenerationSet{{First: first, Last: last}}, Inline: recordsOf(first, last, 1), Runs: runsOf(first, last, 2)}
}

func renewal(first, last index.Generation, version byte) index.Change {
	return index.Change{Contexts: recordsOf(first, last, version), Small: index.GenerationSet{{First: first, Last: last}}}
}

func TestConvertedAndRenewedContextsEndWithNoRecordAndOneRead(t *testing.T) {
	t.Parallel()
	s := newScript(t, uncached)
	s.change(index.Change{Contexts: recordsOf(1, 1000, 1), Runs: runsOf(1, 1000, 4)})
	s.settle()
	if reads := s.readsPerLookup(randomKeys(0, 100), 9, true); reads < 5 {
		t.Fatalf("with large contexts a lookup takes only %.2f reads", reads)
	}
	for version := range byte(2) {
		s.change(renewal(1, 1000, 1+version))
		s.reopen()
		stats := s.settle()
		if reads := s.readsPerLookup(randomKeys(0, 100), 9, true); stats.Contexts+stats.Overrides > 0 || reads > 1.05 {
			t.Errorf("a lookup takes %.2f reads, of %+v", reads, stats)
		}
	}
}

func TestAFewOverridesWaitButNotForEver(t *testing.T) {
	t.Parallel()
	z := uncached
	z.overrideWait = 100
	s := newScript(t, z)
	s.change(uploads(1, 2000))
	s.settle()
	s.change(renewal(1000, 1000, 2))
	if s.settle().Overrides != 1 {
		t.Fatal("the store was rewritten for one override")
	}
	for range z.overrideWait {
		storetest.Settle(t, s)
	}
	if s.settle().Overrides != 0 {
		t.Error("the override stays")
	}
}

func TestOverridesAreDroppedWhileMoreKeepComing(t *testing.T) {
	t.Parallel()
	s := newScript(t, sizes{piece: 24 << 10, unsavedLimit: 8 << 20, filterWords: 1 << 10})
	s.change(uploads(1, 1000))
	s.settle()
	for first := index.Generation(1); first < 500; first += 2 {
		s.change(renewal(first, first+1, 2))
		must(t, s.Flush())
		for range 2 { // which is less than a sweep
			_, err := s.Maintain(false)
			must(t, err)
		}
		if n := s.Stats().Overrides; n > 90 {
			t.Fatalf("%d overrides are held", n)
		}
	}
	s.settle()
}

func TestAPageMustBeWithinWhatTheStoreKnows(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ copying, ahead, taken bool }{
		"older than an override that was kept":    {copying: true, taken: true},
		"older than an override that was dropped": {},
		"newer than the store":                    {copying: true, ahead: true},
	} {
		t.Run(name, func(t *testing.T) {
			source, s := newScript(t, uncached), newScript(t, uncached)
			source.change(uploads(1, 10))
			for i := 0; c.ahead && i < 5; i++ {
				source.change(index.Change{})
			}
			v := source.View()
			page, err := v.Export(index.Cursor{}, index.Slots-1, 1<<20)
			v.Release()
			must(t, err)

			s.copying = c.copying
			s.change(uploads(1, 10).Within(nil))
			later := renewal(1, 5, 2)
			later.Removed = []index.Generation{7}
			source.change(later)
			s.change(later)
			s.reopen()
			storetest.Settle(t, s)
			imported, err := s.Import(index.Everything, [][]byte{page.Data})
			must(t, err)
			err = s.Apply(store.Update{Imports: []store.Import{imported}, State: store.State{Position: s.model.State.Position}})
			if c.taken != (err == nil) {
				t.Fatalf("Apply returned %v", err)
			}
			if s.model = source.model; c.taken && s.settle().Overrides > 0 {
				t.Error("the overrides outlast the copy")
			}
		})
	}
}

func TestReadersHearOnlyOfContextsThatAreOrWereLarge(t *testing.T) {
	s := newScript(t, uncached)
	s.change(uploads(1, 10))
	s.change(index.Change{Contexts: recordsOf(11, 12, 1)})
	since := s.model.State.Position
	s.change(renewal(1, 4, 2))
	s.change(renewal(2, 2, 3))
	s.change(index.Change{Contexts: recordsOf(4, 5, 3), Removed: []index.Generation{3, 6}})
	s.change(renewal(11, 11, 1))
	v := s.View()
	defer v.Release()
	if changed, _, _ := v.Changed(since); !slices.Equal(changed, []index.Generation{4, 5, 11}) {
		t.Errorf("%v have changed", changed)
	}
}

func TestSmallContextsSpaceIsReclaimed(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]index.Change{
		"removed":          {Removed: slices.Collect(index.GenerationSet{{First: 1, Last: 900}}.All())},
		"provider removed": {RemovedProviders: []index.ProviderNumber{1}},
	} {
		s := newScript(t, uncached)
		s.change(uploads(1, 1000))
		before := s.settle().DiskBytes
		s.change(c)
		if after := s.settle().DiskBytes; after > before/8 {
			t.Errorf("%s: %d bytes are left of %d", name, after, before)
		}
	}
}

func TestTheManifestStaysSmallHoweverMuchIsRemoved(t *testing.T) {
	t.Parallel()
	const large, small = 40_000, 2_000_000
	s := newScript(t, uncached)
	apply := func(c index.Change) {
		must(t, errors.Join(s.Apply(store.Update{Changes: []index.Change{c}}), s.Flush()))
		_, err := s.Maintain(false)
		must(t, err)
	}
	apply(index.Change{Contexts: recordsOf(1, large, 1), Small: index.GenerationSet{{First: large + 1, Last: large + small}}})
	const rounds, stride = 200, 2000
	for round := range index.Generation(rounds) {
		var c index.Change
		for g := 1 + 3*round; g <= large+small; g += stride {
			c.Removed = append(c.Removed, g)
		}
		apply(c)
		if size, files := len(readFile(t, s.fs, s.fs.PathJoin(storetest.Dir, manifestName))), len(storeFiles(t, s.fs)); size > 1500 || files > 50 {
			t.Fatalf("round %d: the manifest has %d bytes, and there are %d files", round, size, files)
		}
	}
	s.reopen()
	v := s.View()
	defer v.Release()
	contexts, err := v.Contexts(0, large)
	must(t, errors.Join(err, scrubRound(s.Store)))
	var got, want []index.Generation
	for _, c := range contexts {
		got = append(got, c.Generation)
	}
	for g := range index.Generation(large + small) {
		if g%stride >= 3*rounds || g%stride%3 != 0 {
			want = append(want, g+1)
		}
	}
	if got = slices.AppendSeq(got, v.Small(0, math.MaxInt).All()); !slices.Equal(got, want) {
		t.Errorf("%d generations are live, want %d", len(got), len(want))
	}
}

func TestASlotLargerThanAFileIsMergedAndReclaimed(t *testing.T) {
	t.Parallel()
	z := uncached
	z.largestFile = 128 << 10
	s := newScript(t, z)
	inSlot := func(seed uint64, n int) []index.Key {
		keys := randomKeys(seed, n)
		for i := range keys {
			keys[i][0], keys[i][1] = 7, 7
		}
		return keys
	}
	var half []index.Generation
	for g := index.Generation(1); g <= 12; g++ {
		s.change(index.Change{Contexts: recordsOf(g, g, 1), Runs: []index.Run{storetest.MakeRun(g, 16, inSlot(uint64(g), 2000))}})
		storetest.Settle(t, s)
		if g%2 == 0 {
			half = append(half, g)
		}
	}
	s.reopen()
	before := s.settle().DiskBytes
	if reads := s.readsPerLookup(inSlot(0, 200), 26, false); reads > 1 {
		t.Errorf("a lookup takes %.2f reads", reads)
	}
	for _, path := range storeFiles(t, s.fs) {
		if size := len(readFile(t, s.fs, path)); size > z.largestFile {
			t.Errorf("%s has %d bytes", path, size)
		}
	}
	s.change(index.Change{Removed: half})
	if after := s.settle().DiskBytes; after > before*52/100 {
		t.Errorf("removing half of %d bytes left %d", before, after)
	}
}

// Half of the key's entries were stored while their contexts were large, so files with and without inline records share it.
func TestAKeyOfManySmallContextsIsNeverInMemoryWhole(t *testing.T) {
	t.Parallel()
	const contexts, recordSize = 3000, 2000
	s, hot := newScript(t, uncached), index.Key{0x80, 0, 0, 7}
	next, _ := hot.Next()
	var changes [4]index.Change
	for g := index.Generation(1); g <= contexts; g++ {
		c, record := &changes[g%4], index.Context{Generation: g, Provider: 1, Class: 1, Sealed: bytes.Repeat([]byte{byte(g)}, recordSize)}
		c.Runs = append(c.Runs, storetest.MakeRun(g, 16, []index.Key{hot, {0x80}, next}[:1+2*(1/(1+g%500))]))
		if g%2 == 0 {
			c.Contexts = append(c.Contexts, record)
		} else {
			c.Small.Add(g)
			c.Inline = append(c.Inline, record)
		}
	}
	for _, c := range changes {
		must(t, s.Flush())
		s.change(c)
	}
	verify := func() {
		t.Helper()
		v := s.View()
		defer v.Release()
		must(t, errors.Join(s.model.Check(v), s.model.CheckScan(v, index.Exact(hot), 1), s.model.CheckFiltered(v, index.Bucket(hot, 8))))
		var buf store.Buffer
		_, err := v.Scan(index.Bucket(hot, 8), store.Limit{Matches: 100, Skipped: 100}, &buf)
		if held := cap(workOf(&buf).data); err != nil || held > 1<<20 && !v.(*view).dirty {
			t.Errorf("a scan held %d bytes, error %v", held, err)
		}
		before := s.Activity().Lookups.Bytes
		if _, found, err := v.Alias(hot[:], nil); found || err != nil || s.Activity().Lookups.Bytes-before > 64<<10 {
			t.Errorf("asking for the key as an alias read %d bytes: %v, %v", s.Activity().Lookups.Bytes-before, found, err)
		}
	}
	verify()
	s.reopen()
	verify()
	for _, c := range changes {
		conversion := index.Change{Contexts: c.Contexts}
		for _, record := range c.Contexts {
			conversion.Small.Add(record.Generation)
		}
		s.change(conversion)
	}

	v := s.View()
	var pages [][]byte
	for page := (index.Page{}); !page.Done; pages = append(pages, page.Data) {
		var err error
		page, err = v.Export(page.Next, index.Slots-1, 100_000)
		must(t, err)
	}
	v.Release()
	s.settle()
	verify()
	imported, err := s.Import(index.Everything, pages)
	must(t, errors.Join(err, s.Apply(store.Update{Drop: index.Spans{index.Everything}, State: s.model.State})))
	must(t, errors.Join(s.Apply(store.Update{Imports: []store.Import{imported}, State: s.model.State}), scrubRound(s.Store)))
	verify()
}

func TestAConversionIsUrgentButNeverGrowsAFullDisk(t *testing.T) {
	s := newScript(t, uncached)
	s.change(index.Change{Contexts: recordsOf(1, 200, 1), Runs: runsOf(1, 200, 20)})
	s.settle()
	conversion := renewal(1, 100, 1)
	conversion.Removed = slices.Collect(index.GenerationSet{{First: 101, Last: 130}}.All())
	s.change(conversion)
	must(t, s.Flush())
	before := s.Stats().DiskBytes
	for more := true; more; {
		var err error
		more, err = s.Reclaim()
		must(t, err)
	}
	if after := s.Stats().DiskBytes; after > before {
		t.Errorf("reclaiming grew the store from %d to %d bytes", before, after)
	}
	if _, err := s.Maintain(false); err != nil || !s.Pressure().Merge {
		t.Errorf("the pressure is %+v, error %v", s.Pressure(), err)
	}
}

// A reset sends every upload again, and they may all share one block.
func TestARepeatIsFoundWithoutReadingItsKeysOtherContexts(t *testing.T) {
	t.Parallel()
	const contexts = 2000
	s, shared, c := newScript(t, uncached), []index.Key{{0x80, 0, 0, 7}}, uploads(1, contexts)
	for i := 0; i < contexts; i += 2 {
		c.Runs[i] = storetest.MakeRun(c.Runs[i].Generation, 16, shared)
	}
	s.change(c)
	for range 2 { // in memory, and then in files
		v, before := s.View(), s.Activity().Background.Bytes
		for g := index.Generation(1); g <= contexts; g++ {
			if rest, err := v.Dedup(storetest.MakeRun(g, 16, shared)); err != nil || rest.Len() != int(1-g%2) {
				t.Fatalf("generation %d keeps %d entries, error %v", g, rest.Len(), err)
			}
		}
		v.Release()
		if each := (s.Activity().Background.Bytes - before) / contexts; each > 10<<10 {
			t.Errorf("each entry took %d bytes of reading", each)
		}
		s.reopen()
	}
}

func TestFencesTakeLittleMemoryAndCountInTheCache(t *testing.T) {
	t.Parallel()
	s, c := newScript(t, uncached), uploads(1, 6000)
	for g := index.Generation(1); g <= 100; g++ {
		c.Runs[g-1] = storetest.MakeRun(g, 16, []index.Key{{0x80}})
	}
	s.change(c)
	s.reopen()
	must(t, check(s, s.model))
	files := s.Store.(*fileStore)
	var fences, bytes int
	for _, p := range files.current.disk.fileSets[entryTree].parts {
		fences, bytes = fences+len(p.fences), bytes+offheap.Size(p.starts)+offheap.Size(p.fences)
	}
	if fences < 10 || fences > 20 {
		t.Errorf("%d fences are in memory, and the one popular key needs about a dozen", fences)
	}
	if counted := files.memory.directories.Load(); counted != int64(bytes) {
		t.Errorf("the directories take %d bytes, and the cache counts %d", bytes, counted)
	}
}
