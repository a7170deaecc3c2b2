package publisher

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/ipfs/go-cid"
)

// maxChanges bounds those of one call, and about how many share one write.
const maxChanges = 10_000

// A request is one call of Append, once its hashes have been read.
type request struct {
	ctx      context.Context
	changes  []Change
	receipts []Receipt
	// temporaries are the temporary contexts that the index is known to hold.
	temporaries []Context
	// chunks are still to be saved.
	chunks []block

	err error
	// turn gets true when the request is first in the queue, and false when another caller has written it.
	turn chan bool
}

func (r *request) readsChain() bool { return r.changes[0].readsChain() }

// A writeQueue lets the requests that come during a write share the next. The caller of the first one writes for all.
type writeQueue struct {
	mu      sync.Mutex
	waiting []*request
}

// run returns once r is written or has failed. Write takes all that wait, and returns how many of the first it has dealt with.
func (q *writeQueue) run(r *request, write func([]*request) int) {
	r.turn = make(chan bool, 1)
	q.mu.Lock()
	if q.waiting = append(q.waiting, r); len(q.waiting) == 1 {
		r.turn <- true
	}
	q.mu.Unlock()
	if !<-r.turn {
		return
	}
	q.mu.Lock()
	batch := q.waiting
	q.mu.Unlock()
	batch = batch[:write(batch)]

	q.mu.Lock()
	defer q.mu.Unlock()
	for _, written := range batch[1:] {
		written.turn <- false
	}
	if q.waiting = slices.Delete(q.waiting, 0, len(batch)); len(q.waiting) > 0 {
		q.waiting[0].turn <- true
	}
}

// Append adds the advertisements of at least one change. If it fails, the chain is as it was.
func (c *chain) Append(ctx context.Context, temporaries []Context, changes ...Change) ([]Receipt, error) {
	if len(changes) > maxChanges {
		return nil, fmt.Errorf("one call may publish %d changes, and this one has %d", maxChanges, len(changes))
	}
	r := &request{ctx: ctx, changes: slices.Clone(changes), receipts: make([]Receipt, len(changes)), temporaries: temporaries}
	for i, change := range changes {
		if err := change.check(); err != nil {
			return nil, err
		} else if change.readsChain() && len(changes) > 1 {
			return nil, errors.New("a change with Replace or Decide must be published by itself")
		}
		if change.Hashes != nil {
			unsaved, err := c.putEntries(ctx, change.Hashes, &r.receipts[i])
			if err != nil {
				return nil, err
			}
			r.chunks = append(r.chunks, unsaved...)
		}
	}
	if c.queue.run(r, c.write); r.err != nil {
		return nil, r.err
	}
	return r.receipts, nil
}

// write saves the first of some requests, and as many more as can share its write. It returns their number.
func (c *chain) write(requests []*request) int {
	n, err := c.writeSome(requests)
	for _, r := range requests[:n] {
		r.err = cmp.Or(r.err, err)
	}
	return n
}

// writeSome leaves out a request that has an error of its own. The error that it returns is that of all n.
func (c *chain) writeSome(requests []*request) (n int, err error) {
	lock, err := c.lock()
	if err != nil {
		return len(requests), err
	}
	defer lock.Close()
	before, _, err := c.tip()
	if err != nil {
		return len(requests), err
	}
	if !before.quiet.Defined() {
		before.quiet = c.anySettled()
	}
	t, err := c.tailAfter(before.quiet)
	if err != nil {
		return len(requests), err
	}
	alone := len(t.replacements) > 0 || requests[0].readsChain()
	var chunks, ads []block
	for head := before.head; n == 0 || !alone && n < len(requests) && !requests[n].readsChain() && len(ads) < maxChanges; n++ {
		r := requests[n]
		var signed []block
		if signed, r.err = c.signRequest(r, t, head); r.err == nil {
			chunks, ads, head = append(chunks, r.chunks...), append(ads, signed...), signed[len(signed)-1].id
		}
	}
	if len(ads) == 0 {
		return n, nil
	}
	return n, c.advance(chunks, ads, len(t.replacements) == 0 && !requests[0].changes[0].Replace)
}

// signRequest returns the advertisements of r, which follow previous, and lists them in its receipts.
func (c *chain) signRequest(r *request, t *tail, previous cid.Cid) (ads []block, err error) {
	for i, change := range r.changes {
		last, err := c.decide(&change)
		if err := cmp.Or(err, context.Cause(r.ctx)); err != nil {
			return nil, err
		}
		receipt, entries := &r.receipts[i], cid.Undef
		if len(receipt.Chunks) > 0 {
			entries = receipt.Chunks[len(receipt.Chunks)-1]
		}
		signed, err := c.signAll(t.drafts(change, entries, last, r.temporaries), change.Addrs, previous)
		if err != nil {
			return nil, err
		}
		for _, ad := range signed {
			receipt.Ads, previous = append(receipt.Ads, ad.id), ad.id
		}
		ads = append(ads, signed...)
	}
	return ads, nil
}

// decide completes a change. For a replacement, it returns the context's last advertisement, if there is one.
func (c *chain) decide(change *Change) (last cid.Cid, err error) {
	if change.Replace {
		if ad, err := c.last(change.ContextID, false); err != nil {
			return cid.Undef, err
		} else if ad != nil {
			last = ad.CID
		}
	}
	if change.Decide != nil {
		err = change.Decide(change)
	}
	if err == nil && len(change.ContextID) > 0 && !change.Remove && len(change.Metadata) == 0 {
		err = errors.New("a context needs metadata, which tells readers how to get its content")
	}
	return last, err
}

// commit appends all of some drafts or none. The caller holds the lock.
func (c *chain) commit(drafts []draft, addrs []string) error {
	head, err := c.Head()
	if err != nil {
		return err
	}
	ads, err := c.signAll(drafts, addrs, head)
	if err != nil {
		return err
	}
	return c.advance(nil, ads, false)
}
