package shared

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/records"
)

const (
	// staleAfter is how long the copy may go without an update. With the notice and a follower's pause, that stays within an answer's span of 10 s.
	staleAfter = 4 * time.Second
	// maxRefusals in a row make the keeper start again. One front may have just restarted, or be behind.
	maxRefusals = 6
	// renewEvery is the least time between two downloads that only shorten the chain. Each sends unfinished newcomers back to the start.
	renewEvery = 10 * time.Minute
	// minChanges is how many bytes of changes are never worth a new download.
	minChanges = 4 << 20
	// formerLasts is how long a chain that has been replaced still leads followers to its successor.
	formerLasts = time.Minute
	// tooLargeWait is the pause after the records were found not to fit.
	tooLargeWait = time.Hour
	// When the keeper has had to start again, so have its followers. They get catchUpWait, and the time of a download at catchUpRate bytes a second.
	catchUpWait, catchUpRate = 2 * time.Second, 1 << 20
)

var errTooLarge = errors.New("the index's records do not fit in the relay's --records-mib")

// A Keeper is a relay's copy of the records. It holds at most twice its limit.
type Keeper struct {
	limit int
	run   uint64

	// mu covers the rest, and the chains. Only Keep changes those.
	mu sync.Mutex
	// current is served, and is nil until a download has ended. next is being downloaded. former is the one that current has replaced.
	current, next, former *chain
	// renewedAt is when a download last ended or was given up, and freshAt when the last update that left current complete was asked for.
	renewedAt, freshAt time.Time
	// usableFrom is zero until the first download has ended.
	usableFrom time.Time
	// use is what readers are told, until switchAt unless that is zero.
	use      bool
	switchAt time.Time
}

// NewKeeper returns one for records of up to seven eighths of limit bytes. The rest is for their changes.
func NewKeeper(limit int) *Keeper { return &Keeper{limit: limit, run: rand.Uint64()} }

// Respond answers a follower's request. Nothing that a follower asks reaches the index.
func (k *Keeper) Respond(body []byte) (p Response, _ error) {
	q, err := parseRequest(body)
	if err != nil {
		return p, err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	switch p.statement = k.state(time.Now()); {
	case q.held == nil || k.current == nil:
	case k.current.knows(*q.held):
		p.steps, p.more = k.current.after(*q.held)
	case k.former.knows(*q.held):
		p.steps, _ = k.former.after(*q.held)
		p.more = true
	default:
		p.lost = true
	}
	return p, nil
}

// state announces a switch only for a time at which all earlier statements have expired, and never takes one back. It needs mu.
func (k *Keeper) state(now time.Time) statement {
	if !k.switchAt.IsZero() && !now.Before(k.switchAt) {
		k.use, k.switchAt = !k.use, time.Time{}
	}
	usable := k.current != nil && now.Sub(k.freshAt) < staleAfter && !now.Before(k.usableFrom)
	if usable != k.use && k.switchAt.IsZero() {
		k.switchAt = now.Add(notice)
	}
	s := statement{run: k.run, limit: k.limit, use: k.use}
	if !k.switchAt.IsZero() {
		s.switchIn = k.switchAt.Sub(now)
	}
	return s
}

// Held returns the size of the chain that is served, and whether readers were last told to use it.
func (k *Keeper) Held() (size int, used bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.current != nil {
		size = k.current.size
	}
	return size, k.use
}

// Keep follows the index until ctx ends. fetch is for records.SignedPath, and its bodies are kept. report gets each failure.
func (k *Keeper) Keep(ctx context.Context, fetch records.Fetch, report func(error)) {
	for ctx.Err() == nil {
		due := time.Now().Add(pollEvery)
		err := k.advance(ctx, fetch, due)
		if err != nil && ctx.Err() == nil {
			report(err)
		}
		if errors.Is(err, errTooLarge) && k.current == nil {
			due = due.Add(tooLargeWait)
		}
		sleep(ctx, time.Until(due))
	}
}

// advance brings the current chain up to date, and then works on the next until the time is up.
func (k *Keeper) advance(ctx context.Context, fetch records.Fetch, until time.Time) error {
	for k.current != nil {
		if err := k.extend(ctx, fetch, k.current); err != nil {
			return err
		} else if k.current != nil && k.current.complete {
			break
		}
	}
	for k.plan(); k.next != nil && time.Now().Before(until); {
		next := k.next
		if err := k.extend(ctx, fetch, next); err != nil || next.complete {
			return err
		}
	}
	return nil
}

// plan begins a download if there is no chain, or if the current one has gathered so many changes that it should be replaced.
func (k *Keeper) plan() {
	k.mu.Lock()
	defer k.mu.Unlock()
	c, age := k.current, time.Since(k.renewedAt)
	if c == nil || age >= formerLasts {
		k.former = nil
	}
	if k.next == nil && (c == nil || age >= renewEvery && c.size-c.base > min(max(c.base, minChanges), (k.limit-c.base)/2)) {
		k.next = newChain()
	}
}

// extend adds one step to the current chain or the next.
func (k *Keeper) extend(ctx context.Context, fetch records.Fetch, c *chain) error {
	asked := time.Now()
	signed, err := fetch(ctx, records.RequestAfter(c.head))
	if err != nil {
		return err
	}
	step, err := records.ReadStep(signed)
	k.mu.Lock()
	defer k.mu.Unlock()
	if err == nil {
		err = c.add(signed, step)
	}
	switch {
	case err != nil:
		if c.refusals++; c.refusals >= maxRefusals {
			k.drop(c)
		}
	case c == k.next && c.size > k.limit-k.limit/8:
		k.drop(c)
		return errTooLarge
	case c.size > k.limit:
		k.drop(c)
	case c.complete && (c == k.current || k.adoptNext()):
		k.freshAt = asked
	}
	return err
}

// drop needs mu.
func (k *Keeper) drop(c *chain) {
	if c == k.current {
		k.current, k.former = nil, nil
	} else {
		k.next, k.renewedAt = nil, time.Now()
	}
}

// adoptNext makes the next chain the current one, if followers can cross over to it. They can once both end at the same mark,
// as they soon do, since both are extended within a round trip. It needs mu.
func (k *Keeper) adoptNext() bool {
	now := time.Now()
	switch {
	case k.current != nil && (k.current.head != k.next.head || k.current.signer != k.next.signer):
		return false
	case k.usableFrom.IsZero():
		k.usableFrom = now
	case k.current == nil:
		k.usableFrom = now.Add(catchUpWait + time.Duration(k.next.size/catchUpRate)*time.Second)
	}
	k.former, k.current, k.next, k.renewedAt = k.current, k.next, nil, now
	return true
}

func sleep(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}
