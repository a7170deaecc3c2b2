package synth

import (
	"context"
	"iter"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ipfs/go-cid"
)

// buffers holds room for one encoded chunk each.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

// A chain is the blocks of one provider, as far as they have been built. It keeps
// advertisements whole, since signing is slow, and chunks only as recipes.
type chain struct {
	world    *World
	provider *Provider

	// adsServed and chunksServed count the blocks that withBlock has lent.
	adsServed, chunksServed atomic.Int64

	building sync.Mutex // held throughout build

	mu     sync.RWMutex
	first  int // the Seq of cids[0]
	cids   []cid.Cid
	ads    map[cid.Cid]builtAd
	chunks map[cid.Cid]chunk
}

type builtAd struct {
	block    []byte
	previous cid.Cid
}

func newChain(w *World, p *Provider) *chain {
	return &chain{world: w, provider: p, ads: map[cid.Cid]builtAd{}, chunks: map[cid.Cid]chunk{}}
}

// startAt forgets all blocks, and goes on from advertisement seq, which has that CID.
// An index that has applied it never asks for them.
func (c *chain) startAt(seq int, id cid.Cid) {
	c.building.Lock()
	defer c.building.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.first, c.cids, c.ads, c.chunks = seq, []cid.Cid{id}, map[cid.Cid]builtAd{}, map[cid.Cid]chunk{}
}

// forgetBefore frees the blocks before advertisement seq, once they are half of all that are kept.
func (c *chain) forgetBefore(seq int) {
	c.building.Lock()
	defer c.building.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	if n := seq - c.first; n > len(c.cids)/2 {
		for _, id := range c.cids[:n] {
			delete(c.ads, id)
		}
		maps.DeleteFunc(c.chunks, func(_ cid.Cid, recipe chunk) bool { return recipe.ad.Seq < seq })
		c.first, c.cids = seq, slices.Clone(c.cids[n:])
	}
}

// kept returns the places of the advertisements whose CIDs are at hand: from first up to, but not including, end.
func (c *chain) kept() (first, end int) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.first, c.first + len(c.cids)
}

// cid returns the CID of advertisement seq, after building the chain that far.
func (c *chain) cid(seq int) cid.Cid {
	c.mu.RLock()
	cids, i := c.cids, seq-c.first
	c.mu.RUnlock()
	if i < len(cids) {
		return cids[i]
	}
	c.building.Lock()
	defer c.building.Unlock()
	for c.first+len(c.cids) <= seq {
		c.build(c.provider.Ad(c.first + len(c.cids)))
	}
	return c.cids[seq-c.first]
}

func (c *chain) build(ad *Ad) {
	var previous, entries cid.Cid
	for index := ad.chunks(); index > 0; index-- {
		recipe := chunk{ad, index - 1, entries}
		c.withChunk(recipe, func(block []byte) { entries = c.provider.cidOf(block) })
		c.mu.Lock()
		c.chunks[entries] = recipe
		c.mu.Unlock()
	}
	if ad.Seq > 0 {
		previous = c.cids[len(c.cids)-1]
	}
	block := ad.encode(previous, entries)
	id := c.provider.cidOf(block)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ads[id] = builtAd{block, previous}
	c.cids = append(c.cids, id)
}

func (c *chain) withChunk(recipe chunk, use func(block []byte)) {
	buffer := buffers.Get().(*[]byte)
	defer buffers.Put(buffer)
	*buffer = c.world.appendChunk((*buffer)[:0], recipe)
	use(*buffer)
}

// withBlock lends use the block with that CID, and reports whether there is one.
func (c *chain) withBlock(id cid.Cid, use func(block []byte)) bool {
	c.mu.RLock()
	ad, isAd := c.ads[id]
	recipe, isChunk := c.chunks[id]
	c.mu.RUnlock()
	if isAd {
		c.adsServed.Add(1)
		use(ad.block)
	} else if isChunk {
		c.chunksServed.Add(1)
		c.withChunk(recipe, use)
	}
	return isAd || isChunk
}

// Advertisements implements ipnibatch.Source.
func (c *chain) Advertisements(_ context.Context, newest cid.Cid) iter.Seq2[cid.Cid, []byte] {
	return func(yield func(cid.Cid, []byte) bool) {
		for id := newest; ; {
			c.mu.RLock()
			ad, found := c.ads[id]
			c.mu.RUnlock()
			if !found {
				return
			}
			if c.adsServed.Add(1); !yield(id, ad.block) {
				return
			}
			id = ad.previous
		}
	}
}

// Entries implements ipnibatch.Source.
func (c *chain) Entries(_ context.Context, id cid.Cid) (block []byte) {
	c.withBlock(id, func(lent []byte) { block = slices.Clone(lent) })
	return block
}
