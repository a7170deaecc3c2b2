package follow

import (
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/node/replica/contact"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

const (
	// A fetch goes to the next member after a silence that doubles between these bounds. It starts
	// at twice what the last fetch took, or members that are busy would each be asked for every slice.
	minFetchTimeout = 400 * time.Millisecond
	maxFetchTimeout = 4 * time.Second
	// A second copy of a feed of costlyFeed bytes costs more than a new connection.
	costlyFeed = 64 << 10
)

// fetches times the requests for one slice, and keeps more than one member from sending it.
type fetches struct {
	env     loop.Env
	catalog *contact.Catalog

	// waits has the members that may yet reply. unanswered counts the fetches since the last reply.
	waits      []loop.Wait
	unanswered int
	timeout    time.Duration
	// firstAt is when the first of those was sent, and took is how long the last reply took from then.
	firstAt, took time.Duration
	ways          loop.Ways
}

// awaited reports whether a reply may still be on its way. One that crawls is given up if another member may be faster.
func (f *fetches) awaited() bool {
	if f.arriving() {
		if better := f.ways.Leave(f.env, f.waits[0].With, loop.Bulk, f.catalog.Members()); better != "" {
			f.catalog.UseFeeder(better)
			f.forget()
		}
	}
	return len(f.waits) > 0 && f.waits[len(f.waits)-1].Silence(f.env, 0) < f.timeout
}

// arriving reports whether some member's reply has begun to arrive. If so, it stops the others.
func (f *fetches) arriving() bool {
	i := slices.IndexFunc(f.waits, func(w loop.Wait) bool { return f.env.Progress(w.With, w.Lane).Moving })
	if i >= 0 && len(f.waits) > 1 {
		sender := f.waits[i]
		f.hangUp(sender.With)
		f.waits = append(f.waits, sender)
		f.catalog.UseFeeder(sender.With)
	}
	return i >= 0
}

// hangUp ends every wait, and the connection to each member but one.
func (f *fetches) hangUp(except loop.Addr) {
	for _, w := range f.waits {
		if w.With != except {
			f.env.HangUp(w.With, w.Lane)
		}
	}
	f.waits = f.waits[:0]
}

// begin precedes a fetch. It turns to the next member if the last has not replied.
func (f *fetches) begin() {
	now := f.env.Now()
	if f.unanswered > 0 {
		f.catalog.NextFeeder()
	} else {
		f.firstAt = now
	}
	f.timeout = min(max(minFetchTimeout, 2*f.took)<<min(f.unanswered/f.catalog.Size(), 8), maxFetchTimeout)
	f.unanswered++
	member := f.catalog.Feeder()
	f.waits = slices.DeleteFunc(f.waits, func(w loop.Wait) bool { return w.With == member })
	f.waits = append(f.waits, loop.Wait{With: member, Lane: loop.Bulk, Began: now})
}

// answered takes the size of the reply.
func (f *fetches) answered(size int) {
	if len(f.waits) > 1 && size >= costlyFeed {
		f.hangUp("")
	}
	f.took = min(f.env.Now()-f.firstAt, maxFetchTimeout)
	f.ways.Finished(f.env, f.catalog.Feeder())
	f.catalog.NoteFetch(f.took, size)
	f.forget()
}

// forget makes the next fetch due.
func (f *fetches) forget() { f.waits, f.unanswered = f.waits[:0], 0 }
