package blockcache

import (
	"bytes"
	"math/rand/v2"
	"sync"
	"testing"
)

func content(file, offset uint32, size int) []byte {
	b := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(file), byte(offset), byte(offset >> 8), byte(offset >> 16), byte(offset >> 24)}).Read(b)
	return b
}

func sized(size int64) *Cache {
	c := New(size)
	for c.Grow(size) {
	}
	return c
}

// ask reads a piece through the cache, and reports whether that had it.
func ask(t *testing.T, c *Cache, file, piece uint32, size int) (hit bool) {
	offset := piece * 5 * maxBlock
	want, got := content(file, offset, size), make([]byte, size)
	if found := c.Get(got, file, offset); found != Held {
		if found == Wanted {
			c.Put(want, file, offset)
		}
		return false
	}
	if !bytes.Equal(got, want) {
		t.Errorf("piece %d of file %d, of %d bytes, came back wrong", piece, file, size)
	}
	return true
}

// hits asks for n pieces of a kilobyte from the first on, and counts those that the cache had.
func hits(t *testing.T, c *Cache, file, first, n uint32) (hits uint32) {
	for piece := range n {
		if ask(t, c, file, first+piece, 1000) {
			hits++
		}
	}
	return hits
}

func TestPiecesComeBackRightWhileTheSizeChanges(t *testing.T) {
	c := sized(1 << 20)
	var readers sync.WaitGroup
	for seed := range uint64(3) {
		readers.Go(func() {
			random, found := rand.New(rand.NewPCG(seed, 0)), 0
			for range 5000 {
				if ask(t, c, 1+random.Uint32N(2), random.Uint32N(60), []int{1, 160, 900, maxBlock, 3*maxBlock + 1}[random.IntN(5)]) {
					found++
				}
			}
			if found == 0 {
				t.Error("nothing was cached")
			}
		})
	}
	for i := range int64(200) {
		c.Shrink(i % 64 * setBytes)
		c.Grow(1 << 20)
	}
	readers.Wait()
	if c.Size() != 1<<20 {
		t.Errorf("the cache has %d bytes", c.Size())
	}
}

func TestWhatIsReadOnceEvictsLittleThatIsHot(t *testing.T) {
	c := sized(2 << 20)
	for range 6 {
		hits(t, c, 1, 0, 1000)
	}
	hits(t, c, 1, 1000, 10_000)
	if kept := hits(t, c, 1, 0, 1000); kept < 950 {
		t.Errorf("%d of 1,000 hot pieces outlasted a scan of five times the cache", kept)
	}
}

func TestWhatIsReadOnceLeavesTheSeedsAlone(t *testing.T) {
	c := sized(2 << 20)
	for piece := range uint32(1000) {
		c.Seed(content(1, piece*5*maxBlock, 1000), 1, piece*5*maxBlock)
	}
	hits(t, c, 1, 1000, 4000)
	if kept := hits(t, c, 1, 0, 1000); kept < 950 {
		t.Errorf("%d of 1,000 seeds outlasted a scan of twice the cache", kept)
	}
}

func TestANewHotSetTakesOver(t *testing.T) {
	for name, test := range map[string]struct {
		forget bool
		rounds int
	}{"from a deleted file": {true, 3}, "from a live one": {false, 150}} {
		c := sized(256 << 10)
		for range 20 {
			hits(t, c, 1, 0, 400)
		}
		if test.forget {
			c.Forget(1)
		}
		for round := range test.rounds {
			hits(t, c, 2, 0, 150)
			hits(t, c, 3, uint32(100*round), 100)
		}
		if found := hits(t, c, 2, 0, 150); found < 130 {
			t.Errorf("%s: %d of 150 pieces are cached", name, found)
		}
	}
}

func TestASmallChangeOfSizeKeepsMostBlocks(t *testing.T) {
	for _, sets := range []int64{130, 200} { // the first passes a power of two
		c := sized(sets * setBytes)
		hits(t, c, 1, 0, 1000)
		c.Shrink((sets - 10) * setBytes)
		if kept := hits(t, c, 1, 0, 1000); kept < 880 {
			t.Errorf("%d of 1,000 pieces outlasted the loss of 10 of %d sets", kept, sets)
		}
	}
}

// Every store numbers its files from 1.
func TestANewCacheHasNoBlockOfAnEarlierOne(t *testing.T) {
	const size = 8 << 20
	earlier, later, block := New(size), New(size), make([]byte, 512)
	earlier.Grow(size)
	later.Grow(size)
	if earlier.Put(block, 1, 0); earlier.Get(block, 1, 0) != Held {
		t.Fatal("an empty cache did not keep a block")
	}
	if later.Get(block, 1, 0) == Held {
		t.Error("a cache has another store's block")
	}
}

func TestSmallPiecesDisplaceLargeOnesUnlessThoseAreHot(t *testing.T) {
	c, small := sized(256<<10), 0
	for piece := range uint32(200) {
		c.Seed(content(1, piece*5*maxBlock, 2000), 1, piece*5*maxBlock)
	}
	for round := range 2 {
		for piece := range uint32(400) {
			if ask(t, c, 2, piece, 500) && round == 1 {
				small++
			}
		}
	}
	for range 40 {
		ask(t, c, 3, 0, 3*maxBlock)
	}
	if hot := ask(t, c, 3, 0, 3*maxBlock); small < 340 || !hot {
		t.Errorf("%d of 400 small pieces are cached, and of the hot one that is %v", small, hot)
	}
}
