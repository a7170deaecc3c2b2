package worker

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"golang.org/x/time/rate"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ingest/chain"
	"github.com/hushdex/hushdex/internal/ingest/chain/reach"
	"github.com/hushdex/hushdex/internal/ingest/chain/remote"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
	"github.com/hushdex/hushdex/internal/ingest/delay"
	"github.com/hushdex/hushdex/internal/ingest/fair"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/seal"
)

const (
	// roundsPerSecond bounds how often announces can make a worker ask one publisher for its head.
	roundsPerSecond = 50
	// blameAfter is how long a publisher must have served this worker before another that fails is named.
	// One that is up for a moment, as `hushdex publish` is, may be gone when the other asks.
	blameAfter = 3 * time.Second
	// A worker that gets a chain in the middle of another's walk first probes courtesyProbes times, a heartbeat apart.
	// If the publisher has just come back, the other notices meanwhile, and goes on where it was.
	courtesyProbes = 12
)

// followed is the state of a publisher whose chain this worker has, or has failed to fetch.
type followed struct {
	tag  tag
	stop context.CancelFunc
	// wake holds a token when the next round should not wait.
	wake    chan struct{}
	waiting atomic.Bool
	behind  atomic.Bool
	lag     atomic.Uint64

	// Worker.mu covers the rest.
	ranking ranking
	// interrupt ends the round or probe that is under way.
	interrupt context.CancelFunc
	// reach is this worker's. The ranking has it a heartbeat later.
	reach reach.Reach
	// undoes is whether a step of this worker would cost another its walk.
	undoes bool
	// standsInFor names the workers that cannot fetch what this one does.
	standsInFor []string
}

func (w *Worker) reassign(ctx context.Context, r *roster) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for id := range w.chains {
		w.assign(ctx, r, id)
	}
}

// assign starts or stops following a publisher. It returns the chain if this worker was following it and still is.
func (w *Worker) assign(ctx context.Context, r *roster, id peer.ID) *followed {
	c, ranked, self := w.chains[id], r.rank(id), w.Self.Name
	if !r.risen() {
		ranked = nil
	}
	switch concerned := ranked.concerns(self); {
	case c != nil && slices.Equal(ranked, c.ranking):
		return c
	case c != nil && (concerned || c.reach != reach.Reaches && len(ranked) > 0):
		if !ranked.owns(self) || !c.ranking.owns(self) {
			c.interrupt()
		}
		if ranked.owns(self) != c.ranking.owns(self) || len(ranked.failing())+len(c.ranking.failing()) > 0 {
			signal(c.wake)
		}
		c.ranking = ranked
		c.standsInFor = slices.DeleteFunc(c.standsInFor, func(name string) bool { return !slices.Contains(ranked.failing(), name) })
		return c
	case concerned:
		ctx, stop := context.WithCancel(ctx)
		c = &followed{tag: tagOf(id), stop: stop, wake: make(chan struct{}, 1), ranking: ranked, interrupt: func() {}}
		w.chains[id] = c
		w.running.Go(func() { w.follow(ctx, &r.Roster, id, c) })
	default:
		if c != nil {
			c.stop()
		}
		w.chains[id] = nil
	}
	return nil
}

func (w *Worker) follow(ctx context.Context, of *control.Roster, id peer.ID, c *followed) {
	defer c.stop()
	// A restored catalog does not list the publisher either, so only a step of its own strikes it from those ingested.
	givenUp := false
	publisher := remote.Publisher{Client: w.Publishers.Client(id)}
	meter, unmeter := w.Delays.Board.Add(id)
	defer unmeter()
	publisher.ReportTo(meter)
	terms := w.termsUnder(of.Settings)
	f := chain.New(chain.Config{
		Publisher: id, Session: rand.Uint64() | 1<<63, Open: terms.open, Timing: terms.timing,
		Sealer: seal.New(of.Sealing.Format, of.Sealing.Secret), Ledger: w.ledger, Notes: chainNotes{w, id, of},
		Source: publisher, Shortcuts: publisher, AheadMemory: &w.aheadMemory, Runtime: w.tasks, Workers: peers{w, c},
		Positions: func() (published, acknowledged index.Position) {
			roster := w.roster.Load()
			return roster.Published, roster.Acknowledged
		},
		FS: w.FS, Dir: w.Dir, Leftovers: w.leftovers(), Turns: w.turns, Throttle: w.throttle, Keys: w.keys,
		Committed: func(step *wire.Advance) {
			givenUp = step.Forget
			w.metrics.count(step)
			if meter.SetLag(step.Progress.Outstanding()); len(step.Ops) > 0 {
				meter.Advanced(len(step.Ops))
			}
			w.observe(of, id, c, step.Progress)
		},
	})
	defer f.Close()
	var last ranking
	var served streak
	var busy wire.Token // the other worker's last, while undoes is set
	courtesy := 0
	// busyAt is the end of the last round that was more than a poll which found nothing.
	busyAt, polls := time.Now().Add(-terms.timing.Poll), false
	var past fair.Past
	for pace := rate.NewLimiter(roundsPerSecond, 4); pace.Wait(ctx) == nil; {
		// A wait at the gate is part of the attempt, and counts as the index's time.
		meter.Begin(time.Now(), w.owns(c))
		past.Rest = time.Since(busyAt)
		turn, interrupt, entered := w.enter(delay.With(ctx, meter), c, past)
		if !entered {
			return
		}
		began := time.Now()
		w.mu.Lock()
		ranked, reach, headBefore := c.ranking, c.reach, f.Progress().Head
		c.interrupt = interrupt
		w.mu.Unlock()
		if !slices.Equal(ranked, last) {
			f.Hurry()
		}
		last = ranked

		var again time.Duration
		var err error
		// A worker that stands in for another probes first. A step of its own would cost the other its walk, for nothing if the publisher is down.
		place := ranked.place(w.Self.Name)
		owns := ranked.owns(w.Self.Name)
		waits := owns && courtesy > 0 && len(ranked) > 1
		ingests := owns && !waits && (place == 0 || f.Probed() && ranked[place].reach() == reach)
		meter.Begin(time.Now(), owns)
		if ingests {
			busy, courtesy = wire.Token{}, 0
			w.noteUndoes(c, false)
			again, err = f.Round(turn)
			w.observe(of, id, c, f.Progress()) // a chain that was taken over may need no step
			meter.SetLag(c.lag.Load())
		} else {
			var now wire.Token
			again, now, err = f.Probe(turn)
			if turn.Err() == nil && now != busy {
				busy, courtesy = now, 0
				if now != (wire.Token{}) {
					courtesy = courtesyProbes
				}
				w.noteUndoes(c, courtesy > 0)
			}
			if owns && (waits || courtesy > 0) {
				again, courtesy = heartbeat, max(courtesy-1, 0)
			}
		}
		// The others may fail at a block that this worker has not asked for either, such as one that was skipped.
		succeeded := ingests && err == nil && (!slices.ContainsFunc(ranked, candidate.lacksBlocks) || f.CanFetch(turn))
		again = min(again, w.noteStandIn(c, &served, succeeded))
		interrupted := turn.Err() != nil
		interrupt()
		past.LastRound, past.Stuck = time.Since(began), !ingests || round.IsBlocked(err)
		if !interrupted {
			noteEnd(meter, err)
		}

		if errors.Is(err, round.ErrForgotten) && w.drop(id, c) {
			if givenUp {
				w.ingested.forget(id)
			}
			return
		}
		if err != nil && ingests && !interrupted {
			w.metrics.failedRounds.Inc()
			w.Log.Debug("could not finish reading a chain, and will try again", "publisher", id, "error", err, "again", again)
		}
		if !polls || err != nil || f.Progress().Head != headBefore {
			busyAt = time.Now()
		}
		select {
		case <-ctx.Done():
		case <-c.wake:
			polls = false
		case <-time.After(again):
			polls = again > 0
		}
	}
}

func (w *Worker) noteUndoes(c *followed, undoes bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	c.undoes = undoes
}

// A streak is a series of rounds that reached the head while the same other workers failed.
type streak struct {
	failing []string
	since   time.Time
}

// noteStandIn notes the workers that have gone on failing where this one succeeds. It returns by when to check again.
func (w *Worker) noteStandIn(c *followed, s *streak, succeeded bool) time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	failing := c.ranking.failing()
	if !succeeded || c.reach != reach.Reaches || slices.Contains(failing, w.Self.Name) {
		failing, c.standsInFor = nil, nil
	}
	if !slices.Equal(failing, s.failing) {
		*s = streak{failing, time.Now()}
	}
	if left := blameAfter - time.Since(s.since); len(failing) > 0 && left > 0 {
		return left
	}
	c.standsInFor = slices.Clone(failing)
	return w.terms().timing.Poll
}

// drop forgets a publisher, unless it has just been announced again.
func (w *Worker) drop(id peer.ID, c *followed) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(c.wake) > 0 {
		return false
	}
	if w.chains[id] == c {
		delete(w.chains, id)
	}
	return true
}

func (w *Worker) observe(of *control.Roster, id peer.ID, c *followed, progress wire.Progress) {
	c.lag.Store(progress.Outstanding())
	c.behind.Store(progress.FallsBehind)
	if progress.Head.Defined() {
		w.ingested.noteRead(id, of)
	}
	switch waiting := progress.Waiting != ""; {
	case c.waiting.Swap(waiting) == waiting:
	case waiting:
		w.Log.Warn("a chain waits", "publisher", id, "reason", progress.Waiting)
	default:
		w.Log.Info("a chain is no longer waiting", "publisher", id)
	}
}
