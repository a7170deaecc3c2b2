package synth

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
)

const (
	// largestAd is the size of the largest advertisement. The smallest is a thousandth of it.
	largestAd = 1_000_000
	// The first whales providers supply half of the entries.
	whales = 2
	// crowdedHashes is how many hashes, from 0, are in a large share of all contexts.
	crowdedHashes = 32
	// With Config.Contexts, the contexts of full size hold one hash in fullSizeShare: so few that
	// a bucket's entries rarely share a record, and enough for minutes of repeats.
	fullSizeShare = 8
	// Only the newest changeable contexts are removed or revised, which keeps planning linear.
	changeable = 1 << 15
)

// A planner writes the standard scripts.
type planner struct {
	*World
	rng *rand.Rand
	// minted is how many distinct hashes there are, and entries how many entries.
	minted, entries, whaleEntries uint64
	turn                          int
	// largest bounds the size of the next contexts, and crowding is the share of them that hold hash 0.
	largest, crowding float64
	// live is the contexts that may be removed or shrink. Those of Base then pass to
	// repeated, where they keep their sizes, so that the stream is the same at any length.
	live, repeated []*Context
}

func (w *World) planStandard() {
	for n := range w.Config.Providers {
		w.addProvider("standard", n)
	}
	p := planner{World: w, rng: rand.New(rand.NewPCG(w.derive("plan"), 0))}
	var small []*Context
	if hashes, contexts := w.Config.Hashes, w.Config.Contexts; contexts == 0 {
		// Below 50 million hashes the sizes shrink with the world, which still gives every provider an advertisement.
		p.crowding = 0.25
		p.planBase(hashes, float64(hashes/50))
	} else {
		p.crowding = 0.005
		inSmall := hashes - hashes/fullSizeShare
		p.planBase(inSmall, largestFor(2*float64(inSmall)/float64(contexts)))
		small, p.live = p.live, nil
		p.planBase(hashes, float64(hashes/fullSizeShare))
	}
	if w.Config.Again {
		for _, c := range slices.Concat(small, p.live) {
			w.Again = append(w.Again, c.resend(p.rng.Uint64(), Range{}))
		}
	}
	p.repeated, p.live = p.live, nil
	for sent := uint64(0); sent < w.Config.Stream && len(p.repeated) > 0; {
		ads := p.repeat()
		w.Stream = append(w.Stream, ads...)
		sent += ads.Hashes()
	}
}

// planBase adds contexts of up to largest entries until there are that many hashes.
func (p *planner) planBase(hashes uint64, largest float64) {
	p.largest = min(max(largest, 8), largestAd)
	for p.minted < hashes {
		size := min(p.drawSize(), 2*(hashes-p.minted))
		p.Base = append(p.Base, p.fill(p.addContext(p.drawProvider(size)), nil, size, hashes))
		p.Base = append(p.Base, p.maybeChange(size, hashes)...)
	}
}

func smallestFor(largest float64) float64 { return max(largest/1000, 2) }

// largestFor returns the bound under which drawSize has the given mean.
func largestFor(mean float64) float64 {
	largest := 8 * mean
	for range 20 {
		smallest := smallestFor(largest)
		largest = max(smallest+mean*math.Log(largest/smallest), 8)
	}
	return largest
}

// drawSize is log-uniform.
func (p *planner) drawSize() uint64 {
	smallest := smallestFor(p.largest)
	return uint64(smallest * math.Pow(p.largest/smallest, p.rng.Float64()))
}

// drawProvider gives the whales large advertisements while they are short of their
// half, and the others the rest in turn.
func (p *planner) drawProvider(size uint64) *Provider {
	others := p.Config.Providers - whales
	if others <= 0 || 2*p.whaleEntries+size <= p.entries && float64(size) > p.largest/4 {
		p.whaleEntries += size
		return p.Providers[p.rng.IntN(min(whales, p.Config.Providers))]
	}
	p.turn++
	return p.Providers[whales+p.turn%others]
}

// mint returns up to n new hashes, below limit.
func (p *planner) mint(n, limit uint64) Range {
	first := p.minted
	p.minted = min(first+n, limit)
	return Range{Hash(first), Hash(p.minted)}
}

// fill starts a generation of c with kept and about size more hashes. It keeps two
// entries per hash by borrowing from the oldest quarter of the hashes, so that the
// others have one entry each. Hash i < crowdedHashes is in 1/(i+1) as many contexts as hash 0.
func (p *planner) fill(c *Context, kept Entries, size, limit uint64) *Ad {
	entries := kept
	if pool := p.minted / 4; pool > crowdedHashes && len(kept) == 0 {
		lacking := max(int64(2*p.minted+size)-int64(p.entries), 0) / 2
		n := min(uint64(lacking), size-1, pool-crowdedHashes)
		first := crowdedHashes + p.rng.Uint64N(pool-crowdedHashes-n+1)
		crowded := min(p.crowding/p.rng.Float64(), crowdedHashes)
		entries = entries.with(Range{0, Hash(crowded)}, Range{Hash(first), Hash(first + n)})
		size -= n
	}
	entries = entries.with(p.mint(size, limit))
	p.entries += entries.Len()
	p.live = append(p.live, c)
	return c.start(entries, p.rng.Uint64())
}

// repeat resends a context, and adds a ninth as many new entries, either mixed in
// with the repeats or as a context of their own.
func (p *planner) repeat() Script {
	c := p.repeated[p.rng.IntN(len(p.repeated))]
	repeats := c.last().Generation.Entries.Len()
	size := uint64(float64(repeats)/9 + p.rng.Float64())
	mixed := size < 2 || p.rng.IntN(2) == 0
	if p.Config.Contexts > 0 { // keep every advertisement within the range of sizes
		mixed = (mixed || float64(size) < smallestFor(p.largest)) && repeats+size <= largestAd
	}
	var ads Script
	if mixed {
		ads = Script{c.resend(p.rng.Uint64(), p.mint(size, math.MaxUint64))}
		p.entries += size
	} else {
		ads = Script{c.resend(p.rng.Uint64(), Range{})}
		ads = append(ads, p.fill(p.addContext(c.Provider), nil, size, math.MaxUint64))
	}
	return append(ads, p.maybeChange(size, math.MaxUint64)...)
}

// maybeChange, one time in ten, changes a context other than by adding to it.
func (p *planner) maybeChange(size, limit uint64) Script {
	if len(p.live) == 0 {
		return nil
	}
	i := max(len(p.live)-changeable, 0) + p.rng.IntN(min(len(p.live), changeable))
	c, kind := p.live[i], p.rng.IntN(100)
	if kind < 6 && len(p.repeated) > 0 {
		c = p.repeated[p.rng.IntN(len(p.repeated))]
	}
	old := c.last().Generation
	switch {
	case kind >= 10 || len(p.live) == 1:
		return nil
	case kind < 2:
		c.Provider.addAddresses()
		return Script{c.Provider.publish(Ad{})}
	case kind < 4:
		return Script{c.revise(Ad{Generation: old})}
	case kind < 5: // as index-provider changes metadata: with the old entries link
		return Script{c.revise(Ad{Generation: old, Entries: old.Entries, shuffle: old.shuffle})}
	}
	removal := c.remove()
	if kind < 6 { // back with the old entries link
		return Script{removal, c.start(old.Entries, old.shuffle)}
	}
	p.live = slices.Delete(p.live, i, i+1)
	p.entries -= old.Entries.Len()
	if c.Provider.Number < whales {
		p.whaleEntries -= min(p.whaleEntries, old.Entries.Len())
	}
	if kind < 8 {
		return Script{removal}
	}
	// Back with some of the old hashes. The others must stay gone.
	kept := old.Entries[len(old.Entries)-1]
	kept.First += (kept.End - kept.First) / 2
	return Script{removal, p.fill(c, Entries{kept}, size/2, limit)}
}

// addContext makes a context whose ID looks like a CID. Each provider's first ID is
// the same, since IDs need only be distinct within a provider.
func (w *World) addContext(p *Provider) *Context {
	c := &keep(&w.arena, Context{Provider: p, Number: len(p.Contexts)})[0]
	seed := w.derive("context")
	if c.Number > 0 {
		seed = w.derive(string(p.ID), uint64(c.Number))
	}
	c.ID = keep(&w.arena, appendNoise([]byte{0x01, 0x55, 0x12, 32}, seed, 4)...)
	p.Contexts = append(p.Contexts, c)
	return c
}

// publish appends a copy of ad to the chain, and returns that.
func (p *Provider) publish(ad Ad) *Ad {
	ad.Provider, ad.Seq, ad.addresses = p, len(p.Chain), len(p.Addresses)-1
	same := slices.Equal(ad.New, ad.Entries)
	if ad.Entries = keep(p.arena, ad.Entries...); same {
		ad.New = ad.Entries
	} else {
		ad.New = keep(p.arena, ad.New...)
	}
	ad.Metadata = keep(p.arena, ad.Metadata...)
	p.Chain = append(p.Chain, &keep(p.arena, ad)[0])
	return p.Chain[ad.Seq]
}

func (c *Context) last() *Ad { return c.Versions[len(c.Versions)-1] }

func (c *Context) addVersion(ad Ad) *Ad {
	ad.Context = c
	c.Versions = keep(c.Provider.arena, append(c.Versions, c.Provider.publish(ad))...)
	return c.last()
}

func (c *Context) start(entries Entries, shuffle uint64) *Ad {
	ad := c.revise(Ad{Entries: entries, New: entries, shuffle: shuffle})
	ad.Generation = ad
	return ad
}

// revise publishes ad with new metadata, whose last 8 bytes tell all versions of all contexts apart.
func (c *Context) revise(ad Ad) *Ad {
	id := []byte(c.Provider.ID)
	seed := mix(binary.LittleEndian.Uint64(id[len(id)-8:]) + uint64(len(c.Provider.Chain)))
	ad.Metadata = c.Provider.arena.world.newMetadata(seed)
	return c.addVersion(ad)
}

func (c *Context) extend(ad Ad) *Ad {
	ad.Context, ad.Metadata, ad.Generation = c, c.last().Metadata, c.last().Generation
	return c.Provider.publish(ad)
}

// resend advertises the hashes that started the generation again, with added among them.
func (c *Context) resend(shuffle uint64, added Range) *Ad {
	return c.extend(Ad{Entries: c.last().Generation.Entries.with(added), New: Entries{}.with(added), shuffle: shuffle})
}

func (c *Context) remove() *Ad {
	ad := c.addVersion(Ad{Generation: c.last().Generation})
	ad.Generation.Removal = ad
	return ad
}
