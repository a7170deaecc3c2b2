// Package bench holds the benchmarks. Each starts a cluster of its own on pinned cores,
// or drives another index by its URLs, and checks every answer that it gets.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/lab/host"
	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/tools/local"
)

// A Benchmark measures one figure.
type Benchmark struct {
	Name, Unit, About string
	// Relayed says that its readers go through a relay.
	Relayed bool

	format      index.Format // if not the product's default
	nodes       int          // if not one group
	fronts      int
	hashes      uint64 // at full size, if not the usual
	reads       load.Protocol
	apps        float64 // their share of the lookups
	browsers    bool
	cores       int // if not the usual
	cold        bool
	realRecords bool
	// quick is the length of its runs under Options.Quick, if it has time for more than 3 s.
	quick time.Duration
	run   func(context.Context, *rig) (float64, error)
}

const (
	perCore = "lookups held a second per core"
	// mixed is the apps' share of the lookups beside an event.
	mixed     = 0.2
	window    = 10 * time.Second
	wideNodes = 48
)

// All lists the benchmarks.
var All = []Benchmark{
	{Name: "lookup-cold", Unit: perCore, About: "gateways and apps on nodes that cache a seventh of their data, during ingestion", apps: mixed, cold: true, quick: window, run: lookupCold},
	{Name: "node-cold", Unit: "lookups held a second per node core", About: "lookup-cold's readers at one node with 1, 4 and 16 cores of its own, on the disk and in memory", apps: mixed, cold: true, run: nodeCold},
	{Name: "lookup", Unit: perCore, About: "32 gateways, during ingestion", quick: window, run: lookup},
	{Name: "lookup-direct", Unit: "µs of CPU a lookup, in node and client", About: "gateways' lookups that travel alone to 48 nodes, cached and then cold", nodes: wideNodes, quick: window / 2, run: lookupDirect},
	{Name: "lookup-apps", Unit: perCore, About: "10,000 apps and 12 nodes behind fronts, during ingestion", nodes: 12, fronts: 2, apps: 1, quick: window, run: lookup},
	{Name: "lookup-real", Unit: "kB an answer", About: "lookup-apps with records of real sizes", nodes: 12, fronts: 2, apps: 1, realRecords: true, quick: window, run: lookupReal},
	{Name: "lookup-browsers", Unit: perCore, About: "lookup-apps over HTTP/2", nodes: 12, fronts: 2, apps: 1, browsers: true, quick: window, run: lookup},
	{Name: "lookup-relayed", Unit: perCore, About: "lookup-apps through a relay, whose cores do not count", nodes: 12, fronts: 2, apps: 1, Relayed: true, run: lookupRelayed},
	{Name: "lookup-private", Unit: perCore, About: "32 gateways through a relay, whose cores do not count, to 12 nodes behind fronts", nodes: 12, fronts: 2, Relayed: true, run: lookupRelayed},
	{Name: "copy", Unit: "p99 ms", About: "a gateway on its local copy: cold, one core, 6,250 lookups a second, during ingestion; and the copy's first download and lag", cold: true, cores: serverCores, run: localCopy},
	{Name: "stream", Unit: "server cores", About: "the standard ingestion alone", run: stream},
	{Name: "lookup-exact", Unit: perCore, About: "exact lookups, during ingestion", reads: load.Exact, quick: window, run: lookup},
	{Name: "lookup-ipni", Unit: perCore, About: "the stock IPNI requests, during ingestion", format: index.IPNI, reads: load.IPNI, quick: window, run: lookup},
	{Name: "size", Unit: "bytes per entry", About: "everything on a node's disk, settled", run: size},
	{Name: "ingest", Unit: "CPU seconds per million hashes", About: "new hashes, from announce until the cluster has settled", run: ingest},
	{Name: "repeats", Unit: "percent", About: "peak growth of the nodes' disks when everything is sent again, reshuffled", run: repeats},
	{Name: "repeats-cold", Unit: "percent", About: "repeats, cold; with --rate, beside lookups at half of it", cold: true, run: repeatsCold},
	{Name: "contexts", Unit: "share of the rate held without the uploads", About: "lookup-cold's readers on 12 nodes, after 20 million uploads; and what a context takes in each role", nodes: 12, fronts: 1, apps: mixed, cold: true, run: contexts},
	{Name: "uploads", Unit: "µs of all servers' CPU for each", About: "loading 20 million uploads from 64 chains, and then more from one", run: uploads},
	{Name: "many-chains", Unit: "p99 seconds", About: "announce to acknowledgement when 5,000 chains announce each upload: 2,000 a second on 8 cores, 10,000 on 20, and three times that", apps: mixed, cores: usualChainCores, run: manyChains},
	{Name: "big-catalog", Unit: "p99 seconds", About: "many-chains at 2,000 a second on a seeded table of 200 million contexts; then all members restart, and one is replaced", apps: mixed, cores: usualChainCores, run: bigTable},
	{Name: "far-uploads", Unit: "p99 seconds", About: "announce to acknowledgement of 300 uploads a second from 80 ms away, beside 1,700 from near, at half the held rate", apps: mixed, cold: true, cores: serverCores, run: farUploads},
	{Name: "far-backlog", Unit: "advertisements a second", About: "a million advertisements at once from 80 ms away, at half the held rate", apps: mixed, cold: true, cores: serverCores, run: farBacklog},
	{Name: "providers", Unit: "p99 seconds", About: "announce to acknowledgement when 4,000 providers 100 ms away announce at once and 1,000 hang, at half the held rate", apps: mixed, cold: true, cores: serverCores, run: providers},
	{Name: "remove", Unit: "seconds", About: "removing one huge context, at half the held rate", apps: mixed, cold: true, run: remove},
	{Name: "replay", Unit: "seconds", About: "one long chain whose worker is killed half way, at half the held rate; then with catalog and workers on cores of their own", apps: mixed, cold: true, run: replay},
	{Name: "far-chain", Unit: "round trips per advertisement", About: "one long chain from a publisher that is 20 ms away and fails now and then", apps: mixed, cold: true, run: farChain},
	{Name: "hot-key", Unit: "share of the standard rate", About: "the rate held when half of all lookups ask for one key", nodes: 12, fronts: 2, apps: mixed, run: hotKey},
	{Name: "hot-key-wide", Unit: "share of the standard rate", About: "hot-key with 50 gateways on 48 nodes, whose three replicas of the key cannot borrow the others' cores", nodes: wideNodes, cores: wideNodes / copies, run: hotKeyWide},
	{Name: "fresh", Unit: "p99 seconds", About: "announce to acknowledgement of 10,000 hashes, at half the held rate", apps: mixed, cold: true, run: fresh},
	{Name: "failover", Unit: "ms", About: "worst one-second p99 while nodes are killed, frozen and slow, and a front, a zone and leaders are lost", fronts: 2, apps: mixed, cold: true, cores: 2 * coldCores, run: failover},
	{Name: "no-catalog", Unit: "percent", About: "lookups not answered in time while every catalog member is down for 10 minutes, and a zone is killed and restarted", apps: mixed, cold: true, run: noCatalog},
	{Name: "weak-group", Unit: "seconds", About: "until a removal or takedown shows while a group of four has lost two nodes; then all three", nodes: 12, fronts: 2, apps: mixed, cold: true, run: weakGroup},
	{Name: "restore", Unit: "MiB a second for each node", About: "one group's disks are lost, then the catalog's, then all, and come back from the archive", nodes: 6, apps: mixed, cold: true, cores: serverCores, run: restore},
	{Name: "regions", Unit: "ms", About: "worst 10-second p99 in any connected region, with zones 80 to 150 ms apart, and then one cut off", nodes: 6, fronts: 3, apps: mixed, cold: true, cores: 2 * coldCores, run: regions},
	{Name: "neighbours", Unit: "ms", About: "p99 beside ill-behaved readers and the largest records, at half the held rate", apps: mixed, cold: true, run: neighbours},
	{Name: "overload", Unit: "share of the held rate", About: "timely answers at twice the held rate of the cold mix, three times that of gateways, and twice and three times that of apps", apps: mixed, cold: true, run: overload},
	{Name: "guarantee", Unit: "ms", About: "p99 of a gateway whose key's floor is a fifth of the held rate, beside three times that rate from apps at 250 addresses", apps: mixed, cold: true, run: guarantee},
	{Name: "pause", Unit: "lookups refused", About: "all readers stand still for a second and then send what was due, at half the held rate", apps: mixed, cold: true, run: pause},
	{Name: "slow-disk", Unit: "ms", About: "worst one-second p99 while a node's disk gives a tenth of the reads that it needs; then all give half", apps: mixed, cold: true, run: slowDisk},
	{Name: "crowded", Unit: "ms", About: "p99 of other lookups while a hash in 26,000 contexts is asked for, at half the held rate", apps: mixed, quick: window, cold: true, run: crowded},
	{Name: "upgrade", Unit: "lookups not answered", About: "every process in turn goes from --old-binary to the new program, at half the held rate", fronts: 2, apps: mixed, cold: true, cores: 2 * coldCores, run: upgrade},
	{Name: "start-up", Unit: "seconds", About: "until a loaded cluster serves again after every process is killed", run: startUp},
	{Name: "catch-up", Unit: "seconds", About: "until a node that lost its disk serves again, at half the held rate", apps: mixed, cold: true, run: catchUp},
	{Name: "privacy", Unit: "points above a blind guess", About: "how often a curious operator or relay names a lookup", hashes: 1 << 24, run: privacy},
	{Name: "scale", Unit: "p99 seconds", About: "announce to acknowledgement with many --nodes, the leader's load, and the loss of a zone", nodes: 100, quick: window, run: scale},
}

// Options change a benchmark. Each zero value stands for the benchmark's own choice.
type Options struct {
	// Quick shrinks the data and the runs so that a benchmark takes under two minutes.
	Quick bool
	Seed  uint64
	// Hashes is how many distinct hashes the index holds.
	Hashes uint64
	// Contexts is how many contexts hold them.
	Contexts int
	// Providers is how many share those, or 0 for the standard number.
	Providers int
	// RealRecords is synth.Config's option of that name.
	RealRecords bool
	// Ads is the length of a chain that a benchmark times.
	Ads int
	// Uploads is how many of those a benchmark loads.
	Uploads    int
	Format     index.Format
	Candidates int
	// Gateways and Apps are how many of each there are.
	Gateways, Apps int
	Nodes          int
	// Fronts and AppShare are pointers, since 0 is a choice for each.
	Fronts   *int
	AppShare *float64
	// RecordsMiB is each gateway's room for a copy of the records. 0 is none.
	RecordsMiB int
	// SharedRecords makes that the room for the relay's copy.
	SharedRecords bool
	// Plain leaves out TLS.
	Plain bool
	// Cores is how many cores all the servers share, unless ServerCores names them.
	Cores                    int
	ServerCores, ReaderCores host.Cores
	// NodeCores are the numbers of cores that node-cold gives its node in turn.
	NodeCores []int
	// FixedRates are those at which the cost of a lookup is reported.
	FixedRates []float64
	// Rate stands in for the search for the held rate.
	Rate float64
	// AppRate and BrowserRate do the same for those parts of overload.
	AppRate, BrowserRate float64
	// Near is where each search begins, without short probes.
	Near float64
	// Cached is the share of its data that a node caches. PageShare is the page cache's part of that, in a build with a cache of its own.
	Cached, PageShare float64
	// Even makes the hot hashes all as popular.
	Even bool
	// ToNodes sends the gateways to the nodes even if there are fronts.
	ToNodes bool
	// Posts is the readers' option of that name.
	Posts bool
	// Floor, unless it is 0, gives all gateways one key with that floor.
	Floor int
	// Nginx is the path of deploy/nginx.conf, if readers are to come through that.
	Nginx string
	// Only names the parts to run, of a benchmark that has several.
	Only []string
	// Apart gives the neighbours addresses of their own.
	Apart bool
	// KillWorkers kills the workers half way through the event of far-uploads, far-backlog or providers.
	// In many-chains it kills one again and again, and KillLeaders does the same to the catalog's leader.
	KillWorkers, KillLeaders bool
	// Chains is how many are busy in many-chains, and AdRate the advertisements a second that they offer.
	Chains int
	AdRate float64
	// Seeded is how many contexts big-catalog adds to the table.
	Seeded uint64
	// Archive is the URL of an empty place for the cluster's. Copying has the nodes copy their entries there while a rate is sought.
	Archive string
	Copying bool
	// Idle leaves out the stream of advertisements that runs beside lookups.
	Idle bool
	// Duration is the length of a run that counts.
	Duration time.Duration
	// Dir keeps the cluster, and a later benchmark of the same size goes on from it.
	Dir    string
	Binary string
	// OldBinary is the program that upgrade begins with.
	OldBinary string
	// Profiles is a folder for CPU profiles of the last measured run.
	Profiles string
	// Other, if it has URLs, is measured instead of a cluster.
	Other Other
	Log   *slog.Logger

	// oneThread runs each node as on a machine with one core.
	oneThread bool
	// pprof has each process serve its profiles even without Profiles.
	pprof bool
	// archived gives the cluster an archive, in a folder unless Archive names one.
	archived bool
	// outlast lets lookups outlast the catalog by outlastTerm, in a build that can.
	outlast bool
	// prepare, if set, may change each process before it first starts.
	prepare func(*local.Process) error
}

// Other is an IPNI index on this machine that someone else started.
type Other struct {
	Find, Ingest []string
	Providers    string
	PIDs         []int
	Dirs         []string
}

// A Report holds name, value, unit and wrong, and the figures behind them.
type Report map[string]any

// Wrong returns how many answers were wrong.
func (r Report) Wrong() uint64 { n, _ := r["wrong"].(uint64); return n }

// Run runs the benchmark. After a wrong answer, or a search in which nothing held, it returns a report even if it also fails.
func (b Benchmark) Run(ctx context.Context, o Options) (Report, error) {
	o.Format = cmp.Or(o.Format, b.format, index.DefaultFormat)
	o.RealRecords = o.RealRecords || b.realRecords
	o.Nodes = cmp.Or(o.Nodes, b.nodes, copies)
	o.Fronts, o.AppShare = cmp.Or(o.Fronts, &b.fronts), cmp.Or(o.AppShare, &b.apps)
	if !o.Quick {
		o.Hashes = cmp.Or(o.Hashes, b.hashes)
	}
	if b.cold {
		o.Cached, b.cores = cmp.Or(o.Cached, coldShare), cmp.Or(b.cores, coldCores)
	}
	o.Cached = cmp.Or(o.Cached, 1)
	if slices.ContainsFunc(o.FixedRates, func(rate float64) bool { return !(rate >= 1) }) {
		return nil, errors.New("each rate of --cpu-at must be at least 1")
	}
	r, err := newRig(o, b)
	if err != nil {
		return nil, err
	}
	value, err := b.run(ctx, r)
	if err = errors.Join(err, r.close(ctx)); err != nil {
		err = fmt.Errorf("%s: %w", b.Name, err)
		if r.wrong.Load() == 0 && !errors.Is(err, errNothingHeld) {
			return nil, err
		}
	}
	if r.noteResult("value", value); errors.Is(err, errNothingHeld) {
		r.report["value"] = nil // 0 would be the best of results for an event
	}
	r.report["name"], r.report["unit"], r.report["wrong"] = b.Name, b.Unit, r.wrong.Load()
	return r.report, err
}

// note adds a figure to the report, to four digits.
func (r *rig) note(name string, value float64) { r.report[name] = round(value) }

// section has work write to a part of the report of its own.
func (r *rig) section(name string, work func() error) error {
	whole := r.report
	r.report = Report{}
	defer func() { whole[name], r.report = r.report, whole }()
	return work()
}

func round(x float64) float64 {
	if x == 0 || math.IsInf(x, 0) || math.IsNaN(x) {
		return 0
	}
	scale := math.Pow10(max(3-int(math.Floor(math.Log10(math.Abs(x)))), 0))
	return math.Round(x*scale) / scale
}

// lasting returns the length of run that the options give, or else that of the benchmark.
func (r *rig) lasting(full, quick time.Duration) time.Duration {
	return cmp.Or(r.Duration, sized(r, full, quick))
}

// length returns the usual length of a run that counts.
func (r *rig) length() time.Duration { return r.lasting(2*window, r.quickLength) }

// sized returns full, or quick if the benchmark is to be quick.
func sized[T any](r *rig, full, quick T) T {
	if r.Quick {
		return quick
	}
	return full
}
