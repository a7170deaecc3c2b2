package site

import (
	"cmp"
	"compress/gzip"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/hushdex/hushdex/internal/lab/load"
)

// Sum returns a report for each step whose records are under the folders, oldest first.
func Sum(dirs []string) (reports []map[string]any, err error) {
	byStart := map[int64]map[string]step{} // and by host, since two folders may have the same record
	for _, dir := range dirs {
		if err := filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, recordSuffix) {
				return err
			}
			steps, err := readRecord(path)
			for _, s := range steps {
				if byStart[s.Start] == nil {
					byStart[s.Start] = map[string]step{}
				}
				byStart[s.Start][s.Host] = s
			}
			return err
		}); err != nil {
			return nil, err
		}
	}
	for _, start := range slices.Sorted(maps.Keys(byStart)) {
		steps := slices.SortedFunc(maps.Values(byStart[start]), func(a, b step) int { return strings.Compare(a.Host, b.Host) })
		if !slices.ContainsFunc(steps, func(s step) bool { return len(s.Readers) > 0 }) {
			continue // the readers did not get ready
		}
		report, err := sumStep(steps)
		if err != nil {
			report = map[string]any{"name": "sum", "label": steps[0].Label, "start": start, "held": false, "not_held": err.Error()}
		}
		reports = append(reports, report)
	}
	if len(reports) == 0 {
		return nil, fmt.Errorf("no reader's record is under %s", strings.Join(dirs, " or "))
	}
	return reports, nil
}

func readRecord(path string) (steps []step, err error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	unpacked, err := gzip.NewReader(f)
	if err == nil {
		err = json.NewDecoder(unpacked).Decode(&steps)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return steps, nil
}

func sumStep(steps []step) (map[string]any, error) {
	var all []load.Record
	var offered, overdue, faults uint64
	var acknowledge int64
	var readers []readerHost
	byKind, figures, waits := map[string][]load.Record{}, figures{}, phases{}
	for _, s := range steps {
		faults += s.Faults
		if s.Stream != nil {
			offered, overdue, acknowledge = offered+s.Stream.Offered, overdue+s.Stream.Overdue, max(acknowledge, s.Stream.P99)
		}
		for kind, record := range s.Readers {
			alone, err := load.Sum([]load.Record{record})
			if err != nil {
				return nil, fmt.Errorf("%s: %w", s.Host, err)
			}
			all, byKind[kind] = append(all, record), append(byKind[kind], record)
			p99 := load.Milliseconds(alone.Total.Percentile(99))
			readers = append(readers, readerHost{s.Host, kind, p99, s.Use.shares()})
			figures.add(kind, "p99_ms", s.Host, p99)
			figures.add(kind, "lagging_share", s.Host, float64(alone.Total.Lagging)/float64(max(alone.Total.Offered, 1)))
		}
		for name, used := range s.Use.Used {
			figures.add(name, "cores", s.Host, used)
			figures.add(name, "memory_mib", s.Host, s.Use.MemoryMiB[name])
			figures.add(name, "kernel_cores", s.Host, s.Use.Kernel[name])
			for what, share := range s.Use.shares() {
				figures.add(name, "machine_"+what+"_share", s.Host, share)
			}
		}
		waits.add(s.Use.Phases, 1)
	}
	result, err := load.Sum(all)
	if err != nil {
		return nil, err
	}
	acknowledged := 1 - float64(overdue)/float64(max(offered, 1))
	report, kinds := result.Report("sum", acknowledged), map[string]any{}
	for kind, records := range byKind {
		r, err := load.Sum(records)
		if err != nil {
			return nil, err
		}
		kinds[kind] = map[string]any{
			"hosts": len(records), "rate": math.Round(r.Rate), "unanswered": r.Total.Unanswered(),
			"p50_ms": load.Milliseconds(r.Total.Percentile(50)), "p99_ms": load.Milliseconds(r.Total.Percentile(99)),
			"worst_window_p99_ms": load.Milliseconds(load.WorstP99(r.Windows)),
		}
	}
	if want := steps[0].Rate; result.Rate < 0.9999*want {
		report["held"], report["not_held"] = false, fmt.Sprintf("the records tell of %.0f of %.0f lookups a second, so some readers' are missing", result.Rate, want)
	}
	report["label"], report["kinds"], report["machines"], report["wrong"] = steps[0].Label, kinds, figures, max(faults, uint64(result.Total.Wrong))
	slices.SortStableFunc(readers, func(a, b readerHost) int { return cmp.Compare(b.P99, a.P99) })
	report["slowest_readers"], report["phases"] = readers[:min(len(readers), slowestListed)], waits.report()
	if offered > 0 {
		report["stream_offered"], report["acknowledged_share"], report["acknowledge_p99_ms"] = offered, acknowledged, acknowledge
	}
	return report, nil
}

// slowestListed is how many readers a report names.
const slowestListed = 5

// A readerHost shows whether a slow reader's own machine was the cause.
type readerHost struct {
	Host    string             `json:"host"`
	Kind    string             `json:"kind"`
	P99     float64            `json:"p99_ms"`
	Machine map[string]float64 `json:"machine"`
}

// figures holds every host's value, by role or kind of reader and then by name.
type figures map[string]map[string]spread

func (f figures) add(who, what, host string, value float64) {
	if f[who] == nil {
		f[who] = map[string]spread{}
	}
	f[who][what] = append(f[who][what], sample{host, value})
}

type (
	spread []sample
	sample struct {
		host  string
		value float64
	}
)

// MarshalJSON gives the median, the 90th percentile and the highest, and whose that is.
func (s spread) MarshalJSON() ([]byte, error) {
	slices.SortStableFunc(s, func(a, b sample) int { return cmp.Compare(a.value, b.value) })
	last := s[len(s)-1]
	return json.Marshal(map[string]any{"median": short(s[len(s)/2].value), "p90": short(s[len(s)*9/10].value), "max": short(last.value), "at": last.host})
}

func short(x float64) float64 { return math.Round(x*1000) / 1000 }
