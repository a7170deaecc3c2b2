package fronts

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// Names returns those of the expected fronts.
func (s *State) Names() []string { return s.fronts.names() }

// ExporterNames returns those of the expected exporters.
func (s *State) ExporterNames() []string { return s.exporters.names() }

func (e expected) names() (names []string) {
	for _, n := range e {
		names = append(names, n.Name)
	}
	return names
}

// Expected keeps the log's list of the fronts, or of the exporters, that ought to be running.
// One leaves it only when a new one takes its place, or the operator forgets it: one that was stopped in good order may have failed to start.
type Expected struct {
	roster *Roster
	// role names them in messages, and kind is that of their record.
	role string
	kind logstate.Kind
	// logged is the committed list.
	logged *expected
	// changedAt is the position of the last list proposed. No other is proposed until that one is committed.
	changedAt index.Position
}

// is reports whether f is a process of this list's role with n's name.
func (e *Expected) is(f *front, n index.Node) bool {
	return f.Node.Name == n.Name && f.exports() == (e.kind == logstate.KindExpectedExporters)
}

func (e *Expected) down(n index.Node) bool {
	return !slices.ContainsFunc(e.roster.fronts, func(f *front) bool { return e.is(f, n) && !e.roster.silent(f) })
}

// vacant reports whether n is down or stopping, so that a new process may take its place.
func (e *Expected) vacant(n index.Node) bool {
	return !slices.ContainsFunc(e.roster.fronts, func(f *front) bool {
		return e.is(f, n) && !e.roster.silent(f) && f.state != replication.FrontStopping
	})
}

func (e *Expected) holdsVersion(n index.Node) bool {
	p := control.Process{Role: control.FrontRole, Name: n.Name}
	if e.kind == logstate.KindExpectedExporters {
		p.Role = control.ExporterRole
	}
	return e.roster.log.HoldsVersion(p)
}

// Down returns those that are expected and silent, by name.
func (e *Expected) Down() []index.Node {
	down := slices.DeleteFunc(slices.Clone(*e.logged), func(n index.Node) bool { return !e.down(n) })
	slices.SortFunc(down, func(a, b index.Node) int { return cmp.Compare(a.Name, b.Name) })
	return down
}

// update adds each new one of those that are working, in a vacant place if there is one.
func (e *Expected) update(working []index.Node) {
	if e.changedAt > e.roster.log.Committed {
		return
	}
	next := slices.Clone(*e.logged)
	for _, n := range working {
		i := next.index(n.Name)
		if i < 0 {
			i = slices.IndexFunc(next, func(old index.Node) bool { return e.vacant(old) && (old.URL == n.URL || !e.holdsVersion(old)) })
		}
		if i < 0 {
			next = append(next, n)
		} else if !slices.Contains(working, next[i]) { // Two of one name must not take turns.
			next[i] = n
		}
	}
	if !slices.Equal(next, *e.logged) {
		e.propose(next)
	}
}

func (e *Expected) propose(next expected) bool {
	at, ok := e.roster.log.Propose(next.append(logstate.Header(e.kind)))
	if ok {
		e.changedAt = at
	}
	return ok
}

// ChangedAt returns the position of the last change to the list.
func (e *Expected) ChangedAt() index.Position { return e.changedAt }

// Forget proposes that one which is down be no longer expected. ChangedAt must be committed.
func (e *Expected) Forget(name string) error {
	list := *e.logged
	i := list.index(name)
	switch {
	case i < 0:
		return fmt.Errorf("no %s named %q is expected", e.role, name)
	case !e.down(list[i]):
		return fmt.Errorf("%s %q has been heard from in the last %v: stop it first", e.role, name, session.SilentAfter)
	case !e.propose(slices.Delete(slices.Clone(list), i, i+1)):
		return logstate.ErrNotProposed
	}
	e.roster.fronts = slices.DeleteFunc(slices.Clone(e.roster.fronts), func(f *front) bool { return e.is(f, list[i]) })
	return nil
}
