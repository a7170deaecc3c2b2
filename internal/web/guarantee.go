package web

import (
	"time"

	"github.com/hushdex/hushdex/internal/admission"
)

// A Guarantee is what a reader with a floor is promised of connections.
type Guarantee interface {
	// Join counts a connection, unless the reader has too many. Leave undoes that.
	Join() bool
	Leave()
	// Draw returns the share in which some work goes first, or nil if the reader has had enough of that.
	Draw(cost time.Duration, now time.Time) *admission.Reader
}

// Guarantee has the connection read before others, and never closed to make room for them. Later handshakes from
// its address go first too, since no key can be seen before one. Only a Handler or a Receiver may call it, for its own connection.
func (c *Conn) Guarantee(g Guarantee) {
	cs := &c.server.conns
	if c.guarantee != nil || cs.guaranteed.Load() >= int64(cs.limit/4) || !g.Join() {
		return
	}
	c.guarantee = g
	c.guaranteed.Store(true)
	cs.guaranteed.Add(1)
	c.server.guarantees.Store(c.network, g)
	c.ReadFirst()
}

// ReadFirst has the connection read before others that have waited longer. It has the same callers as Guarantee.
func (c *Conn) ReadFirst() {
	if !c.readFirst.Load() {
		c.readFirst.Store(true)
		c.socket.Favour()
	}
}

// ReadsFirst reports whether ReadFirst has been called. Any goroutine may ask.
func (c *Conn) ReadsFirst() bool { return c.readFirst.Load() }

// endGuarantee follows the connection's last request.
func (c *Conn) endGuarantee() {
	if c.guarantee != nil {
		c.guarantee.Leave()
		c.server.conns.guaranteed.Add(-1)
	}
}

// ticket returns the usual ticket for some work that is no lookup, or a better one if a guarantee covers it.
func (c *Conn) ticket(usual admission.Ticket, cost time.Duration) admission.Ticket {
	g := c.guarantee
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
