package bench

import (
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/platform/race"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

func TestMain(m *testing.M) { localtest.Main(m) }

// One small cluster is loaded, refuses to be measured loading again, and is then reopened and read.
func TestBenchmarksShareAFolder(t *testing.T) {
	o := Options{
		Quick: true, Hashes: 5000, Contexts: 500, Plain: true, Format: index.IPNI, Rate: 100, Gateways: 2, Apps: 10, RecordsMiB: 1, Nodes: 3, Ads: 60, Duration: time.Second, Idle: true, Cached: 1,
		Dir: t.TempDir(), Binary: localtest.Binary(t), Log: slog.New(slog.NewTextHandler(t.Output(), nil)),
	}
	if race.Enabled { // Pebble then takes a stack trace for each read, and the leader cannot list 420 in time. See journal/open-leads.md.
		o.Providers = 42
	}
	run := func(name string) (Report, error) {
		return All[slices.IndexFunc(All, func(b Benchmark) bool { return b.Name == name })].Run(t.Context(), o)
	}

	report, err := run("ingest")
	if err != nil {
		t.Fatal(err)
	}
	entries, _ := report["entries"].(uint64)
	if cpu, _ := report["value"].(float64); cpu <= 0 || report.Wrong() != 0 || entries < 9000 || entries > 11_000 {
		t.Errorf("want some CPU time, no wrong answer and two entries a hash: %v", report)
	}

	if _, err := run("ingest"); err == nil || !strings.Contains(err.Error(), "earlier run") {
		t.Errorf("measuring ingestion of data that is there already: %v", err)
	}

	report, err = run("lookup-ipni")
	if err != nil {
		t.Fatal(err)
	}
	if got := report["lookups"].(*load.Result).Total; got.Timely+got.Slow != 100 || report["faults"] != nil {
		t.Errorf("want 100 right answers: %v", report)
	}

	// A chain cannot be walked faster than one round trip for each advertisement.
	report, err = run("far-chain")
	if value, _ := report["value"].(float64); err != nil || value < 1 || report["faults"] != nil {
		t.Errorf("want at least a round trip an advertisement, and no fault: %v, %v", report, err)
	}

	// Running out of time is a result. This limit is shorter than one round trip.
	o.Duration = time.Millisecond
	report, err = run("far-backlog")
	if err != nil || report["finished"] != false || report["value"] != 0.0 || report["faults"] != nil {
		t.Errorf("want an unfinished backlog, and no fault: %v, %v", report, err)
	}

	o.Duration = time.Second

	report, err = run("lookup-relayed")
	if err != nil {
		t.Fatal(err)
	}
	if got := report["lookups"].(*load.Result).Total; got.Timely+got.Slow != 100 || report["faults"] != nil {
		t.Errorf("want 100 right answers through the relay: %v", report)
	}
}
