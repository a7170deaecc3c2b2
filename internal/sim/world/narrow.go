package world

import (
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/platform/loop"
)

const (
	// burst is how much of one connection's data a link carries before it turns to the next.
	burst = 4 << 10
	// mostQueued is what a connection holds, as in the mesh.
	mostQueued = 2 * loop.MaxMessageSize
)

// A Link has a rate, which the connections that cross it share equally. Each queues its messages in order.
type Link struct {
	// Carried counts the bytes that have crossed.
	Carried int

	world *World
	rate  time.Duration // in bytes a second
	// turns has the flows with messages waiting. The first is being served.
	turns        []*flow
	stalledUntil time.Duration
}

// A flow is one direction of a connection.
type flow struct {
	queue  []queued
	queued int
	// sent is how much of the first message has crossed, and movedAt when any last did.
	sent     int
	movedAt  time.Duration
	received uint64
}

type queued struct {
	size int
	// sender is who must still run for it to go on.
	sender *incarnation
	arrive func()
}

// Narrow puts all that the processes in from send to those in to on one link, of so many bits a second.
func (w *World) Narrow(from, to []*Process, bitsPerSecond int) *Link {
	l := &Link{world: w, rate: time.Duration(bitsPerSecond / 8)}
	for _, a := range from {
		for _, b := range to {
			w.rated[link{a.Addr, b.Addr}] = l
		}
	}
	return l
}

// Stall has the link carry nothing for d, and lose nothing.
func (l *Link) Stall(d time.Duration) { l.stalledUntil = l.world.now + d }

func (w *World) flow(r route) *flow {
	if w.flows[r] == nil {
		w.flows[r] = new(flow)
	}
	return w.flows[r]
}

// cross calls arrive once a message has crossed any link that is on its route.
func (w *World) cross(from *Process, r route, size int, arrive func()) {
	f, l := w.flow(r), w.rated[r.link]
	switch {
	case l == nil:
		f.received += uint64(size)
		arrive()
	case f.queued+size <= mostQueued:
		f.queue, f.queued = append(f.queue, queued{size, from.incarnation, arrive}), f.queued+size
		if !slices.Contains(l.turns, f) {
			if l.turns = append(l.turns, f); len(l.turns) == 1 {
				l.serve()
			}
		}
	}
}

func (l *Link) serve() {
	w, f := l.world, l.turns[0]
	size := min(burst, f.queued-f.sent)
	w.After(max(l.stalledUntil-w.now, 0)+time.Duration(size)*time.Second/l.rate, func() {
		l.Carried += size
		f.advance(size, w.now)
		if l.turns = l.turns[1:]; len(f.queue) > 0 {
			l.turns = append(l.turns, f)
		}
		if len(l.turns) > 0 {
			l.serve()
		}
	})
}

func (f *flow) advance(size int, now time.Duration) {
	size = min(size, f.queued-f.sent) // less after a hang-up
	f.sent, f.movedAt, f.received = f.sent+size, now, f.received+uint64(size)
	for len(f.queue) > 0 {
		first := f.queue[0]
		switch {
		case first.sender.incarnation != first.sender:
			f.sent = 0
		case f.sent >= first.size:
			f.sent -= first.size
			first.arrive()
		default:
			return
		}
		f.queue, f.queued = f.queue[1:], f.queued-first.size
	}
}

func (l *incarnation) flowsWith(other loop.Addr, lane loop.Lane) (in, out *flow) {
	return l.world.flow(route{link{other, l.Addr}, lane}), l.world.flow(route{link{l.Addr, other}, lane})
}

func (l *incarnation) Progress(with loop.Addr, lane loop.Lane) loop.Progress {
	moving := func(f *flow) bool { return f.sent > 0 && l.world.now-f.movedAt < loop.StallLimit }
	in, out := l.flowsWith(with, lane)
	return loop.Progress{Moving: moving(in) || moving(out), Received: in.received, Sent: out.received}
}

func (l *incarnation) HangUp(on loop.Addr, lane loop.Lane) {
	in, out := l.flowsWith(on, lane)
	*in, *out = flow{}, flow{}
}
