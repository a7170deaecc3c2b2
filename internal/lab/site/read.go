package site

import (
	"compress/gzip"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/synth"
)

const (
	// seeds is how many nodes a gateway is told of. It finds the rest by itself.
	seeds = 6
	// streamLead has the stream under way when the first step begins.
	streamLead = 5 * time.Second

	recordSuffix = ".record.json.gz"
)

// A Reading is steps of lookups during the stream.
type Reading struct {
	load.Schedule
	// Label tells its results from those of other readings.
	Label string
	// Reader has the numbers of gateways and apps, and the apps' share, for all hosts together.
	Reader load.ReaderOptions
	// So many of the first hosts of gateways go through the fronts, and of apps through the relays.
	ThroughFronts, Relayed int
	IngestRate             float64
}

// A step is what one host saw at one rate.
type step struct {
	Host, Label string
	Start       int64
	Rate        float64                // of all hosts together
	Readers     map[string]load.Record `json:",omitempty"` // by kind
	Use         use
	// Stream is of the whole reading. So is Faults, which counts the uncounted lookups' wrong answers too.
	Stream *synth.Ingestion `json:",omitempty"`
	Faults uint64
}

// Read does this host's part in a reading, and writes its record. Every host notes what its processes use.
func (s *Site) Read(ctx context.Context, r Reading) (report map[string]any, err error) {
	kinds, shares, err := s.shares(r)
	if err != nil {
		return nil, err
	}
	steps := make([]step, len(r.Rates))
	for i, rate := range r.Rates {
		steps[i] = step{Host: s.Host, Label: r.Label, Start: r.At(i).Unix(), Rate: rate, Readers: map[string]load.Record{}}
	}
	report = map[string]any{"host": s.Host}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return s.watch(ctx, r.Schedule, kinds, steps) })
	if part := slices.Index(s.Providers, s.Host); part >= 0 && r.IngestRate > 0 {
		group.Go(func() error {
			if err := sleepUntil(ctx, r.Start.Add(-streamLead)); err != nil {
				return err
			}
			cue := synth.Cue{Script: "stream", Rate: r.IngestRate, Duration: time.Until(r.At(len(steps)))}
			played, err := cue.Send(ctx, s.urls(providers)[part:part+1])
			for i := range steps {
				steps[i].Stream = &played[0]
			}
			return err
		})
	}
	if len(shares) > 0 {
		group.Go(func() error {
			results, faults, err := r.Run(ctx, s.urls(providers), shares...)
			for k := range results {
				var p99s []float64
				for i, result := range results[k] {
					steps[i].Readers[kinds[k]], steps[i].Faults = result.Record(), faults.Total()
					p99s, err = append(p99s, load.Milliseconds(result.Total.Percentile(99))), errors.Join(err, result.FirstWrong)
				}
				report[kinds[k]+"_p99_ms"] = p99s
			}
			if faults.Total() > 0 {
				err = errors.Join(err, fmt.Errorf("answers were wrong: %v", faults.Wrong))
			}
			return err
		})
	}
	err = group.Wait()
	return report, errors.Join(err, writeRecord(filepath.Join(s.Out, fmt.Sprintf("%d-%s%s", r.Start.Unix(), s.Host, recordSuffix)), steps))
}

// shares returns this host's readers, and the kind of each.
func (s *Site) shares(r Reading) (kinds []string, shares []load.Share, err error) {
	all := r.Reader
	switch {
	case time.Until(r.Start) < 0:
		return nil, nil, fmt.Errorf("--start was %v ago", time.Since(r.Start).Round(time.Second))
	case !(all.AppShare >= 0 && all.AppShare <= 1):
		return nil, nil, errors.New("--app-share must be from 0 to 1")
	case all.AppShare < 1 && (len(s.Gateways) == 0 || all.Gateways < len(s.Gateways)):
		return nil, nil, errors.New("unless --app-share is 1, --gateways needs hosts, and --clients must give each one")
	case all.AppShare > 0 && (len(s.Apps) == 0 || all.Apps < len(s.Apps)):
		return nil, nil, errors.New("unless --app-share is 0, --apps needs hosts, and --connections must give each one")
	case r.ThroughFronts > 0 && len(s.Fronts) == 0, r.Relayed > 0 && len(s.Relays) == 0:
		return nil, nil, errors.New("--through-fronts needs --fronts, and --relayed needs --relays")
	}
	// Each host begins at another server.
	from := func(urls []string, i int) []string { return slices.Concat(urls[i%len(urls):], urls[:i%len(urls)]) }
	if i := slices.Index(s.Gateways, s.Host); i >= 0 && all.AppShare < 1 {
		o, kind := all, "gateways"
		o.AppShare, o.Gateways = 0, synth.Part{Index: i, Count: len(s.Gateways)}.Of(all.Gateways)
		o.Find = from(s.urls(node), seeds*i)[:min(seeds, len(s.Nodes))]
		if i < r.ThroughFronts {
			o.Find, o.OnlyGivenURLs, kind = from(s.urls(front), i), true, "gateways_through_fronts"
		}
		kinds, shares = append(kinds, kind), append(shares, load.Share{Reader: o, Share: (1 - all.AppShare) * float64(o.Gateways) / float64(all.Gateways)})
	}
	if i := slices.Index(s.Apps, s.Host); i >= 0 && all.AppShare > 0 {
		o, kind := all, "apps"
		o.AppShare, o.Apps = 1, synth.Part{Index: i, Count: len(s.Apps)}.Of(all.Apps)
		o.Find = from(s.public(), i*all.Apps/len(s.Apps))
		if i < r.Relayed {
			o.Relay, kind = s.urls(relay)[i%len(s.Relays)], "apps_relayed"
		}
		kinds, shares = append(kinds, kind), append(shares, load.Share{Reader: o, Share: all.AppShare * float64(o.Apps) / float64(all.Apps)})
	}
	return kinds, shares, r.Check()
}

func writeRecord(path string, steps []step) error {
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	packed := gzip.NewWriter(f)
	return errors.Join(json.NewEncoder(packed).Encode(steps), packed.Close(), f.Close())
}
