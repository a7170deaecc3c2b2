package relay

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// An outage is a time in which the index gives no key, and no find URL is ready. The relay then refuses streams' requests
// without sending them, since only those may go to another relay. It applies to all readers alike, so the index singles nobody out by it.
type outage struct {
	watched, found atomic.Bool
}

// watchForOutage follows a try that has failed or is late. It goes on until the index is within reach, or the relay is closed.
func (r *Relay) watchForOutage() {
	if r.outage.watched.Swap(true) {
		return
	}
	go func() {
		defer r.outage.watched.Store(false)
		defer r.outage.found.Store(false)
		for !r.reachesIndex() {
			r.outage.found.Store(true)
			select {
			case <-time.After(probeEvery):
			case <-r.life.Done():
				return
			}
		}
	}()
}

func (r *Relay) reachesIndex() bool {
	ctx, cancel := context.WithTimeout(r.life, probeTimeout)
	defer cancel()
	var reached atomic.Bool
	var asking sync.WaitGroup
	note := func(g *gateway, answered bool) {
		if answered && !r.index.leadsElsewhere(ctx, g.base) {
			reached.Store(true)
			cancel()
		}
	}
	for _, g := range r.gateways {
		asking.Go(func() { note(g, g.probe(ctx, r.transport)) })
		asking.Go(func() {
			_, answered := r.index.get(ctx, g.url)
			note(g, answered)
		})
	}
	asking.Wait()
	return reached.Load()
}
