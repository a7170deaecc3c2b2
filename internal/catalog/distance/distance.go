// Package distance measures the round trips between the members, so that a catalog which spans regions is led from the most central one.
// A round waits for the furthest nodes and then for the nearest majority, and each region with nodes is taken to have a member.
package distance

import (
	"maps"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/distance/distancepb"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

const (
	pingPeriod = 200 * time.Millisecond
	// A round trip is the least of the last samples. On a busy machine, a few in a row can all be slow.
	samples = 50
	// A member that has not replied for lostAfter has no distance.
	lostAfter = 2 * time.Second
	// An offer must stand for steadyFor, since the members learn of a change in their distances at different times.
	steadyFor = 2 * time.Second
	// far is a round trip that no data centre has, and the least gain for which the lead moves.
	far = 20 * time.Millisecond
)

// A Meter is one member's measurements. Its methods run on the loop.
type Meter struct {
	self loop.Addr
	now  func() time.Duration
	send func(loop.Addr, *distancepb.Ping)

	pingAt  time.Duration
	members int
	// peers has the other members that have replied lately.
	peers map[loop.Addr]*peer
	// best has had the best offer since bestSince.
	best      loop.Addr
	bestSince time.Duration
}

type peer struct {
	roundTrips    []time.Duration
	heardAt, cost time.Duration
}

// New returns a Meter that knows no distance yet.
func New(self loop.Addr, now func() time.Duration, send func(loop.Addr, *distancepb.Ping)) *Meter {
	return &Meter{self: self, now: now, send: send, peers: map[loop.Addr]*peer{}}
}

// Tick pings the other members when that is due.
func (m *Meter) Tick(members []loop.Addr) {
	now := m.now()
	if now < m.pingAt {
		return
	}
	m.pingAt, m.members = now+pingPeriod, len(members)
	maps.DeleteFunc(m.peers, func(addr loop.Addr, p *peer) bool {
		return now-p.heardAt > lostAfter || !slices.Contains(members, addr)
	})
	if best := m.bestOffer(); best != m.best {
		m.best, m.bestSince = best, now
	}
	for _, addr := range members {
		if addr != m.self {
			m.send(addr, &distancepb.Ping{From: []byte(m.self), Sent: int64(now)})
		}
	}
}

// Receive takes a ping or its reply. mayLead says whether this member offers to lead.
func (m *Meter) Receive(ping *distancepb.Ping, mayLead bool) {
	from := loop.Addr(ping.From)
	if !ping.Reply {
		reply := &distancepb.Ping{From: []byte(m.self), Sent: ping.Sent, Reply: true}
		if mayLead {
			reply.Cost = int64(m.cost())
		}
		m.send(from, reply)
		return
	}
	if m.peers[from] == nil {
		m.peers[from] = new(peer)
	}
	p, now := m.peers[from], m.now()
	p.roundTrips = append(p.roundTrips[max(len(p.roundTrips)+1-samples, 0):], max(now-time.Duration(ping.Sent), 0))
	p.heardAt, p.cost = now, time.Duration(ping.Cost)
}

// roundTrips returns those that are known, shortest first. The first is this member's to itself.
func (m *Meter) roundTrips() []time.Duration {
	known := []time.Duration{0}
	for _, p := range m.peers {
		if len(p.roundTrips) == samples {
			known = append(known, slices.Min(p.roundTrips))
		}
	}
	slices.Sort(known)
	return known
}

// cost is the round trip to the furthest member and that to a majority, or 0 unless all are known.
func (m *Meter) cost() time.Duration {
	known := m.roundTrips()
	if len(known) != m.members {
		return 0
	}
	return known[m.members-1] + known[m.members/2]
}

// MajorityIsFar reports whether a commit has to reach another region.
func (m *Meter) MajorityIsFar() bool {
	known := m.roundTrips()
	return len(known) > m.members/2 && known[m.members/2] >= far
}

// BetterLeader returns the member that offers the quickest rounds, if those are clearly quicker than this member's. Otherwise it returns "".
func (m *Meter) BetterLeader() loop.Addr {
	if m.now()-m.bestSince < steadyFor {
		return ""
	}
	return m.best
}

func (m *Meter) bestOffer() (best loop.Addr) {
	least := m.cost() - far
	for _, addr := range slices.Sorted(maps.Keys(m.peers)) {
		if cost := m.peers[addr].cost; cost > 0 && cost < least {
			best, least = addr, cost
		}
	}
	return best
}
