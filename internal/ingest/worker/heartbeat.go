package worker

import (
	"context"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ingest/chain/limits"
	"github.com/hushdex/hushdex/internal/proto/control"
)

const (
	heartbeat = 250 * time.Millisecond
	// stockLookupTakes is about the longest that IPNI's own reader takes from a node's answer to its last request here.
	stockLookupTakes = time.Second
)

// beat keeps the worker on the roster. It also makes up for any nudge that was lost.
func (w *Worker) beat(ctx context.Context) {
	ticker := time.NewTicker(heartbeat)
	defer ticker.Stop()
	notes, recall := &noteKeeper{w: w, memo: w.readMemo()}, &recaller{w: w}
	for {
		joining := w.joining()
		joining.Memo, joining.Stopping, joining.DiskHangs = notes.memo, w.stopping.Load(), w.disk.hangs()
		joining.Logged = w.roster.Load().Settings
		joining.Settings = w.termsUnder(joining.Logged).values()
		joining.Origins, joining.Recalled = w.ingested.origins(), w.ingested.told.Load()
		joining.NotesFail = notes.unwritable && !joining.DiskHangs
		joining.Ingested, joining.IngestedFor = w.ingested.shown()
		roster, err := wire.Promise(func(done func(control.Roster, error)) { w.Catalog.Join(joining, done) })(ctx)
		notes.keep(ctx, roster)
		if _, origin := w.ingested.shown(); roster.Closed && origin != joining.IngestedFor {
			continue // The catalog must have them before this worker helps it to open.
		}
		recall.start(ctx, roster)
		if was := w.joinErr.Swap(&err); err == nil {
			w.Publishers.FetchFor(indexName(roster.Origin))
			if last := w.roster.Swap(w.roster.Load().next(roster)); last.Workers != nil && roster.Lookups >= last.Lookups && roster.SlowLookups >= last.SlowLookups {
				w.throttle.Observe(roster.Lookups-last.Lookups, roster.SlowLookups-last.SlowLookups)
			}
			w.throttle.LimitSteps(limits.Work(roster.StepEntries))
			signal(w.nudged)
		} else if *was == nil && ctx.Err() == nil {
			w.Log.Warn("cannot reach the catalog", "error", err)
		}
		select {
		case <-ctx.Done():
			w.leave()
			notes.close()
			return
		case <-ticker.C:
		}
	}
}

// Drain lets IPNI's own reader finish its lookups, which end at an ingest URL. Nodes begin none once every worker is stopping.
func (w *Worker) Drain(ctx context.Context) {
	if w.roster.Load().Sealing.Format != index.IPNI {
		return
	}
	w.stopping.Store(true)
	select {
	case <-ctx.Done():
	case <-time.After(heartbeat + stockLookupTakes):
	}
}

// leave tells the catalog not to expect this worker any more. If that fails, status names it as down.
func (w *Worker) leave() {
	ctx, cancel := context.WithTimeout(context.Background(), heartbeat)
	defer cancel()
	_, _ = wire.Promise(func(done func(control.Roster, error)) {
		w.Catalog.Join(control.Joining{Worker: w.Self, Stopping: true}, done)
	})(ctx)
}
