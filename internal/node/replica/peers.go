package replica

import (
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	// catalogSilence is how long after its last word the catalog counts as away. It outlasts
	// an election, and ends before the lease does, so that the peers have been heard by then.
	catalogSilence = 2 * time.Second
	// grantLead is how long before that a node grants peer leases, since the asker's last word may be a renewal older.
	grantLead = replication.RenewPeriod * 3 / 2
	// peerLeaseWait is when a peer lease has surely run out, on a clock that runs up to a tenth faster than the holder's.
	peerLeaseWait = replication.PeerLease + replication.PeerLease/10
	// peerRenewAfter is the age at which a peer lease is renewed, at each tick until that succeeds.
	peerRenewAfter = replication.PeerLease / 4
)

// peerLeases is the state of reading without the catalog. Nothing is published unless a majority of each group
// has prepared for it, so a node can bound the published position if its peers undertake to prepare no further.
//
// One peer would make a majority, but it may have been replaced while it was only cut off.
// So a node needs a lease from both, unless the catalog has paired it with one.
type peerLeases struct {
	// held has the newest grant of each peer, by name.
	held map[string]replication.PeerGrant
	// Until usableUntil, those keep the published position at or before bound.
	usableUntil time.Duration
	bound       index.Position

	// grantedUntil is when the leases of this process, and of any that it succeeds, have run out.
	grantedUntil time.Duration

	term term
	pair replication.Pair
	// leftPairs is the newest pair that this process will never be in again.
	leftPairs index.Position
}

func (r *Replica) catalogAway() bool { return r.env.Now() >= r.contact.answeredUntil }

// members returns the nodes of the node's group, by the store's map. A group that owns
// nothing has none, since it is not waited for.
func (d *disk) members() []index.Node {
	if len(d.note.owned) == 0 {
		return nil
	}
	return d.note.Map.Group(d.note.Group).Nodes
}

// seats reports whether the node's group has a name at an address. The catalog does not wait for a process elsewhere.
func (d *disk) seats(name, mesh string) bool {
	return slices.ContainsFunc(d.members(), func(n index.Node) bool { return n.Name == name && n.Mesh == mesh })
}

func namesOf(nodes []index.Node) []string {
	names := make([]string, len(nodes))
	for i, n := range nodes {
		names[i] = n.Name
	}
	return names
}

// takesPart reports whether this process may speak for its name in its group.
func (r *Replica) takesPart() bool {
	return r.prepared.known && r.env.Now() < r.peers.term.until && r.disk != nil && len(r.disk.members()) > 0
}

// agreesOn reports whether the node takes part in the group that a request names.
func (r *Replica) agreesOn(m replication.PeerRequest) bool {
	return r.takesPart() && m.Cluster == r.cluster && slices.Equal(m.Members, namesOf(r.disk.members()))
}

// waitOutEarlierGrants keeps a new process's word from counting while a peer may hold its predecessor's lease.
func (r *Replica) waitOutEarlierGrants() {
	r.peers.grantedUntil = r.env.Now() + peerLeaseWait
	r.env.After(peerLeaseWait, func() { r.report(replication.RequestNothing) })
}

// notePair takes a leader's word on the node's pair. Only an authoritative notice also says how far the node must doubt.
func (p *peerLeases) notePair(m replication.Notice) {
	switch {
	case m.Authoritative && m.Pair.At == 0: // a pair ends when its first process leaves, so the other is never asked to
		p.leftPairs = max(p.leftPairs, p.pair.At)
	case m.Pair.Partner == "":
		p.leftPairs = max(p.leftPairs, m.Pair.At)
	case m.Authoritative && m.Pair.At > p.pair.At:
		p.pair = m.Pair
	}
	if p.pair.At <= p.leftPairs {
		p.pair = replication.Pair{}
	}
}

// tickPeers renews the peer leases while the catalog is away. Their cost does not depend on the lookups.
func (r *Replica) tickPeers() {
	if !r.catalogAway() || r.lease.resigned || !r.takesPart() {
		return
	}
	members, now := r.disk.members(), r.env.Now()
	request := replication.PeerRequest{Cluster: r.cluster, Incarnation: r.lease.incarnation, Sent: now, Members: namesOf(members)}
	for _, peer := range members {
		grant, held := r.peers.held[peer.Name]
		if peer.Name != r.cfg.Node.Name && (!held || now-grant.Request.Sent >= peerRenewAfter) {
			r.metrics.peerRequests.Inc()
			r.send(loop.Addr(peer.Mesh), loop.Control, request)
		}
	}
}

// onPeerRequest grants a lease only if this node misses the catalog too. Otherwise one that is cut off could stop publication.
func (r *Replica) onPeerRequest(from loop.Addr, m replication.PeerRequest) {
	now := r.env.Now()
	if !r.agreesOn(m) || now+grantLead < r.contact.answeredUntil {
		return
	}
	r.peers.grantedUntil = now + peerLeaseWait
	r.send(from, loop.Control, replication.PeerGrant{
		Request: m, Name: r.cfg.Node.Name, Mesh: r.cfg.Node.Mesh, Prepared: r.prepared.position, Pair: r.peers.pair,
		Published: r.published, Target: r.target, TargetDigest: r.targetDigest,
	})
}

func (r *Replica) onPeerGrant(m replication.PeerGrant) {
	old, held := r.peers.held[m.Name]
	if m.Request.Incarnation != r.lease.incarnation || !r.agreesOn(m.Request) || held && old.Request.Sent > m.Request.Sent {
		return
	}
	r.peers.held[m.Name] = m
	r.published = max(r.published, m.Published)
	r.aimAt(m.Target, m.TargetDigest) // a member that has no majority can still feed a node that is behind
	r.show()
}

// peerBound returns the furthest that publication can come while the peer leases last, and
// when the first of them ends. It returns zeros if the node cannot answer by them.
func (r *Replica) peerBound() (bound index.Position, until time.Duration) {
	p, d := &r.peers, r.disk
	if len(p.held) == 0 || !r.takesPart() || !d.seats(r.cfg.Node.Name, r.cfg.Node.Mesh) {
		return 0, 0
	}
	needed := slices.DeleteFunc(namesOf(d.members()), func(name string) bool { return name == r.cfg.Node.Name })
	if p.pair.At != 0 && p.held[p.pair.Partner].Pair.At == p.pair.At {
		needed = []string{p.pair.Partner}
	}
	now := r.env.Now()
	bound, until = max(r.prepared.position, r.published), now+replication.PeerLease
	for _, name := range needed {
		grant := p.held[name]
		if !r.agreesOn(grant.Request) || !d.seats(name, grant.Mesh) {
			return 0, 0
		}
		bound, until = max(bound, grant.Prepared), min(until, grant.Request.Sent+replication.PeerLease)
	}
	remapped := slices.ContainsFunc(d.touchedThrough(bound), func(c *pendingChanges) bool { return c.remapped })
	if until <= now || d.durable.Position < bound || remapped {
		return 0, 0
	}
	return bound, until
}
