package front

import (
	"encoding/json"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// frontsPerSpan is how many fronts a layout offers for each slot.
const frontsPerSpan = 3

// keys estimates the index's distinct keys, from which readers size their prefixes. It is 0 while unknown.
func (s *Server) keys() uint64 {
	if own := s.replica.KeyEstimate(); own > 0 {
		return own
	}
	return s.forwarder.keys.Load()
}

func (s *Server) layout() response {
	p := s.place()
	if p == nil {
		return refusal(lookup.Unavailable)
	}
	layout := lookup.NewLayout(p.Map, s.keys())
	if s.replica.IsFront() {
		fronts := s.replica.Fronts()
		if len(fronts) == 0 {
			fronts = []index.Node{{URL: s.url}}
		}
		layout.Groups, layout.Shards = frontLayout(fronts)
	}
	body, _ := json.Marshal(layout) // it holds only numbers and strings
	return response{contentType: jsonType, body: body}
}

func frontLayout(fronts []index.Node) (groups [][]string, shards []lookup.Shard) {
	spans, shards := frontSpans(fronts)
	groups = make([][]string, len(spans))
	for i, span := range spans {
		for _, n := range span {
			groups[i] = append(groups[i], n.URL)
		}
	}
	return groups, shards
}

// frontSpans gives each front an equal span of slots, which it shares with the next two. Readers
// that keep to it send a node's lookups through few fronts, however many there are.
func frontSpans(fronts []index.Node) (spans [][]index.Node, shards []lookup.Shard) {
	for i := range fronts {
		var span []index.Node
		for j := range min(frontsPerSpan, len(fronts)) {
			span = append(span, fronts[(i+j)%len(fronts)])
		}
		spans = append(spans, span)
		shards = append(shards, lookup.Shard{Last: index.Slot((i+1)*index.Slots/len(fronts) - 1), Group: i})
	}
	return spans, shards
}
