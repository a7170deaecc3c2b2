package relay

import (
	"net/http"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/ohttp/streamserver"
	"github.com/hushdex/hushdex/internal/platform/contain"
	"github.com/hushdex/hushdex/internal/web"
)

// A recipient is the way back to the reader of one request.
type recipient interface {
	// answer copies an outcome, and returns the status that the reader gets. A Flush must follow.
	answer(outcome) (status int)
	Flush()
}

type postReader struct {
	to         web.Response
	repeatable bool
}

var (
	retriesField                  = web.Field{Name: ohttp.RetriesHeader, Value: "1"}
	encapsulatedHead, retriedHead = newHead(http.StatusOK, ohttp.ResponseType), newHead(http.StatusOK, ohttp.ResponseType, retriesField)
)

func (p postReader) answer(o outcome) int {
	head, more := encapsulatedHead, []web.Field(nil)
	if p.repeatable {
		if o = o.forRepeatable(); !o.unsent {
			head, more = retriedHead, []web.Field{retriesField}
		}
	}
	switch o.status {
	case http.StatusOK:
		p.to.Send(head, o.encapsulated, true)
	case keyProblem.status:
		p.to.Send(newHead(o.status, ohttp.ProblemType, more...), []byte(ohttp.KeyProblem), true)
	default:
		p.to.Send(newHead(o.status, web.TextType, more...), []byte(o.why+"\n"), true)
	}
	return o.status
}

func (postReader) Flush() {}

type streamReader struct {
	group  *streamserver.Group
	stream *streamserver.Stream
	id     uint64
}

func (s streamReader) answer(o outcome) int {
	o = o.forRepeatable()
	s.group.Add(s.stream, s.id, o.status, o.encapsulated)
	return o.status
}

func (s streamReader) Flush() { s.group.Flush() }

func (r *Relay) openStream(in *web.Request) {
	if !in.Turn(2 * web.RequestCost) {
		return
	}
	conn, reader, from := in.Conn, in.Reader, in.Network()
	header := http.Header{ohttp.BindingHeader: {ohttp.Binding(conn.NetConn(), conn.NetConn().RemoteAddr())}}
	streamserver.Accept(in, header, func(s *streamserver.Stream, encapsulated []ohttp.StreamRequest, arrived time.Time) bool {
		m := &message{relay: r, conn: conn, requests: make([]request, len(encapsulated))}
		for i, q := range encapsulated {
			m.requests[i] = request{from: from, conn: conn, to: streamReader{r.streams, s, q.ID}, encapsulated: q.Encapsulated, repeatable: true}
			m.memory += requestMemory + len(q.Encapsulated)
		}
		ticket := admission.Ticket{Reader: reader, Arrived: arrived, Deadline: arrived.Add(turnTimeout)}
		m.job = admission.Job{Ticket: ticket, Task: m, Cost: time.Duration(len(encapsulated)) * streamCost}
		conn.Hold(m.memory)
		conn.Submit(&m.job)
		return true
	})
}

const (
	// requestMemory is about what a request takes besides its bytes.
	requestMemory = 256
	// turnTimeout ends before a reader's default timeout.
	turnTimeout = 3 * time.Second
)

// A message is some requests of a stream, while they wait for their reader's turn.
type message struct {
	job      admission.Job
	relay    *Relay
	conn     *web.Conn
	requests []request
	memory   int
}

// Run implements admission.Task.
func (m *message) Run(*admission.Pass) time.Duration {
	defer contain.Abort(m.conn)
	m.conn.Hold(-m.memory) // the gate bounds them from here on
	for i := range m.requests {
		m.relay.admit(&m.requests[i])
	}
	return 0
}

// Refuse implements admission.Task.
func (m *message) Refuse(*admission.Pass, admission.Resource, admission.Verdict) {
	m.conn.Hold(-m.memory)
	for i := range m.requests {
		m.relay.count(m.requests[i].to.answer(tooMany))
	}
	m.requests[0].to.Flush()
}
