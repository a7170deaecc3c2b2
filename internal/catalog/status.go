package catalog

import (
	"fmt"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/placement"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// localStatus returns what any member knows from its log.
func (c *Catalog) localStatus() control.Status {
	status := control.Status{
		Format: c.state.Sealing.Format, Committed: c.state.Head, Published: c.state.Published, Closed: c.state.Closed, Rules: c.state.Rules,
		Map: c.shards, Moving: c.shards != nil && (placement.Moving(c.shards) || c.state.MapAt > c.state.Published),
	}
	consensus := c.member.Status()
	for _, member := range consensus.Members {
		status.Members = append(status.Members, control.MemberStatus{Addr: member, Up: !slices.Contains(consensus.Silent, member), Slow: slices.Contains(consensus.Slow, member)})
	}
	return status
}

func (c *Catalog) probe() control.Probe {
	return control.Probe{Status: c.localStatus(), Leads: c.leading(), URL: c.cfg.URL, Trouble: c.unready(c.member.Status())}
}

// rollCall sends the status once every process has either reported since the
// request or counts as down, so that one that had died before is never shown as up.
func (l *leader) rollCall(from caller, asked time.Duration) {
	now := l.env.Now()
	switch {
	case !l.current():
		l.reply(from, control.NotLeader, []byte(l.member.Leader()))
	case slices.ContainsFunc(l.followers(), func(s *session) bool { return l.up(s) && s.heardAt < asked }),
		slices.ContainsFunc(l.workers, func(w joinedWorker) bool { return now-w.heardAt < workerTimeout && w.heardAt < asked }),
		now-l.since < workerJoinWindow:
		l.env.After(tickPeriod/2, func() { l.rollCall(from, asked) })
	default:
		l.listFronts()
		l.replyJSON(from, l.status())
	}
}

func (l *leader) status() control.Status {
	status := l.localStatus()
	status.Leader, status.LeaderURL, status.Stalled = l.cfg.Self, l.cfg.URL, l.stalled()
	status.Fronts, status.Workers, status.Clashes = l.frontStatuses(), l.liveWorkers(), l.clashes()
	status.Undone = l.undoneOrders()
	status.WorkersDown, status.WorkersHung = l.workersDown(), l.workersWhere(func(w joinedWorker) bool { return w.DiskHangs })
	status.WorkersStuck = l.workersStuck()
	status.TakingOver, status.Unfetched, status.FrontsDown = l.takingOver(), l.unfetched(), l.frontsDown()
	for _, g := range l.groups() {
		for _, node := range g.Nodes {
			status.Nodes = append(status.Nodes, l.nodeStatus(node, g.ID))
		}
		for _, leaver := range g.Leavers {
			if s := l.latest[leaver.Name]; l.up(s) {
				node := l.nodeStatus(s.Node, 0)
				node.Leaving, node.Complete = g.ID, l.holds(s, l.shards, l.entrusted(g.ID))
				status.Nodes = append(status.Nodes, node)
			}
		}
	}
	for _, node := range l.spares() {
		status.Nodes = append(status.Nodes, l.nodeStatus(node, 0))
	}
	for _, s := range l.sessions { // a node that cannot even be a spare
		if s.contradicted && l.latest[s.Node.Name] == s && (l.shards == nil || l.shards.GroupOf(s.Node.Name) == 0) {
			status.Nodes = append(status.Nodes, l.nodeStatus(s.Node, 0))
		}
	}
	return status
}

func (l *leader) nodeStatus(node index.Node, group index.GroupID) control.NodeStatus {
	status := control.NodeStatus{Node: node, Group: group, Silent: l.silence(node.Name)}
	if s := l.latest[node.Name]; s != nil {
		status.Up, status.Leased, status.Complete = l.up(s), l.leased(s), l.complete(s, l.shards)
		status.Position, status.Entries, status.DiskBytes, status.Trouble = s.Durable.Position, s.Entries, s.DiskBytes, s.trouble()
		status.WriteTime, status.Vitals = s.WriteTime, s.Vitals
		status.Foreign = s.contradicted && status.Silent < silentAfter
		if status.Trouble == "" && s.slowDisk {
			status.Trouble = l.describeSlow(s)
		}
		if status.Trouble == "" && status.Up && l.relocating(s) {
			status.Trouble = "its new address is not published yet"
		}
	}
	return status
}

// relocating reports whether the published map has s's name at another address. Until that ends, its group cannot spare another node.
func (l *leader) relocating(s *session) bool {
	published := l.mapAt(l.state.Published)
	return published != nil && slices.ContainsFunc(published.Group(published.GroupOf(s.Node.Name)).Nodes, func(n index.Node) bool {
		return n.Name == s.Node.Name && n.Mesh != s.Node.Mesh
	})
}

func (s *session) trouble() string {
	if s.contradicted {
		return "its data comes from another log than the catalog's: check its --catalog, or start it with an empty folder. " +
			"If that is so of every node, the catalog has lost data, and needs `hushdex catalog restore --reindex`"
	}
	return s.Trouble
}

// Published returns the newest position that this member knows to be published.
func (c *Catalog) Published() index.Position { return c.state.Published }

func (l *leader) clashes() (clashes []string) {
	note := func(name string, a, b any) {
		clashes = append(clashes, fmt.Sprintf("%q is running at both %q and %q: give each its own --name", name, a, b))
	}
	firstAt := map[string]string{}
	for _, s := range l.followers() {
		if at, known := firstAt[s.Node.Name]; !known && l.up(s) {
			firstAt[s.Node.Name] = s.Node.Mesh
		} else if l.up(s) && at != s.Node.Mesh {
			note(s.Node.Name, at, s.Node.Mesh)
		}
	}
	for _, w := range l.workers {
		if w.displaced != "" && l.env.Now()-w.displacedAt < workerTimeout {
			note(w.Name, w.displaced, w.Mesh)
		}
	}
	return clashes
}
