package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/lab/check"
	"github.com/hushdex/hushdex/internal/lab/host"
	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/synth"
	"github.com/hushdex/hushdex/internal/tools/local"
)

const (
	copies      = 3
	serverCores = 6
	// Powers of two give buckets of 16 candidates.
	fullHashes, quickHashes = 1 << 26, 1 << 21
	quickContexts           = 40_000
	// streamHashes lasts for seven hours.
	streamHashes = 2_000_000_000
	// stalled is how long an index may acknowledge nothing before a benchmark gives up.
	stalled = 3 * time.Minute
)

// A rig is an index under test, with its providers and a checked reader. One goroutine at a time writes its report.
type rig struct {
	Options
	quickLength                 time.Duration
	reads                       load.Protocol
	allowed, servers, generator host.Cores

	// keepsBlocks has the providers go on serving what was loaded, for a refetch.
	keepsBlocks bool

	// These are set by start.
	index    *subject
	world    *synth.World
	chains   *synth.Publishers
	checker  *check.Checker
	restored bool        // from the folder's bookmarks, which may then be written again
	reader   load.Reader // made by connect

	squeeze *squeeze // made by goCold

	// asked, if set, are the only servers that the readers may ask.
	asked     []*local.Process
	newReader func() (load.Reader, error) // if not the usual
	token     string                      // of the gateways' key, if they have one
	browsers  bool
	redial    bool
	relay     string           // for the next readers
	excuse    func(error) bool // see load.Plan

	stopStream  func() // set while the stream plays
	streamEnded atomic.Bool

	// garbagePerLookup is the bytes that the generator made for each in the last run that went well.
	garbagePerLookup float64

	runs   atomic.Uint32 // of lookups, each with a random stream of its own
	wrong  atomic.Uint64
	report Report
	// limitedBy is set once the generator or the host has limited a rate that the value rests on.
	limitedBy load.Party
}

func newRig(o Options, b Benchmark) (*rig, error) {
	allowed, err := host.AllowedCores()
	if err != nil {
		return nil, err
	}
	r := &rig{Options: o, reads: cmp.Or(b.reads, load.Prefix), browsers: b.browsers, quickLength: cmp.Or(b.quick, 3*time.Second)}
	r.servers, r.generator = allowed.Split(cmp.Or(o.Cores, b.cores, serverCores))
	if o.Cores > 0 && o.Cores < len(allowed) {
		r.servers, r.generator = allowed[:o.Cores], allowed[o.Cores:] // more than half, if that is asked for
	}
	if len(o.ServerCores) > 0 {
		r.servers, r.generator = o.ServerCores, allowed.Without(o.ServerCores)
	}
	if len(o.ReaderCores) > 0 {
		r.generator = o.ReaderCores
	}
	r.allowed = allowed
	shrink := 1 // so that a quick load is as quick on a small machine
	if len(allowed) < 6 {
		shrink = 4
	}
	r.Hashes = cmp.Or(o.Hashes, sized(r, fullHashes, quickHashes/uint64(shrink)))
	r.Contexts = cmp.Or(o.Contexts, sized(r, synth.StandardContexts, quickContexts/shrink))
	r.report = Report{
		"quick": o.Quick, "idle": o.Idle, "seed": o.Seed, "hashes": r.Hashes, "real_records": o.RealRecords, "records_mib": o.RecordsMiB,
		"server_cores": len(r.servers), "generator_cores": len(r.generator),
	}
	if len(o.Other.Find) > 0 {
		r.reads, r.AppShare = load.IPNI, new(0.0)
	} else {
		r.report["format"], r.report["nodes"] = o.Format, o.Nodes
		r.report["fronts"], r.report["tls"] = *o.Fronts, !o.Plain
	}
	return r, nil
}

// start starts the index, and providers that have the standard scripts and those that c
// asks for. It releases only what the index has acknowledged in an earlier run.
func (r *rig) start(ctx context.Context, c synth.Config) (err error) {
	if len(r.Other.Find) > 0 {
		r.index, err = adopt(r.Other, r.servers)
	} else {
		r.index, err = startCluster(ctx, r.Options, r.servers)
	}
	if err != nil {
		return err
	}
	if r.outlast {
		r.report["has_outlast_flag"] = r.index.outlasts
	}
	if err := r.moveGenerator(r.generator); err != nil {
		return err
	}

	// In a tiny world, planning a stream of full length would take millions of advertisements.
	c.Seed, c.Hashes, c.Contexts, c.Stream = r.Seed, r.Hashes, r.Contexts, min(streamHashes, 1000*r.Hashes)
	c.RealRecords, c.Providers = r.RealRecords, cmp.Or(c.Providers, r.Providers)
	c.Take, err = r.nextTake()
	if err != nil {
		return err
	}
	r.world = synth.New(c)
	if err := r.startPublishers(); err != nil {
		return err
	}
	r.checker = check.New(r.chains.Progress(), check.Options{Lenient: r.reads == load.IPNI})
	if r.Dir == "" {
		return r.chains.Resume(ctx)
	}
	err = r.watched(ctx, func(ctx context.Context) error { return r.chains.Restore(ctx, r.bookmarks()) })
	r.restored = err == nil
	return err
}

// startPublishers serves the chains where the folder's last run did, if it can. At a new port every
// publisher would be down until its next announce, and the workers' retries would count as the stream's cost.
func (r *rig) startPublishers() (err error) {
	options := synth.Options{Ingest: r.index.ingest, Providers: []string{r.index.providers}}
	if r.Dir == "" {
		r.chains, err = synth.Start(r.world, options)
		return err
	}
	file := filepath.Join(r.Dir, "publishers")
	if last, err := os.ReadFile(file); err == nil {
		options.Listen = string(last)
	}
	if r.chains, err = synth.Start(r.world, options); err != nil && options.Listen != "" {
		r.Log.Warn("the publishers move to another port, so the workers will find them down", "error", err)
		options.Listen = ""
		r.chains, err = synth.Start(r.world, options)
	}
	if err != nil {
		return err
	}
	return os.WriteFile(file, []byte(strings.TrimPrefix(r.chains.URL(), "http://")), 0o600)
}

// nextTake counts the runs in the folder, so that each has events of its own to play.
func (r *rig) nextTake() (uint16, error) {
	if r.Dir == "" {
		return 0, nil
	}
	if err := os.MkdirAll(r.Dir, 0o700); err != nil {
		return 0, err
	}
	tally, err := os.OpenFile(filepath.Join(r.Dir, "runs"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return 0, err
	}
	_, writeErr := tally.WriteString("\n")
	runs, seekErr := tally.Seek(0, io.SeekCurrent)
	return uint16(runs - 1), errors.Join(writeErr, seekErr, tally.Close())
}

func (r *rig) bookmarks() string { return filepath.Join(r.Dir, "chains.json") }

// save notes how far the chains have come, so that a later run in the folder need not sign them again.
func (r *rig) save() error {
	if !r.restored {
		return nil
	}
	return r.chains.Save(r.bookmarks())
}

func (r *rig) readerOptions(appShare float64) load.ReaderOptions {
	find := r.index.find
	if r.ToNodes && r.index.cluster != nil {
		find = r.index.cluster.URLs(auth.Node)
	}
	return load.ReaderOptions{
		Protocol: r.reads, Find: find, AppFind: r.index.find, Browsers: r.browsers, Redial: r.redial, Posts: r.Posts,
		Providers: r.index.providers, Candidates: r.Candidates, OnlyGivenURLs: r.asked != nil,
		Gateways: r.Gateways, Apps: r.Apps, AppShare: appShare, Relay: r.relay, RelayGateways: true, RecordsBytes: r.RecordsMiB << 20,
		SharedRecords: r.SharedRecords, SeasonFor: r.seasonFor(), Token: r.token,
	}
}

// seasonFor outlasts the time for which an index sends a changed provider's record whole. It is 0 for runs too short to measure anything.
func (r *rig) seasonFor() time.Duration {
	if r.length() < 2*time.Second {
		return 0
	}
	return 30 * time.Second
}

// connect makes the readers, unless there are some, and waits until they are ready.
func (r *rig) connect(ctx context.Context) (err error) {
	if r.reader != nil {
		return nil
	}
	if r.Floor > 0 && r.token == "" {
		if r.token, err = r.addReader(ctx, r.Floor); err != nil {
			return err
		}
	}
	if r.newReader != nil {
		r.reader, err = r.newReader()
	} else {
		r.reader, err = load.NewReader(r.readerOptions(*r.AppShare))
	}
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, stalled)
	defer cancel()
	used, err := r.measure(func() error { return r.reader.Ready(ctx) })
	r.Log.Info("the readers are ready", "after", used.elapsed.Round(time.Millisecond), "mib", used.bytes>>20)
	r.report["app_share"], r.report["connecting_mib"] = *r.AppShare, used.bytes>>20
	return err
}

func (r *rig) disconnect() {
	if r.reader != nil {
		r.reader.Close()
		r.reader = nil
	}
}

// startLoaded is start, followed by loading the base data and letting the index settle.
func (r *rig) startLoaded(ctx context.Context, c synth.Config) error {
	if err := r.start(ctx, c); err != nil {
		return err
	}
	if len(r.chains.Released(r.world.Base)) == len(r.world.Base) {
		return r.settle(ctx, 2)
	}
	return r.onAllCores(func() error {
		if err := r.load(ctx, r.world.Base); err != nil {
			return err
		}
		if !r.keepsBlocks {
			r.chains.Forget()
		}
		return errors.Join(r.save(), r.settle(ctx, r.calm()))
	})
}

// calm is how many quiet seconds show that the work left by a load has ended.
func (r *rig) calm() int { return sized(r, 10, 3) }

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
	// Nothing of a chain is acknowledged until all of it is walked, and the longest grows with the contexts.
	patience := stalled * time.Duration(max(r.Contexts/synth.StandardContexts, 1))
	return during(ctx, 15*time.Second, func() error {
		now := r.chains.Stats()
		if len(now.Acks) > len(last.Acks) {
			last, moved = now, time.Now()
		} else if time.Since(moved) > patience {
			cancel(fmt.Errorf("nothing was acknowledged for %v", patience))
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
// size, and it has cached and written under 1 MiB a second, for some seconds in a row.
func (r *rig) settle(ctx context.Context, seconds int) error {
	var last reading
	var lastCached float64
	began := time.Now()
	for quiet := 0; quiet < seconds; {
		if time.Since(began) > sized(r, 5*time.Minute, 12*time.Second) {
			r.report["settled"] = false
			break
		}
		now, readErr := r.read()
		cached, err := r.index.cached(ctx)
		if err := errors.Join(readErr, err); err != nil {
			return err
		}
		quiet++
		if now.since(last).total().Written > 1<<20 || cached-lastCached > 1<<20 || max(now.disk-last.disk, last.disk-now.disk) > now.disk/1000 {
			quiet = 0
		}
		last, lastCached = now, cached
		if err := sleep(ctx, time.Second); err != nil {
			return err
		}
	}
	r.Log.Info("settled", "after", time.Since(began).Round(time.Second))
	return nil
}

func (r *rig) close(ctx context.Context) (err error) {
	r.disconnect()
	if r.chains != nil {
		if tally := r.checker.Tally(); len(tally.Wrong)+len(tally.Tolerated) > 0 {
			r.report["faults"] = tally
		}
		r.report["contexts"] = r.chains.Progress().Contexts()
		// What is still under way after this is in the bookmarks, and the next run sees to it.
		ending, cancel := context.WithTimeout(ctx, 5*time.Second)
		_ = r.endStream(ending)
		cancel()
		err = errors.Join(r.chains.Close(), r.save())
	}
	if r.index != nil {
		err = errors.Join(err, r.squeeze.close(), r.index.close())
	}
	runtime.SetDefaultGOMAXPROCS()
	return errors.Join(err, r.allowed.Pin(os.Getpid()))
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}
