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
	cids   []cid.Cid // by Seq
	ads    map[cid.Cid][]byte
	chunks map[cid.Cid]chunk
}

func newChain(w *World, p *Provider) *chain {
	return &chain{world: w, provider: p, ads: map[cid.Cid][]byte{}, chunks: map[cid.Cid]chunk{}}
}

// cid returns the CID of advertisement seq, after building the chain that far.
func (c *chain) cid(seq int) cid.Cid {
	c.mu.RLock()
	cids := c.cids
	c.mu.RUnlock()
	if seq < len(cids) {
		return cids[seq]
	}
	c.building.Lock()
	defer c.building.Unlock()
	for len(c.cids) <= seq {
		c.build(c.provider.Chain[len(c.cids)])
	}
	return c.cids[seq]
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
		previous = c.cids[ad.Seq-1]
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
