package web

import (
	"sync"
	"time"
)

const (
	// A connection's window bounds its answers, both those that are being made and those that wait for the client. It starts at
	// firstWindow, and grows by a quarter of what the client has taken. So one that never reads gets little more than its own buffers hold.
	firstWindow = 128 << 10
	maxWindow   = 4 << 20
	// A window that has been held up for heldUpAfter is doubled, and again every stillHeldUpAfter until an answer comes.
	heldUpAfter, stillHeldUpAfter = 10 * time.Millisecond, 4 * time.Millisecond
	// provenAfter is more than the buffers between a server and a client that does not read hold.
	provenAfter = 1 << 20
)

// A Waiter waits for room in a connection's window.
type Waiter interface {
	// Resume says that Reserve may now succeed, or that the connection has closed. It must not block.
	Resume()
}

// Reserve takes room in the window for answers that are about to be made: as many as fit of the most that
// are wanted, and one if there is any room. If there is none it returns 0, and w is resumed later.
func (c *Conn) Reserve(each, most int, w Waiter) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	room := c.room()
	if room <= 0 && !c.Closed() {
		c.waiters = append(c.waiters, w)
		c.widenSoon()
		return 0
	}
	n := min(max(room/each, 1), most)
	c.reserved += n * each
	return n
}

// widenSoon needs mu.
func (c *Conn) widenSoon() {
	if written := c.written.Load(); !c.widening && len(c.waiters) > 0 && c.unsent.Load() == 0 && written < 4*maxWindow && !c.peer {
		wait := heldUpAfter
		if c.widening = true; written > 0 && written == c.widenedTo {
			wait = stillHeldUpAfter
		}
		time.AfterFunc(wait, func() { c.widenUnlessWritten(written) })
	}
}

// widenUnlessWritten doubles a window that is full of answers which do not come, as from a frozen group. They must not hold up the rest.
func (c *Conn) widenUnlessWritten(written int64) {
	c.mu.Lock()
	if to := written + 4*int64(c.reserved); c.written.CompareAndSwap(written, to) {
		c.widenedTo = to
	}
	c.widening = false
	c.mu.Unlock()
	c.Release(0)
}

// A backlogClock adds up the time in which some answers have waited for the client.
type backlogClock struct {
	mu    sync.Mutex
	bytes int
	total time.Duration
	at    time.Time
}

// add takes a change of the bytes that wait, and returns the time so far.
func (b *backlogClock) add(bytes int) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.bytes > 0 || bytes > 0 {
		now := time.Now()
		if b.bytes > 0 {
			b.total += now.Sub(b.at)
		}
		b.at = now
	}
	b.bytes += bytes
	return b.total
}

// HeldUp returns for how long in all answers have had to wait for the client.
func (c *Conn) HeldUp() time.Duration { return c.backlogged.add(0) }

// AwaitRoom waits until the client has taken enough to be sent more, and returns false if the connection has closed.
func (c *Conn) AwaitRoom() bool {
	for c.unsent.Load() > firstWindow && !c.Closed() {
		resumed := make(signal)
		if c.Reserve(1, 1, resumed) > 0 {
			c.Release(1)
			break
		}
		select {
		case <-resumed:
		case <-c.life().Done():
		}
	}
	return !c.Closed()
}

type signal chan struct{}

func (s signal) Resume() { close(s) }

// room needs mu.
func (c *Conn) room() int {
	unsent := int(c.unsent.Load())
	window := maxWindow
	if !c.peer {
		window = min(firstWindow+(int(c.written.Load())-unsent)/4, maxWindow)
	}
	return window - c.reserved - unsent
}

// Release gives back room, once the answers that it was for have been sent to the Conn.
// The caller must hold no lock that a Waiter takes.
func (c *Conn) Release(bytes int) {
	c.mu.Lock()
	c.reserved -= bytes
	waiters := c.waiters
	if len(waiters) > 0 && (c.room() >= firstWindow/4 || c.Closed()) { // less would wake many for little
		c.waiters = nil
	} else {
		waiters = nil
		c.widenSoon()
	}
	c.mu.Unlock()
	for _, w := range waiters {
		w.Resume()
	}
}
