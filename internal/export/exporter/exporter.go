// Package exporter writes the index's visible changes, and now and then a base, as files that never change, and serves them to local copies.
//
// An exporter is on the read side. It keeps nothing but those files, so another carries on from them. It holds
// no lease and no round waits for it: it asks the leader for the visible position, as a node does for a lookup in doubt.
package exporter

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/internal/archive/objects"
	"github.com/hushdex/hushdex/internal/export"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// SecretPurpose derives the signing key from the node credential. Changing it would void every pin.
const SecretPurpose = "hushdex export"

const (
	retryPause = 500 * time.Millisecond
	// unreadyLag is the lag from which an exporter is not ready.
	unreadyLag = 10 * time.Second
)

const (
	opening     export.Task = "open the export"
	following   export.Task = "export the changes"
	writingBase export.Task = "write a base"
	expiring    export.Task = "delete old files"
)

// Config describes an exporter.
type Config struct {
	Self    index.Node
	Network loop.Env
	Catalog []loop.Addr
	Store   objects.Store
	// Secrets are for SecretPurpose, and Trusted names the sets that are in use, oldest first.
	Secrets auth.Secrets
	Trusted []auth.SetID
	// BaseEvery is the longest time between bases. KeepChanges is the least for which changes are kept.
	BaseEvery, KeepChanges time.Duration
	Log                    *slog.Logger
	Metrics                prometheus.Registerer
}

// An Exporter is one process's. It is safe for concurrent use.
type Exporter struct {
	cfg      Config
	link     *link
	reporter *reporter
	metrics  *metrics
	troubles export.Troubles
	// current is nil until a series is open.
	current atomic.Pointer[series]
	// caughtUpAt is when the last successful sync began.
	caughtUpAt atomic.Pointer[time.Time]
}

// New returns an exporter, which does nothing until Run.
func New(cfg Config) *Exporter {
	e := &Exporter{cfg: cfg, link: newLink(cfg.Network, cfg.Catalog), troubles: export.Troubles{Log: cfg.Log}}
	e.caughtUpAt.Store(new(time.Now()))
	e.reporter, e.metrics = newReporter(e), newMetrics(e)
	return e
}

// Receive takes a message of loop.FollowProtocol. Any goroutine may call it.
func (e *Exporter) Receive(m loop.Message) { e.link.receive(m) }

// lag returns for how long changes may have been visible without being exported.
func (e *Exporter) lag() time.Duration { return time.Since(*e.caughtUpAt.Load()) }

// Ready returns nil if copies can begin and follow.
func (e *Exporter) Ready() error {
	switch s := e.current.Load(); {
	case s == nil || !s.synced() || e.lag() > unreadyLag:
		return errors.New("this exporter is behind the catalog; `hushdex status` or its log says why")
	case s.offered() == nil:
		return errors.New("this exporter is writing a base")
	}
	return nil
}

// checkStore refuses a store that holds anything but an export. All of it may be made public, which an archive must never be.
func checkStore(ctx context.Context, store objects.Store) error {
	names, err := store.List(ctx, "")
	if i := slices.IndexFunc(names, func(name string) bool { return name != export.Root && name != "lost+found/" }); i >= 0 {
		return fmt.Errorf("--to holds %q, which is not an export's: give the exporter a place of its own", names[i])
	}
	return err
}

// Run exports until ctx ends.
func (e *Exporter) Run(ctx context.Context) error {
	for _, set := range e.cfg.Trusted[1:] {
		e.cfg.Log.Info("copies will need another pin once the old credentials are retired", "pin", export.PinOf(e.files(set).key))
	}
	tasks, ctx := errgroup.WithContext(ctx)
	tasks.Go(func() error { return e.reporter.run(ctx) })
	tasks.Go(func() error {
		var lost uint64
		for ; ctx.Err() == nil; pause(ctx, retryPause) {
			s, err := e.open(ctx, lost)
			if e.troubles.Note(ctx, opening, err); err != nil {
				continue
			}
			e.cfg.Log.Info("exporting", "series", s.ID, "pin", export.PinOf(s.key))
			e.current.Store(s)
			err = s.run(ctx)
			e.current.Store(nil)
			if errors.Is(err, errLost) {
				e.cfg.Log.Error("starting a new series, so copies may have to download the index again", "reason", err)
				lost = s.number
			}
		}
		return nil
	})
	return tasks.Wait()
}

// open returns the store's newest series, or begins one if there is none or that one is lost.
func (e *Exporter) open(ctx context.Context, lost uint64) (*series, error) {
	if err := e.reporter.awaitVersion(ctx); err != nil {
		return nil, err
	}
	visible, err := e.link.visible(ctx)
	if err != nil {
		return nil, err
	}
	if _, err := e.link.survey(ctx, visible.Cluster); err != nil {
		return nil, err
	}
	if err := checkStore(ctx, e.cfg.Store); err != nil {
		return nil, err
	}
	numbers, err := numbered(ctx, e.cfg.Store, export.SeriesFolder)
	if err != nil {
		return nil, err
	}
	number := slices.Max(append(numbers, 0))
	var start replication.Mark
	if number > 0 {
		s, err := e.load(ctx, number)
		switch {
		case s != nil && s.Cluster != visible.Cluster:
			return nil, errors.New("the export's folder or bucket is another cluster's: empty it, or give this exporter another with --to")
		case errors.Is(err, errLost):
			e.cfg.Log.Warn("starting a new series", "reason", err)
			if s != nil {
				start = s.recentMark(ctx)
			}
		case err != nil || number != lost:
			return s, err
		}
	}
	// The oldest trusted set is the one that every running exporter has.
	_, _, err = ensure(ctx, e.files(e.cfg.Trusted[0]), export.SeriesName(number+1), func() (export.Series, [][]byte, error) {
		page, err := e.link.records(ctx, replication.RecordsRequest{
			Request: replication.Request{Cluster: visible.Cluster, AtLeast: visible.Published}, AfterGeneration: index.MaxGeneration,
		})
		if err != nil {
			return export.Series{}, nil, err
		}
		shards := page.Records.Map
		return export.Series{
			ID: newID(), Cluster: visible.Cluster, Name: shards.Name, Format: shards.Format, Start: cmp.Or(start, page.ReadAt()),
		}, nil, nil
	})
	if err != nil {
		return nil, err
	}
	return e.load(ctx, number+1)
}

func (e *Exporter) files(set auth.SetID) files {
	secret := e.cfg.Secrets[set]
	return files{e.cfg.Store, ed25519.NewKeyFromSeed(secret[:]), e.metrics.written}
}

// load reads a series. With errLost it may still return what the series says of itself.
func (e *Exporter) load(ctx context.Context, number uint64) (*series, error) {
	name := export.SeriesName(number)
	data, err := e.cfg.Store.Get(ctx, name)
	if err != nil {
		return nil, err
	}
	s := newSeries(e, number)
	if _, err := export.Open(export.Signer(data), name, data, &s.Series); err != nil {
		return nil, fmt.Errorf("%w: %w", errLost, err)
	}
	for _, set := range e.cfg.Trusted {
		if s.files = e.files(set); export.PinOf(s.key) == export.Signer(data) {
			return s, nil
		}
	}
	return s, fmt.Errorf("%w: its key is of credentials that are no longer trusted", errLost)
}
