package fetch

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"
)

const (
	// usualConcurrent is how many requests may be under way at one address, unless it fails or is far away.
	usualConcurrent = 32
	// A far address may get as many as make farRate requests a second, up to maxConcurrent. A near one gets that rate anyway.
	farRate       = 2000
	maxConcurrent = 256
	// crowded is how many requests a worker may have under way in all, before no address gets more than usualConcurrent.
	crowded = 4096
	// The pause after a failure doubles from minPause to maxPause, and each success quarters it.
	// So it stays near nothing unless most requests fail.
	minPause = 2 * time.Millisecond
	maxPause = time.Second
)

// A pacer fits the requests to one address to what it takes. A lone failure costs
// nothing. Failures in a row halve the requests allowed at once and pause all of
// them, and so does Retry-After. The oldest request goes first, also when it tries again.
//
// A far address is allowed more by degrees, while it answers about as quickly as it ever has.
// A busy one answers more slowly the more it is asked, so that tells the two apart.
//
// The zero value is ready for use.
type pacer struct {
	mu sync.Mutex
	// active requests are under way. The limit on them is usualConcurrent plus extra, which is negative after failures.
	active int
	extra  float64
	// quickest is the least time that an answer has taken to start, or 0.
	quickest time.Duration
	// failing is whether the last request to end had failed.
	failing bool
	pause   time.Duration
	// Nothing is sent before resume. Pauses counts the times that it was set.
	resume time.Time
	pauses uint64

	tickets ticket
	waiting []waiter // sorted by ticket
}

// A ticket is a request's place in the queue.
type ticket uint64

type waiter struct {
	ticket ticket
	// woken holds a token when the request may be able to go.
	woken chan struct{}
}

func (w waiter) wake() {
	select {
	case w.woken <- struct{}{}:
	default:
	}
}

// A permit allows one try. It is the value of pacer.pauses when it was given.
type permit uint64

func (p *pacer) ticket() ticket {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.tickets++
	return p.tickets
}

// A Pace is how an address may be asked.
type Pace struct {
	// RoundTrip is the least time that it has taken to answer.
	RoundTrip time.Duration
	// Allowed requests may be under way now. That can grow to Most, if more are waiting.
	Allowed, Most int
}

func (p *pacer) pace() Pace {
	p.mu.Lock()
	defer p.mu.Unlock()
	return Pace{p.quickest, p.allowed(), p.most()}
}

// allowed and most need p.mu.
func (p *pacer) allowed() int { return int(usualConcurrent + p.extra) }

func (p *pacer) most() int {
	return min(max(int(farRate*p.quickest.Seconds()), usualConcurrent), maxConcurrent)
}

// acquire waits for a permit. It fails at once if requests are paused for more than longest.
func (p *pacer) acquire(ctx context.Context, t ticket, longest time.Duration) (permit, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	place := func() int {
		i, _ := slices.BinarySearchFunc(p.waiting, t, func(w waiter, t ticket) int { return cmp.Compare(w.ticket, t) })
		return i
	}
	woken := make(chan struct{}, 1)
	p.waiting = slices.Insert(p.waiting, place(), waiter{t, woken})
	defer func() {
		i := place()
		p.waiting = slices.Delete(p.waiting, i, i+1)
		p.wakeOldest()
	}()
	for ctx.Err() == nil {
		var resumed <-chan time.Time
		switch left := time.Until(p.resume); {
		case left > longest:
			return 0, fmt.Errorf("%w before %s", ErrPaused, p.resume.UTC().Format(time.RFC3339))
		case t != p.waiting[0].ticket:
		case left > 0:
			resumed = time.After(left)
		case p.active < p.allowed():
			p.active++
			return permit(p.pauses), nil
		}
		p.mu.Unlock()
		select {
		case <-woken:
		case <-resumed:
		case <-ctx.Done():
		}
		p.mu.Lock()
	}
	return 0, failure(ErrUnreachable, ctx.Err())
}

// wakeOldest needs p.mu.
func (p *pacer) wakeOldest() {
	if len(p.waiting) > 0 {
		p.waiting[0].wake()
	}
}

// answered notes how long an answer took to start, and how many requests the worker had under way.
func (p *pacer) answered(took time.Duration, inAll int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.quickest = min(cmp.Or(p.quickest, took), took)
	switch {
	case p.extra > 0 && (took > 2*p.quickest || inAll > crowded):
		p.extra = max(p.extra-0.25, 0)
	case took < p.quickest*3/2 && inAll <= crowded && p.active >= p.allowed()/2:
		p.extra += 0.25
	}
	p.extra = min(p.extra, float64(p.most()-usualConcurrent))
}

// release ends a try that gave no reason to slow down.
func (p *pacer) release() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.active--
	if p.failing = false; p.extra < 0 {
		p.extra = min(p.extra+1, 0)
	}
	p.pause /= 4
	if p.pause < minPause {
		p.pause = 0
	}
	p.wakeOldest()
}

// backOff ends a try that failed. retryAfter is the pause that the publisher asked for, or 0.
func (p *pacer) backOff(given permit, retryAfter time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.failing {
		p.extra = min(p.extra, float64(max(p.active/2, 1)-usualConcurrent))
	}
	p.active--
	p.failing = true
	pause := retryAfter
	if given == permit(p.pauses) { // requests that were sent together count as one
		p.pauses++
		pause, p.pause = max(pause, p.pause), min(max(2*p.pause, minPause), maxPause)
	}
	if until := time.Now().Add(pause); until.After(p.resume) {
		p.resume = until
	}
	p.wakeOldest()
}
