// Package recall gets the records of recently removed contexts from other nodes. A node remembers only the removals that it has
// applied itself. So for a while after it has started, or has copied a slot, it asks those that had the slot before.
//
// That is needed only while removals leave no tombstones in the log: under rules 6, and while a group is short of room.
package recall

import (
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/index"
)

// A Tenure says since when, and until when, a running node has had each slot whole. It never changes.
type Tenure struct {
	whole index.Spans
	// gains and losses have the oldest first.
	gains, losses []handover
}

// A Moment is when the slots of a node changed.
type Moment struct {
	Position index.Position
	// Map is the shard map at that position.
	Map *index.Map
	// Until is when no removal from before is recent any more.
	Until time.Duration
}

type handover struct {
	Moment
	slots index.Spans
}

// With returns the tenure of a node that has exactly these slots whole, from some moment on.
func (t Tenure) With(whole index.Spans, from Moment, now time.Duration) Tenure {
	add := func(list []handover, slots index.Spans) []handover {
		for len(list) > 0 && now >= list[0].Until {
			list = list[1:]
		}
		if len(slots) == 0 {
			return list
		}
		return append(slices.Clip(list), handover{from, slots})
	}
	return Tenure{whole, add(t.gains, whole.Without(t.whole)), add(t.losses, t.whole.Without(whole))}
}

// Began returns when the node got a slot, or the zero Moment if no recent removal can be older than that.
func (t Tenure) Began(slot index.Span, now time.Duration) Moment { return last(t.gains, slot, now) }

// Through returns how far a node at some position has had a slot, or 0 if it has not had it lately.
func (t Tenure) Through(slot index.Span, stored index.Position, now time.Duration) index.Position {
	if t.whole.Covers(slot) {
		return stored
	}
	return last(t.losses, slot, now).Position
}

func last(list []handover, slot index.Span, now time.Duration) Moment {
	for _, h := range slices.Backward(list) {
		if now < h.Until && h.slots.Covers(slot) {
			return h.Moment
		}
	}
	return Moment{}
}

// Peers returns the addresses of the other nodes that owned a slot at the moment, or own it under the newest map.
func (m Moment) Peers(slot index.Span, newest *index.Map, self string) (addrs []string) {
	if m.Map == nil {
		return nil
	}
	seen := map[string]bool{self: true}
	former, present := m.Map.Overlapping(slot)[0].Owner, newest.Overlapping(slot)[0].Owner
	for _, group := range [...]index.Group{newest.Group(present), newest.Group(former), m.Map.Group(former)} { // the newest addresses first
		nodes := slices.Clone(group.Nodes)
		for _, leaver := range group.Leavers {
			nodes = append(nodes, leaver.Node)
		}
		for _, n := range nodes {
			if !seen[n.Name] {
				seen[n.Name], addrs = true, append(addrs, n.Mesh)
			}
		}
	}
	return addrs
}
