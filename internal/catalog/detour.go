package catalog

import (
	"time"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// A node that misses a reply from the leader asks every member. Followers pass that on, so that its lease is renewed
// and its doubts end while the link is down. It goes on asking them all, which makes the lead move if that is worth it.

// A detour leads to a node through a follower, at the address by which that follower knows it. The zero via is the direct way.
type detour struct{ via, node loop.Addr }

// longPause is a gap between ticks which shows that the process did not run. It takes less than that to read what came meanwhile.
const longPause = time.Second

// A pauseWatch tells whether a message may have waited out a pause of this process.
type pauseWatch struct{ tickedAt, drainedAt time.Duration }

func (w *pauseWatch) tick(now time.Duration) {
	if now-w.tickedAt >= longPause {
		w.drainedAt = now + longPause
	}
	w.tickedAt = now
}

func (w *pauseWatch) draining(now time.Duration) bool {
	return now-w.tickedAt >= longPause || now < w.drainedAt
}

// passOnFromNode is for a member that does not lead.
func (c *Catalog) passOnFromNode(m loop.Message, decoded replication.Message) {
	if c.pauses.draining(c.env.Now()) {
		return // The leader would take an old report for a sign of life.
	}
	_, isReport := decoded.(replication.Report)
	request, _ := decoded.(replication.ReadIndexRequest)
	if leader := c.member.Leader(); leader != "" && leader != c.cfg.Self && (isReport || request.ID != 0) {
		c.env.Send(leader, loop.Control, proxiedFrame{m.From, auth.Node, m.Payload}.encode(proxiedRequest))
	}
}

func (l *leader) receiveByDetour(way detour, payload []byte) {
	decoded, _ := replication.Decode(payload) // as the follower has
	if l.turnsAway(loop.Message{From: way.node, Role: auth.Node, Payload: payload}, decoded) {
		return
	}
	switch m := decoded.(type) {
	case replication.Report:
		addr := loop.Addr(m.Node.Mesh)
		if s := l.nodes.Record(addr, m); s != nil {
			l.detours[addr] = way
			l.onNewestReport(s)
		}
	case replication.ReadIndexRequest:
		l.onReadIndexRequest(way, m)
	}
}

// tellNode sends a message the way that the node's newest report came.
func (l *leader) tellNode(addr loop.Addr, m replication.Message) {
	way, indirect := l.detours[addr]
	if !indirect {
		way.node = addr
	}
	l.tellBy(way, m)
}

func (l *leader) tellBy(way detour, m replication.Message) {
	if way.via == "" {
		l.tell(way.node, m)
		return
	}
	if notice, isNotice := m.(replication.Notice); isNotice {
		notice.Indirect = true
		m = notice
	}
	l.env.Send(way.via, loop.Control, proxiedFrame{way.node, auth.Node, replication.Encode(m)}.encode(proxiedReply))
}
