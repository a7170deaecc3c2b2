package reshape

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/catalog/placement"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// This file works out what a change of the map asks of the nodes' disks.

// capacities returns those that the nodes of the map, and the spares, have reported.
func (p *Planner) capacities() placement.Capacities {
	all, capacities := p.nodes.Spares(), placement.Capacities{}
	for _, g := range p.log.Groups() {
		all = append(all, g.Nodes...)
	}
	for _, node := range all {
		if s := p.nodes.Latest(node.Name); s != nil {
			capacities[node.Name] = s.Space.Capacity
		}
	}
	return capacities
}

// checkAllHeard keeps a new leader from sizing a group by the first of its nodes to report.
func (p *Planner) checkAllHeard() error {
	capacities := p.capacities()
	for _, g := range p.log.Groups() {
		unheard := slices.ContainsFunc(g.Nodes, func(n index.Node) bool { return p.nodes.Latest(n.Name) == nil })
		if capacity, _ := capacities.Of(g); unheard && capacity > 0 && p.log.Age() < session.SilentAfter {
			return fmt.Errorf("some nodes of group %d have yet to report to this leader", g.ID)
		}
	}
	return nil
}

// entryBytes returns about what one copy of a group's slots takes. That of a sound copy with the least garbage is nearest to a new copy's.
func (p *Planner) entryBytes(g index.Group) (bytes uint64) {
	var sizes []uint64
	for _, name := range p.nodes.Copies(g, p.log.SlotsOf(g.ID)) {
		sizes = append(sizes, entryBytesOf(p.nodes.Latest(name)))
	}
	if len(sizes) > 0 {
		return slices.Min(sizes)
	}
	for _, node := range g.Nodes {
		if s := p.nodes.Latest(node.Name); s != nil {
			bytes = max(bytes, entryBytesOf(s))
		}
	}
	return bytes
}

func entryBytesOf(s *session.Session) uint64 { return s.DiskBytes - min(s.DiskBytes, s.Space.Records) }

// A sizer estimates the bytes of some slots from what their present owners store.
type sizer struct {
	*Planner
	perSlot map[index.GroupID]float64
	// records is what the median node has besides its slots. A spare has those too, once it has caught up.
	records uint64
}

func (p *Planner) newSizer() sizer {
	var records []uint64
	for _, s := range p.nodes.All() {
		if s.Space.Records > 0 && p.log.InMap(s.Node.Name) {
			records = append(records, s.Space.Records)
		}
	}
	slices.Sort(records)
	return sizer{p, map[index.GroupID]float64{}, append(records, 0)[len(records)/2]}
}

func (s sizer) bytesOf(slots index.Spans) uint64 {
	if s.log.Shards == nil {
		return 0
	}
	var sum float64
	for _, span := range slots {
		for _, shard := range s.log.Shards.Overlapping(span) {
			if _, known := s.perSlot[shard.Owner]; !known {
				owned, _ := s.log.Shards.Duties(shard.Owner)
				s.perSlot[shard.Owner] = float64(s.entryBytes(s.log.Shards.Group(shard.Owner))) / float64(owned.Len())
			}
			sum += s.perSlot[shard.Owner] * float64(index.Spans{span}.Within(index.Spans{shard.Span}).Len())
		}
	}
	return uint64(sum)
}

// toCopy returns the bytes that a node lacks of some slots and, if it is a spare, of the records.
// One that gets more slots while it is still copying its present ones needs room for the rest of those too.
func (s sizer) toCopy(name string, slots index.Spans) uint64 {
	if s.log.Shards == nil {
		return 0
	}
	_, held := s.log.Shards.DutiesOf(name)
	bytes := s.bytesOf(slots.Without(held))
	switch report := s.nodes.Latest(name); {
	case report == nil:
	case len(held) == 0:
		bytes += s.records - min(s.records, report.Space.Records)
	case bytes > 0 && !s.nodes.Holds(report, s.log.Shards, held):
		due := s.bytesOf(held.Within(slots))
		bytes += due - min(due, entryBytesOf(report))
	}
	return bytes
}

// checkRoom fails for a node that lacks room for so many bytes, by its last report. One that is down may be back in a moment.
func (p *Planner) checkRoom(name string, bytes uint64) error {
	if s := p.nodes.Latest(name); s != nil && s.Space.Capacity > 0 && bytes > s.Space.Room {
		return fmt.Errorf("node %s would get about %s, and has room for %s", name, control.FormatBytes(bytes), control.FormatBytes(s.Space.Room))
	}
	return nil
}

// byRoom returns the spares that have room for a group's data, the best first: the smallest that does not
// lower the group's capacity, so that large ones are kept for large groups, and failing that the largest.
// The error tells of one that was left out.
func (p *Planner) byRoom(g index.Group, spares []index.Node) (roomy []index.Node, leftOut error) {
	if len(spares) == 0 {
		return nil, nil
	}
	_, wanted := p.log.Shards.Duties(g.ID)
	sizes, capacities := p.newSizer(), p.capacities()
	for _, spare := range spares {
		if err := p.checkRoom(spare.Name, sizes.toCopy(spare.Name, wanted)); err != nil {
			leftOut = err
		} else {
			roomy = append(roomy, spare)
		}
	}
	own, _ := capacities.Of(g)
	slices.SortStableFunc(roomy, func(a, b index.Node) int {
		x, y := capacities[a.Name], capacities[b.Name]
		if own > 0 && min(x, y) >= own-own/100 { // Disks of one model differ a little.
			return cmp.Compare(x, y)
		}
		return cmp.Compare(y, x)
	})
	return roomy, leftOut
}

// forecast describes the groups once the moves of next have ended.
func (p *Planner) forecast(next *index.Map) (preview control.Preview) {
	final := map[index.GroupID]index.Spans{}
	for _, s := range next.Shards {
		id := cmp.Or(s.MoveTarget, s.Owner)
		final[id] = append(final[id], s.Span)
	}
	sizes, capacities := p.newSizer(), p.capacities()
	for _, g := range next.Groups {
		_, wanted := next.Duties(g.ID)
		slots := final[g.ID].With()
		row := control.GroupPreview{ID: g.ID, Slots: slots.Len(), StoredBytes: sizes.records + sizes.bytesOf(slots)}
		if p.log.Shards != nil {
			owned, _ := p.log.Shards.Duties(g.ID)
			row.SlotsNow = owned.Len()
		}
		row.CapacityBytes, _ = capacities.Of(g)
		for _, node := range g.Nodes {
			bytes := sizes.toCopy(node.Name, wanted)
			row.Nodes, row.CopyBytes = append(row.Nodes, node.Name), row.CopyBytes+bytes
			if err := p.checkRoom(node.Name, bytes); err != nil && preview.Refusal == "" {
				preview.Refusal = fmt.Sprintf("the data would not fit in group %d: %v; add larger nodes or more groups, free some space, "+
					"or give a node whose disk holds other files a lower --capacity-mib", g.ID, err)
			}
		}
		preview.Groups, preview.CopyBytes = append(preview.Groups, row), preview.CopyBytes+row.CopyBytes
	}
	return preview
}

// Plan returns the map that fulfils a command, or none if it is already fulfilled. It refuses one whose data would not fit.
// proposed is the newest position whose publication is in the log, which a cancel cannot take back.
func (p *Planner) Plan(c operator.Command, proposed index.Position) (next *index.Map, why string, err error) {
	next, why, err = p.plan(c, proposed)
	if err == nil && next != nil && c.Verb != operator.CancelMoves {
		if refusal := p.forecast(next).Refusal; refusal != "" {
			return nil, "", errors.New(refusal)
		}
	}
	return next, why, err
}

// Preview says what Plan would do.
func (p *Planner) Preview(c operator.Command, proposed index.Position) (control.Preview, error) {
	if !c.Verb.MovesData() {
		return control.Preview{}, errors.New("only the commands of `hushdex group` can be shown first")
	}
	next, why, err := p.plan(c, proposed)
	if err != nil {
		return control.Preview{}, err
	}
	preview := p.forecast(cmp.Or(next, p.log.Shards))
	if preview.Effect = why; c.Verb == operator.CancelMoves {
		preview.Refusal = ""
	}
	return preview, nil
}
