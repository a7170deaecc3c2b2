package readpath

import (
	"errors"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/proto/forward"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/route"
)

// A server has one core, which is several times slower than a real one, so that a run takes few lookups.
const (
	// Every request costs readingCost when it arrives, and then requestCost or refusalCost.
	readingCost = 20 * time.Microsecond
	requestCost = 40 * time.Microsecond
	refusalCost = 20 * time.Microsecond
	lookupCost  = 100 * time.Microsecond
	// A front spends forwardCost on a lookup's way to a node, and lookupCost on its answer.
	forwardCost   = 40 * time.Microsecond
	fetchCost     = 20 * time.Microsecond
	handshakeCost = 300 * time.Microsecond

	diskRate = 5000
	// missShare of a node's lookups read from the disk, and doubtShare wait doubtTakes for the catalog.
	missShare, doubtShare = 0.6, 0.003
	doubtTakes            = 3 * time.Millisecond

	// nodeRate is the most that a node can answer, if its requests are large, and frontRate the most of apps' lookups at a front.
	// It is taken to hold heldRate.
	nodeRate  = 8300
	heldRate  = nodeRate * 9 / 10
	frontRate = 5000

	answerTimeout = 3 * time.Second
	peerWeight    = 32
	frontRoom     = 4
)

// A server is a node, or a front if it has no group.
type server struct {
	host
	name  string
	group int
	disk  disk
	// missShare may be changed. slowness multiplies every cost.
	missShare float64
	slowness  int
	// catchingUp says that it is behind, and makes each answer ten times as costly.
	catchingUp bool
	// answered and refused count lookups.
	answered, refused, forwarded int
	process
}

const noGroup = -1

// A process is what a server loses when it is killed.
type process struct {
	state admission.State
	// A job has the core while working is set. Other work may have it until freeAt.
	working, sweeping bool
	freeAt            time.Duration
	reads, ends       int
	// At the end of a pass, touched send their replies, and fetches go to the disk.
	touched []*connection
	fetches []*diskWait
	// usual and bulk are its ways to the nodes, once it has needed them.
	usual, bulk *asker
	accepted    []*connection
	watchers    [admission.Resources]queueWatcher
}

// A connection is a stream or an app's connection, as its server sees it.
type connection struct {
	reader admission.Reader
	names  admission.Names
	// An app has no router.
	peer, app bool
	back      wire
	// receive and reset run at the other end.
	receive func([]reply, route.Word)
	reset   func()

	underWay int
	flood    forward.Flood
	pending  []reply
}

type reply struct {
	// request is the asker's own name for the request.
	request any
	id      int
	status  lookup.Status
}

func (s *server) accept(c *connection, from *host, network *admission.Network) {
	c.reader.Parent, c.names.Crowd, c.back = &network.Reader, &c.reader, newWire(&s.host, from)
	s.accepted = append(s.accepted, c)
}

// kill resets every connection, as a host does whose process has gone.
func (s *server) kill() (restart func()) {
	for _, c := range s.accepted {
		c.back.send(func(time.Time) { c.reset() })
	}
	s.life++
	s.down, s.process = true, process{}
	return func() { s.down, s.life = false, s.life+1 }
}

func (s *server) spend(cost time.Duration) {
	s.freeAt = max(s.freeAt, s.w.Now()) + cost*time.Duration(s.slowness)
}

// submit, and the methods down to sweep, do with the state what an admission.Scheduler does on one core.
func (s *server) submit(j *admission.Job) {
	if now := s.Now(); !s.working && s.state.Passes(&j.Ticket, j.Cost, now) {
		s.perform(j, admission.Start)
	} else {
		s.add(admission.CPU, j)
	}
}

func (s *server) add(r admission.Resource, j *admission.Job) {
	r = s.state.Place(r, &j.Ticket, s.Now())
	s.watchers[r].added(j, s.w.Now())
	if r == admission.Disk && s.state.PassesToDisk(j, s.Now()) {
		s.left(r, j, admission.Start)
		j.Task.Run(nil)
		return
	}
	s.state.Add(r, j)
	if r == admission.Disk {
		s.startReads()
	} else {
		s.work()
	}
	if !s.sweeping && s.state.Len(r) > 0 {
		s.sweeping = true
		s.After(admission.SweepEvery, s.sweep)
	}
}

func (s *server) work() {
	if s.working {
		return
	}
	if r, due := s.state.Turn(s.Now()); due {
		j, verdict, _ := s.state.Take(r, s.Now())
		s.left(r, j, verdict)
		s.perform(j, verdict)
	}
}

func (s *server) perform(j *admission.Job, verdict admission.Verdict) {
	s.working = true
	if ticket := j.Ticket; verdict == admission.Start {
		s.spend(j.Cost)
		extra := j.Task.Run(nil)
		s.spend(extra)
		s.state.Spent(admission.CPU, &ticket, extra, s.Now())
	} else {
		j.Task.Refuse(nil, admission.CPU, verdict)
	}
	s.endJobWhenFree()
}

// endJobWhenFree replaces any earlier call.
func (s *server) endJobWhenFree() {
	s.ends++
	end := s.ends
	s.After(s.freeAt-s.w.Now(), func() {
		if end == s.ends {
			s.working = false
			s.endPass()
			s.work()
		}
	})
}

// slowDown makes the core so many times slower. What is still to be done when that ends goes at the usual speed.
func (s *server) slowDown(times int) (undo func()) {
	s.slowness = times
	return func() {
		now := s.w.Now()
		if s.slowness, s.freeAt = 1, now+max(s.freeAt-now, 0)/time.Duration(times); s.working {
			s.endJobWhenFree()
		}
	}
}

func (s *server) startReads() {
	for j, verdict, _ := s.state.Take(admission.Disk, s.Now()); j != nil; j, verdict, _ = s.state.Take(admission.Disk, s.Now()) {
		if s.left(admission.Disk, j, verdict); verdict == admission.Start {
			j.Task.Run(nil)
		} else {
			j.Task.Refuse(nil, admission.Disk, verdict)
		}
	}
}

func (s *server) sweep() {
	for _, r := range []admission.Resource{admission.CPU, admission.Disk, admission.Spare} {
		s.state.Sweep(r, s.Now(), func(j *admission.Job, verdict admission.Verdict) {
			s.left(r, j, verdict)
			j.Task.Refuse(nil, r, verdict)
		})
	}
	s.After(max(s.freeAt-s.w.Now(), 0), s.endPass)
	if s.sweeping = s.waiting() > 0; s.sweeping {
		s.After(admission.SweepEvery, s.sweep)
	}
	s.work()
}

func (s *server) waiting() int {
	return s.state.Len(admission.CPU) + s.state.Len(admission.Disk) + s.state.Len(admission.Spare)
}

func (s *server) endPass() {
	for _, f := range s.fetches {
		life := s.life
		s.disk.read(s.w, func() { s.run(life, f.fetched) })
	}
	for _, c := range s.touched {
		replies, word := c.pending, route.Word{Room: s.state.Room(), Behind: s.catchingUp}
		if c.pending = nil; s.group == noGroup {
			word.Room *= frontRoom
		}
		c.back.send(func(arrived time.Time) {
			word.Arrived = arrived
			c.receive(replies, word)
		})
	}
	s.fetches, s.touched = s.fetches[:0], s.touched[:0]
	if s.usual != nil {
		s.usual.router.Flush()
		s.bulk.router.Flush()
	}
}

// An exchange is one request at its server.
type exchange struct {
	job     admission.Job
	server  *server
	conn    *connection
	request any
	// queries are the request's from firstID on.
	queries                     []ask
	firstID, started, unsettled int
	name                        admission.Name
	floods                      bool
}

func (s *server) receive(c *connection, request any, queries []ask, arrived time.Time, timeLeft time.Duration) {
	s.spend(readingCost)
	for from, to := 0, 1; from < len(queries); from, to = to, to+1 {
		for to < len(queries) && queries[to].name == queries[from].name {
			to++
		}
		reader := c.names.Of(queries[from].name, arrived)
		x := &exchange{server: s, conn: c, request: request, queries: queries[from:to], firstID: from, unsettled: to - from}
		x.job = admission.Job{Ticket: admission.Ticket{Reader: reader, Arrived: arrived, Deadline: arrived.Add(timeLeft)}, Task: x, Cost: requestCost * time.Duration(to-from) / time.Duration(len(queries))}
		name, ofNetwork := reader.Open(to - from)
		x.name, x.floods = name, forward.Floods(name, ofNetwork)
		s.submit(&x.job)
	}
}

func (x *exchange) ticket() admission.Ticket {
	t := x.job.Ticket
	if t.Arrived = x.server.Now(); !x.conn.peer {
		t.Deadline = t.Arrived.Add(answerTimeout)
	}
	return t
}

func (x *exchange) Run(*admission.Pass) (cost time.Duration) {
	s := x.server
	for ; x.started < len(x.queries) && cost < admission.Stint; x.started++ {
		x.conn.underWay++
		switch id := x.started; {
		case s.groupOf(x.queries[id].query) != s.group:
			cost += forwardCost
			x.forward(id)
		case s.w.Chance(doubtShare):
			x.reply(id, lookup.Later)
			s.After(doubtTakes, func() {
				t := x.ticket()
				t.Patient = true
				s.add(admission.CPU, &admission.Job{Ticket: t, Task: doubted{x, id}})
			})
		default:
			cost += x.read(id)
		}
	}
	if x.started < len(x.queries) {
		x.job.Cost = 0 // the request has been read
		s.add(admission.CPU, &x.job)
	}
	return cost
}

func (x *exchange) Refuse(*admission.Pass, admission.Resource, admission.Verdict) {
	x.server.spend(refusalCost)
	for id := x.started; id < len(x.queries); id++ {
		x.conn.underWay++
		x.refuse(id)
	}
}

func (x *exchange) read(id int) time.Duration {
	if s := x.server; x.queries[id].query != hotKey && s.w.Chance(s.missShare) {
		if x.conn.app {
			x.lane().continueAtOwn(ask{x.queries[id].query, x.name}, x.ticket().Deadline, x.forwarded(id), func(r *request) { x.fetch(id, r) })
		} else {
			x.fetch(id, nil)
		}
	} else {
		x.reply(id, lookup.OK)
	}
	return lookupCost
}

func (x *exchange) fetch(id int, own *request) {
	w := &diskWait{exchange: x, id: id, own: own}
	w.job = admission.Job{Ticket: x.ticket(), Task: w, Cost: 100 * time.Microsecond}
	x.server.add(admission.Disk, &w.job)
}

func (x *exchange) refuse(id int) {
	x.countRefusal(id)
	x.reply(id, lookup.Overloaded)
}

func (x *exchange) countRefusal(id int) {
	x.server.refused++
	x.server.refusedAt[x.queries[id].query] = x.server.w.Now()
}

func (x *exchange) reply(id int, status lookup.Status) {
	s, c := x.server, x.conn
	if len(c.pending) == 0 {
		s.touched = append(s.touched, c)
	}
	if c.pending = append(c.pending, reply{x.request, x.firstID + id, status}); status != lookup.Later {
		c.underWay--
		if x.unsettled--; x.unsettled == 0 {
			x.job.Reader.Close(len(x.queries))
		}
	}
	if status == lookup.OK {
		s.answered++
	}
}

type doubted struct {
	*exchange
	id int
}

func (d doubted) Run(*admission.Pass) time.Duration                             { return d.read(d.id) }
func (d doubted) Refuse(*admission.Pass, admission.Resource, admission.Verdict) { d.refuse(d.id) }

type diskWait struct {
	*exchange
	job   admission.Job
	id    int
	began time.Time
	// own is set if the server's router has the lookup.
	own *request
}

func (w *diskWait) settle(status lookup.Status) {
	if w.own == nil {
		w.reply(w.id, status)
		return
	}
	w.own.To.Hear(route.Word{Arrived: w.server.Now()})
	settle(w.own, 0, status)
}

func (w *diskWait) Run(*admission.Pass) time.Duration {
	s := w.server
	w.began, s.fetches = s.Now(), append(s.fetches, w)
	if s.reads++; s.reads > mostReads {
		s.t.Fatalf("UNBOUNDED: %s has %d reads under way at %v", s.name, s.reads, s.w.Now())
	}
	return 0
}

func (w *diskWait) Refuse(*admission.Pass, admission.Resource, admission.Verdict) {
	w.countRefusal(w.id)
	w.settle(lookup.Overloaded)
}

func (w *diskWait) fetched() {
	s := w.server
	s.reads--
	s.state.Fetched(w.began, s.Now())
	s.spend(fetchCost)
	w.settle(lookup.OK)
	s.startReads()
	s.endPass()
}

func (x *exchange) lane() *asker {
	s := x.server
	if s.usual == nil {
		s.usual, s.bulk = s.newForwarder(), s.newForwarder()
	}
	if x.conn.flood.Is(x.conn.underWay, s.Now()) || x.floods {
		return s.bulk
	}
	return s.usual
}

func (x *exchange) forward(id int) {
	x.server.forwarded++
	x.lane().start(ask{x.queries[id].query, x.name}, x.ticket().Deadline, x.forwarded(id))
}

// forwarded returns the end of a lookup that a router has.
func (x *exchange) forwarded(id int) func(error) {
	s := x.server
	return func(err error) {
		switch {
		case err == nil && s.catchingUp:
			s.spend(10 * lookupCost)
			x.reply(id, lookup.OK)
		case err == nil:
			s.spend(lookupCost)
			x.reply(id, lookup.OK)
		case errors.Is(err, route.ErrOverloaded):
			x.reply(id, lookup.Overloaded)
		default:
			x.reply(id, lookup.Unavailable)
		}
		s.endPass()
	}
}

// A handshake is the costly part of a new connection.
type handshake struct{ done *int }

func (h handshake) Run(*admission.Pass) time.Duration                             { *h.done++; return 0 }
func (h handshake) Refuse(*admission.Pass, admission.Resource, admission.Verdict) {}

func (s *server) shakeHands(from *admission.Network, done *int) {
	t := admission.Ticket{Reader: &from.Handshakes, Arrived: s.Now(), Deadline: s.Now().Add(10 * time.Second), Patient: true, Spare: true}
	s.add(admission.CPU, &admission.Job{Ticket: t, Task: handshake{done}, Cost: handshakeCost})
}
