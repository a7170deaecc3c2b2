package catalog

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
)

const (
	// A client that gets no reply from the leader pings every member, ten times a second. After
	// proxyAfter of that, a follower passes its calls on, and the client takes it for the leader.
	proxyAfter = time.Second
	// proxyFor is when the client is made to look for the leader again.
	proxyFor = 5 * time.Minute
)

// proxy holds the workers and operators that reach this follower but not its leader. Nodes make the
// lead move instead, since a detour slows every round. If both did, they could pull it back and forth.
type proxy struct {
	leader  loop.Addr
	clients map[loop.Addr]reportSpan
}

func (s reportSpan) proxied() bool { return s.last-s.first >= proxyAfter }

func (p *proxy) inUse() bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(p.clients)), reportSpan.proxied)
}

// A proxiedFrame is a client's request on its way from a follower to the leader, or the reply on its way back.
type proxiedFrame struct {
	client  loop.Addr
	role    auth.Role
	payload []byte
}

func (p proxiedFrame) encode(kind byte) []byte {
	dst := append(make([]byte, 0, len(p.payload)+len(p.client)+16), loop.CatalogProtocol, kind)
	return append(codec.AppendBytes(codec.AppendBytes(dst, p.client), p.role), p.payload...)
}

func decodeProxiedFrame(body []byte) (proxiedFrame, error) {
	r := codec.NewReader(body)
	p := proxiedFrame{loop.Addr(r.Text()), auth.Role(r.Text()), r.Rest()}
	return p, r.Close()
}

// passOn sends a request to the leader, if its client cannot. It reports whether it did.
func (c *Catalog) passOn(from caller, request control.Frame) bool {
	p := &c.proxy
	if from.via != "" || p.leader == "" || p.leader == c.cfg.Self || p.leader != c.member.Leader() {
		return false
	}
	span, known := p.clients[from.addr]
	if !span.proxied() && request.Kind == control.Ping {
		span.last = c.env.Now()
		if !known {
			span.first = span.last
		}
		p.clients[from.addr] = span
		if span.proxied() {
			c.cfg.Log.Warn("passing on the calls of a process that cannot reach the leader", "from", from.addr, "role", from.role)
		}
	}
	// Steps and queries come on lanes of their own, whose connections have other addresses than the one that pinged.
	passes := span.proxied() || (request.Kind == control.Commit || request.Lane() == loop.Pages) && p.inUse()
	if passes {
		c.env.Send(p.leader, request.Lane(), proxiedFrame{from.addr, from.role, request.Payload()}.encode(proxiedRequest))
	}
	return passes
}

func (c *Catalog) receiveProxied(m loop.Message, kind byte, body []byte) {
	switch p, err := decodeProxiedFrame(body); {
	case err != nil:
		c.drop(m, err)
	case kind == proxiedReply:
		c.env.Send(p.client, loop.Control, p.payload)
	case p.role == auth.Node:
		if c.leading() {
			c.lead.receiveByDetour(detour{m.From, p.client}, p.payload)
		}
	case p.role == auth.Ingest || p.role == auth.Admin:
		c.receiveCall(loop.Message{From: p.client, Role: p.role, Payload: p.payload}, m.From)
	default:
		c.drop(m, fmt.Errorf("role %q makes no calls", p.role))
	}
}

// expireProxied forgets the clients that have found the leader, and lets go of those that should look for it.
func (c *Catalog) expireProxied() {
	p, now, leader := &c.proxy, c.env.Now(), c.member.Leader()
	for _, client := range slices.Sorted(maps.Keys(p.clients)) {
		switch span := p.clients[client]; {
		case span.proxied() && (leader != p.leader || now-span.last >= proxyFor):
			c.reply(caller{addr: client}, control.NotLeader, []byte(leader))
			delete(p.clients, client)
		case !span.proxied() && (leader != p.leader || now-span.last > unreachableGap):
			delete(p.clients, client)
		}
	}
	p.leader = leader
}
