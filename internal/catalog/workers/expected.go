package workers

import (
	"fmt"
	"maps"
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// A workerList is a record, which replaces the list, and the row that keeps it.
type workerList struct {
	// expected names the workers that ought to be running, since providers announce to their URLs.
	expected []string
	// urls has theirs by name, and those of workers that have been replaced. Readers may still ask at any.
	urls map[string]string
	// everReached names those that another worker has reached at their URL.
	everReached []string
}

// ExpectedKey names that row. A restore keeps it, since the index opens only with those workers' lists of publishers.
var ExpectedKey = []byte{table.CatalogSpace, 'w'}

// endOfURLs is no worker's name.
const endOfURLs = ""

func readWorkerList(r *codec.Reader) workerList {
	l := workerList{expected: codec.List(r, (*codec.Reader).Text), urls: map[string]string{}}
	for r.Len() > 0 {
		if name := r.Text(); name != endOfURLs {
			l.urls[name] = r.Text()
		} else {
			l.everReached = codec.List(r, (*codec.Reader).Text)
		}
	}
	return l
}

func (l workerList) append(dst []byte) []byte {
	dst = codec.AppendTexts(dst, l.expected)
	for _, name := range slices.Sorted(maps.Keys(l.urls)) {
		dst = codec.AppendBytes(codec.AppendBytes(dst, name), l.urls[name])
	}
	if len(l.everReached) > 0 {
		dst = codec.AppendTexts(codec.AppendBytes(dst, endOfURLs), l.everReached)
	}
	return dst
}

func (l workerList) Apply(t table.Writer) error {
	t.Set(ExpectedKey, l.append(nil))
	return nil
}

func (l workerList) clone() workerList {
	return workerList{slices.Clone(l.expected), maps.Collect(maps.All(l.urls)), slices.Clone(l.everReached)}
}

func (l workerList) replaced() []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(l.urls)), func(name string) bool { return slices.Contains(l.expected, name) })
}

// all names the expected workers, and then those that have been replaced, but whose URLs are still watched.
func (l workerList) all() []string { return slices.Concat(l.expected, l.replaced()) }

func (l workerList) without(name string) workerList {
	l = l.clone()
	l.expected, l.everReached = except(l.expected, name), except(l.everReached, name)
	delete(l.urls, name)
	return l
}

func except(names []string, name string) []string {
	return slices.DeleteFunc(names, func(n string) bool { return n == name })
}

// Readers decodes this package's records.
var Readers = logstate.Readers{
	logstate.KindExpectedWorkers: func(r *codec.Reader) logstate.RowRecord { return readWorkerList(r) },
}

// State is what the log says of the workers. Every member keeps it.
type State struct{ workerList }

// Load starts again from a table.
func (s *State) Load(t table.Reader) error {
	return logstate.LoadRow(t, ExpectedKey, &s.workerList, readWorkerList)
}

// Commit takes the next record of any kind.
func (s *State) Commit(record any) {
	if list, isList := record.(workerList); isList {
		s.workerList = list
	}
}

func (r *Roster) down(name string) bool {
	return !slices.ContainsFunc(r.workers, func(w joined) bool { return w.Name == name && r.alive(w) })
}

func (r *Roster) allDown() []string {
	return slices.DeleteFunc(slices.Clone(r.state.expected), func(name string) bool { return !r.down(name) })
}

// absent names the workers of the list that are down.
func (r *Roster) absent() []string {
	return slices.DeleteFunc(r.state.all(), func(name string) bool { return !r.down(name) })
}

// Tick expects each new worker, in the place of one that is absent if there is one. One that stops in good order stays expected, since it may fail to start again.
// A closed index drops none, since it needs their lists of publishers.
func (r *Roster) Tick() {
	if r.UntilComplete() > 0 || r.expectedAt > r.log.Committed {
		return
	}
	next := r.state.clone()
	for _, w := range r.workers {
		switch i := slices.Index(next.expected, w.Name); {
		case w.Stopping || r.down(w.Name):
		case i < 0:
			if !r.log.Closed && !slices.Contains(next.all(), w.Name) {
				next = r.vacate(next, w.Worker)
			}
			next.expected = append(next.expected, w.Name)
			fallthrough
		default:
			if next.urls[w.Name] != w.URL {
				next.everReached = except(next.everReached, w.Name)
			}
			if next.urls[w.Name] = w.URL; !slices.Contains(next.everReached, w.Name) && r.reached(w.Name, w.URL) {
				next.everReached = append(next.everReached, w.Name)
			}
		}
	}
	if !slices.Equal(next.expected, r.state.expected) || !maps.Equal(next.urls, r.state.urls) || !slices.Equal(next.everReached, r.state.everReached) {
		r.proposeExpected(next)
	}
}

// vacate gives up the absent worker that a new one replaces: that which had its URL, or else the first.
// Readers may still ask at another URL, so one that may hang stays watched.
func (r *Roster) vacate(l workerList, w control.Worker) workerList {
	staying := r.NamesWhere(func(w control.Joining) bool { return !w.Stopping })
	absent := slices.DeleteFunc(l.all(), func(name string) bool {
		return slices.Contains(staying, name) || l.urls[name] != w.URL && r.log.HoldsVersion(control.Process{Role: control.WorkerRole, Name: name})
	})
	switch i := slices.IndexFunc(absent, func(name string) bool { return l.urls[name] == w.URL }); {
	case i >= 0:
		if l.urls[w.Name] = w.URL; slices.Contains(l.everReached, absent[i]) {
			l.everReached = append(l.everReached, w.Name)
		}
		return l.without(absent[i])
	case len(absent) == 0:
	case r.harmless(absent[0], l.urls[absent[0]]):
		return l.without(absent[0])
	default:
		l.expected = except(l.expected, absent[0])
	}
	return l
}

func (r *Roster) proposeExpected(next workerList) bool {
	at, ok := r.log.Propose(next.append(logstate.Header(logstate.KindExpectedWorkers)))
	r.expectedAt = max(r.expectedAt, at)
	return ok
}

// ChangedAt returns the position of the last change to the expected workers.
func (r *Roster) ChangedAt() index.Position { return r.expectedAt }

// Forget proposes that a worker which is absent be no longer expected, nor its URL watched. Of a running worker
// whose URL hangs, it forgets only that the URL was ever reached. ChangedAt must be committed.
func (r *Roster) Forget(name string) error {
	next := r.state.clone()
	switch {
	case slices.Contains(r.absent(), name):
		next = next.without(name)
	case r.stalls(name):
		return fmt.Errorf("worker %q is running, and its URL answers only small requests: mend its network, or stop it first", name)
	case slices.Contains(r.hanging(), name):
		next.everReached = except(next.everReached, name)
	default:
		return fmt.Errorf("no worker named %q is expected and down", name)
	}
	if !r.proposeExpected(next) {
		return logstate.ErrNotProposed
	}
	return nil
}
