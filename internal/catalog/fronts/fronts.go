// Package fronts keeps the list of fronts that readers should use. A front faces readers and holds no shard.
// Fronts are kept apart from the nodes' sessions, so that no rule about groups, spares, leases or rounds can see one.
package fronts

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

type front struct {
	session.Session
	state replication.FrontState
	// unreached and reached are as in its last report.
	unreached, reached []index.GroupID
}

// A Roster is what one leader knows of the fronts.
type Roster struct {
	log     *logstate.Leader
	nodes   *session.Table
	state   *State
	leased  func(*session.Session) bool
	changed func()

	// fronts are those heard from lately, by name and then mesh address.
	fronts []*front
	// list is nil until listFrom, when every front has had time to find this leader.
	// Until then, nodes and fronts keep the list of the last one.
	list     *replication.FrontList
	listFrom time.Duration
	digest   replication.FrontsDigest
	// movedAt is when each node last had an address that was not published.
	movedAt map[string]time.Duration
	// knownAt is the position of the last list of URLs proposed. No other is proposed until that one is committed.
	knownAt index.Position

	// ExpectedFronts and ExpectedExporters say which ought to be running.
	ExpectedFronts, ExpectedExporters *Expected
}

// NewRoster returns an empty roster. leased reports whether a node has a lease, and changed is called when the list has.
func NewRoster(log *logstate.Leader, nodes *session.Table, state *State, leased func(*session.Session) bool, changed func()) *Roster {
	r := &Roster{log: log, nodes: nodes, state: state, leased: leased, changed: changed, movedAt: map[string]time.Duration{}}
	r.ExpectedFronts = &Expected{roster: r, role: "front", kind: logstate.KindExpectedFronts, logged: &state.fronts}
	r.ExpectedExporters = &Expected{roster: r, role: "exporter", kind: logstate.KindExpectedExporters, logged: &state.exporters}
	if log.Cluster != 0 {
		r.listFrom = log.Since + session.SilentAfter
	}
	return r
}

// NoteReport takes a report, and calls reply with its session if it asks for one.
func (r *Roster) NoteReport(from loop.Addr, report replication.FrontReport, reply func(*session.Session)) {
	i, known := slices.BinarySearchFunc(r.fronts, report.Node, func(f *front, n index.Node) int {
		return cmp.Or(cmp.Compare(f.Node.Name, n.Name), cmp.Compare(f.Node.Mesh, n.Mesh))
	})
	if !known {
		r.fronts = slices.Insert(r.fronts, i, new(front))
	}
	f := r.fronts[i]
	if report.Incarnation == f.Incarnation && report.Serial <= f.Serial {
		return
	}
	f.Report, f.state, f.From, f.HeardAt = report.Report, report.State, from, r.log.Now()
	f.unreached, f.reached = report.Unreached, report.Reached
	f.Contradicted = r.log.Contradicts(report.Cluster, report.Durable) || r.nodes.Diverged(&f.Session)
	if report.LeaseRequest == replication.RequestNotice {
		reply(&f.Session)
	}
	r.Refresh()
	r.rememberURLs()
}

// Tick refreshes the list, and logs the known URLs and the expected fronts and exporters.
func (r *Roster) Tick() {
	r.Refresh()
	r.rememberURLs()
	if r.list != nil { // Until then, some that seem down may have yet to find this leader.
		r.ExpectedFronts.update(r.list.Fronts)
		r.ExpectedExporters.update(r.runningExporters())
	}
}

func (r *Roster) silent(f *front) bool { return r.log.Now()-f.HeardAt >= session.SilentAfter }

// Refresh forgets the fronts that are silent, and makes the list again.
func (r *Roster) Refresh() {
	now := r.log.Now()
	if slices.ContainsFunc(r.fronts, r.forgotten) {
		r.fronts = slices.DeleteFunc(slices.Clone(r.fronts), r.forgotten)
	}
	if r.log.Cluster == 0 || now < r.listFrom {
		return
	}
	list := replication.FrontList{Cluster: r.log.Cluster, Known: r.ungroupedURLs(), Doubted: r.doubtedGroups(), Moved: r.movedNodes()}
	for _, g := range r.log.Groups() {
		if !r.serves(g) {
			list.Down = append(list.Down, g.ID)
		}
	}
	for _, f := range r.fronts {
		if r.serving(f) && !r.cutOff(f) {
			list.Fronts = append(list.Fronts, f.Node)
		}
	}
	if r.list == nil || list.Digest() != r.digest {
		r.list, r.digest = &list, list.Digest()
		r.changed()
	}
}

// List returns the list, or nil while there is none yet.
func (r *Roster) List() *replication.FrontList { return r.list }

// Outdated reports whether s is up, and its last report shows that it lacks the list.
func (r *Roster) Outdated(s *session.Session) bool {
	return r.list != nil && r.nodes.Up(s) && s.Fronts != r.digest
}

// AppendSessions appends those of the fronts and exporters.
func (r *Roster) AppendSessions(dst []*session.Session) []*session.Session {
	for _, f := range r.fronts {
		if !r.overtaken(f) {
			dst = append(dst, &f.Session)
		}
	}
	return dst
}

func (r *Roster) serving(f *front) bool {
	return f.state == replication.FrontServing && r.nodes.Up(&f.Session)
}

// cutOff reports whether a front's readers are better off elsewhere: at least half of the fronts have shown that they
// reach more of the groups that are up. An idle one has no failures to report, so only its probes count.
func (r *Roster) cutOff(f *front) bool {
	if len(f.unreached) == 0 {
		return false
	}
	missed, doubted, better, all := len(r.missedGroups(f)), r.doubtedGroups(), 0, 0
	for _, other := range r.fronts {
		if r.serving(other) {
			unproven := slices.DeleteFunc(slices.Clone(doubted), func(g index.GroupID) bool {
				return slices.Contains(other.reached, g) && !slices.Contains(other.unreached, g)
			})
			if all++; len(unproven) < missed {
				better++
			}
		}
	}
	return better > 0 && 2*better >= all
}

// doubtedGroups returns those that any front misses, in order.
func (r *Roster) doubtedGroups() (doubted []index.GroupID) {
	for _, f := range r.fronts {
		if len(f.unreached) > 0 {
			doubted = append(doubted, r.missedGroups(f)...)
		}
	}
	slices.Sort(doubted)
	return slices.Compact(doubted)
}

// missedGroups returns those that a front cannot reach, although they serve.
func (r *Roster) missedGroups(f *front) (missed []index.GroupID) {
	for _, g := range r.log.Groups() {
		if slices.Contains(f.unreached, g.ID) && r.serves(g) {
			missed = append(missed, g.ID)
		}
	}
	return missed
}

// serves reports whether a node of a group has just reported that it has a lease and all its shards.
func (r *Roster) serves(g index.Group) bool {
	return slices.ContainsFunc(g.Nodes, func(n index.Node) bool {
		s := r.nodes.Latest(n.Name)
		return r.leased(s) && s.HoldsOwned && r.log.Now()-s.HeardAt < 2*replication.RenewPeriod
	})
}

// Statuses describes the fronts that have reported lately.
func (r *Roster) Statuses() []control.FrontStatus {
	fronts := slices.DeleteFunc(slices.Clone(r.fronts), (*front).exports)
	statuses := make([]control.FrontStatus, len(fronts))
	for i, f := range fronts {
		statuses[i] = control.FrontStatus{
			Node: f.Node, State: string(f.state), Position: f.Durable.Position, DiskBytes: f.DiskBytes, Trouble: f.DescribeTrouble(), Vitals: f.Vitals,
		}
		if missed := r.missedGroups(f); len(missed) > 0 {
			statuses[i].Trouble = cmp.Or(statuses[i].Trouble, fmt.Sprintf("it reaches no node of group %d, which is up: check the network between them", missed[0]))
		}
		if r.serving(f) && r.cutOff(f) {
			statuses[i].State = string(replication.FrontCutOff)
		}
	}
	return statuses
}
