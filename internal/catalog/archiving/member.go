package archiving

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// DefaultHistory lets an operator undo on Monday what went wrong on Friday.
const DefaultHistory = 4 * 24 * time.Hour

// A Location is the archive that a member was started with. It is zero if there is none.
type Location struct {
	URL     string
	Archive archive.Archive
	// Credential is the key of the member's, by which a restore unlocks the archive.
	Credential *archive.Key
	// Retired are the keys of the sets that it no longer trusts.
	Retired []*archive.Key
	// History is how far back in time a restore must be able to go.
	History time.Duration
	// Context ends when the member stops, and with it all calls to the store.
	Context context.Context
}

// A Member is what outlasts one leader: the log's word, and the metrics.
type Member struct {
	// Attachment is as of the last record committed.
	Attachment
	// Paused is set while workers may log no step.
	Paused   bool
	location Location
	probe    probe
	search   search
	// gaveUp is the last turn in which it could not begin a log, or nil.
	gaveUp *turn

	attached, lag, problems, tableCopied, indexCopied prometheus.Gauge
	appendTime                                        prometheus.Histogram
}

// NewMember starts nothing. registry may be nil.
func NewMember(location Location, registry prometheus.Registerer) *Member {
	const prefix = "hushdex_catalog_archive_"
	factory := promauto.With(registry)
	gauge := func(name, help string) prometheus.Gauge {
		return factory.NewGauge(prometheus.GaugeOpts{Name: prefix + name, Help: help})
	}
	return &Member{
		location:    location,
		attached:    gauge("attached", "1 if no change becomes visible until it is archived."),
		lag:         gauge("lag_seconds", "How long the oldest change that the archive lacks has waited for it. Leader only."),
		problems:    gauge("problems", "Problems of the archive that hushdex status lists. Leader only."),
		tableCopied: gauge("table_timestamp_seconds", "When the newest complete copy of the table was finished, or 0 if none is known. Leader only."),
		indexCopied: gauge("index_timestamp_seconds", "When the newest complete copy of the nodes' entries was finished, or 0 if none is known. Leader only."),
		appendTime: factory.NewHistogram(prometheus.HistogramOpts{
			Name: prefix + "append_seconds", Help: "The time to write a segment of the log.", Buckets: prometheus.ExponentialBuckets(0.004, 2, 13),
		}),
	}
}

// Located reports whether this member was started with an archive.
func (m *Member) Located() bool { return m.location.URL != "" }

// Observe sets the metrics from the leader's status, which is zero on a follower.
func (m *Member) Observe(s control.ArchiveStatus) {
	var attached float64
	if m.Attached() {
		attached = 1
	}
	m.attached.Set(attached)
	m.tableCopied.Set(float64(max(s.TableCopied.Unix(), 0)))
	m.indexCopied.Set(float64(max(s.IndexCopied.Unix(), 0)))
	m.lag.Set(s.Lag.Seconds())
	m.problems.Set(float64(len(s.Problems)))
}
