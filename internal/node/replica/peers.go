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
	// peerSilence is how long after its last bound a node keeps lookups waiting for its peers.
	peerSilence = time.Second
	// minBoundGap makes lookups share requests where a round trip is shorter. At 1 ms, they took a fifth of a core on each node.
	minBoundGap = 4 * time.Millisecond
)

// peerBound is the state of reading without the catalog. Nothing is published unless a majority of
// each group has prepared for it, so a group can bound the published position by itself, with no clock.
//
// One peer would make a majority, but it may have been replaced while it was only cut off. So all are asked.
type peerBound struct {
	// A reply serves only the lookups that were waiting when its request was first sent.
	unasked, asked []waiter

	request replication.BoundRequest
	askedAt time.Duration
	// awaited are the peers that have not replied to request, and bound is the furthest of those that have.
	awaited []index.Node
	bound   index.Position
	// pausing is set while the next request waits for minBoundGap.
	pausing bool

	// usableUntil is peerSilence past the last bound that the node could read by.
	usableUntil time.Duration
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

func namesOf(nodes []index.Node) []string {
	names := make([]string, len(nodes))
	for i, n := range nodes {
		names[i] = n.Name
	}
	return names
}

// takesPart reports whether this process may speak for its name in its group.
func (r *Replica) takesPart() bool {
	return r.prepared.known && r.disk != nil && len(r.disk.members()) > 0
}

// awaitBound serves w once the peers have bounded the published position.
func (r *Replica) awaitBound(w waiter) {
	if !r.takesPart() || r.env.Now() >= r.peers.usableUntil {
		r.finish(w, nil)
		return
	}
	r.peers.unasked = append(r.peers.unasked, w)
	r.askPeersSoon()
}

func (r *Replica) askPeersSoon() {
	p := &r.peers
	if len(p.unasked) == 0 || len(p.awaited) > 0 || p.pausing {
		return
	}
	wait := p.askedAt + minBoundGap - r.env.Now()
	if wait <= 0 {
		r.askPeers()
		return
	}
	p.pausing = true
	r.env.After(wait, func() {
		p.pausing = false
		r.askPeersSoon()
	})
}

func (r *Replica) askPeers() {
	if !r.takesPart() {
		return
	}
	p, members := &r.peers, r.disk.members()
	p.asked, p.unasked = append(p.asked, p.unasked...), nil
	p.request = replication.BoundRequest{ID: r.env.Rand().Uint64(), Cluster: r.cluster, Members: namesOf(members)}
	p.awaited = slices.DeleteFunc(slices.Clone(members), func(n index.Node) bool { return n.Name == r.cfg.Node.Name })
	p.askedAt, p.bound = r.env.Now(), 0
	r.metrics.boundRequests.Inc()
	r.sendBoundRequest()
}

func (r *Replica) sendBoundRequest() {
	for _, peer := range r.peers.awaited {
		r.send(loop.Addr(peer.Mesh), loop.Control, r.peers.request)
	}
}

// agreesOn reports whether the node takes part in the group that a request names.
func (r *Replica) agreesOn(m replication.BoundRequest) bool {
	return r.takesPart() && m.Cluster == r.cluster && slices.Equal(m.Members, namesOf(r.disk.members()))
}

func (r *Replica) onBoundRequest(from loop.Addr, m replication.BoundRequest) {
	if r.agreesOn(m) {
		r.send(from, loop.Control, replication.BoundReply{
			ID: m.ID, Name: r.cfg.Node.Name, Prepared: r.prepared.position, Published: r.published, Target: r.target, TargetDigest: r.targetDigest,
		})
	}
}

func (r *Replica) onBoundReply(m replication.BoundReply) {
	p := &r.peers
	i := slices.IndexFunc(p.awaited, func(n index.Node) bool { return n.Name == m.Name })
	if m.ID != p.request.ID || i < 0 || !r.agreesOn(p.request) {
		return
	}
	p.awaited, p.bound = slices.Delete(p.awaited, i, i+1), max(p.bound, m.Prepared, m.Published)
	r.published = max(r.published, m.Published)
	r.aimAt(m.Target, m.TargetDigest) // a member that has no majority can still feed a node that is behind
	if len(p.awaited) == 0 {
		r.serveBounded(max(p.bound, r.prepared.position))
		r.askPeersSoon()
	}
}

// serveBounded serves the lookups that were waiting while nothing past bound was published.
func (r *Replica) serveBounded(bound index.Position) {
	p, d := &r.peers, r.disk
	touched := d.touchedThrough(bound)
	usable := d.durable.Position >= bound && !slices.ContainsFunc(touched, func(c *pendingChanges) bool { return c.remapped })
	p.usableUntil = 0
	if usable {
		p.usableUntil = r.env.Now() + peerSilence
	}
	r.show()
	asked := p.asked
	p.asked = nil
	for _, w := range asked {
		var reading *Reading
		if usable {
			reading = r.reading()
			reading.at.doubted, reading.doubt = touched, ErrUnavailable
		}
		r.finish(w, reading)
	}
}

// tickPeers keeps asking while the catalog is away, lookups or not, so that Begin and Ready know whether the peers are there.
func (r *Replica) tickPeers() {
	p, now := &r.peers, r.env.Now()
	if now >= p.usableUntil {
		for _, w := range slices.Concat(p.asked, p.unasked) {
			r.finish(w, nil)
		}
		p.asked, p.unasked = nil, nil
	}
	switch wanted := r.catalogAway() && !r.lease.resigned || len(p.asked)+len(p.unasked) > 0; {
	case !wanted:
		p.awaited = nil
	case now-p.askedAt < tickPeriod/2:
	case len(p.awaited) > 0 && now-p.askedAt < peerSilence:
		r.sendBoundRequest()
	default:
		r.askPeers()
	}
}
