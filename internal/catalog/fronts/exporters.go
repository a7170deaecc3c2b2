package fronts

import (
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
	"github.com/hushdex/hushdex/internal/proto/version"
)

// An exporter reports as a front does, but is never listed for readers.

// exporterMemory is how long a leader remembers one that is silent. It keeps the log for it meanwhile, since a gap makes every copy download the index again.
const exporterMemory = time.Hour

func (f *front) exports() bool { return f.state == replication.FrontExporting }

// forgotten reports whether a front or exporter has been silent for too long.
func (r *Roster) forgotten(f *front) bool {
	silence := r.log.Now() - f.HeardAt
	if !f.exports() || silence < session.SilentAfter {
		return silence >= session.SilentAfter
	}
	moved := slices.ContainsFunc(r.fronts, func(other *front) bool { return other.Node.Name == f.Node.Name && other.HeardAt > f.HeardAt })
	return moved || silence >= exporterMemory
}

// overtaken reports whether an exporter is silent, and another has come further. The log need not be kept for it then.
func (r *Roster) overtaken(f *front) bool {
	return f.exports() && !r.nodes.Up(&f.Session) &&
		slices.ContainsFunc(r.fronts, func(other *front) bool { return other.exports() && other.Durable.Position > f.Durable.Position })
}

func (r *Roster) runningExporters() (running []index.Node) {
	for _, f := range r.fronts {
		if f.exports() && !r.silent(f) && r.log.Rules >= version.Seventh {
			running = append(running, f.Node)
		}
	}
	return running
}

// Exporters describes those that this leader remembers.
func (r *Roster) Exporters() (statuses []control.ExporterStatus) {
	for _, f := range r.fronts {
		if silence := r.log.Now() - f.HeardAt; f.exports() {
			statuses = append(statuses, control.ExporterStatus{
				Node: f.Node, Up: silence < session.SilentAfter, Position: f.Durable.Position, LagSeconds: (f.ExportLag + silence).Seconds(),
				BaseBytes: f.DiskBytes, Trouble: f.DescribeTrouble(),
			})
		}
	}
	return statuses
}
