package front

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/proto/forward"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/route"
	"github.com/hushdex/hushdex/internal/web"
)

// maxOpen bounds a stream's lookups that have no answer. Our own askers keep to half of it.
const maxOpen = 2 * route.MaxOpen

type streamCarrier struct{ *web.Stream }

func (c streamCarrier) carry(frame []byte, _, _ bool, _ lookup.Status) { c.Send(frame) }

// stream serves protocol 3 until the connection ends.
func (s *Server) stream(r *web.Request) {
	conn, readers := r.Conn, admission.Names{Crowd: r.Reader}
	// A balancer does not move a stream, so one that only refuses would keep its reader for good.
	turnsAway := func() bool { return !conn.Peer() && s.unfit.Load() && s.replica.Ready() != nil }
	if turnsAway() {
		refusals[lookup.Unavailable].send(r.Response)
		return
	}
	s.place()
	cluster, header := s.identity().cluster, http.Header{}
	if cluster != "" {
		header.Set(lookup.ClusterHeader, cluster)
	}
	limit := lookup.StreamOverhead + lookup.MaxRequestSize
	if conn.Peer() {
		limit += route.MaxBatch * forward.MaxQuerySize
	}
	in := r.Upgrade(limit, header)
	if in == nil {
		return
	}
	if !conn.Peer() {
		s.metrics.streams.Inc()
		defer s.metrics.streams.Dec()
	}
	out := &output{server: s, conn: conn, protocol: lookup.Protocol3, carrier: streamCarrier{in}}
	var message bytes.Buffer
	var public lookup.Request
	var inner forward.Request
	for arrived, ok := in.Receive(&message); ok; arrived, ok = in.Receive(&message) {
		if s.place(); s.identity().cluster != cluster || turnsAway() {
			return // the asker opens another, and learns whose answers those are
		}
		firstID, request, err := lookup.CutStreamRequest(message.Bytes())
		if err == nil && conn.Peer() {
			err = inner.Parse(request)
		} else if err == nil {
			err = public.Parse(request)
		}
		n := len(public.Queries) + len(inner.Queries)
		if err == nil && out.expect(n, conn.Peer() || public.Protocol == lookup.Protocol4) > maxOpen {
			err = fmt.Errorf("over %d lookups have no answer yet", maxOpen)
		}
		if err != nil {
			in.Reject(badLookup(err))
			return
		}
		begin := func(firstID, n int, name admission.Name) *exchange {
			x := s.newExchange(conn, readers.Of(name, arrived), arrived, n)
			x.out, x.firstID, x.choosesReplica = out, firstID, true
			x.life.usual.Store(true)
			return x
		}
		if !conn.Peer() {
			x := begin(firstID, n, admission.Name{})
			x.setQueries(&public)
			s.queue.Submit(x.prepare())
			continue
		}
		for rest, done := inner.Queries, false; !done; done = len(rest) == 0 {
			run, first := sameKind(rest)
			x := begin(firstID, len(run), first.For)
			copy(x.Queries, run)
			x.Held, x.mapVersion, x.Deadline, x.Renewed = inner.Held, inner.MapVersion, arrived.Add(inner.TimeLeft), 0
			if x.Patient = first.ByAlias; len(run) == n {
				s.queue.Submit(x.prepare())
			} else { // in the queue they share a pass, and so a frame
				s.queue.Add(admission.CPU, x.prepare(), nil)
			}
			firstID, rest = firstID+len(run), rest[len(run):]
		}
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
