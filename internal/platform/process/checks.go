package process

import (
	"context"
	"maps"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// A balancer is taken to drop a server after failedChecks failures in a row, which is the default
	// of HAProxy and Kubernetes, and to need actTime more to act on that.
	failedChecks = 3
	actTime      = time.Second
	// MaxStopDelay leaves time for the rest of a stop within the 30 s that Kubernetes and our systemd unit allow.
	MaxStopDelay = 20 * time.Second

	// A checker counts as a balancer once it has passed minChecks. One that only waits for a start goes away after the first.
	minChecks, keptChecks = 4, 9
	// maxCheckers bounds the addresses that are remembered, each for checkerMemory.
	maxCheckers   = 256
	checkerMemory = time.Minute
)

// Checks learns who keeps asking for /ready, and how often. A process that is told to stop can so wait
// for as long as its balancers need to notice, and not at all if it has none. It is safe for concurrent use.
type Checks struct {
	mu       sync.Mutex
	checkers map[netip.Addr]*checker
	// crowdedAt is when an address last went unremembered, which may have been a balancer's.
	crowdedAt time.Time
}

type checker struct {
	// passed has the times of its last checks that passed, oldest first, and last that of any.
	passed []time.Time
	last   time.Time
}

// noteRequest takes a request for /ready. One that a proxy has passed on is a reader's, and would hide the proxy's own period.
func (c *Checks) noteRequest(r *http.Request, passed bool) {
	if from, err := netip.ParseAddrPort(r.RemoteAddr); err == nil && r.Header.Get("X-Forwarded-For") == "" {
		c.note(from.Addr(), passed, time.Now())
	}
}

func (c *Checks) note(from netip.Addr, passed bool, now time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	k := c.checkers[from]
	if k == nil {
		maps.DeleteFunc(c.checkers, func(_ netip.Addr, k *checker) bool { return now.Sub(k.last) > checkerMemory })
		if len(c.checkers) >= maxCheckers {
			c.crowdedAt = now
			return
		}
		if k = new(checker); c.checkers == nil {
			c.checkers = map[netip.Addr]*checker{}
		}
		c.checkers[from] = k
	}
	if k.last = now; passed {
		k.passed = append(k.passed[max(len(k.passed)-keptChecks+1, 0):], now)
	}
}

// period returns the time between a balancer's checks, or 0 for a checker that is none. Several may share an address, so
// the short gaps say nothing. The longest may be an accident.
func (k *checker) period() time.Duration {
	if len(k.passed) < minChecks {
		return 0
	}
	var gaps []time.Duration
	for i, at := range k.passed[1:] {
		gaps = append(gaps, at.Sub(k.passed[i]))
	}
	slices.Sort(gaps)
	return gaps[len(gaps)-2]
}

// unaware reports whether some balancer may still send readers, if /ready has failed since a time.
func (c *Checks) unaware(since, now time.Time) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, k := range c.checkers {
		period := k.period()
		// One that has had a failure may have paused for that reason. Any other that has missed its turn is gone.
		checking := !k.last.Before(since) || now.Sub(k.last) < 2*period
		if period > 0 && checking && now.Sub(since) < failedChecks*period+actTime {
			return true
		}
	}
	return now.Sub(c.crowdedAt) < checkerMemory
}

// AwaitBalancers is called once /ready fails. It returns when every balancer has had time to notice, or after MaxStopDelay.
func (c *Checks) AwaitBalancers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, MaxStopDelay)
	defer cancel()
	for since := time.Now(); ctx.Err() == nil && c.unaware(since, time.Now()); {
		sleep(ctx, 20*time.Millisecond)
	}
}
