package publisher

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// This file is the only way onto the chain. Whatever takes long, such as asking the index or reading far back,
// is done before a write, without the lock. The write then checks what has been added since.

// lockedReads is about how many advertisements a write may have to check under the lock.
const lockedReads = 256

// errOvertaken reports that a write was worked out from a chain that has since changed, in a way that matters to it.
var errOvertaken = errors.New("another change has come first")

// A write adds some advertisements, all or none.
type write struct {
	// sign makes them, under the lock.
	sign func(*extension) error
	// chunks are saved with them.
	chunks []block
	// see, if set, is first given each advertisement after basis, and may refuse. No other write then shares this one's turn.
	see   func(*fetch.Advertisement) error
	basis cid.Cid

	// taken is set by the writer, or by a caller that gives up, whichever comes first.
	taken atomic.Bool
	done  chan error
}

// An extension is a chain with some advertisements that are not saved yet.
type extension struct {
	underWay
	head cid.Cid
	ads  []block
}

// extend signs some drafts in order, and returns their CIDs.
func (c *chain) extend(e *extension, drafts []draft, addrs []string) (ids []cid.Cid, err error) {
	signed, err := c.signAll(drafts, addrs, e.head)
	for i, ad := range signed {
		e.follow(e.head, drafts[i].ContextID, drafts[i].target, drafts[i].IsRm)
		e.head, e.ads, ids = ad.id, append(e.ads, ad), append(ids, ad.id)
	}
	return ids, err
}

// A writeQueue lets the writes that come during a sync share the next. A goroutine drains it, and ends when it is empty.
type writeQueue struct {
	mu      sync.Mutex
	waiting []*write
}

// submit returns once w is saved or has failed. If ctx ends before w has the lock, w is given up.
func (c *chain) submit(ctx context.Context, w *write) (err error) {
	for behind := w.see != nil; behind; {
		if behind, err = c.showNews(ctx, w); err != nil {
			return err
		}
	}
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	w.done = make(chan error, 1)
	c.queue.mu.Lock()
	if c.queue.waiting = append(c.queue.waiting, w); len(c.queue.waiting) == 1 {
		go c.drain()
	}
	c.queue.mu.Unlock()
	select {
	case err := <-w.done:
		return err
	case <-ctx.Done():
	}
	if w.taken.Swap(true) {
		return <-w.done
	}
	return context.Cause(ctx)
}

// showNews brings w's basis to the head, and reports whether that was far.
func (c *chain) showNews(ctx context.Context, w *write) (far bool, _ error) {
	ads, err := c.after(ctx, w.basis, nil)
	for _, ad := range ads {
		if err := w.see(ad); err != nil {
			return false, err
		}
		w.basis = ad.CID
	}
	return len(ads) > lockedReads, err
}

func (c *chain) drain() {
	q := &c.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.waiting) > 0 {
		q.mu.Unlock()
		n := c.writeSome()
		q.mu.Lock()
		q.waiting = slices.Delete(q.waiting, 0, n)
	}
}

// writeSome deals with the first write in the queue, and as many more as can share its turn. It returns their number.
func (c *chain) writeSome() (n int) {
	outcomes := map[*write]error{}
	var e extension
	lock, err := c.lock(context.Background())
	defer func() {
		for w, own := range outcomes {
			w.done <- cmp.Or(own, err)
		}
	}()
	if err == nil {
		defer lock.Close()
		e, err = c.end()
	}
	c.queue.mu.Lock()
	waiting := c.queue.waiting
	c.queue.mu.Unlock()
	var chunks []block
	for ; n == 0 || n < len(waiting) && waiting[0].see == nil && waiting[n].see == nil && len(e.ads) < maxChanges; n++ {
		w := waiting[n]
		if w.taken.Swap(true) {
			continue
		}
		if outcomes[w] = err; err != nil {
			continue
		}
		if outcomes[w] = c.signWrite(w, &e); outcomes[w] == nil {
			chunks = append(chunks, w.chunks...)
		}
	}
	if len(e.ads) > 0 {
		err = c.save(&e, chunks)
	}
	return n
}

// end returns the chain as it is. The caller holds the lock.
func (c *chain) end() (extension, error) {
	now, _, err := c.tip()
	if err != nil {
		return extension{}, err
	}
	u, err := c.underWayAt(now)
	return extension{underWay: u, head: now.head}, err
}

// signWrite leaves e as it was if it fails.
func (c *chain) signWrite(w *write, e *extension) error {
	if w.see != nil {
		if _, err := c.showNews(context.Background(), w); err != nil {
			return err
		}
	}
	next := extension{e.clone(), e.head, e.ads}
	err := w.sign(&next)
	if err == nil {
		*e = next
	}
	return err
}

func (c *chain) save(e *extension, chunks []block) error {
	packed, err := c.advance(chunks, e.ads, len(e.replacements) == 0)
	if err == nil && (!packed || len(e.replacements) > 0) {
		c.saveCheckpoint(checkpoint{e.head, e.replacements})
	}
	return err
}
