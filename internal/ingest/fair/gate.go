package fair

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// leastWindow is how many queries may be under way at a catalog that is near, before rounds wait.
	leastWindow = 32
	// A far catalog gets as many more as farRate queries a second take, up to mostWindow.
	farRate, mostWindow = 2000, 1024
	// The quickest query of the last one or two of these tells how far it is.
	distancePeriod = time.Minute
	// Busy chains may have mostBusy rounds at once, since a long round makes few queries. One that takes longer than longRound,
	// such as a backlog's or that of a publisher that hangs, no longer counts.
	mostBusy  = 256
	longRound = 5 * time.Second
	// A chain waits for one of those places for patience times as long as its last round took, or until it has rested, if that is longer.
	// So slow publishers cannot hold up a quick one, and at most one chain in about so many has a round without a place.
	patience = 16
)

// A Gate lets a worker's rounds begin only as fast as the catalog answers those that have begun.
//
// A round costs several queries and a step, however few advertisements it finds. A chain that waits here costs nothing, and its next
// round takes all that it has gathered meanwhile. So the more load there is, the less each advertisement costs.
//
// The Gate counts queries, because they wait for all that can be short: the worker's cores, the leader's, and its applier.
// A chain that has rested waits for nothing else, so never for another's publisher.
type Gate struct {
	busy *semaphore.Weighted
	// held counts the chains that wait for busy.
	held atomic.Int64

	mu      sync.Mutex
	waiting Queue[chan struct{}]
	// asking counts the rounds' queries that are under way, and the rounds that have begun and not yet sent their first.
	asking int
	// quickest is the least time of a query since periodBegan, and quickestBefore that of the period before. 0 means none.
	quickest, quickestBefore time.Duration
	periodBegan              time.Time
}

// NewGate returns a Gate that no round has entered.
func NewGate() *Gate { return &Gate{busy: semaphore.NewWeighted(mostBusy)} }

// A pass marks a round's context. It holds a place in the window until the round's first query takes that over.
type pass struct{ holds atomic.Bool }

type passKey struct{}

// A Past is what the Gate needs to know of a chain.
type Past struct {
	// Rest is how long it has had nothing to do, and LastRound how long its last round took.
	Rest, LastRound time.Duration
	// Stuck is whether that was only a probe, or ended in a wait for the publisher or the operator. The next will probably give the catalog no work either.
	Stuck bool
}

// Enter returns when a chain may begin a round. That must use the context returned, and then call leave.
func (g *Gate) Enter(ctx context.Context, past Past) (round context.Context, leave func(), err error) {
	rest := past.Rest
	if rest >= leastRest || past.Stuck || !g.takeBusyPlace(ctx, max(leastRest-rest, patience*past.LastRound)) {
		return g.enterWindow(ctx, rest)
	}
	release := sync.OnceFunc(func() { g.busy.Release(1) })
	round, leaveWindow, err := g.enterWindow(ctx, rest)
	if err != nil {
		release()
		return nil, nil, err
	}
	long := time.AfterFunc(longRound, release)
	return round, func() { long.Stop(); release(); leaveWindow() }, nil
}

// takeBusyPlace reports whether it has got one within some time.
func (g *Gate) takeBusyPlace(ctx context.Context, within time.Duration) bool {
	if g.busy.TryAcquire(1) {
		return true
	}
	g.held.Add(1)
	defer g.held.Add(-1)
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	return g.busy.Acquire(ctx, 1) == nil
}

func (g *Gate) enterWindow(ctx context.Context, rest time.Duration) (round context.Context, leave func(), err error) {
	if err := ctx.Err(); err != nil {
		return nil, nil, err
	}
	admitted := make(chan struct{})
	g.mu.Lock()
	place := g.waiting.Push(admitted, rest)
	g.admit()
	g.mu.Unlock()
	select {
	case <-admitted:
	case <-ctx.Done():
		g.mu.Lock()
		defer g.mu.Unlock()
		if !g.waiting.Remove(place) {
			g.release()
		}
		return nil, nil, ctx.Err()
	}
	p := new(pass)
	p.holds.Store(true)
	return context.WithValue(ctx, passKey{}, p), func() {
		if p.holds.Swap(false) {
			g.mu.Lock()
			defer g.mu.Unlock()
			g.release()
		}
	}, nil
}

// Ask counts a query until end is called, if it is a round's. It never waits: what has begun should finish.
func (g *Gate) Ask(ctx context.Context) (end func(answered bool)) {
	p, _ := ctx.Value(passKey{}).(*pass)
	if p == nil {
		return func(bool) {}
	}
	if !p.holds.Swap(false) {
		g.mu.Lock()
		g.asking++
		g.mu.Unlock()
	}
	began := time.Now()
	return func(answered bool) {
		g.mu.Lock()
		defer g.mu.Unlock()
		if answered {
			g.noteAnswer(began)
		}
		g.release()
	}
}

// Waiting returns how many chains do.
func (g *Gate) Waiting() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.waiting.Len() + int(g.held.Load())
}

// The methods below need g.mu.

func (g *Gate) noteAnswer(began time.Time) {
	now := time.Now()
	if now.Sub(g.periodBegan) >= distancePeriod {
		g.quickest, g.quickestBefore, g.periodBegan = 0, g.quickest, now
	}
	if took := max(now.Sub(began), 1); g.quickest == 0 || took < g.quickest {
		g.quickest = took
	}
}

func (g *Gate) window() int {
	quickest := g.quickest
	if g.quickestBefore != 0 {
		quickest = min(quickest, g.quickestBefore)
	}
	return min(leastWindow+int(quickest.Seconds()*farRate), mostWindow)
}

func (g *Gate) release() {
	g.asking--
	g.admit()
}

func (g *Gate) admit() {
	for ; g.waiting.Len() > 0 && g.asking < g.window(); g.asking++ {
		close(g.waiting.Pop())
	}
}
