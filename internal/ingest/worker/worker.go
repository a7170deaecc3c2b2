// Package worker is one ingest process. It follows its share of the publishers,
// and takes announces and gives status for all of them.
package worker

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ingest/chain"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/seal"
)

const (
	heartbeat = 250 * time.Millisecond
	// turns is how many chains read and seal entries at once. Each may hold about 20 MiB.
	turns = 16
	// roundsPerSecond bounds how often announces can make a worker ask one publisher for its head.
	roundsPerSecond = 50
	// leftoversKept is how long after a start the chains that come back to a worker can use what it had spooled.
	leftoversKept = time.Minute
)

// A Catalog is an *api.Client.
type Catalog interface {
	ledger.Callbacks
	Join(w control.Worker, done func(control.Roster, error))
}

// A Config is what a worker is made of.
type Config struct {
	Self    control.Worker
	Catalog Catalog
	// Mesh reaches the other workers. What they send goes to Receive.
	Mesh       loop.Network
	Publishers *fetch.Network
	// Open admits providers that are not on the allow list.
	Open   bool
	Timing chain.Timing
	// Dir is a folder on FS that the worker empties and then spools to. KeysDir is one that it keeps, to drop repeats by.
	FS           vfs.FS
	Dir, KeysDir string
	Log          *slog.Logger
	Metrics      prometheus.Registerer
}

// A Worker follows the chains that fall to it among the workers on the roster.
type Worker struct {
	Config
	ledger   ledger.Client
	turns    *chain.Turns
	throttle *chain.Throttle
	keys     *chain.KeyFiles
	metrics  *metrics
	// roster is the last one received, and joinErr is why the last heartbeat failed, if it did.
	roster  atomic.Pointer[control.Roster]
	joinErr atomic.Pointer[error]
	// nudged holds a token when the ledger may have a notice for this worker.
	nudged    chan struct{}
	inquiries chan inquiry

	mu sync.Mutex
	// chains has every publisher that the ledger lists. Those of other workers are nil.
	chains map[peer.ID]*followed
	// running counts the chains' goroutines.
	running sync.WaitGroup
}

// followed is the state of a publisher that this worker follows.
type followed struct {
	stop context.CancelFunc
	// wake holds a token when the next round should not wait.
	wake    chan struct{}
	waiting atomic.Bool
	lag     atomic.Uint64
}

// New returns a worker that is not yet running.
func New(cfg Config) *Worker {
	w := &Worker{
		Config:    cfg,
		ledger:    ledger.Client{Catalog: ledger.Blocking(cfg.Catalog)},
		turns:     chain.NewTurns(turns),
		throttle:  chain.NewThrottle(),
		nudged:    make(chan struct{}, 1),
		inquiries: make(chan inquiry, maxQueries),
		chains:    map[peer.ID]*followed{},
	}
	w.roster.Store(&control.Roster{})
	w.joinErr.Store(new(errors.New("the catalog has not answered yet")))
	w.keys = w.newKeyFiles()
	w.metrics = newMetrics(w)
	return w
}

// Ready says why the worker cannot reach the catalog, or returns nil.
func (w *Worker) Ready() error { return *w.joinErr.Load() }

// Receive takes a message from another worker. The only one there is says to read the ledger's notices now.
func (w *Worker) Receive(loop.Message) { signal(w.nudged) }

func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// leftovers is the folder to which Run moves the spools of the last process.
func (w *Worker) leftovers() string { return w.Dir + ".old" }

// Run follows chains until ctx ends.
func (w *Worker) Run(ctx context.Context) error {
	err := errors.Join(w.FS.RemoveAll(w.leftovers()), w.FS.MkdirAll(w.Dir, 0o700),
		w.FS.Rename(w.Dir, w.leftovers()), w.FS.MkdirAll(w.Dir, 0o700))
	if err != nil {
		return fmt.Errorf("clearing the spool: %w", err)
	}
	if err := w.FS.MkdirAll(w.KeysDir, 0o700); err != nil {
		return err
	}
	defer w.running.Wait()
	w.running.Go(func() { w.trimKeys(ctx) })
	w.running.Go(func() {
		select {
		case <-ctx.Done():
		case <-time.After(leftoversKept):
			_ = w.FS.RemoveAll(w.leftovers()) // the next start tries again, and reports a failure
		}
	})
	w.running.Go(func() { w.beat(ctx) })
	w.running.Go(func() { w.answerInquiries(ctx) })
	var bookmark string
	last := &control.Roster{}
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-w.nudged:
		}
		roster := w.roster.Load()
		if roster.Sealing != last.Sealing { // the cluster was made anew, so nothing known of it holds
			w.reassign(ctx, &control.Roster{})
			w.mu.Lock()
			clear(w.chains)
			w.mu.Unlock()
			bookmark = ""
		}
		if !slices.Equal(last.Workers, roster.Workers) {
			w.Log.Info("sharing publishers", "workers", len(roster.Workers))
			w.reassign(ctx, roster)
		}
		if roster.Published < last.Published {
			bookmark = "" // the catalog was restored from a backup, and uses positions again
		}
		last = roster
		noticed, next, err := w.ledger.Notices(ctx, bookmark)
		if err != nil {
			continue // the heartbeat reports a catalog that is down, and nudges once it is back
		}
		bookmark = next
		w.mu.Lock()
		for _, id := range noticed {
			if c := w.assign(ctx, roster, id); c != nil {
				signal(c.wake)
			}
		}
		w.mu.Unlock()
	}
}

// beat keeps the worker on the roster. It also makes up for any nudge that was lost.
func (w *Worker) beat(ctx context.Context) {
	ticker := time.NewTicker(heartbeat)
	defer ticker.Stop()
	for {
		roster, err := ledger.Promise(func(done func(control.Roster, error)) { w.Catalog.Join(w.Self, done) })(ctx)
		if was := w.joinErr.Swap(&err); err == nil {
			if last := w.roster.Swap(&roster); last.Workers != nil && roster.Lookups >= last.Lookups && roster.SlowLookups >= last.SlowLookups {
				w.throttle.Observe(roster.Lookups-last.Lookups, roster.SlowLookups-last.SlowLookups)
			}
			w.throttle.LimitSteps(chain.Work(roster.StepEntries))
			signal(w.nudged)
		} else if *was == nil && ctx.Err() == nil {
			w.Log.Warn("cannot reach the catalog", "error", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// owner picks a publisher's worker by rendezvous hashing, so a change of workers moves only the chains that it must.
func owner(workers []control.Worker, publisher peer.ID) (chosen control.Worker) {
	var best uint64
	for _, w := range workers {
		sum := sha256.Sum256(append([]byte(publisher), w.Name...))
		if score := binary.BigEndian.Uint64(sum[:]); score >= best {
			chosen, best = w, score
		}
	}
	return chosen
}

func (w *Worker) reassign(ctx context.Context, roster *control.Roster) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for id := range w.chains {
		w.assign(ctx, roster, id)
	}
}

// assign starts or stops following a publisher. It returns the chain if this worker was following it and still is.
func (w *Worker) assign(ctx context.Context, roster *control.Roster, id peer.ID) *followed {
	c := w.chains[id]
	switch mine := owner(roster.Workers, id).Name == w.Self.Name; {
	case mine && c != nil:
		return c
	case mine:
		ctx, stop := context.WithCancel(ctx)
		c = &followed{stop: stop, wake: make(chan struct{}, 1)}
		w.chains[id] = c
		w.running.Go(func() { w.follow(ctx, roster.Sealing, id, c) })
	default:
		if c != nil {
			c.stop()
		}
		w.chains[id] = nil
	}
	return nil
}

func (w *Worker) follow(ctx context.Context, sealing control.Sealing, id peer.ID, c *followed) {
	defer c.stop()
	f := chain.New(chain.Config{
		Publisher: id, Session: rand.Uint64() | 1<<63, Open: w.Open, Timing: w.Timing,
		Sealer: seal.New(sealing.Format, sealing.Secret), Ledger: w.ledger,
		Source: chain.Remote{Client: w.Publishers.Client(id)}, Runtime: chain.Goroutines{},
		Published: func() index.Position { return w.roster.Load().Published },
		FS:        w.FS, Dir: w.Dir, Leftovers: w.leftovers(), Turns: w.turns, Throttle: w.throttle, Keys: w.keys,
		Committed: func(step *ledger.Advance) { w.committed(c, step) },
	})
	defer f.Close()
	for pace := rate.NewLimiter(roundsPerSecond, 4); pace.Wait(ctx) == nil; {
		again, err := f.Round(ctx)
		if errors.Is(err, chain.ErrForgotten) && w.drop(id, c) {
			return
		}
		if err != nil && ctx.Err() == nil {
			w.metrics.failedRounds.Inc()
			w.Log.Debug("a round fell short", "publisher", id, "error", err, "again", again)
		}
		select {
		case <-ctx.Done():
		case <-c.wake:
		case <-time.After(again):
		}
	}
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

func (w *Worker) committed(c *followed, step *ledger.Advance) {
	w.metrics.count(step)
	c.lag.Store(step.Progress.Lag)
	switch waiting := step.Progress.Waiting != ""; {
	case c.waiting.Swap(waiting) == waiting:
	case waiting:
		w.Log.Warn("a chain waits", "publisher", step.Publisher, "reason", step.Progress.Waiting)
	default:
		w.Log.Info("a chain goes on", "publisher", step.Publisher)
	}
}

// Announce puts an announce in the ledger, where no crash loses it, and tells the publisher's worker.
func (w *Worker) Announce(ctx context.Context, a fetch.Announce) error {
	command := &ledger.Announce{Publisher: a.Publisher, Ad: a.Head, Addrs: chain.Texts(a.Addrs), Open: w.Open}
	if _, err := w.ledger.Send(time.Now(), command)(ctx); err != nil {
		return err
	}
	if to := owner(w.roster.Load().Workers, a.Publisher); to.Name == w.Self.Name {
		signal(w.nudged)
	} else if to.Mesh != "" {
		w.Mesh.Send(to.Mesh, loop.Control, []byte{loop.WorkerProtocol})
	}
	return nil
}

// Gossip takes announces from a gossipsub topic until ctx ends.
func (w *Worker) Gossip(ctx context.Context, peers []peer.AddrInfo, topic string) error {
	return w.Publishers.Gossip(ctx, w.Log, peers, topic, func(a fetch.Announce) {
		if err := w.Announce(ctx, a); err != nil {
			w.Log.Debug("a gossiped announce was not taken", "publisher", a.Publisher, "error", err)
		}
	})
}
