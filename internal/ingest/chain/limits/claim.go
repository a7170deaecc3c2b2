package limits

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/ingest/delay"
)

const (
	// LightAds is the bytes of advertisements that a round may have in hand without asking: about 25.
	LightAds = 64 << 10
	// A round is young until it has asked for youth bytes in all, which is enough to walk and apply a few hundred advertisements.
	youth = 2 << 20
	// A round goes to the back of the queue each time that it has been given seniority bytes: about 15,000 advertisements, walked or applied.
	seniority = 32 << 20
	// LongestHold is how long a round may go on with what it has been given, while others wait.
	LongestHold = 30 * time.Second
	// idleAfter is how long a round waits before it drops what only saves time.
	idleAfter = time.Second
)

// adMemory is the share for advertisements that are in hand: those that are walked, judged or made into steps.
//
// A round waits for it only while it holds none of it and no turn, so there is no deadlock. The round that asked first goes
// first, so a crowd of backlogs finishes a few at a time. A quarter is for young rounds, newest first, so that a quiet chain passes that crowd.
type adMemory struct {
	mu               sync.Mutex
	common, reserved part
	tickets          uint64
	waiting          []*Claim // sorted by ticket
	young            []*Claim // those of waiting that are young, likewise
}

type part struct{ used, size int }

// fits is true of any size in an empty part.
func (p *part) fits(n int) bool { return p.used == 0 || p.used+n <= p.size }

// A Claim is one round's on the share for advertisements. It belongs to the round's goroutine. A nil Claim gets whatever it asks for.
type Claim struct {
	memory *adMemory
	// held is in bytes. All but LightAds of them are charged to from.
	held int
	from *part
	// asked counts the bytes of the round, and given those since it got its ticket.
	asked, given int
	ticket       uint64
	// since is when it was last given any.
	since time.Time
	// wanted and granted are set while it waits.
	wanted  int
	granted chan struct{}
}

// NewClaim returns a Claim that holds nothing. All that it takes must be given back.
func (t *Turns) NewClaim() *Claim {
	if t == nil {
		return nil
	}
	return &Claim{memory: &t.ads, from: &t.ads.common}
}

// AdsInHand returns how much of the share for advertisements is in use, and how many rounds wait for it.
func (t *Turns) AdsInHand() (bytes, waiting int) {
	m := &t.ads
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.common.used + m.reserved.used, len(m.waiting)
}

// TryTake takes n more bytes, if that needs no wait.
func (c *Claim) TryTake(n int) bool {
	if c == nil {
		return true
	}
	m := c.memory
	m.mu.Lock()
	defer m.mu.Unlock()
	if c.held <= LightAds {
		c.from = &m.common
	}
	if c.held+n > LightAds && (len(m.waiting) > 0 || !c.from.fits(n)) {
		return false
	}
	if c.held+n > LightAds {
		c.ask(n)
	}
	c.add(n)
	c.since = time.Now()
	return true
}

// Take waits for n bytes. The round must hold none. If the wait is long, it calls idle once.
func (c *Claim) Take(ctx context.Context, n int, idle func()) error {
	if c.TryTake(n) {
		return nil
	}
	defer delay.OnIndex(ctx)()
	m := c.memory
	m.change(func() {
		c.ask(n)
		c.wanted, c.granted = n, make(chan struct{})
		if m.waiting = enqueue(m.waiting, c); c.asked <= youth {
			m.young = enqueue(m.young, c)
		}
	})
	for long := time.After(idleAfter); ; {
		select {
		case <-long:
			idle()
		case <-c.granted:
			c.since = time.Now()
			return nil
		case <-ctx.Done():
			m.change(func() {
				if c.wanted == 0 {
					c.add(-n)
				}
				m.dequeue(c)
			})
			return ctx.Err()
		}
	}
}

// Adjust adds n bytes that have turned out to be needed, or gives them back if n is negative.
func (c *Claim) Adjust(n int) {
	if c != nil && n != 0 {
		c.memory.change(func() { c.add(n) })
	}
}

// Overdue reports whether the round has held the same bytes for LongestHold, and another waits.
func (c *Claim) Overdue() bool {
	if c == nil || c.held <= LightAds || time.Since(c.since) < LongestHold {
		return false
	}
	c.memory.mu.Lock()
	defer c.memory.mu.Unlock()
	return len(c.memory.waiting) > 0
}

// change runs f, and then grants what fits.
func (m *adMemory) change(f func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for f(); len(m.waiting) > 0 && m.common.fits(m.waiting[0].wanted); {
		m.grant(m.waiting[0], &m.common)
	}
	for len(m.young) > 0 && m.reserved.fits(m.young[len(m.young)-1].wanted) {
		m.grant(m.young[len(m.young)-1], &m.reserved)
	}
}

// The functions below need adMemory.mu.

func (m *adMemory) grant(c *Claim, from *part) {
	c.from = from
	c.add(c.wanted)
	m.dequeue(c)
	close(c.granted)
}

func (m *adMemory) dequeue(c *Claim) {
	for _, queue := range []*[]*Claim{&m.waiting, &m.young} {
		if i, found := placeIn(*queue, c); found {
			*queue = slices.Delete(*queue, i, i+1)
		}
	}
	c.wanted = 0
}

func enqueue(queue []*Claim, c *Claim) []*Claim {
	i, _ := placeIn(queue, c)
	return slices.Insert(queue, i, c)
}

func placeIn(queue []*Claim, c *Claim) (int, bool) {
	return slices.BinarySearchFunc(queue, c, func(a, b *Claim) int { return cmp.Compare(a.ticket, b.ticket) })
}

func (c *Claim) ask(n int) {
	if c.ticket == 0 || c.given >= seniority {
		c.memory.tickets++
		c.ticket, c.given = c.memory.tickets, 0
	}
	c.asked, c.given = c.asked+n, c.given+n
}

func (c *Claim) add(n int) {
	c.from.used += max(c.held+n, LightAds) - max(c.held, LightAds)
	c.held += n
}
