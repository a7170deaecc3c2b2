package front

import (
	"time"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/node/serve"
	"github.com/hushdex/hushdex/internal/proto/forward"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/route"
	"github.com/hushdex/hushdex/internal/stream"
)

// An ownRead is a lookup that needs this node's disk, of a reader that has no router. The node's
// router stands in for one, and leaves or hedges the disk as it would any other target.
type ownRead forwarded

// Waits implements serve.Sink.
func (x *exchange) Waits(p *admission.Pass, id int) serve.Sink {
	if x.choosesReplica || x.Spare {
		return x
	}
	s, c := x.server, x.newCall(id, p.Now)
	c.lane = x.lane(false)
	c.Own = c.lane.own
	p.Once(c.lane)
	request := c.lane.router.Continue(&c.Call, p.Now)
	if request == nil { // The router has the lookup, so x and c may be in other use by now.
		s.metrics.forwarded.Inc()
		return nil
	}
	c.request = request
	return (*ownRead)(c)
}

// comeBack reads here after all, since the others have done no better.
func (c *ownRead) comeBack(r *route.Request[forward.Query]) {
	p, x := admission.Begin(time.Now()), c.exchange
	defer p.End()
	c.request = r
	x.server.local.Read(p, &x.Batch, c, c.id, c.id+1)
}

// Waits implements serve.Sink.
func (c *ownRead) Waits(*admission.Pass, int) serve.Sink { return c }

// Take implements serve.Sink.
func (c *ownRead) Take(p *admission.Pass, r lookup.Reply) {
	p.Once(c.lane)
	if stream.Settles(r.Status) {
		if c.request.AnsweredHere(p.Now) {
			(*forwarded)(c).answer(p, r, nil)
		}
		return
	}
	c.Own.Hear(route.Word{Arrived: p.Now})
	if stream.Refuse(c.request, 0, r.Status); c.request.Done() {
		c.request.Release()
	}
}
