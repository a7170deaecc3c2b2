// Package spares remembers the nodes that run outside every group, so that one which hangs is missed. The log has their
// names, since a later leader would never hear of it.
package spares

import (
	"maps"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// missedFor is how long, under one leader, a silent spare may only be hung. No command says that one is gone for good.
const missedFor = time.Hour

// names is a record, which replaces the sorted list, and the row that keeps it.
type names []string

var key = []byte{table.CatalogSpace, 'x'}

func readNames(r *codec.Reader) names { return codec.List(r, (*codec.Reader).Text) }

func (n names) Apply(t table.Writer) error {
	t.Set(key, codec.AppendTexts(nil, n))
	return nil
}

// Readers decodes this package's record.
var Readers = logstate.Readers{logstate.KindSpares: func(r *codec.Reader) logstate.RowRecord { return readNames(r) }}

// State is what the log says of the spares. Every member keeps it.
type State struct{ names names }

// Load starts again from a table.
func (s *State) Load(t table.Reader) error { return logstate.LoadRow(t, key, &s.names, readNames) }

// Commit takes the next record of any kind.
func (s *State) Commit(record any) {
	if list, isList := record.(names); isList {
		s.names = list
	}
}

// Names returns those of the spares. The caller must not change the slice.
func (s *State) Names() []string { return s.names }

// A Roster keeps the list for one leader.
type Roster struct {
	log   *logstate.Leader
	nodes *session.Table
	state *State
	// heardAt has every spare. The log follows it, and was last asked to at changedAt.
	heardAt   map[string]time.Duration
	changedAt index.Position
}

// NewRoster takes over from earlier leaders.
func NewRoster(log *logstate.Leader, nodes *session.Table, state *State) *Roster {
	r := &Roster{log: log, nodes: nodes, state: state, heardAt: map[string]time.Duration{}}
	for _, name := range state.names {
		r.heardAt[name] = log.Since
	}
	return r
}

// Tick adds new spares, and drops those that have joined a group, stopped in good order, or been silent for long.
func (r *Roster) Tick() {
	if r.log.Shards == nil {
		return
	}
	for _, node := range r.nodes.Spares() {
		r.heardAt[node.Name] = r.log.Now()
	}
	maps.DeleteFunc(r.heardAt, func(name string, at time.Duration) bool {
		s := r.nodes.Latest(name)
		return r.log.InMap(name) || s != nil && s.LeaseRequest == replication.RequestRelease || r.log.Now()-at > missedFor
	})
	if next := slices.Sorted(maps.Keys(r.heardAt)); r.changedAt <= r.log.Committed && !slices.Equal(next, r.state.names) {
		r.changedAt, _ = r.log.Propose(codec.AppendTexts(logstate.Header(logstate.KindSpares), next)) // The next tick tries again.
	}
}

// Silent names the spares that do not report.
func (r *Roster) Silent() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.heardAt)), func(name string) bool {
		return r.nodes.Latest(name) != nil && r.nodes.Silence(name) < session.SilentAfter
	})
}
