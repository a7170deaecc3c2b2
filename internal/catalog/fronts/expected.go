package fronts

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// Names returns those of the expected fronts.
func (s *State) Names() (names []string) {
	for _, n := range s.expected {
		names = append(names, n.Name)
	}
	return names
}

func (r *Roster) down(n index.Node) bool {
	return !slices.ContainsFunc(r.fronts, func(f *front) bool { return f.Node.Name == n.Name && !f.exports() })
}

// Down returns the fronts that are expected and silent, by name.
func (r *Roster) Down() []index.Node {
	down := slices.DeleteFunc(slices.Clone(r.state.expected), func(n index.Node) bool { return !r.down(n) })
	slices.SortFunc(down, func(a, b index.Node) int { return cmp.Compare(a.Name, b.Name) })
	return down
}

// updateExpected adds each new front, in the place of one that is down if there is one.
// It drops one that is stopping in good order, unless that is the last, or would come back in the place of another.
func (r *Roster) updateExpected() {
	if r.list == nil || r.expectedAt > r.log.Committed {
		return
	}
	next := slices.Clone(r.state.expected)
	for _, f := range r.fronts {
		i, serving := next.index(f.Node.Name), slices.Contains(r.list.Fronts, f.Node)
		if i < 0 && serving {
			i = slices.IndexFunc(next, r.down)
		}
		switch {
		case serving && i < 0:
			next = append(next, f.Node)
		case serving && !slices.Contains(r.list.Fronts, next[i]): // two of one name must not take turns
			next[i] = f.Node
		case f.state == replication.FrontStopping && i >= 0 && next[i] == f.Node && len(next) > 1 && !slices.ContainsFunc(next, r.down):
			next = slices.Delete(next, i, i+1)
		}
	}
	if !slices.Equal(next, r.state.expected) {
		r.proposeExpected(next)
	}
}

func (r *Roster) proposeExpected(next expected) bool {
	at, ok := r.log.Propose(next.append(logstate.Header(logstate.KindExpectedFronts)))
	if ok {
		r.expectedAt = at
	}
	return ok
}

// ChangedAt returns the position of the last change to the expected fronts.
func (r *Roster) ChangedAt() index.Position { return r.expectedAt }

// Forget proposes that a front which is down be no longer expected. ChangedAt must be committed.
func (r *Roster) Forget(name string) error {
	switch i := r.state.expected.index(name); {
	case i < 0:
		return fmt.Errorf("no front named %q is expected", name)
	case !r.down(r.state.expected[i]):
		return fmt.Errorf("front %q has been heard from in the last %v: stop it first", name, session.SilentAfter)
	case !r.proposeExpected(slices.Delete(slices.Clone(r.state.expected), i, i+1)):
		return logstate.ErrNotProposed
	}
	return nil
}
