package publisher

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ipfs/go-cid"
)

// A waiter is one call of Wait.
type waiter struct {
	// head is ad or an advertisement after it.
	ad, head cid.Cid
	// done is closed once status is a verdict.
	done chan struct{}
	// The waiters' mutex covers these.
	status Status
	ended  bool
}

// waiters are the calls of Wait that are under way, oldest first.
type waiters struct {
	mu   sync.Mutex
	list []*waiter
	// trouble is why the index could not be reached at the last try, or nil.
	trouble error
	// sweptAt is when all were last asked after.
	sweptAt time.Time
}

func (ws *waiters) wait(ctx context.Context, ad, head cid.Cid) (Status, error) {
	w := &waiter{ad: ad, head: head, done: make(chan struct{})}
	ws.mu.Lock()
	ws.list = append(ws.list, w)
	ws.mu.Unlock()
	select {
	case <-w.done:
	case <-ctx.Done():
	}
	ws.mu.Lock()
	defer ws.mu.Unlock()
	switch w.ended = true; {
	case w.status.Indexed:
		return w.status, nil
	case w.status.passedOver():
		return w.status, &NotAppliedError{w.status, ad}
	case ws.trouble != nil:
		return w.status, fmt.Errorf("%w: %w", context.Cause(ctx), ws.trouble)
	case w.status.State != "":
		return w.status, fmt.Errorf("%w: the advertisement's state is %q: %q", context.Cause(ctx), w.status.State, w.status.Reason)
	}
	return w.status, context.Cause(ctx)
}

func (ws *waiters) noteTrouble(err error) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	ws.trouble = err
}

// poll asks after the waiters' advertisements. An index applies a chain in order, so it stops at a batch without
// a verdict. Calls of Wait need not be in that order, so now and then it goes on to the end.
func (ws *waiters) poll(ctx context.Context, index Index, head func() (cid.Cid, error)) error {
	ws.mu.Lock()
	ws.list = slices.DeleteFunc(ws.list, func(w *waiter) bool { return w.ended })
	list, sweep := slices.Clone(ws.list), time.Since(ws.sweptAt) >= announceInterval
	if sweep {
		ws.sweptAt = time.Now()
	}
	ws.mu.Unlock()
	newest, err := head()
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(list, statusesAtOnce) {
		statuses, err := ask(ctx, index, batch, sweep, newest)
		if err != nil {
			return err
		}
		if !ws.deliver(batch, statuses) && !sweep {
			return nil
		}
	}
	return nil
}

// ask returns the statuses of a batch. With thorough, one that is unknown after the index has finished with its head counts as skipped.
func ask(ctx context.Context, index Index, batch []*waiter, thorough bool, newest cid.Cid) (statuses []Status, err error) {
	var ads, heads []cid.Cid
	for _, w := range batch {
		ads, heads = append(ads, w.ad), append(heads, w.head)
	}
	var later []Status
	if thorough {
		if later, err = index.statuses(ctx, heads); err != nil {
			return nil, err
		}
	}
	if statuses, err = index.statuses(ctx, ads); err != nil {
		return nil, err
	}
	for i := range later {
		if later[i].verdict() && statuses[i].State == "unknown" {
			statuses[i] = gonePast
		} else if later[i].State == "unknown" { // it may be forgotten too
			batch[i].head = newest
		}
	}
	return statuses, nil
}

// deliver reports whether any status is a verdict.
func (ws *waiters) deliver(batch []*waiter, statuses []Status) (judged bool) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	for i, w := range batch {
		if judged = judged || statuses[i].verdict(); w.ended {
			continue
		}
		if w.status = statuses[i]; w.status.verdict() {
			w.ended = true
			close(w.done)
		}
	}
	return judged
}
