// Package workers keeps the roster by which ingest workers share the publishers, and knows which workers ought to be running.
package workers

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/settings"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
)

const (
	// Timeout is how long a silent worker keeps its publishers.
	Timeout = 2 * time.Second
	// JoinWindow is how long a new leader lets every worker show up, so that an election moves no chain.
	JoinWindow = 900 * time.Millisecond
)

// A Roster is the workers that one leader has heard from lately.
type Roster struct {
	log   *logstate.Leader
	state *State

	workers []joined // by name
	// failuresChanges counts the changes to their Failures.
	failuresChanges uint64
	// expectedAt is the position of the last list of expected workers proposed. No other is proposed until it is committed.
	expectedAt index.Position
	remembered rememberedPublishers
}

type joined struct {
	control.Joining
	heardAt time.Duration
	// displaced is another address that joined under this name, last at displacedAt.
	displaced   loop.Addr
	displacedAt time.Duration
}

// NewRoster returns an empty roster.
func NewRoster(log *logstate.Leader, state *State) *Roster {
	return &Roster{log: log, state: state}
}

// Names returns those of the expected workers, and of others whose URLs are still watched.
func (s *State) Names() []string { return s.all() }

// UntilComplete returns how much is left of the JoinWindow.
func (r *Roster) UntilComplete() time.Duration { return max(JoinWindow-r.log.Age(), 0) }

// Join takes a worker's word that it is running. origin is that of the index's lineage.
func (r *Roster) Join(worker control.Joining, origin uint64) {
	i, known := slices.BinarySearchFunc(r.workers, worker.Name, func(w joined, name string) int { return cmp.Compare(w.Name, name) })
	if !known {
		r.workers = slices.Insert(r.workers, i, joined{})
	}
	w := &r.workers[i]
	if w.Mesh != worker.Mesh {
		w.displaced, w.displacedAt = w.Mesh, w.heardAt
	}
	if !known || !bytes.Equal(w.Failures, worker.Failures) {
		r.failuresChanges++
	}
	w.Joining, w.heardAt = worker, r.log.Now()
	if worker.Recalled == uint64(r.log.Cluster) {
		r.remembered.add(worker, origin)
	}
}

// FillRoster adds the workers to the reply to a worker or an operator.
func (r *Roster) FillRoster(roster *control.Roster, asker control.Joining, role auth.Role) {
	roster.Workers, roster.Absent, roster.StepsLost = r.live(), map[string]string{}, asker.StepsLost
	for _, name := range r.absent() {
		roster.Absent[name] = r.state.urls[name]
	}
	if leftOut := r.leftOut(); len(leftOut) > 0 {
		roster.Workers, roster.Stuck = slices.DeleteFunc(roster.Workers, func(w control.Worker) bool { return slices.Contains(leftOut, w.Name) }), map[string]string{}
		for _, name := range leftOut {
			roster.Stuck[name] = r.state.urls[name]
		}
	}
	roster.FailuresVersion = uint64(r.log.Epoch) + r.failuresChanges // epochs are random, so no other leader's is the same
	if roster.FailuresVersion != asker.FailuresVersion {
		roster.Failures = map[string][]byte{}
		for _, w := range r.workers {
			roster.Failures[w.Name] = w.Failures
		}
	}
	if role == auth.Admin && r.log.Closed {
		r.remembered.describe(roster, r.state.expected)
	}
}

// FillStatus adds the workers to a status. It calls clash for each name that two of them use.
func (r *Roster) FillStatus(status *control.Status, clash func(name, first, second string)) {
	status.Workers, status.WorkersDown, status.WorkersStuck = r.live(), r.allDown(), r.stuck()
	status.WorkersStopping = r.NamesWhere(func(w control.Joining) bool { return w.Stopping })
	status.WorkersHung = r.NamesWhere(func(w control.Joining) bool { return w.DiskHangs })
	status.WorkersUnwritable = r.NamesWhere(func(w control.Joining) bool { return w.NotesFail })
	status.WorkerURLsHung = r.hanging()
	status.Unfetched = map[string]int{}
	status.WorkerSettings = map[string]settings.Values{}
	for _, w := range r.workers {
		if w.Settings != nil && !w.Stopping {
			status.WorkerSettings[w.Name] = w.Settings
			if !maps.Equal(w.Logged, status.Settings) {
				status.SettingsAwaited = append(status.SettingsAwaited, w.Name)
			}
		}
		for name, chains := range w.StandsInFor {
			status.Unfetched[name] += chains
		}
		if w.displaced != "" && r.log.Now()-w.displacedAt < Timeout {
			clash(w.Name, string(w.displaced), string(w.Mesh))
		}
	}
}

func (r *Roster) alive(w joined) bool { return r.log.Now()-w.heardAt < Timeout }

// live forgets the workers that are silent, and returns the others.
func (r *Roster) live() []control.Worker {
	r.workers = slices.DeleteFunc(r.workers, func(w joined) bool { return !r.alive(w) })
	live := make([]control.Worker, len(r.workers))
	for i, w := range r.workers {
		live[i] = w.Worker
	}
	return live
}

func (r *Roster) stuck() []string {
	return r.NamesWhere(func(w control.Joining) bool { return w.StepsLost })
}

// leftOut names the stuck workers, unless all are so. They follow no chain, and decline to describe providers.
func (r *Roster) leftOut() []string {
	if !r.anySays(func(w control.Joining) bool { return !w.StepsLost }) {
		return nil
	}
	return r.stuck()
}

// NamesWhere returns the live workers whose last heartbeat passes a test.
func (r *Roster) NamesWhere(test func(control.Joining) bool) (names []string) {
	for _, w := range r.workers {
		if test(w.Joining) && r.alive(w) {
			names = append(names, w.Name)
		}
	}
	return names
}

// AnyUp reports whether any worker is running, and not stopping.
func (r *Roster) AnyUp() bool {
	return slices.ContainsFunc(r.workers, func(w joined) bool { return !w.Stopping && r.alive(w) })
}

// HeardSince reports whether every worker has either joined since a time or counts as down.
func (r *Roster) HeardSince(t time.Duration) bool {
	return r.UntilComplete() == 0 && !slices.ContainsFunc(r.workers, func(w joined) bool { return r.alive(w) && w.heardAt < t })
}

// AnyMemo reports whether the notes that some worker has stored pass a test.
func (r *Roster) AnyMemo(test func(control.Memo) bool) bool {
	return slices.ContainsFunc(r.workers, func(w joined) bool { return test(w.Memo) })
}
