package readpath

import (
	"time"

	"github.com/hushdex/hushdex/internal/sim/world"
)

// A host is one machine. It is the route.Clock of the routers on it.
type host struct {
	*cluster
	// distance is added to all that it sends or gets.
	distance time.Duration
	// life counts its kills. What was due in one life never happens in the next.
	life int
	down bool

	frozen int
	held   []func()
	// thawedAt is when it last stood still.
	thawedAt time.Duration
}

var epoch = time.Unix(1<<30, 0)

func (c *cluster) Now() time.Time { return epoch.Add(c.w.Now()) }

func (h *host) After(d time.Duration, f func()) {
	life := h.life
	h.w.After(d, func() { h.run(life, f) })
}

func (h *host) run(life int, f func()) {
	switch {
	case life != h.life:
	case h.frozen > 0:
		h.held = append(h.held, func() { h.run(life, f) })
	default:
		f()
	}
}

// freeze holds back all that is due until thaw. Its clock goes on, and its kernel notes when messages arrive.
func (h *host) freeze() (thaw func()) {
	h.frozen++
	return func() {
		h.frozen--
		held := h.held
		h.held, h.thawedAt = nil, h.w.Now()
		for _, f := range held {
			f()
		}
	}
}

// stoodStillSince reports whether the host was frozen at any time since then.
func (h *host) stoodStillSince(then time.Duration) bool { return h.frozen > 0 || h.thawedAt > then }

// A wire is one way of a connection, which keeps its messages in order.
type wire struct {
	from, to *host
	// life is that of the receiver which it was made to.
	life int
	last time.Duration
}

func newWire(from, to *host) wire { return wire{from: from, to: to, life: to.life} }

const oneWay, jitter = 200 * time.Microsecond, 200 * time.Microsecond

func (w *wire) send(receive func(arrived time.Time)) {
	world := w.to.w
	at := max(w.last, world.Now()+oneWay+world.Upto(jitter)+w.from.distance+w.to.distance)
	w.last = at
	world.After(at-world.Now(), func() { w.to.run(w.life, func() { receive(epoch.Add(at)) }) })
}

// A disk does so many reads a second, a few at a time and in order.
type disk struct {
	rate    float64
	busy    int
	waiting []func()
	// quota, if set, is the reads that may begin in each quotaPeriod, as under a cloud's or a cgroup's limit. So many had, as of period.
	quota, used int
	period      time.Duration
}

const diskChannels, quotaPeriod = 4, 100 * time.Millisecond

func (d *disk) read(w *world.World, done func()) {
	if d.busy == diskChannels {
		d.waiting = append(d.waiting, done)
		return
	}
	d.busy++
	if now := w.Now().Truncate(quotaPeriod); now > d.period {
		d.period, d.used = now, 0
	}
	if d.used++; d.quota > 0 && d.used > d.quota {
		d.period, d.used = d.period+quotaPeriod, 1
	}
	w.After(max(d.period-w.Now(), 0)+time.Duration((0.5+w.Rand.Float64())*diskChannels/d.rate*float64(time.Second)), func() {
		if d.busy--; len(d.waiting) > 0 {
			d.read(w, d.waiting[0])
			d.waiting = d.waiting[1:]
		}
		done()
	})
}
