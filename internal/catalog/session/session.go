// Package session is what a leader knows of the nodes from their reports: which are up, what each holds, and whose disk is slow.
package session

import (
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// SilentAfter is how long after its last report a node counts as down. It reports twice a second.
const SilentAfter = 2 * time.Second

// A Session is one incarnation of a node. Leases belong to sessions, not to
// nodes, since an earlier process of the same name may be only frozen.
type Session struct {
	replication.Report // the newest
	From               loop.Addr
	HeardAt            time.Duration
	// Contradicted is set if the node holds what the leader's log does not.
	Contradicted bool

	slowDisk bool
	// failingSince is when its writes began to fail, and stuckSince when it stopped short of the published position. Each is otherwise 0.
	failingSince, stuckSince time.Duration
	// refusedAt is the serial of the last report whose reply may have forbidden it to answer.
	refusedAt uint64
}

// NoteRefusal is for a reply to the newest report that forbids the node to answer.
func (s *Session) NoteRefusal() { s.refusedAt = s.Serial }

// refusing reports whether such a reply may still be in force. The next report gets another, and only the one after shows its effect.
func (s *Session) refusing(granted bool) bool {
	return s.Serial <= s.refusedAt+1 || granted && !s.Leased
}

// DescribeTrouble tells operators what is wrong with the process, or returns "".
func (s *Session) DescribeTrouble() string {
	if s.Contradicted {
		return "its data comes from another log than the catalog's: check its --catalog, or start it with an empty folder. " +
			"If that is so of every node, the catalog has lost data, and needs `hushdex catalog restore --reindex`"
	}
	return s.Trouble
}

// A Table has the sessions of one leader. A method that takes a session also takes nil, for a node that has not reported.
type Table struct {
	log           *logstate.Leader
	all           []*Session
	byIncarnation map[replication.Incarnation]*Session
	latest        map[string]*Session

	lookups, slowLookups uint64
	// usualWriteTime is how long a sound node takes to write a round.
	usualWriteTime time.Duration
}

// NewTable returns an empty table.
func NewTable(log *logstate.Leader) *Table {
	return &Table{log: log, byIncarnation: map[replication.Incarnation]*Session{}, latest: map[string]*Session{}}
}

// Record takes a report, and returns its session. It returns nil if a later report has overtaken this one.
func (t *Table) Record(from loop.Addr, report replication.Report) *Session {
	s := t.byIncarnation[report.Incarnation]
	if s == nil {
		s = &Session{refusedAt: report.Serial}               // The last leader may have refused it.
		if last := t.latest[report.Node.Name]; last != nil { // A node whose disk fails may start again and again.
			s.failingSince = last.failingSince
		}
		t.all, t.byIncarnation[report.Incarnation] = append(t.all, s), s
	} else if report.Serial <= s.Serial {
		return nil
	}
	t.lookups, t.slowLookups = t.lookups+report.Lookups, t.slowLookups+report.SlowLookups
	t.noteProgress(s, report)
	s.Report, s.From, s.HeardAt = report, from, t.log.Now()
	// Nodes get only what is committed, and the current leader has all of that. A deposed leader
	// may see a false contradiction, but never tells the node, since it cannot confirm its lead.
	s.Contradicted = t.log.Contradicts(report.Cluster, report.Durable) || t.Diverged(s)
	t.latest[report.Node.Name] = s
	return s
}

// Expire removes and returns the sessions that have been silent for so long.
func (t *Table) Expire(silence time.Duration) (expired []*Session) {
	t.all = slices.DeleteFunc(t.all, func(s *Session) bool {
		if t.log.Now()-s.HeardAt < silence {
			return false
		}
		delete(t.byIncarnation, s.Incarnation)
		if t.latest[s.Node.Name] == s && !t.log.InMap(s.Node.Name) {
			delete(t.latest, s.Node.Name)
		}
		expired = append(expired, s)
		return true
	})
	return expired
}

// All returns the sessions heard from lately, in the order first heard. The caller must not change the slice.
func (t *Table) All() []*Session { return slices.Clip(t.all) }

// Latest returns a node's most recently heard session. That is kept for as long as the node is in the shard map.
func (t *Table) Latest(name string) *Session { return t.latest[name] }

// ByIncarnation returns one of All, or nil.
func (t *Table) ByIncarnation(i replication.Incarnation) *Session { return t.byIncarnation[i] }

// Up reports whether s follows this log and has reported lately.
func (t *Table) Up(s *Session) bool {
	return s != nil && !s.Contradicted && s.LeaseRequest != replication.RequestRelease && t.log.Now()-s.HeardAt < SilentAfter
}

// Silence returns how long this leader has not heard from a node.
func (t *Table) Silence(name string) time.Duration {
	if s := t.latest[name]; s != nil {
		return t.log.Now() - s.HeardAt
	}
	return t.log.Age()
}

// Diverged reports whether a node was fed other outcomes than this member has had from the same steps.
func (t *Table) Diverged(s *Session) bool {
	return !t.log.Contradicts(s.Cluster, s.Durable) && t.log.Checkpoints.Contradict(logstate.Checkpoint{At: s.Durable.Position, Digest: s.Digest})
}

// Spares returns the nodes that are up, in no group, and leaving none.
func (t *Table) Spares() (spares []index.Node) {
	grouped := map[string]bool{}
	for _, g := range t.log.Groups() {
		for _, node := range g.Nodes {
			grouped[node.Name] = true
		}
		for _, leaver := range g.Leavers {
			grouped[leaver.Name] = true
		}
	}
	for _, s := range t.all {
		if t.Up(s) && t.latest[s.Node.Name] == s && !grouped[s.Node.Name] {
			spares = append(spares, s.Node)
		}
	}
	return spares
}

// Lookups returns how many the nodes have reported to this leader, and how many of those were slow.
func (t *Table) Lookups() (all, slow uint64) { return t.lookups, t.slowLookups }

// Entries returns the sum over all nodes, so every replica counts.
func (t *Table) Entries() (entries uint64) {
	for _, s := range t.latest {
		entries += s.Entries
	}
	return entries
}
