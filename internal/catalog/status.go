package catalog

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/hushdex/hushdex/internal/catalog/placement"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
)

func (l *leader) status() control.Status {
	status := control.Status{
		Leader: l.cfg.Self, LeaderURL: l.cfg.URL, Format: l.state.Sealing.Format,
		Committed: l.state.Head, Published: l.state.Published, Stalled: l.stalled(), Closed: l.state.Closed, Rules: l.state.Rules,
		Map: l.shards, Moving: l.shards != nil && (placement.Moving(l.shards) || l.state.MapAt > l.state.Published),
		Fronts: l.frontStatuses(), Workers: l.liveWorkers(), Clashes: l.clashes(),
	}
	consensus := l.member.Status()
	for _, member := range consensus.Members {
		status.Members = append(status.Members, control.MemberStatus{Addr: member, Up: !slices.Contains(consensus.Silent, member)})
	}
	for _, g := range l.groups() {
		for _, node := range g.Nodes {
			status.Nodes = append(status.Nodes, l.nodeStatus(node, g.ID))
		}
	}
	for _, node := range l.spares() {
		status.Nodes = append(status.Nodes, l.nodeStatus(node, 0))
	}
	return status
}

func (l *leader) nodeStatus(node index.Node, group index.GroupID) control.NodeStatus {
	status := control.NodeStatus{Node: node, Group: group, Silent: l.silence(node.Name)}
	if s := l.latest[node.Name]; s != nil {
		status.Up, status.Leased, status.Complete = l.up(s), l.leased(s), s.HoldsOwned
		status.Position, status.Entries, status.DiskBytes, status.Trouble = s.Durable.Position, s.Entries, s.DiskBytes, s.trouble()
	}
	return status
}

func (s *session) trouble() string {
	if s.contradicted {
		return "its data comes from another log than the catalog's"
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

// readiness is why a member cannot do its job, or empty.
type readiness struct{ reason atomic.Pointer[string] }

func (r *readiness) set(reason string) { r.reason.Store(&reason) }

// Ready returns nil if the member knows a leader, has caught up, and can write. Any goroutine may call it.
func (c *Catalog) Ready() error {
	if reason := *c.readiness.reason.Load(); reason != "" {
		return errors.New(reason)
	}
	return nil
}

// observe updates the readiness and the gauges.
func (c *Catalog) observe() {
	switch status := c.member.Status(); {
	case status.Trouble != "":
		c.readiness.set(status.Trouble)
	case c.mismatched && c.lead == nil:
		c.readiness.set(c.mismatch())
	case status.Abstaining:
		c.readiness.set("this member is catching up")
	case status.Leader == "" || c.state.Cluster == 0:
		c.readiness.set("the catalog has no leader")
	default:
		c.readiness.set("")
	}
	c.metrics.observe(c)
}
