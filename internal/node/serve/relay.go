package serve

import (
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// relay sends lookups that this replica cannot answer to the groups that own them.
func (s *Server) relay(x *exchange, ids []int) {
	m := s.shardMap()
	if x.origin == fromPeer {
		x.refuse(ids, lookup.Unavailable)
		return
	}
	errands := make([]errand, 0, len(ids))
	for _, id := range ids {
		l := &x.lookups[id]
		shards := m.Overlapping(l.Span())
		if len(shards) > 1 {
			s.spawn(func() { s.gather(x, id, shards) })
			continue
		}
		group := shards[0].Owner
		// Every group has every record. The reader has just reached this one.
		if l.kind == byAlias && m.GroupOf(s.name) != 0 {
			group = m.GroupOf(s.name)
		}
		replicas := m.Group(group).Nodes
		errands = append(errands, errand{x: x, id: id, replicas: replicas, preferred: lookup.Preferred(l.First.Slot(), len(replicas))})
	}
	s.metrics.forwarded.Add(float64(len(errands)))
	s.forwarder.forward(errands)
}

// gather answers a lookup that spans shards. Every part must succeed, because
// only the reader knows which part it needs.
func (s *Server) gather(x *exchange, id int, shards []index.Shard) {
	parts := make([]query, len(shards))
	for i, shard := range shards {
		parts[i] = x.lookups[id]
		parts[i].Range = parts[i].Clip(shard.Span)
	}
	whole := lookup.Answer{ID: id}
	for _, part := range s.ask(fromSelf, parts, x.arrived) {
		if part.Status != lookup.OK {
			x.refuse([]int{id}, part.Status)
			return
		}
		whole.Entries = append(whole.Entries, part.Entries...)
	}
	x.answer(whole)
}
