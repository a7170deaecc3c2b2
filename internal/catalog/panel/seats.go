package panel

import (
	"maps"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// A seatTracker is one leader's knowledge of the node processes: which could have a seat, and which have left theirs.
type seatTracker struct {
	log   *logstate.Leader
	nodes *session.Table
	state *State

	processes map[replication.ProcessID]*process
	// leftAt is when the last grant runs out of each seat that will give no more.
	leftAt map[seatKey]time.Duration
}

type seatKey struct {
	panel   replication.PanelID
	process replication.ProcessID
}

type process struct {
	// session is its newest.
	session *session.Session
	// firstHeard is some time after it started, and hearingAt when it last did not miss replies that it should have had.
	firstHeard, hearingAt time.Duration
}

func (t *seatTracker) noteReport(s *session.Session, answering bool) {
	p := t.processes[s.Panel.Process]
	if p == nil {
		p = &process{s, s.HeardAt, s.HeardAt}
		t.processes[s.Panel.Process] = p
	}
	if s.Serial >= p.session.Serial {
		p.session = s
	}
	if !s.Panel.Away || !answering {
		p.hearingAt = s.HeardAt
	}
	// Such a report was sent after all that the roster says, so it is no late one from a seat's predecessor.
	current := s.Panel.Roster == t.state.roster.id
	for _, l := range t.state.roster.panels {
		for _, seat := range l.Seats {
			own := seat.Process == s.Panel.Process
			switch resigned := own && (s.Panel.Stopping || current && l.stage == dismissed); {
			case resigned && s.Panel.Granting:
				t.leave(&l, seat, s.HeardAt)
			case resigned:
				t.leftAt[seatKey{l.ID, seat.Process}] = 0
			case !own && current && seat.HostLocks.Shares(s.HostLocks):
				t.leave(&l, seat, p.firstHeard)
			}
		}
	}
}

// leave notes that a seat has given no grant since some time, and will give none.
func (t *seatTracker) leave(l *listing, seat replication.Seat, since time.Duration) {
	key, at := seatKey{l.ID, seat.Process}, since+replication.WithDrift(l.Grant)
	if before, known := t.leftAt[key]; !known || at < before {
		t.leftAt[key] = at
	}
}

// remaining returns the seats of a panel that may have a grant running, now or later.
func (t *seatTracker) remaining(l *listing) []replication.Seat {
	return slices.DeleteFunc(slices.Clone(l.Seats), func(seat replication.Seat) bool {
		at, left := t.leftAt[seatKey{l.ID, seat.Process}]
		return left && t.log.Now() >= at
	})
}

func (t *seatTracker) tick() {
	maps.DeleteFunc(t.processes, func(_ replication.ProcessID, p *process) bool {
		return t.log.Now()-p.session.HeardAt >= session.SilentAfter
	})
	maps.DeleteFunc(t.leftAt, func(key seatKey, _ time.Duration) bool { return t.state.roster.find(key.panel) == nil })
}

// session returns that of a process which has reported lately, or nil.
func (t *seatTracker) session(id replication.ProcessID) *session.Session {
	if p := t.processes[id]; p != nil {
		return p.session
	}
	return nil
}

// sound reports whether s is up, and its bound is of this log. One from before a rollback would keep nobody from missing this log's changes.
func (t *seatTracker) sound(s *session.Session) bool {
	return t.nodes.Up(s) && !t.log.Contradicts(s.Cluster, s.Panel.Bound.Mark)
}

// fit reports whether a process could do a seat's work.
func (t *seatTracker) fit(id replication.ProcessID) bool {
	p := t.processes[id]
	return p != nil && t.sound(p.session) && p.session.HeardAt-p.hearingAt < session.SilentAfter
}

// candidates returns the fit processes of the groups that own shards, and how many nodes those have. Spares and drained groups may be switched off at any time.
func (t *seatTracker) candidates() (found []candidate, nodes int) {
	newest := map[index.Node]*session.Session{}
	for _, s := range t.nodes.All() {
		if t.fit(s.Panel.Process) {
			newest[s.Node] = t.session(s.Panel.Process)
		}
	}
	for _, g := range owners(t.log.Shards) {
		nodes += len(g.Nodes)
		for _, node := range g.Nodes {
			if s := newest[node]; s != nil {
				found = append(found, candidate{s, g.ID})
			}
		}
	}
	return found, nodes
}

// allHeard reports whether every node has had its chance to report to this leader.
func (t *seatTracker) allHeard() bool {
	return t.log.Age() >= session.SilentAfter || !slices.ContainsFunc(t.log.Groups(), func(g index.Group) bool { return t.heardOf(g) < len(g.Nodes) })
}

// heardOf returns how many nodes of a group have reported to this leader.
func (t *seatTracker) heardOf(g index.Group) (count int) {
	for _, node := range g.Nodes {
		if t.nodes.Latest(node.Name) != nil {
			count++
		}
	}
	return count
}

// owners returns the groups that own shards in m, which may be nil.
func owners(m *index.Map) []index.Group {
	if m == nil {
		return nil
	}
	owns := map[index.GroupID]bool{}
	for _, shard := range m.Shards {
		owns[shard.Owner] = true
	}
	return slices.DeleteFunc(slices.Clone(m.Groups), func(g index.Group) bool { return !owns[g.ID] })
}
