package web

import (
	"time"

	"github.com/hushdex/hushdex/internal/admission"
)

// A Guarantee is what a reader with a floor is promised of connections.
type Guarantee interface {
	// HasFloor reports whether it still holds.
	HasFloor() bool
	// Join counts a connection, unless the reader has too many. Leave undoes that.
	Join() bool
	Leave()
	// Draw returns the share in which some work goes first, or nil if the reader has had enough of that.
	Draw(cost time.Duration, now time.Time) *admission.Reader
}

// Guarantee has the connection read before others, and never closed to make room for them. Later handshakes from
// its address go first too, since no key can be seen before one. Only a Handler or a Receiver may call it, for its own connection.
//
// A proxy's address and connections are many readers', so only a stream through it is guaranteed.
func (c *Conn) Guarantee(g Guarantee) {
	cs := &c.server.conns
	_, isStream := c.protocol.(*Stream)
	if c.guarantee.Load() != nil || c.proxy && !isStream || cs.guaranteed.Load() >= int64(cs.limit/4) || !g.Join() {
		return
	}
	c.guarantee.Store(new(g))
	if cs.guaranteed.Add(1); !c.proxy {
		c.server.guarantees.Store(c.network, g)
	}
	c.ReadFirst()
}

// guaranteed returns the connection's Guarantee while that holds, or else nil. Any goroutine may ask.
func (c *Conn) guaranteed() Guarantee {
	if g := c.guarantee.Load(); g != nil && (*g).HasFloor() {
		return *g
	}
	return nil
}

// reviewGuarantee ends one whose key has been revoked, or has lost its floor. It follows each read.
func (c *Conn) reviewGuarantee() {
	if c.guarantee.Load() != nil && c.guaranteed() == nil {
		c.endGuarantee()
		c.readFirst.Store(false)
		c.socket.Favour(false)
	}
}

// ReadFirst has the connection read before others that have waited longer. It has the same callers as Guarantee.
func (c *Conn) ReadFirst() {
	if !c.readFirst.Load() {
		c.readFirst.Store(true)
		c.socket.Favour(true)
	}
}

// ReadsFirst reports whether ReadFirst is in effect. Any goroutine may ask.
func (c *Conn) ReadsFirst() bool { return c.readFirst.Load() }

// endGuarantee follows the connection's last request.
func (c *Conn) endGuarantee() {
	if g := c.guarantee.Swap(nil); g != nil {
		(*g).Leave()
		c.server.conns.guaranteed.Add(-1)
	}
}

// ticket returns the usual ticket for some work that is no lookup, or a better one if a guarantee covers it.
func (c *Conn) ticket(usual admission.Ticket, cost time.Duration) admission.Ticket {
	g := c.guaranteed()
	if g == nil && c.requests.Load() <= 1 && !c.served.Load() { // The connection has yet to show its key.
		if ofAddress, found := c.server.guarantees.Load(c.network); found {
			g = ofAddress.(Guarantee)
		}
	}
	if g != nil {
		if reader := g.Draw(cost, time.Now()); reader != nil {
			usual.Reader, usual.Spare = reader, false
		}
	}
	return usual
}
