// Package worker is one ingest process. It follows its share of the publishers,
// and takes announces and gives status for all of them.
package worker

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ingest/ahead"
	"github.com/hushdex/hushdex/internal/ingest/budget"
	"github.com/hushdex/hushdex/internal/ingest/chain"
	"github.com/hushdex/hushdex/internal/ingest/chain/limits"
	"github.com/hushdex/hushdex/internal/ingest/chain/repeats"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
	"github.com/hushdex/hushdex/internal/ingest/delay"
	"github.com/hushdex/hushdex/internal/ingest/fair"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/ingest/intake"
	"github.com/hushdex/hushdex/internal/ingest/outbox"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
)

const (
	// turns is how many chains read and seal entries at once. Each may hold about 20 MiB.
	turns = 16
	// leftoversKept is how long after a start the chains that come back to a worker can use what it had spooled.
	leftoversKept = time.Minute
)

// A Catalog is an *api.Client.
type Catalog interface {
	wire.Callbacks
	Join(j control.Joining, done func(control.Roster, error))
	AwaitPublication(past index.Position, done func(struct{}, error))
}

// A Config is what a worker is made of.
type Config struct {
	Self    control.Worker
	Catalog Catalog
	// Mesh reaches the other workers. What they send goes to Receive.
	Mesh       loop.Network
	Publishers *fetch.Network
	// Budget is the memory that it may use. The default is the process's.
	Budget budget.Budget
	// Open admits providers that are not on the allow list. The log's settings take the place of this and of Timing: see terms.
	Open   bool
	Timing chain.Timing
	// Dir is a folder on FS that the worker empties and then spools to. KeysDir is one that it keeps, to drop repeats by.
	FS           vfs.FS
	Dir, KeysDir string
	// MemoFile, on FS, holds what the catalog wants to outlast a restore.
	MemoFile string
	Log      *slog.Logger
	Metrics  prometheus.Registerer
}

// A Worker follows the chains that fall to it among the workers on the roster.
type Worker struct {
	Config
	// Delays takes the messages of loop.DelayProtocol.
	Delays delay.Exchange
	// disk is Config.FS, with deadlines.
	disk     *disk
	ledger   wire.Client
	gate     *fair.Gate
	tasks    *round.Pool
	intake   *intake.Intake
	turns    *limits.Turns
	throttle *limits.Throttle
	keys     *repeats.KeyFiles
	metrics  *metrics
	// aheadMemory counts the advertisements that chains have fetched before their walks.
	aheadMemory ahead.Memory
	// roster is the last one received, and joinErr is why the last heartbeat failed, if it did.
	roster  atomic.Pointer[roster]
	joinErr atomic.Pointer[error]
	// absentURLs and runningURLs tell of the workers' URLs. Each is nil until those have been tried.
	absentURLs, runningURLs atomic.Pointer[triedURLs]
	// lastHeard is the chain whose publisher last served a head, or nil. heardAt is when checkLink last got one.
	lastHeard atomic.Pointer[followed]
	heardAt   atomic.Pointer[time.Time]
	// linkInDoubt holds a token when a publisher is silent.
	linkInDoubt chan struct{}
	// nudged holds a token when the ledger may have a notice for this worker.
	nudged    chan struct{}
	stopping  atomic.Bool
	inquiries chan inquiry
	polled    polledAds
	ingested  ingested

	mu sync.Mutex
	// chains has every publisher that the ledger lists. Those of other workers are nil.
	chains map[peer.ID]*followed
	// running counts the chains' goroutines.
	running sync.WaitGroup
}

// New returns a worker that is not yet running.
func New(cfg Config) *Worker {
	disk, gate := &disk{FS: cfg.FS}, fair.NewGate()
	cfg.FS, cfg.Budget = disk, cmp.Or(cfg.Budget, budget.OfProcess())
	w := &Worker{
		Config:      cfg,
		Delays:      delay.Exchange{Mesh: cfg.Mesh, Board: &delay.Board{}},
		disk:        disk,
		tasks:       round.NewPool(),
		gate:        gate,
		turns:       limits.NewTurns(turns, cfg.Budget.Share),
		aheadMemory: ahead.Memory{Limit: cfg.Budget.Share},
		throttle:    limits.NewThrottle(),
		nudged:      make(chan struct{}, 1),
		linkInDoubt: make(chan struct{}, 1),
		inquiries:   make(chan inquiry, maxQueries),
		chains:      map[peer.ID]*followed{},
	}
	steps := outbox.New(cfg.Catalog, func() int { return len(w.roster.Load().Workers) })
	w.ledger = wire.Client{Catalog: talliedCatalog{meteredCatalog{gatedCatalog{wire.Blocking(steps), gate}}}}
	w.ingested.notes = map[string]publisherNotes{}
	w.roster.Store(&roster{})
	w.heardAt.Store(&time.Time{})
	w.joinErr.Store(new(errors.New("the catalog has not answered yet")))
	w.intake = intake.New(intake.Config{Ledger: w.ledger, TakesBatches: func() bool { return w.roster.Load().risen() }, Logged: w.nudge})
	w.keys = w.newKeyFiles()
	w.metrics = newMetrics(w)
	return w
}

// Ready says why the worker cannot reach the catalog or its disk, or returns nil.
func (w *Worker) Ready() error {
	if w.disk.hangs() {
		return errDiskHangs
	}
	if w.roster.Load().StepsLost {
		return errors.New("large messages reach no member of the catalog: check the network for a loss of large packets")
	}
	return *w.joinErr.Load()
}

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
		w.disk.FS.Rename(w.Dir, w.leftovers()), w.FS.MkdirAll(w.Dir, 0o700))
	if err != nil {
		return fmt.Errorf("clearing the spool: %w", err)
	}
	if err := w.FS.MkdirAll(w.KeysDir, 0o700); err != nil {
		return err
	}
	if err := w.findIngested(); err != nil {
		return err
	}
	defer w.running.Wait()
	w.running.Go(func() { w.trimKeys(ctx) })
	// The next start tries again, and reports a failure. No stop waits for it, since the disk may hang.
	defer time.AfterFunc(leftoversKept, func() { _ = w.FS.RemoveAll(w.leftovers()) }).Stop()
	w.running.Go(func() { w.beat(ctx) })
	w.running.Go(func() { w.tasks.Run(ctx) })
	w.running.Go(func() { w.watchSilent(ctx) })
	w.running.Go(func() { w.checkLink(ctx) })
	w.running.Go(func() { w.watchAbsent(ctx) })
	w.running.Go(func() { w.watchRunning(ctx) })
	w.running.Go(func() { w.answerInquiries(ctx) })
	w.running.Go(func() { w.Delays.Board.Run(ctx, func() index.Position { return w.roster.Load().Acknowledged }) })
	var bookmark string
	last := &roster{}
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-w.nudged:
		}
		now := w.roster.Load()
		if now.Sealing != last.Sealing || now.ArchiveWriter != last.ArchiveWriter { // the cluster was made anew or restored, so nothing known of it holds
			w.reassign(ctx, &roster{})
			w.mu.Lock()
			clear(w.chains)
			w.mu.Unlock()
			bookmark = ""
		}
		terms := w.termsUnder(now.Settings)
		newTerms := terms != w.termsUnder(last.Settings)
		if newTerms { // What the followers have planned may not hold under these, so each starts again.
			w.Log.Info("following the cluster's settings", "settings", terms.values())
			w.reassign(ctx, &roster{})
		}
		if !slices.Equal(last.Workers, now.Workers) {
			w.Log.Info("sharing publishers", "workers", len(now.Workers))
		}
		if newTerms || !slices.Equal(last.Workers, now.Workers) || last.FailuresVersion != now.FailuresVersion || last.risen() != now.risen() {
			w.reassign(ctx, now)
		}
		if now.Published < last.Published {
			bookmark = "" // the catalog was restored from a backup, and uses positions again
		}
		last = now
		noticed, next, err := w.ledger.Notices(ctx, bookmark)
		if err != nil {
			continue // the heartbeat reports a catalog that is down, and nudges once it is back
		}
		bookmark = next
		w.mu.Lock()
		for _, id := range noticed {
			if c := w.assign(ctx, now, id); c != nil {
				signal(c.wake)
			}
		}
		w.mu.Unlock()
	}
}
