package recall

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// replyTimeout outlasts a round trip between regions, and a read from a disk.
const replyTimeout = time.Second

// ErrUnanswered means that a node which may remember the removal has not said so. Asking again may succeed.
var ErrUnanswered = errors.New("a node that may remember a removed context does not answer")

// An Asker asks other nodes about removals. Its methods run on the loop.
type Asker struct {
	env loop.Env
	// awaited has the requests that have no reply yet, by their IDs.
	awaited map[uint64]question
	// silent has the nodes that have missed a reply. They are still asked, but no lookup waits for them until they answer again.
	silent map[string]bool
}

type question struct {
	*search
	addr string
}

// A search follows one alias back through the nodes that have had its slot.
type search struct {
	// request.AtLeast is the position after which the alias is known to have had no removal.
	request replication.RemovalRequest
	// done is nil once it has been called.
	done func(replication.RemovedContext, error)
	// waitsFor is a part of asked.
	asked, waitsFor []string
	replies         []replication.RemovalReply
}

// NewAsker returns an Asker with no search under way.
func NewAsker(env loop.Env) *Asker {
	return &Asker{env: env, awaited: map[uint64]question{}, silent: map[string]bool{}}
}

// Ask gives done the last context that lost the request's alias, up to the request's position. It begins with some
// nodes, and goes on to those that they name. The context is zero if there is none, or no running node has applied its removal.
func (a *Asker) Ask(request replication.RemovalRequest, peers []string, done func(replication.RemovedContext, error)) {
	a.advance(&search{request: request, done: done}, peers)
}

// OnReply takes a node's reply.
func (a *Asker) OnReply(m replication.RemovalReply) {
	if q, awaited := a.awaited[m.ID]; awaited {
		delete(a.silent, q.addr)
		a.settle(q, m)
	}
}

func (a *Asker) settle(q question, m replication.RemovalReply) {
	delete(a.awaited, m.ID)
	q.waitsFor = slices.DeleteFunc(q.waitsFor, func(addr string) bool { return addr == q.addr })
	if !m.Declined {
		m.Context.Sealed = slices.Clone(m.Context.Sealed)
		q.replies = append(q.replies, m)
	}
	if q.done != nil {
		a.advance(q.search, m.Earlier)
	}
}

// advance ends a search, or goes on with some further nodes.
func (a *Asker) advance(s *search, peers []string) {
	found, certain := s.conclude()
	var err error
	if !certain {
		for _, addr := range peers {
			if !slices.Contains(s.asked, addr) {
				a.send(question{s, addr})
			}
		}
		if len(s.waitsFor) > 0 {
			return
		}
		if len(s.replies) < len(s.asked) {
			err = ErrUnanswered
		}
	}
	s.done(found, err)
	s.done = nil
}

func (a *Asker) send(q question) {
	request := q.request
	request.ID = a.env.Rand().Uint64()
	a.awaited[request.ID], q.asked = q, append(q.asked, q.addr)
	if !a.silent[q.addr] {
		q.waitsFor = append(q.waitsFor, q.addr)
	}
	replication.Send(a.env, loop.Addr(q.addr), loop.Control, request)
	a.env.After(replyTimeout, func() {
		if _, awaited := a.awaited[request.ID]; awaited {
			a.silent[q.addr] = true
			a.settle(q, replication.RemovalReply{ID: request.ID, Declined: true})
		}
	})
}

// conclude goes back through the replies for as long as they leave no gap, in which a later removal might lie.
func (s *search) conclude() (_ replication.RemovedContext, certain bool) {
	slices.SortStableFunc(s.replies, func(a, b replication.RemovalReply) int { return cmp.Compare(b.Through, a.Through) })
	for _, m := range s.replies {
		if s.request.AtLeast == 0 || m.Through < s.request.AtLeast {
			break
		}
		if len(m.Context.Sealed) > 0 {
			return m.Context, true
		}
		s.request.AtLeast = min(s.request.AtLeast, m.After)
	}
	return replication.RemovedContext{}, s.request.AtLeast == 0
}
