package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/spf13/pflag"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/synth"
)

// clusterFlags name a running index.
type clusterFlags struct {
	dir    string
	Find   []string `json:"find"`
	Ingest []string `json:"ingest"`
}

func addClusterFlags(set *pflag.FlagSet) *clusterFlags {
	f := new(clusterFlags)
	set.StringVar(&f.dir, "dir", "", "`folder` of a cluster started by 'hushdex up', instead of URLs")
	set.StringSliceVar(&f.Find, "find", nil, "`URLs` that answer lookups")
	set.StringSliceVar(&f.Ingest, "ingest", nil, "`URLs` that take announces")
	return f
}

// resolve fills in the URLs from --dir.
func (f *clusterFlags) resolve() error {
	if (f.dir == "") == (len(f.Find)+len(f.Ingest) == 0) {
		return errors.New("name the index with either --dir, or --find and --ingest")
	}
	if f.dir == "" {
		return nil
	}
	data, err := os.ReadFile(filepath.Join(f.dir, process.ClusterFile))
	if err != nil {
		return fmt.Errorf("no cluster is running in %s: %w", f.dir, err)
	}
	return json.Unmarshal(data, f)
}

// A fraction is a flag's value above 0 and at most 1.
type fraction float64

func (f *fraction) String() string { return fmt.Sprint(float64(*f)) }
func (*fraction) Type() string     { return "fraction" }

func (f *fraction) Set(text string) error {
	if ratio, ok := new(big.Rat).SetString(text); ok {
		if value, _ := ratio.Float64(); value > 0 && value <= 1 {
			*f = fraction(value)
			return nil
		}
	}
	return errors.New("want a share above 0 and at most 1, such as 1/7 or 0.25")
}

func addRecordsFlag(set *pflag.FlagSet, mib *int) {
	set.IntVar(mib, "records-mib", client.GatewayRecordsBytes>>20, "`MiB` for each gateway's copy of the records; 0 keeps none")
}

func addScheduleFlags(set *pflag.FlagSet, s *load.Schedule, recent float64) {
	set.Float64SliceVar(&s.Rates, "rate", []float64{1000}, "lookups a `second`; several are offered in turn, and each gets a result")
	set.DurationVar(&s.Duration, "duration", time.Minute, "how long to offer each rate")
	set.Float64Var(&s.Mix.OneKey, "one-key", 0, "`share` of lookups that ask for one hash")
	set.Float64Var(&s.Mix.Recent, "recent", recent, "`share` of lookups that ask for hashes of the latest advertisements")
	set.Float64Var(&s.Mix.Uploads, "upload-share", 0, "`share` of lookups that ask for hashes of uploads")
	set.BoolVar(&s.Mix.Even, "even", false, "make the hot hashes all as popular, without a Zipf head")
}

func addPostsFlag(set *pflag.FlagSet, posts *bool) {
	set.BoolVar(posts, "posts", false, "have the gateways send a request for each batch, as where no stream gets through")
}

// An uploadCount is a flag's number of uploads, or of advertisements that may be uploads.
type uploadCount int

func (c *uploadCount) String() string { return strconv.Itoa(int(*c)) }
func (*uploadCount) Type() string     { return "int" }

func (c *uploadCount) Set(text string) error {
	n, err := strconv.ParseUint(text, 0, 64)
	if err != nil || n > synth.MaxUploads {
		return fmt.Errorf("want a whole number from 0 to %d", synth.MaxUploads)
	}
	*c = uploadCount(n)
	return nil
}

// providerFlags describe a workload, and where its providers listen.
type providerFlags struct {
	config   synth.Config
	options  synth.Options
	rate     float64
	duration time.Duration
}

func addProviderFlags(set *pflag.FlagSet) *providerFlags {
	f := new(providerFlags)
	set.Uint64Var(&f.config.Seed, "seed", 1, "what the whole workload follows from")
	set.Uint64Var(&f.config.Hashes, "hashes", 1_000_000, "distinct hashes in the base load")
	set.IntVar(&f.config.Contexts, "contexts", 0, "contexts that hold them; the standard workload has 1000000 (default: as few as full-size advertisements give)")
	set.IntVar(&f.config.Providers, "providers", synth.StandardProviders, "providers that share them")
	set.Float64Var(&f.rate, "ingest-rate", synth.StandardRate, "hashes a second in the stream after the base load")
	set.DurationVar(&f.duration, "duration", 30*time.Second, "how long to play the stream")
	set.Uint64Var(&f.config.Stream, "stream", 0, "hashes in the whole stream, which each run continues (default ten runs' worth)")
	set.StringVar(&f.options.Listen, "listen", "127.0.0.1:0", "`host:port` to serve the chains on")
	set.StringVar(&f.options.Advertise, "advertise", "", "`host` by which the index reaches --listen")
	set.StringSliceVar(&f.options.Status, "status", nil, "`URLs` that serve /providers and /sync/status, if not the ingest URLs")
	return f
}

// start plans the workload and serves it.
func (f *providerFlags) start(cluster *clusterFlags) (*synth.Publishers, error) {
	if f.config.Hashes == 0 || f.config.Providers < 1 || f.config.Contexts < 0 || f.rate < 0 || f.duration <= 0 {
		return nil, errors.New("--hashes, --providers and --duration must be positive, and --contexts and --ingest-rate not negative")
	}
	if err := cluster.resolve(); err != nil {
		return nil, err
	}
	if f.config.Stream == 0 {
		f.config.Stream = uint64(10 * f.rate * f.duration.Seconds())
	}
	f.options.Ingest = cluster.Ingest
	return synth.Start(synth.New(f.config), f.options)
}
