package serve

import (
	"bytes"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/forward"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

const (
	// fullReply is the size at which a reply takes no more answers.
	fullReply = 256 << 10
	// maxInline is how many lookups are answered on the goroutine that received them. Waking another thread costs as much as these.
	maxInline = 16
	// peerLimit lets a peer's lookups wait longer than a reader's, so that a front, which can tell readers apart, sheds first.
	peerLimit = 2 * admission.ShedAfter
)

// Receive takes a request of loop.ForwardProtocol. It does not wait for a peer, nor for a disk that lookups have lately had to wait for.
func (s *Server) Receive(m loop.Message) {
	arrived := time.Now()
	request, err := forward.ParseRequest(m.Payload)
	if err != nil {
		s.log.Warn("dropped a forwarded request", "error", err)
		return
	}
	if len(request.Queries) <= maxInline && s.warm.Load() {
		s.workers.run(func() { s.reply(m.From, request, arrived) })
	} else {
		s.workers.spawn(func() { s.reply(m.From, request, arrived) })
	}
}

// reply sends what can be answered at once, even if that is nothing: it tells the asker that this replica lives.
func (s *Server) reply(to loop.Addr, request *forward.Request, arrived time.Time) {
	out := &replier{server: s, to: to, lane: loop.Control, head: forward.ReplyHead{Serial: request.Serial, Keys: s.replica.KeyEstimate()}}
	out.batch = Batch{Queries: request.Queries, Held: &request.Held, Arrived: arrived, Limit: peerLimit, Sink: out}
	b, now, behind := &out.batch, time.Now(), false
	switch {
	case request.Large && len(b.Queries) > 0:
		out.lane = loop.Bulk
		for id := range b.Queries {
			s.ReadLarge(b, id)
		}
	case s.Gate.Admit(len(b.Queries), now.Sub(arrived), peerLimit, now) || len(b.Queries) == 0:
		_, behind = s.Read(b, 0, len(b.Queries))
	default:
		for id := range b.Queries {
			if b.Queries[id].Sheddable() {
				out.Now(lookup.Reply{ID: id, Status: lookup.Overloaded})
			} else {
				s.Read(b, id, id+1)
			}
		}
	}
	out.mu.Lock()
	defer out.mu.Unlock()
	out.head.Behind = behind
	out.send()
}

// A replier is the Sink of one peer's request.
type replier struct {
	server *Server
	to     loop.Addr
	lane   loop.Lane
	batch  Batch

	mu      sync.Mutex
	head    forward.ReplyHead
	answers *[]byte
}

var answerBuffers = sync.Pool{New: func() any { return new([]byte) }}

func (r *replier) Now(a lookup.Reply) bool {
	r.Later(a, true)
	return true
}

func (r *replier) Later(a lookup.Reply, more bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.answers == nil {
		r.answers = answerBuffers.Get().(*[]byte)
	}
	*r.answers = a.Append(*r.answers)
	if !more || len(*r.answers) >= fullReply {
		r.send()
	}
}

// send needs mu.
func (r *replier) send() {
	var room [32]byte
	head, answers := r.head.Append(room[:0]), []byte(nil)
	if r.answers != nil {
		answers = *r.answers
	}
	r.server.network.Send(r.to, r.lane, bytes.Join([][]byte{head, answers}, nil))
	if r.answers != nil && cap(answers) <= 2*fullReply {
		*r.answers = answers[:0]
		answerBuffers.Put(r.answers)
	}
	r.answers = nil
}
