package front

import (
	"os"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/forward"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/route"
)

// viaPreferred makes a front pass a lone lookup to the front that its slot prefers, which puts it
// into its own batches. It is here to be timed, and does not yet turn away from a front that is lost.
var viaPreferred = os.Getenv("HUSHDEX_VIA_PREFERRED_FRONT") != ""

// followFronts gives each run of 64 slots its preferred front, or no target if that is this one.
func (f *forwarder) followFronts(fronts []index.Node) {
	if len(fronts) == 0 || len(f.fronts) > 0 && &f.fronts[0] == &fronts[0] {
		return
	}
	f.fronts = fronts
	table := &route.Table[forward.Query]{Groups: make([][]*nodeTarget, len(fronts))}
	for i, front := range fronts {
		if front.Name != f.server.name {
			table.Groups[i] = []*nodeTarget{f.via.NewTarget(front.Mesh)}
		}
	}
	for last := 63; last < index.Slots; last += 64 {
		span, place := last*len(fronts)/index.Slots, lookup.Preferred(index.Slot(last), min(frontsPerSpan, len(fronts)))
		table.Shards = append(table.Shards, lookup.Shard{Last: index.Slot(last), Group: (span + place) % len(fronts)})
	}
	f.via.SetTable(table)
}

func (f *forwarder) prefersAnother(slot index.Slot) bool {
	table := f.via.Table()
	return table != nil && len(table.Groups[table.Shards[slot/64].Group]) > 0
}

// answerFront answers another front's request through this one's routers.
func (s *Server) answerFront(m loop.Message, arrived time.Time) {
	request, err := forward.ParseRequest(m.Payload)
	if err != nil {
		s.log.Warn("dropped a forwarded request", "error", err)
		return
	}
	conn := new(connection)
	conn.answerSize.Store(1 << 10)
	x := s.newExchange(asker{conn: conn, arrived: arrived, limit: time.Second}, len(request.Queries), request.Held, nil)
	defer x.close()
	x.inner, x.frames.protocol = true, lookup.Protocol2
	copy(x.batch.Queries, request.Queries)
	for more := true; more; more = !x.done() {
		var replies lookup.Replies
		frame := x.next(nil)
		replies.Reset(frame)
		payload := forward.ReplyHead{Serial: request.Serial}.Append(make([]byte, 0, len(frame)))
		for r, ok := replies.Next(); ok; r, ok = replies.Next() {
			payload = r.Append(payload)
		}
		s.network.Send(m.From, loop.Control, payload)
	}
}
