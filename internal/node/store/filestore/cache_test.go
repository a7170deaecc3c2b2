package filestore

import (
	"bytes"
	"errors"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/node/store/storetest"
)

// A coldStore has 200,000 entries in 5.8 MB, of which a bucket has about 24, and 2,000 records in 270 kB.
type coldStore struct {
	store.Store
	t      *testing.T
	random *rand.Rand
	buf    store.Buffer
	fetch  store.Fetch
}

const coldContexts, coldEach, coldBits = 2000, 100, 13

func newColdStore(t *testing.T, cache int64) *coldStore {
	s := storetest.Opener(sizes{Options: Options{CacheBytes: cache}, piece: 256 << 10, unsavedLimit: 8 << 20, filterWords: 64}.open).Open(t, vfs.NewMem())
	t.Cleanup(func() {
		must(t, s.Close())
		if a := s.Activity(); a.Directories+a.Files+a.Blocks != 0 {
			t.Errorf("a closed store still has memory: %+v", a)
		}
	})
	for g := range index.Generation(coldContexts) {
		must(t, s.Apply(uniform(g+1, coldEach)))
	}
	c := &coldStore{Store: s, t: t, random: rand.New(rand.NewPCG(1, 1))}
	c.settle()
	return c
}

// settle fills the cache twice, since memory that was evicted is free only for the next time.
func (c *coldStore) settle() {
	storetest.Settle(c.t, c)
	storetest.Settle(c.t, c)
}

// look makes lookups among so many buckets, and returns the disk reads for each. It checks the budget, and that no call waits for the disk.
func (c *coldStore) look(lookups, buckets int, records bool) float64 {
	v, before := c.View(), c.Activity()
	defer v.Release()
	keys := randomKeys(0, buckets)
	c.buf.Fetch = &c.fetch
	for range lookups {
		r := index.Bucket(keys[c.random.IntN(buckets)], coldBits)
		must(c.t, storetest.Fetching(v, &c.fetch, func() error {
			reads := c.Activity().Lookups.Reads
			_, err := v.Scan(r, store.Limit{Matches: 2048, Skipped: 2048}, &c.buf)
			if err == nil && records {
				_, err = v.ReadContexts(c.buf.Matches, func(*store.Match) bool { return true }, math.MaxInt, &c.buf)
			}
			if c.Activity().Lookups.Reads != reads {
				return errors.New("a call with a fetch read the disk")
			}
			return err
		}))
		c.fetch.Release()
	}
	after := c.Activity()
	if after.Files+after.Blocks > max(after.Budget-after.Directories, 0) {
		c.t.Fatalf("the cache is over its budget: %+v", after)
	}
	return float64(after.Lookups.Reads-before.Lookups.Reads) / float64(lookups)
}

func TestAStoreThatFitsIsNeverRead(t *testing.T) {
	c := newColdStore(t, 16<<20)
	if reads := c.look(500, 10_000, true); reads > 0 || c.Activity().Blocks > 0 || c.Activity().Hits < 500 {
		t.Errorf("a lookup took %.2f reads: %+v", reads, c.Activity())
	}
}

func TestALookupTakesOneReadBesideLightFiles(t *testing.T) {
	t.Parallel()
	for _, share := range []int64{7, 20} {
		c := newColdStore(t, 6<<20/share)
		for g := range index.Generation(16) { // 8% more
			must(t, errors.Join(c.Apply(uniform(coldContexts+1+g, 1000)), c.Flush()))
			for _, upkeep := range []func() (bool, error){func() (bool, error) { return c.Maintain(false) }, c.Cache, c.Cache} {
				for more := true; more; {
					var err error
					more, err = upkeep()
					must(t, err)
				}
			}
			if reads := c.look(200, 10_000, false); reads > 1.02 {
				t.Fatalf("with 1/%d cached, after %d flushes a lookup took %.2f reads: %+v", share, g+1, reads, c.Activity())
			}
		}
	}
}

func TestRecordsTakeMemoryOnlyIfLookupsReadThem(t *testing.T) {
	t.Parallel()
	c := newColdStore(t, 600<<10)
	c.look(1000, 10_000, false)
	c.settle()
	if a := c.Activity(); a.Files > 0 {
		t.Errorf("records that nobody reads are in memory: %+v", a)
	}
	if reads := c.look(16, 10_000, true); reads < 10 {
		t.Errorf("a lookup took %.2f reads, as if its records were in memory", reads)
	}
	c.settle()
	if reads := c.look(200, 10_000, true); reads > 1.02 {
		t.Errorf("a lookup took %.2f reads: %+v", reads, c.Activity())
	}
}

func TestColdRecordsAreReadTogether(t *testing.T) {
	c := newColdStore(t, 0)
	v, rounds := c.View(), 0
	defer v.Release()
	c.buf.Fetch = &c.fetch
	must(t, storetest.Fetching(v, &c.fetch, func() error {
		rounds++
		_, err := v.Scan(index.Bucket(index.Key{7}, coldBits-3), store.Limit{Matches: 2048, Skipped: 2048}, &c.buf)
		if err == nil {
			_, err = v.ReadContexts(c.buf.Matches, func(*store.Match) bool { return true }, math.MaxInt, &c.buf)
		}
		return err
	}))
	before := c.Activity().Background.Reads
	all, err := v.Contexts(0, coldContexts)
	if reads := c.Activity().Background.Reads - before; rounds != 3 || len(c.buf.Matches) < 2*fewPieces || len(all) != coldContexts || reads > 3 || err != nil {
		t.Errorf("%d matches took %d tries, and %d records %d reads, error %v", len(c.buf.Matches), rounds, len(all), reads, err)
	}
}

// A node that starts its copy over opens a new store, whose files have the same numbers.
func TestAStoreCachesNothingOfAnEarlierOne(t *testing.T) {
	stores := []*coldStore{newColdStore(t, 600<<10), newColdStore(t, 600<<10)}
	for _, c := range stores {
		if first, again := c.look(1, 1, false), c.look(1, 1, false); first == 0 {
			t.Fatal("a lookup was answered from another store's block")
		} else if again > 0 {
			t.Fatal("the block was not cached")
		}
	}
}

func TestUpkeepEvictsNothingHot(t *testing.T) {
	t.Parallel()
	c := newColdStore(t, 600<<10)
	c.look(1000, 100, false)
	v := c.View()
	defer v.Release()
	for range 3 {
		_, err := v.Export(index.Cursor{}, index.Slots-1, 8<<20)
		must(t, errors.Join(err, scrubRound(c.Store)))
		for g := range index.Generation(50) {
			_, err := v.Dedup(uniform(g+1, coldEach).Changes[0].Runs[0])
			must(t, err)
		}
	}
	if reads := c.look(500, 100, false); reads > 0 {
		t.Errorf("a hot lookup took %.2f reads", reads)
	}
}

func TestNewEntriesOfAnOldContextCostASample(t *testing.T) {
	c := newColdStore(t, 0)
	v, before := c.View(), c.Activity().Background.Reads
	defer v.Release()
	run, err := v.Dedup(storetest.MakeRun(5, 16, randomKeys(0, 10_000)))
	if reads := c.Activity().Background.Reads - before; err != nil || run.Len() != 10_000 || reads > dedupSample || c.Pressure() != (store.Pressure{}) {
		t.Errorf("%d entries are left after %d reads, with pressure %+v, error %v", run.Len(), reads, c.Pressure(), err)
	}
}

func TestAnOldViewKeepsEvictedRecords(t *testing.T) {
	c := newColdStore(t, 16<<20)
	v, s := c.View(), c.Store.(*fileStore)
	defer v.Release()
	u := adding(storetest.MakeRun(1, 16, nil))
	u.Changes[0].Contexts[0].Sealed = []byte("the record")
	must(t, errors.Join(c.Apply(u), c.Flush()))
	held := c.View()
	matches := []store.Match{{Generation: 1}}
	_, err := held.ReadContexts(matches, func(*store.Match) bool { return true }, math.MaxInt, &c.buf)
	must(t, err)
	s.memory.budget = 0
	c.settle()
	if string(matches[0].Context) != "the record" {
		t.Errorf("the record has become %q", matches[0].Context)
	}
	held.Release()
}

// An eighth of the slots get half of the lookups, and they fit. No lookup's read is ever made, so none brings a block in.
func TestTheSlotsThatAreAskedForAreCachedAhead(t *testing.T) {
	t.Parallel()
	c := newColdStore(t, 1300<<10)
	c.buf.Fetch = &c.fetch
	ask := func(lookups, buckets int) (misses int) {
		v := c.View()
		defer v.Release()
		for range lookups {
			n := c.random.IntN(buckets)
			if _, err := v.Scan(index.Bucket(index.Key{byte(n >> 5), byte(n << 3)}, coldBits), store.Limit{Matches: 2048, Skipped: 2048}, &c.buf); err != nil {
				misses++
			}
			c.fetch.Release()
		}
		return misses
	}
	ask(1000, 1<<coldBits)
	c.settle() // in which the records give way to blocks
	before := ask(20_000, 1<<coldBits/8) + ask(30_000, 1<<coldBits)
	c.settle()
	if after := ask(1000, 1<<coldBits/8); before < 50_000 || after > 30 {
		t.Errorf("%d of 50,000 lookups missed, and then %d of 1,000: %+v", before, after, c.Activity())
	}
}

func TestRepeatsLeaveTheDiskToLookups(t *testing.T) {
	c := newColdStore(t, 0)
	c.look(2*fewReads, 10_000, false)
	must(t, c.Apply(store.Update{}))
	v, before := c.View(), c.Activity().Background.Reads
	defer v.Release()
	for g := range index.Generation(1000) {
		_, err := v.Dedup(uniform(g+1, coldEach).Changes[0].Runs[0])
		must(t, err)
	}
	if reads := c.Activity().Background.Reads - before; reads > 2000 || !c.Pressure().Merge {
		t.Errorf("100,000 repeats in 1,000 runs took %d reads, and left pressure %+v", reads, c.Pressure())
	}
}

// A fetch serves one lookup after another. Reads that one left behind would be made for the next, after their files may have closed.
func TestACallThatGivesUpLeavesNoReadsBehind(t *testing.T) {
	c := newColdStore(t, 0)
	bucket := index.Bucket(randomKeys(0, 1)[0], coldBits)
	crowd := randomKeys(1, 5000)
	for i := range 1000 { // the rest make it a light file, which is looked at last
		copy(crowd[i][:], bucket.First[:2])
	}
	must(t, errors.Join(c.Apply(adding(storetest.MakeRun(coldContexts+1, 16, crowd))), c.Flush()))
	v := c.View()
	defer v.Release()

	c.buf.Fetch = &c.fetch
	if more, err := v.Scan(bucket, store.Limit{Matches: 400, AllOrNothing: true}, &c.buf); !more || err != nil {
		t.Fatalf("more is %v: %v", more, err)
	}
	if reads, _ := c.fetch.Lacks(); reads > 0 {
		t.Errorf("a scan that found too much left %d reads", reads)
	}
	c.fetch.Release()
	matches := []store.Match{{Generation: 1}, {Generation: 1000}}
	v.Describe(matches, nil)
	limit := int(matches[0].ContextSize)
	if size, err := v.ReadContexts(matches, func(*store.Match) bool { return true }, limit, &c.buf); size <= limit || err != nil {
		t.Fatalf("%d bytes: %v", size, err)
	}
	if reads, _ := c.fetch.Lacks(); reads > 0 {
		t.Errorf("records that came to too much left %d reads", reads)
	}
}

func TestOnlyAScrubCopiesResidentRecords(t *testing.T) {
	v := newColdStore(t, 16<<20).Store.(*fileStore).view()
	defer v.Release()
	place := slices.IndexFunc(v.disk.records, func(p recordPart) bool { return p.recordFile != nil })
	p := &v.disk.records[place]
	for purpose, wantCopy := range map[purpose]bool{forUpkeep: false, forScrub: true} {
		list, body, err := p.readAll(uint16(place), purpose)
		must(t, err)
		if copied := &body[0] != &p.inMemory()[0]; copied != wantCopy || len(list) == 0 {
			t.Errorf("for purpose %d, %d records were read; copied: %v", purpose, len(list), copied)
		}
	}
}

func TestTheSmallestBucketsAreCachedAhead(t *testing.T) {
	t.Parallel()
	const buckets = 1 << coldBits / 2
	c := newColdStore(t, 1300<<10)
	misses := func(n int) bool {
		v := c.View()
		defer v.Release()
		defer c.fetch.Release()
		_, err := v.Scan(index.Bucket(index.Key{byte(n >> 5), byte(n << 3)}, coldBits), store.Limit{Matches: 2048, Skipped: 2048}, &c.buf)
		return err != nil
	}
	c.buf.Fetch = &c.fetch
	for _, lookups := range []int{1000, 20_000} { // after the first, the records give way to blocks
		for n := range lookups {
			misses(n % buckets)
		}
		c.settle()
	}
	hits, entries := 0, 0
	for n := range buckets {
		if !misses(n) {
			hits, entries = hits+1, entries+len(c.buf.Matches)
		}
	}
	if mean := float64(coldContexts*coldEach) / (1 << coldBits); hits < buckets/3 || float64(entries)/float64(hits) > 0.9*mean {
		t.Errorf("%d of %d buckets are cached, with %d entries, and the mean bucket has %.1f", hits, buckets, entries, mean)
	}
}

// Records that did not count as read would be evicted.
func TestRecordsThatScansLendAreRightAndCountAsRead(t *testing.T) {
	t.Parallel()
	c := newColdStore(t, 1300<<10)
	v, lending, lent := c.View().(*view), store.Buffer{WantsContexts: true}, int64(0)
	defer v.Release()
	for n := range 256 {
		_, err := v.Scan(index.Bucket(index.Key{byte(n)}, coldBits), store.Limit{Matches: 2048, Skipped: 2048}, &lending)
		must(t, err)
		for _, m := range lending.Matches {
			want, err := v.ContextsOf([]index.Generation{m.Generation})
			if must(t, err); !bytes.Equal(m.Context, want[0].Sealed) {
				t.Fatalf("a scan lent %x, and the record is %x", m.Context, want[0].Sealed)
			}
			lent++
		}
	}
	var counted int64
	for _, p := range v.disk.records {
		if p.recordFile != nil {
			counted += p.reads.Load()
		}
	}
	if counted < lent/sampleEvery/2 {
		t.Errorf("%d of %d records were counted", counted, lent)
	}
}

// A read that waits for the disk starts again, and reuses the memory of the records that it has set so far.
func TestARecordThatWasReadIsNotTakenForLent(t *testing.T) {
	t.Parallel()
	c := newColdStore(t, 600<<10)
	c.look(1000, 10_000, false)
	c.settle() // which evicts the records
	v, buf := c.View(), store.Buffer{WantsContexts: true}
	defer v.Release()
	for n := range 256 {
		_, err := v.Scan(index.Bucket(index.Key{byte(n)}, coldBits), store.Limit{Matches: 2048, Skipped: 2048}, &buf)
		must(t, err)
		_, err = v.ReadContexts(buf.Matches, func(m *store.Match) bool { return !m.Lent }, math.MaxInt, &buf)
		must(t, err)
		for _, m := range buf.Matches {
			want, err := v.ContextsOf([]index.Generation{m.Generation})
			if must(t, err); m.Lent || !bytes.Equal(m.Context, want[0].Sealed) {
				t.Fatalf("%+v has another record than %x", m, want[0].Sealed)
			}
		}
	}
}
