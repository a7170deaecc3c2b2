package synth

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/ipld/go-ipld-prime"
	cidlink "github.com/ipld/go-ipld-prime/linking/cid"
	"github.com/ipld/go-ipld-prime/multicodec"
	"github.com/ipni/go-libipni/ingest/schema"
	"github.com/ipni/go-libipni/metadata"

	"github.com/hushdex/hushdex/internal/seal"
)

func near(t *testing.T, what string, got, want, slack float64) {
	t.Helper()
	t.Logf("%s: %.3f", what, got)
	if math.Abs(got-want) > slack {
		t.Errorf("%s is %.3f, want %g ± %g", what, got, want, slack)
	}
}

func TestStandardShape(t *testing.T) {
	for _, hashes := range []uint64{100_000, 50_000_000, 2_000_000_000} {
		w := New(Config{Seed: 1, Hashes: hashes, Stream: hashes})
		g := NewProgress(w)
		var byWhales, end uint64
		var removals, returns, revisions, moves, crowd int
		publishing := map[*Provider]bool{}
		for _, ad := range w.Base {
			g.RaiseCeiling(ad.Provider, ad.Done())
			publishing[ad.Provider] = true
			if ad.Provider.Number < whales {
				byWhales += ad.Entries.Len()
			}
			for _, r := range ad.Entries {
				end = max(end, uint64(r.End))
				if r.First == 0 {
					crowd++
				}
			}
			switch {
			case ad.Context == nil:
				moves++
			case ad.Removes():
				removals++
			case ad.Generation != ad:
				revisions++
			case ad.Context.Versions[0] != ad:
				returns++
			}
		}
		t.Logf("%d hashes: %d advertisements, %d contexts for hash 0", hashes, len(w.Base), crowd)
		if end != hashes || len(publishing) != StandardProviders || min(removals, returns, revisions, moves) == 0 {
			t.Errorf("%d hashes from %d providers; %d removals, %d returns, %d revisions, %d moves", end, len(publishing), removals, returns, revisions, moves)
		}
		if hashes == 2_000_000_000 && crowd < 2000 {
			t.Errorf("the most crowded hash has %d entries, want thousands", crowd)
		}
		near(t, "entries per hash", float64(g.Entries())/float64(hashes), 2, 0.05)
		near(t, "the whales' share", float64(byWhales)/float64(w.Base.Hashes()), 0.5, 0.05)
		var added uint64
		for _, ad := range w.Stream {
			added += ad.New.Len()
		}
		near(t, "the stream's share of repeats", 1-float64(added)/float64(w.Stream.Hashes()), 0.9, 0.03)
	}
}

func TestManyContextsKeepTheStreamAtFullSize(t *testing.T) {
	const hashes, contexts = 1 << 26, 100_000
	w := New(Config{Seed: 1, Hashes: hashes, Contexts: contexts, Stream: 500_000_000})
	g := NewProgress(w)
	var byWhales, crowd float64
	for _, ad := range w.Base {
		g.RaiseCeiling(ad.Provider, ad.Done())
		if ad.Provider.Number < whales {
			byWhales += float64(ad.Entries.Len())
		}
		if len(ad.New) > 0 && ad.New[0].First == 0 {
			crowd++
		}
	}
	near(t, "live contexts over those asked for", float64(g.Contexts())/contexts, 1.02, 0.02)
	near(t, "entries per hash", float64(g.Entries())/hashes, 2, 0.05)
	near(t, "the whales' share", byWhales/float64(w.Base.Hashes()), 0.5, 0.05)
	near(t, "the share of contexts with hash 0", crowd/contexts, 0.005, 0.001)
	var added, large float64
	for _, ad := range w.Stream {
		added += float64(ad.New.Len())
		n := ad.Entries.Len()
		if n > largestAd || n > 0 && n < largestAd/1000 && ad.Context.Versions[0] == ad {
			t.Fatalf("the stream has an advertisement of %d hashes", n)
		}
		if n > largestAd/2 {
			large += float64(n)
		}
	}
	near(t, "the stream's share of repeats", 1-added/float64(w.Stream.Hashes()), 0.9, 0.03)
	near(t, "its share in advertisements of over half a million", large/float64(w.Stream.Hashes()), 0.5, 0.25)
}

func TestALongStreamKeepsItsSizes(t *testing.T) {
	stream := New(Config{Seed: 2, Hashes: 1_000_000, Stream: 300_000_000}).Stream
	const n = 5000
	near(t, "the last sizes over the first", float64(stream[len(stream)-n:].Hashes())/float64(stream[:n].Hashes()), 1, 0.2)
}

func TestLongerScriptsKeepTheChains(t *testing.T) {
	short := New(Config{Seed: 7, Hashes: 2000, Providers: 4, Stream: 500})
	long := New(Config{Seed: 7, Hashes: 2000, Providers: 4, Stream: 5000, Replay: 3})
	for i, p := range short.Providers {
		if last := len(p.Chain) - 1; newChain(short, p).cid(last) != newChain(long, long.Providers[i]).cid(last) {
			t.Errorf("provider %d has another chain", i)
		}
	}
	if other := New(Config{Seed: 8, Hashes: 2000, Providers: 4}); other.Providers[0].ID == short.Providers[0].ID || bytes.Equal(other.Multihash(0), short.Multihash(0)) {
		t.Error("another seed shares a provider or a hash")
	}
}

// readChunks decodes entries with go-libipni, and requires that its encoder gives the same bytes.
func readChunks(t *testing.T, c *chain, link ipld.Link) (hashes []string) {
	t.Helper()
	for link != nil && link != schema.NoEntries {
		id := link.(cidlink.Link).Cid
		found := c.withBlock(id, func(block []byte) {
			chunk := must(schema.BytesToEntryChunk(id, block))
			theirs := must(ipld.Encode(must(chunk.ToNode()), must(multicodec.LookupEncoder(id.Type()))))
			if !bytes.Equal(block, theirs) || must(id.Prefix().Sum(block)) != id {
				t.Fatalf("chunk %s is not canonical, or not what its CID names", id)
			}
			for _, h := range chunk.Entries {
				hashes = append(hashes, string(h))
			}
			link = chunk.Next
		})
		if !found {
			t.Fatalf("chunk %s is not served", id)
		}
	}
	return hashes
}

func TestBlocksAreWhatGoLibipniReads(t *testing.T) {
	w := New(Config{Seed: 2, Hashes: 3000, Providers: 4, Again: true, Stream: 2000})
	for _, p := range w.Providers[:2] { // one of each codec
		for _, size := range []Hash{23, 24, 255, 256, chunkSize, 2*chunkSize + 1} {
			w.addContext(p).start(Entries{{5, 6}, {100, 99 + size}}, uint64(size))
		}
	}
	for _, p := range w.Providers {
		c, previous := newChain(w, p), cid.Undef
		for _, want := range p.Chain {
			id := c.cid(want.Seq)
			ad := must(schema.BytesToAdvertisement(id, c.ads[id].block))
			if must(ad.VerifySignature()) != p.ID || ad.Validate() != nil || ad.PreviousCid() != previous || ad.IsRm != want.Removes() {
				t.Fatalf("advertisement %d of provider %d is wrong: %+v", want.Seq, p.Number, ad)
			}
			if parsed := metadata.Default.New(); want.Metadata != nil && (parsed.UnmarshalBinary(ad.Metadata) != nil || len(ad.ContextID) != 36) {
				t.Fatalf("bad metadata %x or context ID %x", ad.Metadata, ad.ContextID)
			}
			var hashes []string
			for i := range want.Entries.Len() {
				hashes = append(hashes, string(w.Multihash(want.Entries.At(i))))
			}
			got := readChunks(t, c, ad.Entries)
			slices.Sort(got)
			slices.Sort(hashes)
			if !slices.Equal(got, slices.Compact(hashes)) {
				t.Fatalf("advertisement %d of provider %d has other hashes than planned", want.Seq, p.Number)
			}
			previous = id
		}
	}
}

func TestRepeatsComeInNewChunks(t *testing.T) {
	w := New(Config{Seed: 3, Hashes: 50_000_000, Again: true})
	for _, ad := range w.Again[:20] {
		if bytes.Equal(w.appendChunk(nil, chunk{ad: ad}), w.appendChunk(nil, chunk{ad: ad.Generation})) {
			t.Fatal("a repeat has the chunk of the original")
		}
	}
}

func TestMix(t *testing.T) {
	const hashes, draws = 100_000, 1_000_000
	g := NewProgress(New(Config{Seed: 4, Hashes: hashes}))
	hottest := map[Hash]bool{}
	for _, elapsed := range []time.Duration{0, time.Minute} {
		m, counts, present := NewMix(g, 0, MixOptions{}), make([]int, hashes), 0
		for range draws {
			if h := m.Next(elapsed); h < Absent {
				counts[h]++
				present++
			}
		}
		hottest[Hash(slices.Index(counts, slices.Max(counts)))] = true
		slices.Sort(counts)
		hot := 0
		for _, n := range counts[hashes-hashes/100:] {
			hot += n
		}
		near(t, "the share that is present", float64(present)/draws, 0.5, 0.01)
		near(t, "the share of the hottest 1%", float64(hot)/float64(present), 0.4, 0.01)
	}
	if len(hottest) != 2 {
		t.Error("the hottest hash did not move")
	}
}

func BenchmarkChunk(b *testing.B) {
	w := New(Config{Providers: 2})
	for i, name := range []string{"json", "cbor"} {
		ad := w.addContext(w.Providers[i]).start(Entries{{0, largestAd}}, 1)
		b.Run(name, func(b *testing.B) {
			var block []byte
			for b.Loop() {
				block = w.appendChunk(block[:0], chunk{ad: ad})
				ad.Provider.cidOf(block)
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*chunkSize), "ns/hash")
		})
	}
}

func TestDeepHashesShareABucket(t *testing.T) {
	w := New(Config{Hashes: 1 << 16, Deep: 2})
	prefix := func(h Hash) uint16 {
		key := seal.ContentHash(w.Multihash(h)).Second().Key()
		return binary.BigEndian.Uint16(key[:]) >> (16 - 13)
	}
	seen := map[Hash]bool{w.BesideDeep: true}
	for _, r := range w.Deep[0].Entries {
		if seen[r.First] = true; prefix(r.First) != prefix(w.BesideDeep) {
			t.Errorf("hash %d is in another bucket", r.First)
		}
	}
	if len(seen) != deepKeys+1 || len(w.Deep) != 2*deepProviders || len(w.DeepRemoval) != len(w.Deep) {
		t.Errorf("%d hashes, %d contexts and %d removals", len(seen), len(w.Deep), len(w.DeepRemoval))
	}
}

func TestAnEvenHotSetHasNoHead(t *testing.T) {
	progress := NewProgress(New(Config{Hashes: 100_000}))
	for even, want := range map[bool][2]int{false: {1500, 2500}, true: {20, 60}} {
		mix, counts, most := NewMix(progress, 1, MixOptions{Even: even}), map[Hash]int{}, 0
		for range 100_000 {
			h := mix.Next(0)
			counts[h]++
			most = max(most, counts[h])
		}
		if most < want[0] || most > want[1] {
			t.Errorf("even %v: the hottest hash drew %d lookups, want %d to %d", even, most, want[0], want[1])
		}
	}
}
