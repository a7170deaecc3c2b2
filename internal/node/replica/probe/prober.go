// Package probe tells a front or a spare whether it is fit to serve. Such a server has no lease to show that it is up to date,
// so it probes nodes, to learn whether it can reach a ready one, which groups it cannot reach, and which keys they have.
package probe

import (
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// width is how many more nodes are probed while the one that answered last does not.
const width = 6

// A Prober probes nodes for one server. Its methods run on the loop unless they say otherwise.
type Prober struct {
	env    loop.Env
	Keys   Keys
	Groups Groups

	// answering is the node that last answered, at a lease's length before reachedUntil. probed counts the probes since.
	answering    loop.Addr
	reachedUntil atomic.Int64
	probed       int
	probeAt      time.Duration
	// inTouchUntil is one lease past the last reply of a node that can stand in for the catalog.
	inTouchUntil atomic.Int64
}

// New returns a Prober that has reached nobody.
func New(env loop.Env) *Prober {
	return &Prober{env: env, Keys: Keys{env: env}, Groups: Groups{
		env: env, suspectedSince: map[index.GroupID]time.Duration{}, reachedUntil: map[index.GroupID]time.Duration{},
	}}
}

// Probe sends the probes that are due to the nodes of the server's own map, which may be nil.
// Without the catalog, the replies tell whether that is away or this process is cut off.
func (p *Prober) Probe(cluster replication.ClusterID, own *index.Map) {
	now := p.env.Now()
	if own == nil || now < p.probeAt {
		return
	}
	p.probeAt = now + replication.RenewPeriod/2
	send := func(to loop.Addr) {
		replication.Send(p.env, to, loop.Control, replication.ReadyProbe{Cluster: cluster, Sent: now})
	}
	for _, n := range p.Groups.toProbe(own) {
		send(loop.Addr(n.Mesh))
	}
	if p.answering != "" {
		send(p.answering)
	}
	if p.probed++; p.probed == 1 && p.answering != "" {
		return
	}
	var nodes []index.Node
	for _, g := range own.Groups {
		nodes = append(nodes, g.Nodes...)
	}
	for _, i := range p.env.Rand().Perm(len(nodes))[:min(len(nodes), width)] {
		send(loop.Addr(nodes[i].Mesh))
	}
}

// Reply returns what a ready node of some group answers to a probe.
func Reply(probe replication.ReadyProbe, own *index.Map, group index.GroupID) replication.ReadyProbe {
	return replication.ReadyProbe{Cluster: probe.Cluster, Reply: true, MapVersion: own.Version, KeyIDs: own.KeyIDs(), Sent: probe.Sent, Group: group}
}

// OnReply takes the reply of a node of the server's cluster, and reports whether none had been within reach.
func (p *Prober) OnReply(from loop.Addr, m replication.ReadyProbe, own *index.Map) (first bool) {
	until := int64(p.env.Now() + replication.Lease)
	// A node stands in for the catalog only while it has no newer shards or keys, which only the catalog passes on.
	if m.MapVersion <= own.Version {
		p.inTouchUntil.Store(until)
	}
	p.Keys.Compare(own, m.MapVersion, m.KeyIDs, m.Sent)
	p.Groups.onReply(own, from, m.Group)
	first = !p.ReachesNode()
	p.reachedUntil.Store(until)
	p.answering, p.probed = from, 0
	return first
}

// EverReachedNode reports whether one that is ready has answered.
func (p *Prober) EverReachedNode() bool { return p.answering != "" }

// ReachesNode reports whether one that is ready has answered lately. Any goroutine may call it.
func (p *Prober) ReachesNode() bool { return p.env.Now() < time.Duration(p.reachedUntil.Load()) }

// InTouch reports whether the catalog or a node that is ready has been heard lately. Any goroutine may call it.
func (p *Prober) InTouch(catalogHeardUntil time.Duration) bool {
	return p.env.Now() < max(catalogHeardUntil, time.Duration(p.inTouchUntil.Load()))
}
