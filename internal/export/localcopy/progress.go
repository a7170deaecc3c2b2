package localcopy

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/term"

	"github.com/hushdex/hushdex/internal/index"
)

// A Stage is what a copy is doing.
type Stage string

// A copy answers while it is Following, and for up to MaxAge after that.
const (
	Waiting     Stage = "waiting for the exporter"
	Downloading Stage = "downloading the index"
	CatchingUp  Stage = "catching up"
	Repairing   Stage = "fetching some slots again"
	NeedsBase   Stage = "waiting for a base with a provider that is allowed again"
	Unopened    Stage = "unable to open its files"
	Following   Stage = "up to date"
)

// Progress says how far a copy is.
type Progress struct {
	Stage Stage
	// Left, of Total bytes, are still to be fetched and stored.
	Left, Total int64
}

// Progress returns the present one.
func (c *Copy) Progress() Progress {
	d, h := c.data.Load(), c.head.Load()
	if c.unopened.Load() {
		return Progress{Stage: Unopened}
	} else if d == nil || h == nil || d.state().Series != h.Series {
		return Progress{Stage: Waiting}
	}
	s := d.state()
	p := Progress{Stage: Waiting, Total: max(downloadSize(&s.Base, h.Last), 0), Left: max(h.Last.Bytes-s.At.Bytes, 0)}
	p.Left += s.Base.RecordBytes * int64(s.Base.RecordFiles-s.RecordFiles) / int64(max(s.Base.RecordFiles, 1))
	p.Left += max(int64(float64(s.Base.EntryBytes)*float64(s.missing().Len())/index.Slots)-c.unstored.Load(), 0)
	switch {
	case len(s.Followed) > 0:
		p.Stage = Downloading
	case len(*d.allowed.Load()) > 0:
		p.Stage = NeedsBase
	case len(s.missing()) > 0:
		p.Stage = Repairing
	case c.mirror.Current():
		p.Stage = Following
	case s.At.Number < h.Last.Number:
		p.Stage = CatchingUp
	}
	return p
}

const (
	barWidth  = 24
	barPeriod = 250 * time.Millisecond
	// linePeriod is for output that is no terminal.
	linePeriod = 10 * time.Second
	// rateWindow is how far back the estimate looks.
	rateWindow = 30 * time.Second
)

// ShowProgress writes each change of stage until ctx ends. A download has a bar and an estimate on a terminal, and elsewhere a line now and then.
func (c *Copy) ShowProgress(ctx context.Context, out io.Writer) {
	type sample struct {
		at   time.Time
		left int64
	}
	var columns int
	if file, is := out.(interface{ Fd() uintptr }); is {
		columns, _, _ = term.GetSize(int(file.Fd()))
	}
	var stage Stage
	var samples []sample
	var lineAt time.Time
	for pause(ctx, barPeriod) {
		p, now := c.Progress(), time.Now()
		if p.Stage != stage {
			if columns > 0 {
				fmt.Fprint(out, "\r\x1b[K")
			}
			fmt.Fprintf(out, "The copy is %s.\n", p.Stage)
			stage, samples, lineAt = p.Stage, nil, time.Time{}
		}
		if stage != Downloading && stage != CatchingUp {
			continue
		}
		if samples = append(samples, sample{now, p.Left}); now.Sub(samples[0].at) > rateWindow {
			samples = samples[1:]
		}
		share, line := 1-float64(p.Left)/float64(max(p.Total, p.Left, 1)), ""
		if done := samples[0].left - p.Left; done > 0 {
			rate := float64(done) / now.Sub(samples[0].at).Seconds()
			line = fmt.Sprintf(", %s/s, about %s left", formatBytes(int64(rate)), time.Duration(min(float64(p.Left)/rate, 1e9)+1)*time.Second)
		}
		line = fmt.Sprintf("%3.0f%% of %s%s", 100*share, formatBytes(p.Total), line)
		if columns > 0 {
			fmt.Fprintf(out, "\r%.*s\x1b[K", columns-1, fmt.Sprintf("[%-*s] %s", barWidth, strings.Repeat("=", int(barWidth*share)), line))
		} else if now.Sub(lineAt) >= linePeriod {
			fmt.Fprintln(out, line)
			lineAt = now
		}
	}
}

func formatBytes(n int64) string {
	size, units := float64(n)/1e3, "kMGTP"
	for ; size >= 1000 && len(units) > 1; units = units[1:] {
		size /= 1000
	}
	return fmt.Sprintf("%.1f %cB", size, units[0])
}

func (c *Copy) addMetrics() {
	factory := promauto.With(c.Metrics)
	gauge := func(name, help string, value func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "hushdex_copy_" + name, Help: help}, value)
	}
	counter := func(name, help string) prometheus.Counter {
		return factory.NewCounter(prometheus.CounterOpts{Name: "hushdex_copy_" + name, Help: help})
	}
	ofData := func(value func(*data) float64) func() float64 {
		return func() float64 {
			if d := c.data.Load(); d != nil {
				return value(d)
			}
			return 0
		}
	}
	gauge("lag_seconds", "Time since the copy was last known to have every visible change. It refuses lookups at 54.", func() float64 { return c.Lag().Seconds() })
	gauge("position", "The position that lookups last saw.", func() float64 { return float64(c.mirror.Published()) })
	gauge("left_bytes", "Bytes that are still to be fetched and stored.", func() float64 { return float64(c.Progress().Left) })
	gauge("missing_slots", "Slots, of 65,536, that the copy has yet to fetch.", ofData(func(d *data) float64 { return float64(d.state().missing().Len()) }))
	c.source.received = counter("received_bytes_total", "Bytes of files and replies that the copy has fetched.")
	c.restarts = counter("restarts_total", "Times that the copy has had to download the index again.")
	c.damaged = counter("corruptions_total", "Files that the scrub or a merge has found damaged.")
}
