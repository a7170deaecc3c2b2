package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/lab/check"
	"github.com/hushdex/hushdex/internal/lab/host"
	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/synth"
)

const (
	copies      = 3
	serverCores = 6
	fullHashes  = 50_000_000
	// quickHashes is per server core, so that loading takes as long on a small machine.
	quickHashes = 250_000
	// stalled is how long an index may acknowledge nothing before a benchmark gives up.
	stalled = 3 * time.Minute
)

// A rig is an index under test, with its providers and a checked reader. One goroutine at a time writes its report.
type rig struct {
	Options
	reads              load.Protocol
	servers, generator host.Cores

	// These are set by start.
	index   *subject
	world   *synth.World
	chains  *synth.Publishers
	checker *check.Checker
	reader  load.Reader

	runs   atomic.Uint32 // of lookups, each with a random stream of its own
	wrong  atomic.Uint64
	report Report
}

func newRig(o Options, reads load.Protocol) (*rig, error) {
	allowed, err := host.AllowedCores()
	if err != nil {
		return nil, err
	}
	r := &rig{Options: o, reads: reads}
	r.servers, r.generator = allowed.Split(cmp.Or(o.Cores, serverCores))
	if o.Cores > 0 && o.Cores < len(allowed) {
		r.servers, r.generator = allowed[:o.Cores], allowed[o.Cores:] // more than half, if that is asked for
	}
	r.Hashes = cmp.Or(o.Hashes, sized(r, fullHashes, quickHashes*uint64(len(r.servers))))
	r.Duration = cmp.Or(o.Duration, sized(r, 30*time.Second, 10*time.Second))
	r.report = Report{
		"quick": o.Quick, "idle": o.Idle, "seed": o.Seed, "hashes": r.Hashes,
		"server_cores": len(r.servers), "generator_cores": len(r.generator),
	}
	if len(o.Other.Find) > 0 {
		r.reads = load.IPNI
	} else {
		r.report["format"], r.report["nodes"] = o.Format, o.Nodes
	}
	return r, nil
}

// start starts the index, and providers that have the standard scripts and those that c
// asks for. It releases only what the index has acknowledged in an earlier run.
func (r *rig) start(ctx context.Context, c synth.Config) (err error) {
	if _, err := os.Stat(r.spoiledFile()); r.Dir != "" && err == nil {
		return fmt.Errorf("an earlier run in %s ended with advertisements under way, so no answer could be checked: start from an empty folder", r.Dir)
	}
	if len(r.Other.Find) > 0 {
		r.index, err = adopt(r.Other, r.servers)
	} else {
		r.index, err = startCluster(ctx, r.Options, r.servers)
	}
	if err != nil {
		return err
	}
	if err := r.generator.Pin(os.Getpid()); err != nil {
		return err
	}
	runtime.GOMAXPROCS(len(r.generator))

	// The stream lasts for 20 minutes or more, unless the world is so small that planning
	// it would take millions of tiny advertisements.
	c.Seed, c.Hashes, c.Stream = r.Seed, r.Hashes, max(20*r.Hashes, min(200*r.Hashes, 100_000_000))
	r.world = synth.New(c)
	r.chains, err = synth.Start(r.world, synth.Options{Ingest: r.index.ingest, Providers: []string{r.index.providers}})
	if err != nil {
		return err
	}
	r.checker = check.New(r.chains.Progress(), check.Options{Lenient: r.reads == load.IPNI})
	find := r.index.find
	if r.oneAddress {
		find = find[:1]
	}
	r.reader, err = r.newReader(find)
	if err != nil {
		return err
	}
	return r.chains.Resume(ctx)
}

// spoiledFile marks a folder whose index may apply advertisements that a later run would not know of.
func (r *rig) spoiledFile() string { return filepath.Join(r.Dir, "unacknowledged") }

func (r *rig) newReader(find []string) (load.Reader, error) {
	return load.NewReader(load.ReaderOptions{
		Protocol: r.reads, Find: find, Providers: r.index.providers, Candidates: r.Candidates, Clients: r.Clients,
		OnlyGivenURLs: r.oneAddress,
	})
}

// startLoaded is start, followed by loading the base data and letting the index settle.
func (r *rig) startLoaded(ctx context.Context, c synth.Config) error {
	if err := r.start(ctx, c); err != nil {
		return err
	}
	if err := r.load(ctx, r.world.Base); err != nil {
		return err
	}
	return r.settle(ctx)
}

// load has the index ingest a script as fast as it can.
func (r *rig) load(ctx context.Context, script synth.Script) error {
	return r.watched(ctx, func(ctx context.Context) error { return r.chains.Load(ctx, script) })
}

// watched runs work, which waits for ingestion. It logs progress, and gives up if there is none.
func (r *rig) watched(ctx context.Context, work func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	first, moved := r.chains.Stats(), time.Now()
	last := first
	return during(ctx, 15*time.Second, func() error {
		now := r.chains.Stats()
		if len(now.Acks) > len(last.Acks) {
			last, moved = now, time.Now()
		} else if time.Since(moved) > stalled {
			cancel(fmt.Errorf("nothing was acknowledged for %v", stalled))
		}
		r.Log.Info("ingesting", "acknowledged", now.Since(first).Acknowledged)
		return nil
	}, work)
}

// during calls tick at each period while work runs. An error from tick stops the work.
func during(ctx context.Context, period time.Duration, tick func() error, work func(context.Context) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	done := make(chan error, 1)
	go func() { done <- work(ctx) }()
	for ticks := time.Tick(period); ; {
		select {
		case err := <-done:
			return err
		case <-ticks:
			if err := tick(); err != nil {
				cancel()
				return cmp.Or(err, <-done)
			}
		}
	}
}

// settle waits until the index's background work has ended: its files have kept their
// size, and it has written under 1 MiB a second, for some seconds in a row.
func (r *rig) settle(ctx context.Context) error {
	var last reading
	began := time.Now()
	for quiet := 0; quiet < sized(r, 10, 3); {
		if time.Since(began) > sized(r, 5*time.Minute, 20*time.Second) {
			r.report["settled"] = false
			break
		}
		now, err := r.index.read()
		if err != nil {
			return err
		}
		quiet++
		if now.since(last).total().Written > 1<<20 || max(now.disk-last.disk, last.disk-now.disk) > now.disk/1000 {
			quiet = 0
		}
		last = now
		if err := sleep(ctx, time.Second); err != nil {
			return err
		}
	}
	r.Log.Info("settled", "after", time.Since(began).Round(time.Second))
	return nil
}

// entries returns how many entries the index must hold, once what has been released is acknowledged.
func (r *rig) entries() (n uint64) {
	progress := r.chains.Progress()
	for _, p := range r.world.Providers {
		released := p.Chain[:progress.Ceiling(p)/2]
		for _, ad := range released {
			if g := ad.Generation; g != nil && (g.Removal == nil || g.Removal.Seq >= len(released)) {
				n += ad.New.Len()
			}
		}
	}
	return n
}

func (r *rig) close() (err error) {
	if r.reader != nil {
		r.reader.Close()
		if tally := r.checker.Tally(); len(tally.Wrong)+len(tally.Tolerated) > 0 {
			r.report["faults"] = tally
		}
	}
	if r.chains != nil {
		err = r.chains.Close()
		if stats := r.chains.Stats(); r.Dir != "" && stats.Acknowledged < stats.Offered {
			err = errors.Join(err, os.WriteFile(r.spoiledFile(), nil, 0o600))
		}
	}
	if r.index != nil {
		err = errors.Join(err, r.index.close())
	}
	runtime.SetDefaultGOMAXPROCS()
	return errors.Join(err, slices.Concat(r.servers, r.generator).Pin(os.Getpid()))
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}
