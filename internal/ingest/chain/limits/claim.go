package limits

import (
	"cmp"
	"context"
	"math/bits"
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
	// A chain that has stalled for less than briefStall counts as prompt. All that have for longestStall are alike.
	briefStall, longestStall = time.Second, time.Minute
	// idleAfter is how long a round waits before it drops what only saves time.
	idleAfter = time.Second
)

// adMemory is the share for advertisements that are in hand: those that are walked, judged or made into steps.
//
// A round waits for it only while it holds none of it and no turn, so there is no deadlock. The round that asked first goes
// first, so a crowd of backlogs finishes a few at a time. A quarter is for young rounds, newest first, so that a quiet chain passes that crowd.
//
// That order holds among chains whose publishers are alike. A chain that has stalled much longer than another goes after it, and yields to it.
type adMemory struct {
	mu               sync.Mutex
	common, reserved part
	tickets          uint64
	waiting          []*Claim // sorted by rank and ticket
	young            []*Claim // those of waiting that are young, likewise
}

// Of a part's used bytes, yielded are about to be given back.
type part struct{ used, yielded, size int }

// A Stall is how long a chain has lately kept advertisements in hand while it waited for its publisher. It outlives a round.
type Stall time.Duration

// rank is 0 for a prompt chain, and one more for each fourfold stall.
func (s Stall) rank() int { return (bits.Len64(uint64(time.Duration(s)/briefStall)) + 1) / 2 }

// fits is true of any size in an empty part.
func (p *part) fits(n int) bool { return p.used == 0 || p.used+n <= p.size }

// A Claim is one round's on the share for advertisements. It belongs to the round's goroutine. A nil Claim gets whatever it asks for.
type Claim struct {
	memory *adMemory
	// held is in bytes. All but LightAds of them are charged to from.
	held int
	from *part
	// yields is how much of that it has agreed to give back.
	yields int
	stall  *Stall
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
func (t *Turns) NewClaim(stall *Stall) *Claim {
	if t == nil {
		return nil
	}
	return &Claim{memory: &t.ads, from: &t.ads.common, stall: stall}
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
		if m.waiting = enqueue(m.waiting, c); c.asked <= youth && c.stall.rank() == 0 {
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

// Stalled notes that the round has waited so much longer for its publisher.
func (c *Claim) Stalled(d time.Duration) {
	if c != nil && c.held > LightAds {
		*c.stall = min(*c.stall+Stall(d), Stall(longestStall))
	}
}

// Advanced notes that the round has applied a batch, which halves the chain's stall, or all of its backlog, which clears it.
func (c *Claim) Advanced(toEnd bool) {
	if c == nil {
		return
	}
	if *c.stall /= 2; toEnd {
		*c.stall = 0
	}
}

// Yields reports whether the round must end, because a much prompter chain needs what it holds. No more rounds are told so than are needed.
func (c *Claim) Yields() bool {
	if c == nil || c.held <= LightAds {
		return false
	}
	m, p := c.memory, c.from
	m.mu.Lock()
	defer m.mu.Unlock()
	next := m.waiting
	if p == &m.reserved {
		next = m.young[max(len(m.young)-1, 0):]
	}
	if len(next) == 0 || *c.stall < 4**next[0].stall+Stall(briefStall) || c.stall.rank() <= next[0].stall.rank() {
		return false
	}
	// Those in line after the first may be as prompt.
	wanted := 0
	for _, w := range next {
		if wanted += w.wanted; w.stall.rank() > next[0].stall.rank() {
			break
		} else if p.used-p.yielded+wanted > p.size {
			c.yields = c.held - LightAds
			p.yielded += c.yields
			return true
		}
	}
	return false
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
	return slices.BinarySearchFunc(queue, c, func(a, b *Claim) int {
		return cmp.Or(cmp.Compare(a.stall.rank(), b.stall.rank()), cmp.Compare(a.ticket, b.ticket))
	})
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
	left := min(c.yields, max(c.held-LightAds, 0))
	c.from.yielded, c.yields = c.from.yielded-c.yields+left, left
}
