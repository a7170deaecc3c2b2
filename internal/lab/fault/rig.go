// Package fault injects faults into a cluster of real processes under the standard
// workload. Every answer is checked and recorded, and after each fault the cluster
// must recover within Bound. It needs Linux.
package fault

import (
	"context"
	"errors"
	"fmt"
	"hash/crc64"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/lab/check"
	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/synth"
	"github.com/hushdex/hushdex/internal/tools/local"
)

const (
	// Bound is how long the cluster has to get over a fault, or to serve in spite of one.
	Bound = 60 * time.Second
	// HistoryFile is where in Options.Dir a run leaves its input for check.Replay.
	HistoryFile = "history.jsonl.gz"

	maxProcesses = 100
	// recentShare of the lookups are for hashes that are being ingested, where order shows.
	recentShare = 0.3
)

// Options describe a run.
type Options struct {
	// Binary is the hushdex program. Dir must not hold a cluster yet.
	Binary, Dir string
	// Seed fixes the workload and each scenario's victims.
	Seed  uint64
	Nodes int
	// Members is the catalog's size, if not the default. With Fronts, the reader that knows every node knows every front instead.
	Members, Fronts int
	// Records has every reader hold a copy of the records, as a gateway does.
	Records bool
	// AllReaders adds a reader for each other way to look up. Their answers are checked, and their refusals only counted.
	// HTTP/2 needs TLS, and Go reads its trusted certificates once, so a process can make one such run.
	AllReaders bool
	// CacheMiB, unless 0, is the --cache-mib of each node and front.
	CacheMiB int64
	Format   index.Format
	// Hashes is the size of the base load. The rates are per second.
	Hashes                 uint64
	IngestRate, LookupRate float64
	Schedule               []Scenario
	Log                    *slog.Logger
}

// A Report is what a run came to. It stops at the first scenario that fails.
type Report struct {
	Name      string      `json:"name"`
	Seed      uint64      `json:"seed"`
	Wrong     uint64      `json:"wrong"`
	Faults    check.Tally `json:"faults"`
	Scenarios []Outcome   `json:"scenarios"`
}

// A rig is a cluster with its providers and readers.
type rig struct {
	Options
	clock      clock
	cluster    *local.Cluster
	network    *network
	world      *synth.World
	publishers *synth.Publishers
	checker    *check.Checker
	history    *check.History
	operator   *control.Client
	lastStatus control.Status

	// anyNode is a reader that knows every node, as an application's would.
	anyNode load.Find
	// others are the readers of AllReaders, by name.
	others map[string]load.Find

	mu sync.Mutex
	// through has a reader for each node and front that knows only that one.
	through map[*local.Process]load.Find
	// undo is run backwards at the end.
	undo []func()
}

// Run starts a cluster, loads it, and goes through the schedule.
func Run(ctx context.Context, o Options) (report Report, err error) {
	report = Report{Name: "faults", Seed: o.Seed}
	config := synth.Config{Seed: o.Seed, Hashes: o.Hashes}
	config.Stream = uint64(o.IngestRate * (longestTrial + Bound*time.Duration(len(o.Schedule))).Seconds())
	for _, s := range o.Schedule {
		if s.needs != nil {
			s.needs(&config)
		}
	}
	if err := os.MkdirAll(o.Dir, 0o700); err != nil {
		return report, err
	}
	file, err := os.OpenFile(filepath.Join(o.Dir, HistoryFile), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return report, fmt.Errorf("a run needs a folder of its own: %w", err)
	}
	r := &rig{Options: o, world: synth.New(config), history: check.NewHistory(file, config), through: map[*local.Process]load.Find{}}
	defer func() {
		for _, undo := range slices.Backward(r.undo) {
			undo()
		}
		err = errors.Join(err, r.history.Close(), file.Close())
	}()
	if err := r.start(ctx); err != nil {
		return report, err
	}
	for i, s := range o.Schedule {
		rng := rand.New(rand.NewPCG(o.Seed+uint64(i)<<32, crc64.Checksum([]byte(s.Name), crc64.MakeTable(crc64.ISO))))
		outcome, err := r.try(ctx, s, rng)
		report.Scenarios, report.Faults = append(report.Scenarios, outcome), r.checker.Tally()
		report.Wrong += outcome.Wrong
		if err != nil {
			return report, fmt.Errorf("%s: %w", s.Name, err)
		}
	}
	return report, nil
}

func (r *rig) start(ctx context.Context) (err error) {
	r.network, err = newNetwork()
	if err != nil {
		return err
	}
	r.undo = append(r.undo, r.network.close)
	r.clock.began = time.Now()
	timing, stopClock := context.WithCancel(ctx)
	var timer sync.WaitGroup
	timer.Go(func() { r.clock.run(timing, r.network.pids, r.Log) })
	r.undo = append(r.undo, timer.Wait, stopClock)
	starting, cancel := r.clock.withTimeout(ctx, Bound, context.DeadlineExceeded)
	defer cancel()
	cluster := local.Options{
		Binary: r.Binary, Dir: r.Dir, Nodes: r.Nodes, Members: r.Members, Fronts: r.Fronts, Format: r.Format, TLS: r.AllReaders,
		Prepare: func(p *local.Process) {
			if err := r.network.interpose(p); err != nil {
				r.Log.Error("cannot put a proxy before a process", "name", p.Name, "error", err)
				p.Argv = []string{"false"} // which fails the wait for it
			}
		},
	}
	if r.CacheMiB > 0 {
		cluster.CacheMiB = func(int) int64 { return r.CacheMiB }
	}
	r.cluster, err = local.Start(starting, cluster)
	if err != nil {
		return err
	}
	r.undo = append(r.undo, r.cluster.Close)
	if r.AllReaders {
		if err := os.Setenv("SSL_CERT_FILE", r.cluster.CertificateFile()); err != nil {
			return err
		}
	}
	if err := r.connectOperator(); err != nil {
		return err
	}
	r.lastStatus, err = wait(starting, r.operator.Status)
	if err != nil {
		return err
	}

	r.publishers, err = synth.Start(r.world, synth.Options{Ingest: r.cluster.URLs(ingest), Witness: r.history})
	if err != nil {
		return err
	}
	r.undo = append(r.undo, func() { r.publishers.Close() })
	r.checker = check.New(r.publishers.Progress(), check.Options{})
	r.anyNode, err = r.connect("any", r.cluster.PublicURLs()...)
	if err != nil {
		return err
	}
	if err := r.watch(r.servers()); err != nil {
		return err
	}
	r.Log.Info("loading", "hashes", r.Hashes, "dir", r.Dir)
	loading, cancel := r.clock.withTimeout(ctx, 2*Bound+time.Duration(r.Hashes)*50*time.Microsecond, context.DeadlineExceeded)
	defer cancel()
	if err := r.publishers.Load(loading, r.world.Base); err != nil {
		return err
	}
	// The stream would keep the base load in memory and logs, where faults of the disk miss it.
	t := r.newTrial(loading, nil)
	for _, g := range t.status().Map.Groups {
		for _, p := range t.nodesOf(g) {
			t.within(p.Name+" has its entries in files", t.metricPasses(p, storeBytes, 0))
		}
	}
	if err := context.Cause(t.ctx); err != nil {
		return err
	}

	if r.AllReaders {
		if err := r.connectOthers(loading); err != nil {
			return err
		}
	}

	playing, stop := context.WithCancel(ctx)
	var player sync.WaitGroup
	player.Go(func() { r.playStream(playing) })
	r.undo = append(r.undo, player.Wait, stop)
	return nil
}

// playStream plays the stream by the rig's clock. If it ran out, the next wait for an acknowledgement would fail.
func (r *rig) playStream(ctx context.Context) {
	due := r.clock.now()
	for _, ad := range r.world.Stream {
		r.publishers.CID(ad)
		r.clock.waitUntil(ctx, due)
		if ctx.Err() != nil {
			return
		}
		r.publishers.Announce(synth.Script{ad})
		due += time.Duration(float64(ad.Entries.Len()) / r.IngestRate * float64(time.Second))
	}
}

// watch gives each of nodes a reader of its own.
func (r *rig) watch(nodes []*local.Process) error {
	for _, p := range nodes {
		find, err := r.connect(p.Name, p.URL)
		if err != nil {
			return err
		}
		r.mu.Lock()
		r.through[p] = find
		r.mu.Unlock()
	}
	return nil
}

// servers returns the processes that answer lookups.
func (r *rig) servers() []*local.Process {
	return slices.Concat(r.cluster.Role(node), r.cluster.Role(front))
}

func (r *rig) gateway(urls []string, gateways int) load.ReaderOptions {
	o := load.ReaderOptions{Protocol: load.Prefix, Find: urls, Gateways: gateways, OnlyGivenURLs: len(urls) == 1}
	if r.Records {
		o.RecordsBytes = client.GatewayRecordsBytes
	}
	return o
}

// connect returns a gateway whose lookups are recorded and checked.
func (r *rig) connect(name string, urls ...string) (load.Find, error) {
	reader, err := load.NewReader(r.gateway(urls, 1))
	if err != nil {
		return nil, err
	}
	return r.recorded(name, reader), nil
}

// recorded records and checks the lookups of reader, and closes it at the end.
func (r *rig) recorded(name string, reader load.Reader) load.Find {
	r.undo = append(r.undo, reader.Close)
	return func(h synth.Hash, done func(error)) {
		ended, began := r.history.Asked(name, h), r.checker.Begin()
		reader.Find(r.world.Multihash(h), func(answer check.Answer, err error) {
			ended(answer, err)
			if err == nil {
				err = load.Judge(r.checker, began, h, answer)
			}
			if err != nil {
				err = fmt.Errorf("reader %s: %w", name, err)
			}
			done(err)
		})
	}
}
