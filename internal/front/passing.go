package front

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/forward"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/route"
)

// A front that is not among a slot's preferred ones passes its lookups to those that are, and they
// add them to their own batches. A node therefore hears from a few fronts, however many there are.

// followFronts makes the table of other fronts from the catalog's list, unless it is from that list already.
// A span that this front serves itself has no targets. Only upkeep calls it.
func (f *forwarder) followFronts(fronts []index.Node) {
	if slices.Equal(fronts, f.listed) {
		return
	}
	known := targetsOf(f.fronts)
	spans, shards := frontSpans(fronts)
	table := &route.Table[forward.Query]{Shards: shards, Groups: make([][]*nodeTarget, len(spans))}
	for i, span := range spans {
		if !slices.ContainsFunc(span, func(n index.Node) bool { return n.Name == f.server.name }) {
			for _, n := range span {
				table.Groups[i] = append(table.Groups[i], known.get(f.fronts, n.Mesh))
			}
		}
	}
	if len(fronts) == 0 {
		table = nil
	}
	f.fronts.SetTable(table)
	f.listed = fronts
}

// passes reports whether a slot's lookups go to other fronts.
func (f *forwarder) passes(slot index.Slot) bool {
	table := f.fronts.Table()
	return table != nil && len(table.Replicas(slot)) > 0
}

// A passed is a lookup that has been passed to other fronts. If they cannot answer it, the nodes are asked.
type passed struct {
	route.Call[forward.Query]
	*forwarded
}

func (f *forwarder) pass(l *forwarded) {
	p := &passed{forwarded: l}
	p.Query, p.Slot, p.Deadline, p.QueueLimit, p.Caller = l.Query, l.Slot, l.Deadline, l.QueueLimit, p
	f.fronts.Start(&p.Call)
}

func (p *passed) answer(a lookup.Reply, records *pin) {
	p.exchange.server.metrics.passed.Inc()
	p.forwarded.answer(a, records)
}

// Fail implements route.Caller.
func (p *passed) Fail(err error) {
	if l := p.forwarded; errors.Is(err, route.ErrOverloaded) || time.Now().After(l.Deadline) {
		l.Fail(err)
	} else {
		l.exchange.server.forwarder.usual.Start(&l.Call)
	}
}

// A passedRequest is another front's request, whose lookups this one's router has.
type passedRequest struct {
	server *Server
	from   loop.Addr
	serial uint64
	held   lookup.Held

	mu      sync.Mutex
	waiting int
	// reply is nil while no answer waits to be sent. lingering sends it if the others are slow.
	reply     []byte
	lingering *time.Timer
}

type passedLookup struct {
	route.Call[forward.Query]
	request *passedRequest
	id      int
}

// takePassed sends the lookups of another front's request on to the nodes.
func (s *Server) takePassed(m loop.Message) error {
	request, err := forward.ParseRequest(m.Payload)
	if err != nil {
		return err
	}
	p := &passedRequest{server: s, from: m.From, serial: request.Serial, held: request.Held, waiting: len(request.Queries)}
	if p.waiting == 0 {
		s.network.Send(p.from, loop.Control, p.head())
	}
	placed, deadline := s.place() != nil, time.Now().Add(answerTimeout)
	lookups := make([]passedLookup, len(request.Queries))
	for id, q := range request.Queries {
		l := &lookups[id]
		l.request, l.id, l.Query, l.Slot, l.Deadline, l.Caller = p, id, q, q.Key.Slot(), deadline, l
		switch open := s.forwarder.open.Add(1); {
		case !placed || request.Large:
			l.Fail(route.ErrRefused)
		case open > maxForwarded && q.Sheddable():
			l.Fail(route.ErrOverloaded)
		default:
			s.forwarder.usual.Start(&l.Call)
		}
	}
	return nil
}

// answer passes the node's bucket on unread. That is right unless the other front's records are older than this one's baseline.
func (l *passedLookup) answer(a lookup.Reply, records *pin) {
	if a.Status == lookup.OK && records != nil && !records.serves(&l.request.held) {
		a = lookup.Reply{Status: lookup.Unavailable}
	}
	records.release()
	a.ID = l.id
	l.request.server.forwarder.open.Add(-1)
	l.request.add(a)
}

// Fail implements route.Caller.
func (l *passedLookup) Fail(err error) { l.answer(failedReply(err), nil) }

func (p *passedRequest) head() []byte { return forward.ReplyHead{Serial: p.serial}.Append(nil) }

func (p *passedRequest) add(a lookup.Reply) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.reply == nil {
		p.reply = slices.Grow(p.head(), min(p.waiting*len(a.Bucket)*3/2, fullFrame))
	}
	p.reply = a.Append(p.reply)
	p.waiting--
	switch {
	case p.waiting == 0 || len(p.reply) >= fullFrame:
		p.send()
	case p.lingering == nil:
		p.lingering = time.AfterFunc(linger, func() {
			p.mu.Lock()
			defer p.mu.Unlock()
			p.send()
		})
	}
}

// send needs mu.
func (p *passedRequest) send() {
	if p.lingering != nil {
		p.lingering.Stop()
	}
	if p.reply != nil {
		p.server.network.Send(p.from, loop.Control, p.reply)
	}
	p.reply, p.lingering = nil, nil
}
