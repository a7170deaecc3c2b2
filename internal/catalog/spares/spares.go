// Package spares remembers the nodes that run outside every group, so that one which hangs or fails to restart is missed. The log has their
// names, since a later leader would never hear of it.
package spares

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/replication"
	"github.com/hushdex/hushdex/internal/proto/version"
)

// missedFor is how long a silent spare that has left its group may only be hung. Any other is missed until the operator forgets it.
const missedFor = time.Hour

// A list is a record, which replaces the last, and the row that keeps it.
type list struct {
	// names has every spare, in order. stopped has those that were stopped in good order, but only from cluster version 7 on.
	// retired has those that have left a group, but only from version 8 on.
	names, stopped, retired []string
}

var key = []byte{table.CatalogSpace, 'x'}

func readList(r *codec.Reader) (l list) {
	if l.names = codec.List(r, (*codec.Reader).Text); r.Len() > 0 {
		l.stopped = codec.List(r, (*codec.Reader).Text)
	}
	if r.Len() > 0 {
		l.retired = codec.List(r, (*codec.Reader).Text)
	}
	return l
}

func (l list) append(dst []byte) []byte {
	if dst = codec.AppendTexts(dst, l.names); len(l.stopped)+len(l.retired) > 0 {
		dst = codec.AppendTexts(dst, l.stopped)
	}
	if len(l.retired) > 0 {
		dst = codec.AppendTexts(dst, l.retired)
	}
	return dst
}

func (l list) Apply(t table.Writer) error {
	t.Set(key, l.append(nil))
	return nil
}

// Readers decodes this package's record.
var Readers = logstate.Readers{logstate.KindSpares: func(r *codec.Reader) logstate.RowRecord { return readList(r) }}

// State is what the log says of the spares. Every member keeps it.
type State struct{ list }

// Load starts again from a table.
func (s *State) Load(t table.Reader) error { return logstate.LoadRow(t, key, &s.list, readList) }

// Commit takes the next record of any kind.
func (s *State) Commit(record any) {
	if l, isList := record.(list); isList {
		s.list = l
	}
}

// Names returns those of the spares. The caller must not change the slice.
func (s *State) Names() []string { return s.names }

// A Roster keeps the list for one leader.
type Roster struct {
	log   *logstate.Leader
	nodes *session.Table
	state *State
	// known has every spare. The log follows it, and was last asked to at changedAt.
	known     map[string]spare
	changedAt index.Position
	// groups are those of the map at the last Tick.
	groups []index.Group
}

type spare struct {
	heardAt time.Duration
	// retired is set if it has been drained or replaced, after which the operator may well stop it for good.
	retired bool
	// stopped is set if it was stopped in good order, and so was meant to come back or to be forgotten.
	stopped bool
}

// NewRoster takes over from earlier leaders.
func NewRoster(log *logstate.Leader, nodes *session.Table, state *State) *Roster {
	r := &Roster{log: log, nodes: nodes, state: state, known: map[string]spare{}, groups: log.Groups()}
	for _, name := range state.names {
		r.known[name] = spare{heardAt: log.Since, stopped: slices.Contains(state.stopped, name), retired: slices.Contains(state.retired, name)}
	}
	return r
}

// Tick adds new spares, and nodes that have left their group. It drops those that have joined a group, and retired ones that have stopped or been silent for long.
func (r *Roster) Tick() {
	if r.log.Shards == nil {
		return
	}
	for _, g := range r.groups {
		for _, node := range g.Nodes {
			// It may have lost its place because it hangs. Before version 8, the next leader would take it for a spare, and await it for good.
			if !r.log.InMap(node.Name) && r.log.Rules >= version.Eighth {
				r.known[node.Name] = spare{heardAt: r.log.Now(), retired: true}
			}
		}
	}
	r.groups = r.log.Groups()
	for _, node := range r.nodes.Spares() {
		r.known[node.Name] = spare{heardAt: r.log.Now(), retired: r.nodes.Latest(node.Name).WasPlaced}
	}
	for name, known := range r.known {
		s := r.nodes.Latest(name)
		known.stopped = known.stopped || s != nil && s.LeaseRequest == replication.RequestRelease
		if r.known[name] = known; r.log.InMap(name) || known.retired && (known.stopped || r.log.Now()-known.heardAt > missedFor) {
			delete(r.known, name)
		}
	}
	next := r.listWithout("")
	if r.changedAt <= r.log.Committed && !bytes.Equal(next.append(nil), r.state.append(nil)) {
		r.propose(next) // If that fails, the next tick tries again.
	}
}

// listWithout returns what the log should say, if it is to lack one name.
func (r *Roster) listWithout(left string) (l list) {
	for _, name := range slices.Sorted(maps.Keys(r.known)) {
		if name == left {
			continue
		}
		if l.names = append(l.names, name); r.known[name].stopped && r.log.Rules >= version.Seventh {
			l.stopped = append(l.stopped, name)
		}
		if r.known[name].retired && r.log.Rules >= version.Eighth {
			l.retired = append(l.retired, name)
		}
	}
	return l
}

func (r *Roster) propose(next list) (ok bool) {
	r.changedAt, ok = r.log.Propose(next.append(logstate.Header(logstate.KindSpares)))
	return ok
}

// Silent names the spares that have stopped, or do not report.
func (r *Roster) Silent() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(r.known)), func(name string) bool {
		s := r.nodes.Latest(name)
		return s != nil && s.LeaseRequest != replication.RequestRelease && r.nodes.Silence(name) < session.SilentAfter
	})
}

// Down names those of Silent that ought to be running.
func (r *Roster) Down() []string {
	return slices.DeleteFunc(r.Silent(), func(name string) bool { return r.known[name].retired })
}

// Stopped names those of Down that were stopped in good order.
func (r *Roster) Stopped() []string {
	return slices.DeleteFunc(r.Down(), func(name string) bool { return !r.known[name].stopped })
}

// ChangedAt returns the position of the last change to the list.
func (r *Roster) ChangedAt() index.Position { return r.changedAt }

// Forget proposes that a silent spare be no longer expected. ChangedAt must be committed.
func (r *Roster) Forget(name string) error {
	switch _, known := r.known[name]; {
	case r.log.InMap(name):
		return fmt.Errorf("node %q is in a group: give its place to a spare with `hushdex group replace`", name)
	case !known:
		return fmt.Errorf("no spare named %q is expected", name)
	case !slices.Contains(r.Silent(), name):
		return fmt.Errorf("spare %q has been heard from in the last %v: stop it first", name, session.SilentAfter)
	case !r.propose(r.listWithout(name)):
		return logstate.ErrNotProposed
	}
	delete(r.known, name)
	return nil
}
