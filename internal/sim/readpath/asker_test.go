package readpath

import (
	"fmt"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/route"
	"github.com/hushdex/hushdex/internal/stream"
)

// A query names a bucket.
type query uint32

const hotKey query = 0x1234_5678

func (q query) slot() index.Slot { return index.Slot(q >> 16) }

// An ask is a query with the name of the reader that a server passes it on for.
type ask struct {
	query
	name admission.Name
}

type (
	request = route.Request[ask]
	target  = route.Target[ask]
)

var errNoStream = fmt.Errorf("%w: no connection", route.ErrUnavailable)

// An asker is a router with a stream to each of its targets.
type asker struct {
	*host
	router *route.Router[ask]
	peer   bool
	own    *target
	// silence is how long a target may say nothing before its stream is closed.
	silence time.Duration
	links   []*link
	// hedges leaves out those that may be free, because some target was silent at silentAt.
	started, open, hedges int
	checkedAt, silentAt   time.Duration
}

func (h *host) newAsker(silence time.Duration, room func() int) *asker {
	a := &asker{host: h, silence: silence}
	a.router = route.New(route.Config[ask]{Send: a.send, Room: room, Hedged: a.hedged, Clock: h})
	return a
}

func (s *server) newForwarder() *asker {
	a := s.newAsker(2*time.Second, s.state.Room)
	a.peer, a.own = true, a.router.NewOwn()
	table := a.tableOfNodes()
	if s.group != noGroup {
		table.Groups[s.group] = slices.DeleteFunc(table.Groups[s.group], func(t *target) bool { return t.Addr == s.name })
	}
	a.router.SetTable(table)
	return a
}

func (a *asker) tableOfNodes() *route.Table[ask] {
	table := &route.Table[ask]{Shards: a.shards}
	for group := range slices.Chunk(a.nodes, replicas) {
		table.Groups = append(table.Groups, a.targets(group))
	}
	return table
}

func (a *asker) targets(servers []*server) (targets []*target) {
	for _, s := range servers {
		t := a.router.NewTarget(s.name)
		l := &link{server: s}
		t.Link, a.links = l, append(a.links, l)
		targets = append(targets, t)
	}
	return targets
}

// A call is one lookup at one router.
type call struct {
	route.Call[ask]
	asker *asker
	began time.Duration
	done  func(error)
	// fetch takes its request to the asker's own disk.
	fetch func(*request)
}

// start leaves the router to be flushed.
func (a *asker) start(q ask, deadline time.Time, done func(error)) {
	a.router.Start(&a.newCall(q, deadline, done).Call, a.Now())
}

// continueAtOwn is start for a lookup that needs the server's disk.
func (a *asker) continueAtOwn(q ask, deadline time.Time, done func(error), fetch func(*request)) {
	c := a.newCall(q, deadline, done)
	c.Own, c.fetch = a.own, fetch
	if r := a.router.Continue(&c.Call, a.Now()); r != nil {
		fetch(r)
	}
}

func (a *asker) newCall(q ask, deadline time.Time, done func(error)) *call {
	c := &call{asker: a, began: a.w.Now(), done: done}
	c.Query, c.Slot, c.Deadline, c.Caller = q, q.slot(), deadline, c
	a.started++
	a.open++
	return c
}

// Fail ends the lookup, with an answer if err is nil.
func (c *call) Fail(err error) {
	c.check(err)
	done := c.done
	c.done = nil
	c.asker.open--
	done(err)
}

type link struct {
	server *server
	open   *openStream // or nil
}

type openStream struct {
	connection
	asker           *asker
	link            *link
	target          *target
	out             wire
	flights         int
	sent            []*request
	heard, watching bool
	// quietSince is when the last word came, or the first request after it left.
	quietSince time.Duration
}

func (a *asker) send(r *request) {
	if r.To == a.own {
		r.Caller().(*call).fetch(r)
		return
	}
	l := r.To.Link.(*link)
	if l.open == nil {
		l.open = a.dial(r.To)
	}
	s, timeLeft := l.open, answerTimeout
	if a.peer {
		timeLeft = r.Deadline.Sub(a.Now())
	}
	if s.flights == 0 {
		s.quietSince = a.w.Now()
	}
	if s.flights++; len(s.sent) > 2*s.flights+16 {
		s.sent = slices.DeleteFunc(s.sent, (*request).Done)
	}
	s.sent = append(s.sent, r)
	if !l.server.down {
		s.out.send(func(arrived time.Time) { l.server.receive(&s.connection, r, r.Queries, arrived, timeLeft) })
	}
	if !s.watching {
		s.watching = true
		s.watch(0)
	}
}

func (a *asker) dial(t *target) *openStream {
	l := t.Link.(*link)
	s := &openStream{asker: a, link: l, target: t, out: newWire(a.host, &l.server.host)}
	s.peer, s.receive, s.reset = a.peer, s.read, s.close
	if l.server.down {
		a.After(2*oneWay, s.close)
	} else if a.peer {
		l.server.accept(&s.connection, a.host, admission.NewNetwork(peerWeight))
		s.reader.Weight = peerWeight
	} else {
		l.server.accept(&s.connection, a.host, admission.NewNetwork(1))
	}
	return s
}

func (s *openStream) read(replies []reply, word route.Word) {
	if s.link.open != s {
		return
	}
	s.heard, s.quietSince = true, word.Arrived.Sub(epoch)
	s.target.Hear(word)
	for _, reply := range replies {
		if settle(reply.request.(*request), reply.id, reply.status) {
			s.flights--
		}
	}
	s.asker.router.Flush()
}

// settle reports whether that has ended the request.
func settle(r *request, id int, status lookup.Status) bool {
	if !stream.Refuse(r, id, status) {
		for caller := range r.Answered(id) {
			caller.Fail(nil)
		}
	}
	if r.Done() {
		r.End(nil)
	}
	return r.Done()
}

func (s *openStream) watch(silentLooks int) {
	const looks = 4
	s.heard = false
	s.asker.After(s.asker.silence/looks, func() {
		if silentLooks++; s.heard {
			silentLooks = 0
		}
		if s.watching = s.flights > 0 && s.link.open == s; s.watching && silentLooks == looks {
			s.close()
		} else if s.watching {
			s.watch(silentLooks)
		}
	})
}

func (s *openStream) close() {
	if s.link.open != s {
		return
	}
	s.link.open = nil
	for _, r := range s.sent {
		if !r.Done() {
			r.End(errNoStream)
		}
	}
	s.asker.router.Flush()
}
