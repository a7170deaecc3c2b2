package synth

import (
	"sync"

	"github.com/ipfs/go-cid"
)

// buffers holds room for one encoded chunk each.
var buffers = sync.Pool{New: func() any { return new([]byte) }}

// A chain is the blocks of one provider, as far as they have been built. It keeps
// advertisements whole, since signing is slow, and chunks only as recipes.
type chain struct {
	world    *World
	provider *Provider

	building sync.Mutex // held throughout build

	mu     sync.RWMutex
	first  int // the Seq of cids[0]
	cids   []cid.Cid
	ads    map[cid.Cid][]byte
	chunks map[cid.Cid]chunk
}

func newChain(w *World, p *Provider) *chain {
	return &chain{world: w, provider: p, ads: map[cid.Cid][]byte{}, chunks: map[cid.Cid]chunk{}}
}

// startAt forgets all blocks, and goes on from advertisement seq, which has that CID.
// An index that has applied it never asks for them.
func (c *chain) startAt(seq int, id cid.Cid) {
	c.building.Lock()
	defer c.building.Unlock()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.first, c.cids, c.ads, c.chunks = seq, []cid.Cid{id}, map[cid.Cid][]byte{}, map[cid.Cid]chunk{}
}

// unforgotten returns the advertisements up to last that cid may be asked for.
func (c *chain) unforgotten(last *Ad) Script {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.provider.Chain[min(c.first, last.Seq+1) : last.Seq+1]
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
		c.build(c.provider.Chain[c.first+len(c.cids)])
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
	c.ads[id] = block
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
		use(ad)
	} else if isChunk {
		c.withChunk(recipe, use)
	}
	return isAd || isChunk
}
