package front

import (
	"fmt"
	"net/http"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/access"
	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/proto/forward"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/route"
	"github.com/hushdex/hushdex/internal/web"
)

// maxOpen bounds a stream's lookups that have no answer. Our own askers keep to half of it.
const maxOpen = 2 * route.MaxOpen

// A readerStream serves protocol 3 on one connection.
type readerStream struct {
	output
	socket *web.Stream
	// identity is the one that was given when the stream opened.
	identity lookup.Identity
	readers  admission.Names
	// account is nil if the lookups are not counted.
	account *access.Account
	// Each request is parsed into inner if the asker is of the cluster, and otherwise into public.
	public lookup.Request
	inner  forward.Request
}

func (st *readerStream) carry(frame []byte, _, _ bool, _ lookup.Status) { st.socket.Send(frame) }

// turnsAway reports whether a connection may have no stream. A balancer does not move one, so one that only refuses would keep its reader for good.
// A node that is copying its first shards gets no lookups yet, and takes the streams of those who connect ahead.
func (s *Server) turnsAway(conn *web.Conn) bool {
	return !conn.Peer() && s.unfit.Load() && s.replica.Ready() != nil && !s.place().joining()
}

func (s *Server) stream(r *web.Request, account *access.Account) {
	conn := r.Conn
	if s.turnsAway(conn) {
		refusals[lookup.Unavailable].send(r.Response)
		return
	}
	s.place()
	st, header := &readerStream{identity: s.identity().Identity, readers: admission.Names{Crowd: r.Reader}, account: account}, http.Header{}
	st.output = output{server: s, conn: conn, protocol: lookup.Protocol3, carrier: st}
	st.identity.AddTo(header)
	limit := lookup.StreamOverhead + lookup.MaxRequestSize
	if conn.Peer() {
		limit += route.MaxBatch * forward.MaxQuerySize
	}
	st.socket = r.Upgrade(limit, header, st.receive)
	if st.socket != nil && !conn.Peer() {
		s.metrics.streams.Inc()
		conn.AfterHangUp(s.metrics.streams.Dec)
	}
}

// keepsStream reports whether a stream may have its next message. If not, the asker opens another, and so learns why.
func (s *Server) keepsStream(conn *web.Conn, opened lookup.Identity, account *access.Account) bool {
	if s.place(); s.identity().Identity != opened || s.turnsAway(conn) || account != nil && account.Ended() {
		return false
	}
	if account != nil && account.HasFloor() { // which it may have got since the stream opened
		conn.Guarantee(account)
	}
	return true
}

// receive is a web.Receiver.
func (st *readerStream) receive(message []byte, arrived time.Time) (open bool) {
	s, conn, public, inner := st.server, st.conn, &st.public, &st.inner
	if !s.keepsStream(conn, st.identity, st.account) {
		return false
	}
	firstID, request, err := lookup.CutStreamRequest(message)
	if err == nil && conn.Peer() {
		err = inner.Parse(request)
	} else if err == nil {
		err = public.Parse(request)
	}
	n := len(public.Queries) + len(inner.Queries)
	if err == nil && st.expect(n, conn.Peer() || public.HasPositions()) > maxOpen {
		err = fmt.Errorf("over %d lookups have no answer yet", maxOpen)
	}
	switch {
	case err != nil:
		st.socket.Reject(badLookup(err))
	case conn.Peer():
		st.submitInner(firstID, arrived)
	default:
		x := st.newExchange(firstID, n, admission.Name{}, arrived)
		x.setQueries(public)
		conn.Submit(x.prepare())
	}
	return err == nil
}

func (st *readerStream) newExchange(firstID, n int, name admission.Name, arrived time.Time) *exchange {
	x := st.server.newExchange(st.conn, st.readers.Of(name, arrived), arrived, n)
	x.out, x.firstID, x.choosesReplica, x.account = &st.output, firstID, true, st.account
	x.life.usual.Store(true)
	return x
}

func (st *readerStream) submitInner(firstID int, arrived time.Time) {
	inner := &st.inner
	for rest, done := inner.Queries, false; !done; done = len(rest) == 0 {
		run, first := sameKind(rest)
		x := st.newExchange(firstID, len(run), first.For, arrived)
		if copy(x.Queries, run); first.For.Assured {
			st.conn.ReadFirst()
		}
		x.Held, x.mapVersion, x.Deadline, x.Renewed = inner.Held, inner.MapVersion, arrived.Add(inner.TimeLeft), 0
		if x.Patient = first.ByAlias; len(run) == len(inner.Queries) {
			st.conn.Submit(x.prepare())
		} else { // in the queue they share a pass, and so a frame
			st.server.queue.Add(admission.CPU, x.prepare(), nil)
		}
		firstID, rest = firstID+len(run), rest[len(run):]
	}
}

// sameKind returns the first queries that are for one reader, and all by alias or all not. Only the former are never shed.
func sameKind(queries []forward.Query) (run []forward.Query, first forward.Query) {
	if len(queries) > 0 {
		first = queries[0]
	}
	if other := slices.IndexFunc(queries, func(q forward.Query) bool { return q.For != first.For || q.ByAlias != first.ByAlias }); other >= 0 {
		return queries[:other], first
	}
	return queries, first
}
