package fetch

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"
)

const (
	// maxConcurrent bounds the requests under way at one address.
	maxConcurrent = 32
	// The pause after a failure doubles from minPause to maxPause, and each success quarters it.
	// So it stays near nothing unless most requests fail.
	minPause = 2 * time.Millisecond
	maxPause = time.Second
)

// A pacer fits the requests to one address to what it takes. A lone failure costs
// nothing. Failures in a row halve the requests allowed at once and pause all of
// them, and so does Retry-After. The oldest request goes first, also when it tries again.
// The zero value is ready for use.
type pacer struct {
	mu sync.Mutex
	// active requests are under way. The limit on them is maxConcurrent less cut.
	active, cut int
	// failing is whether the last request to end had failed.
	failing bool
	pause   time.Duration
	// Nothing is sent before resume. Pauses counts the times that it was set.
	resume time.Time
	pauses uint64

	tickets ticket
	waiting []ticket
	// changed is closed when a waiting request may be able to go. It is nil if none waits.
	changed chan struct{}
}

// A ticket is a request's place in the queue.
type ticket uint64

// A permit allows one try. It is the value of pacer.pauses when it was given.
type permit uint64

func (p *pacer) ticket() ticket {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.tickets++
	return p.tickets
}

// acquire waits for a permit. It fails at once if requests are paused for more than longest.
func (p *pacer) acquire(ctx context.Context, t ticket, longest time.Duration) (permit, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.waiting = append(p.waiting, t)
	defer func() {
		p.waiting = slices.DeleteFunc(p.waiting, func(other ticket) bool { return other == t })
		p.wake()
	}()
	for ctx.Err() == nil {
		var resumed <-chan time.Time
		switch left := time.Until(p.resume); {
		case left > longest:
			return 0, fmt.Errorf("%w before %s", errPaused, p.resume.UTC().Format(time.RFC3339))
		case left > 0:
			resumed = time.After(left)
		case p.active < maxConcurrent-p.cut && t == slices.Min(p.waiting):
			p.active++
			return permit(p.pauses), nil
		}
		if p.changed == nil {
			p.changed = make(chan struct{})
		}
		changed := p.changed
		p.mu.Unlock()
		select {
		case <-changed:
		case <-resumed:
		case <-ctx.Done():
		}
		p.mu.Lock()
	}
	return 0, failure(ErrUnreachable, ctx.Err())
}

// wake needs p.mu.
func (p *pacer) wake() {
	if p.changed != nil {
		close(p.changed)
		p.changed = nil
	}
}

// release ends a try that gave no reason to slow down.
func (p *pacer) release() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.active--
	p.failing, p.cut = false, max(p.cut-1, 0)
	p.pause /= 4
	if p.pause < minPause {
		p.pause = 0
	}
	p.wake()
}

// backOff ends a try that failed. retryAfter is the pause that the publisher asked for, or 0.
func (p *pacer) backOff(given permit, retryAfter time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.failing {
		p.cut = max(p.cut, maxConcurrent-max(p.active/2, 1))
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
	p.wake()
}
