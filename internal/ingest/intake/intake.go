// Package intake puts a worker's announces into the catalog's log, many in each step when many come.
package intake

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"golang.org/x/sync/semaphore"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/fair"
	"github.com/hushdex/hushdex/internal/proto/control"
)

const (
	// MaxWait is how long an announce may wait for its place in a batch.
	MaxWait = 10 * time.Second
	// maxChecks bounds the queries that ask whether a publisher would be refused.
	maxChecks = 1024
	// A batch is sent once the one before it is answered, so announces get a bounded share of a catalog that is overloaded.
	// One that is far away is sent another after overlapAfter, up to maxBatches.
	overlapAfter = 100 * time.Millisecond
	maxBatches   = 4
	// The next batch gathers for gatherEach for each announce of the last one but the first, and for gatherMost at most.
	// So a lone announce never waits, and thousands a second take 50 steps.
	gatherEach, gatherMost = 2 * time.Millisecond, 20 * time.Millisecond
	// Announces of over usualSize bytes may take largeRoom together, in the queue and under way. The others so never wait behind many batches of them.
	usualSize, largeRoom = 512, control.MaxAnnouncesSize
	// remembered is how long a publisher counts as accepted after its last announce.
	remembered = time.Minute
)

var errOverdue = fmt.Errorf("the catalog has not taken the announces before this one in %v", MaxWait)

// A Config connects an Intake to its worker.
type Config struct {
	Ledger wire.Client
	// TakesBatches reports whether the cluster version has them.
	TakesBatches func() bool
	// Logged hears of the publishers whose announces have just gone into the log.
	Logged func([]peer.ID)
}

// An Intake takes announces from any goroutine. Its callers bound how many wait.
type Intake struct {
	Config
	rules           wire.RuleSet
	checks, batches *semaphore.Weighted
	large           *room

	mu    sync.Mutex
	queue fair.Queue[*request]
	// sending is set while a goroutine empties the queue. It ends when that is done.
	sending bool
	// gathered is when the next batch may go.
	gathered time.Time
	// accepted has when each publisher last announced or was answered, if the ledger has taken its last announce.
	accepted map[peer.ID]time.Time
	sweptAt  time.Time
}

type request struct {
	wire.Announce
	// answer has room for the one that it gets.
	answer chan error
}

// New returns an Intake.
func New(cfg Config) *Intake {
	return &Intake{
		Config: cfg, rules: wire.NewestRules(), accepted: map[peer.ID]time.Time{},
		checks: semaphore.NewWeighted(maxChecks), batches: semaphore.NewWeighted(maxBatches), large: newRoom(largeRoom),
	}
}

// Announce returns nil once an announce is in the log. Its error may be a *wire.Refusal.
func (in *Intake) Announce(ctx context.Context, a wire.Announce) error {
	if refusal := a.Check(&in.rules); refusal != nil { // or it would spoil a batch
		return refusal
	}
	queued, cancel := context.WithTimeoutCause(ctx, MaxWait, errOverdue)
	defer cancel()
	rest, accepted := in.rest(a.Publisher)
	if !accepted {
		if err := in.check(ctx, queued, &a); err != nil {
			return err
		}
	}
	if size := min(a.Size(), largeRoom); size > usualSize {
		release, err := in.large.take(queued, a.Publisher, size)
		if err != nil {
			return err
		}
		defer release()
	}
	r := &request{a, make(chan error, 1)}
	in.mu.Lock()
	place := in.queue.Push(r, rest)
	if !in.sending {
		in.sending = true
		go in.send()
	}
	in.mu.Unlock()
	select {
	case err := <-r.answer:
		return err
	case <-queued.Done():
	}
	in.mu.Lock()
	unsent := in.queue.Remove(place)
	in.mu.Unlock()
	if unsent {
		return context.Cause(queued)
	}
	select {
	case err := <-r.answer:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Waiting returns how many announces wait for a batch.
func (in *Intake) Waiting() int {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.queue.Len()
}

// rest returns how long a publisher has been quiet, and whether the ledger has lately taken an announce of it.
func (in *Intake) rest(publisher peer.ID) (_ time.Duration, accepted bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	rest := min(time.Since(in.accepted[publisher]), remembered)
	if accepted = rest < remembered; accepted {
		in.accepted[publisher] = time.Now()
	}
	return rest, accepted
}

// check refuses what the ledger would refuse too, but only from its place in the log, which strangers could so fill.
func (in *Intake) check(ctx, queued context.Context, a *wire.Announce) error {
	if in.checks.Acquire(queued, 1) != nil {
		return context.Cause(queued)
	}
	defer in.checks.Release(1)
	switch p, err := in.Ledger.Publisher(ctx, a.Publisher, a.Open); {
	case err != nil:
		return err
	case p.Barred != "" && !p.Awaits:
		return &wire.Refusal{Cause: wire.Forbidden, Reason: p.Barred}
	case p.NoRoom != "":
		return &wire.Refusal{Cause: wire.OverLimit, Reason: p.NoRoom}
	}
	return nil
}

// send sends batches until the queue is empty. The catalog's client answers or fails every call, so it needs no deadline.
func (in *Intake) send() {
	for ctx := context.Background(); in.batches.Acquire(ctx, 1) == nil; {
		batch := in.next()
		if len(batch) == 0 {
			in.batches.Release(1)
			return
		}
		sent, answered := time.Now(), make(chan struct{})
		go func() {
			defer in.batches.Release(1)
			defer close(answered)
			in.commit(ctx, batch)
		}()
		select {
		case <-answered:
			if len(batch) == wire.MaxAnnounces { // A flood leaves the catalog as long again for the chains' steps.
				in.gatherUntil(sent.Add(min(2*time.Since(sent), overlapAfter)))
			}
		case <-time.After(overlapAfter):
		}
	}
}

func (in *Intake) gatherUntil(t time.Time) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if t.After(in.gathered) {
		in.gathered = t
	}
}

// next returns as many announces as fit a step. If there are none, the sending ends.
func (in *Intake) next() (batch []*request) {
	in.mu.Lock()
	defer in.mu.Unlock()
	if left := time.Until(in.gathered); left > 0 && in.queue.Len() > 0 {
		in.mu.Unlock()
		time.Sleep(left)
		in.mu.Lock()
	}
	for size := 0; in.queue.Len() > 0 && len(batch) < wire.MaxAnnounces && size < control.MaxAnnouncesSize/2; {
		r := in.queue.Pop()
		batch, size = append(batch, r), size+r.Size()
	}
	if in.sending = len(batch) > 0; in.sending {
		in.gathered = time.Now().Add(min(time.Duration(len(batch)-1)*gatherEach, gatherMost))
	}
	return batch
}

// commit answers every request of a batch. The ledger takes all of it or none. A refusal is rare, since each was checked, and then they go one by one.
func (in *Intake) commit(ctx context.Context, batch []*request) {
	if len(batch) > 1 && in.TakesBatches() {
		all := make(wire.Announces, len(batch))
		for i, r := range batch {
			all[i] = r.Announce
		}
		if _, err := in.Ledger.Send(time.Now(), &all)(ctx); !isRefusal(err) {
			in.answer(batch, err)
			return
		}
	}
	var waits []func()
	for i, r := range batch {
		committed := in.Ledger.Send(time.Now(), &r.Announce)
		waits = append(waits, func() { _, err := committed(ctx); in.answer(batch[i:i+1], err) })
	}
	for _, wait := range waits {
		wait()
	}
}

func isRefusal(err error) bool {
	_, refused := errors.AsType[*wire.Refusal](err)
	return refused
}

func (in *Intake) answer(requests []*request, err error) {
	now, publishers := time.Now(), make([]peer.ID, len(requests))
	in.mu.Lock()
	for i, r := range requests {
		if publishers[i] = r.Publisher; err == nil {
			in.accepted[r.Publisher] = now
		} else if isRefusal(err) {
			delete(in.accepted, r.Publisher)
		}
	}
	if now.Sub(in.sweptAt) >= remembered {
		in.sweptAt = now
		maps.DeleteFunc(in.accepted, func(_ peer.ID, at time.Time) bool { return now.Sub(at) >= remembered })
	}
	in.mu.Unlock()
	if err == nil {
		in.Logged(publishers)
	}
	for _, r := range requests {
		r.answer <- err
	}
}
