package workers

import (
	"fmt"
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// expected names the workers that ought to be running, since providers announce to their URLs.
// It is a record, which replaces the list, and the row that keeps it.
type expected []string

// ExpectedKey names that row. A restore keeps it, since the index opens only with those workers' lists of publishers.
var ExpectedKey = []byte{table.CatalogSpace, 'w'}

func readExpected(r *codec.Reader) expected { return codec.List(r, (*codec.Reader).Text) }

func (e expected) Apply(t table.Writer) error {
	t.Set(ExpectedKey, codec.AppendTexts(nil, e))
	return nil
}

// Readers decodes this package's records.
var Readers = logstate.Readers{
	logstate.KindExpectedWorkers: func(r *codec.Reader) logstate.RowRecord { return readExpected(r) },
}

// State is what the log says of the workers. Every member keeps it.
type State struct{ expected expected }

// Load starts again from a table.
func (s *State) Load(t table.Reader) error {
	return logstate.LoadRow(t, ExpectedKey, &s.expected, readExpected)
}

// Commit takes the next record of any kind.
func (s *State) Commit(record any) {
	if list, isList := record.(expected); isList {
		s.expected = list
	}
}

// AnyExpected reports whether some worker ought to be running.
func (s *State) AnyExpected() bool { return len(s.expected) > 0 }

func (r *Roster) down(name string) bool {
	return !slices.ContainsFunc(r.workers, func(w joined) bool { return w.Name == name && r.alive(w) })
}

func (r *Roster) allDown() []string {
	return slices.DeleteFunc(slices.Clone(r.state.expected), func(name string) bool { return !r.down(name) })
}

// Tick expects each new worker, in the place of one that is down if there is one, and drops those that stop in good order.
// A closed index drops none, since it needs their lists of publishers.
func (r *Roster) Tick() {
	if r.UntilComplete() > 0 || r.expectedAt > r.log.Committed {
		return
	}
	next := slices.Clone(r.state.expected)
	for _, w := range r.workers {
		switch i, vacant := slices.Index(next, w.Name), slices.IndexFunc(next, r.down); {
		case w.Stopping && i >= 0 && !r.log.Closed:
			next, r.stopped[w.Name] = slices.Delete(next, i, i+1), true
		case w.Stopping || i >= 0 || r.down(w.Name):
		case vacant >= 0 && !r.log.Closed && !r.stopped[w.Name]:
			next[vacant] = w.Name
		default:
			next = append(next, w.Name)
		}
	}
	if !slices.Equal(next, r.state.expected) {
		r.proposeExpected(next)
	}
}

func (r *Roster) proposeExpected(next expected) bool {
	at, ok := r.log.Propose(codec.AppendTexts(logstate.Header(logstate.KindExpectedWorkers), next))
	r.expectedAt = max(r.expectedAt, at)
	return ok
}

// ChangedAt returns the position of the last change to the expected workers.
func (r *Roster) ChangedAt() index.Position { return r.expectedAt }

// Forget proposes that a worker which is down be no longer expected. ChangedAt must be committed.
func (r *Roster) Forget(name string) error {
	if !slices.Contains(r.allDown(), name) {
		return fmt.Errorf("no worker named %q is expected and down", name)
	}
	if !r.proposeExpected(slices.DeleteFunc(slices.Clone(r.state.expected), func(n string) bool { return n == name })) {
		return logstate.ErrNotProposed
	}
	return nil
}
