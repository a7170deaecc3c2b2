package fetch

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/proto/batch"
)

// To peek is to fetch something before it is needed. A peek goes only to the address that is asked first for blocks, and
// changes no address's standing. Its failure says nothing about the publisher: whatever is needed is asked for again in the usual way.

// Batches are not asked for again for firstBatchPause after one has failed. That doubles with each failure in a row.
const (
	firstBatchPause   = time.Second
	longestBatchPause = 10 * time.Minute
)

// A batchOffer is whether an address is worth asking for batches.
type batchOffer struct {
	mu      sync.Mutex
	offered bool
	pause   time.Duration
	resume  time.Time
}

func (b *batchOffer) note(offered bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.offered = offered
}

func (b *batchOffer) stands() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.offered && !time.Now().Before(b.resume)
}

// judge notes how a request has ended, unless its caller has cancelled it.
func (b *batchOffer) judge(ctx context.Context, useful bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	switch now := time.Now(); {
	case useful:
		b.pause = 0
	case now.After(b.resume) && !errors.Is(ctx.Err(), context.Canceled):
		b.pause = min(max(2*b.pause, firstBatchPause), longestBatchPause)
		b.resume = now.Add(b.pause)
	}
}

// first returns the address that is asked first for blocks, or nil.
func (c *Client) first() *candidate {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lead != nil {
		return c.lead
	}
	return c.primary()
}

// Pace returns that of the address that is asked first for blocks.
func (c *Client) Pace() Pace { return cmp.Or(c.first(), &candidate{}).pacer.pace() }

// SendsAdBatches reports whether PeekBatch is worth calling.
func (c *Client) SendsAdBatches() bool {
	a := c.first()
	return a != nil && a.adBatches.stands()
}

// SendsEntryBatches reports whether PeekEntries is worth calling.
func (c *Client) SendsEntryBatches() bool {
	a := c.first()
	return a != nil && a.entryBatches.stands()
}

// peek gets the resource of a name from a, which may be nil.
func peek(ctx context.Context, a *candidate, name string, r request) (body, error) {
	if a == nil || !a.proven() {
		return body{}, fmt.Errorf("%w: no address has answered yet", ErrUnreachable)
	}
	to, err := a.route()
	if err != nil {
		return body{}, failure(ErrUnreachable, err)
	}
	r.client, r.url, r.toStranger = to.client, *a.base.Load()+"/"+name, a.client.isStranger(a)
	ctx, cancel := context.WithTimeout(ctx, a.client.network.timeout/2)
	defer cancel()
	return a.get(ctx, r)
}

// PeekHead returns the signed head.
func (c *Client) PeekHead(ctx context.Context) (cid.Cid, error) {
	body, err := peek(ctx, c.first(), "head", request{limit: maxHeadSize, effort: Once})
	if err != nil {
		return cid.Undef, err
	}
	id, _, err := c.verifyHead(body.data)
	return id, err
}

// PeekAdvertisement is Advertisement for one of up to 64 KiB. Call Use before using it.
func (c *Client) PeekAdvertisement(ctx context.Context, id cid.Cid, effort Effort) (*Advertisement, error) {
	if err := checkLink(id); err != nil {
		return nil, err
	}
	r := request{link: id, ad: id, schema: "Advertisement", limit: smallBody, effort: effort}
	block, err := c.orMirror(ctx, r, func(ctx context.Context) (body, error) { return peek(ctx, c.first(), id.String(), r) })
	if err != nil {
		return nil, err
	}
	return block.advertisement(ctx, id)
}

// Use takes note of what a peeked advertisement says about the publisher's addresses, as Advertisement does.
func (c *Client) Use(ad *Advertisement) { c.noteListing(ad) }

// PeekBatch returns advertisement from, and some of those before it: up to limit in all, and none from until on. Call Use before using each.
func (c *Client) PeekBatch(ctx context.Context, from, until cid.Cid, limit int) (ads []*Advertisement, err error) {
	a, asked := cmp.Or(c.first(), &candidate{}), batch.Request{From: from, Until: until, Limit: min(limit, batch.MaxAds)}
	defer func() { a.adBatches.judge(ctx, err == nil) }()
	answer, err := peek(ctx, a, batch.Name+"?"+asked.Query(), request{limit: batch.MaxSize})
	if err != nil {
		return nil, err
	}
	defer answer.release()
	next := from
	for i, data := range batch.Blocks(answer.data) {
		if i == asked.Limit || next == until || checkLink(next) != nil || checkBlock(next, data) != nil {
			break
		}
		ad, err := (&body{data: data, room: room{client: c}}).advertisement(ctx, next)
		if err != nil {
			break
		}
		ads, next = append(ads, ad), ad.Previous
	}
	if len(ads) == 0 {
		return nil, fmt.Errorf("%w: a batch does not start with %s", ErrCorrupt, from)
	}
	return ads, nil
}

// PeekEntries returns the first Piece under some of up to batch.MaxEntries roots, which are EntriesNames.
func (c *Client) PeekEntries(ctx context.Context, roots []cid.Cid) (pieces map[cid.Cid]Piece) {
	var asked batch.Request
	for _, root := range roots {
		if checkLink(root) == nil {
			asked.Entries = append(asked.Entries, root)
		}
	}
	if len(asked.Entries) == 0 {
		return nil
	}
	a := cmp.Or(c.first(), &candidate{})
	defer func() { a.entryBatches.judge(ctx, len(pieces) > 0) }()
	answer, err := peek(ctx, a, batch.Name+"?"+asked.Query(), request{limit: batch.MaxSize})
	if err != nil {
		return nil
	}
	defer answer.release()
	pieces = make(map[cid.Cid]Piece, len(asked.Entries))
	for i, data := range batch.Blocks(answer.data) {
		if i == len(asked.Entries) {
			break
		}
		root := asked.Entries[i]
		if checkBlock(root, data) != nil {
			continue
		}
		// The rare forms are left to an EntryReader.
		if chunk, scanned := scanChunk(root, bytes.Clone(data)); scanned && !isInline(cidOf(chunk.Next)) {
			pieces[root] = Piece{Hashes: wellFormed(chunk.Entries), Next: place{blocks: 1, chunk: cidOf(chunk.Next)}.chunkCursor()}
		}
	}
	return pieces
}
