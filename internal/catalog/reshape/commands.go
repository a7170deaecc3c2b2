package reshape

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/catalog/placement"
	"github.com/hushdex/hushdex/internal/index"
)

// ErrNoGroups means that a command needs a shard map, and there is none yet.
var ErrNoGroups = errors.New("there are no groups yet")

// plan is Plan without the check for room.
func (p *Planner) plan(c operator.Command, proposed index.Position) (next *index.Map, why string, err error) {
	if err := p.checkAllHeard(); err != nil && c.Verb.MovesData() && c.Verb != operator.CancelMoves {
		return nil, "", err
	}
	zoning := placement.Zoning(c.ShareZones)
	switch {
	case p.log.Shards == nil && c.Verb == operator.AddGroups:
		next, err = p.planFirst(c.Count, zoning)
		return next, "forming the first groups", err
	case p.log.Shards == nil:
		return nil, "", ErrNoGroups
	case c.Verb.Setting() == operator.AddReader:
		return p.planReaders(c)
	case c.Verb == operator.RotateKey:
		var salt [16]byte
		p.log.FillRandom(salt[:])
		keys, err := p.log.Shards.OHTTP.Stage(salt, string(p.cfg.Credentials))
		return placement.WithKeys(p.log.Shards, keys), "adding an Oblivious HTTP key", err
	case c.Verb == operator.SizePin:
		keys, err := p.log.Shards.OHTTP.Size(c.PinBits)
		return placement.WithKeys(p.log.Shards, keys), "sizing the pin", err
	case c.Verb == operator.RetireKeys:
		keys, err := p.log.Shards.OHTTP.Retire()
		return placement.WithKeys(p.log.Shards, keys), "retiring the older Oblivious HTTP keys", err
	case c.Verb == operator.AddGroups:
		next, err = placement.Grow(p.log.Shards, p.successors(), c.Count, zoning, p.capacities())
		if unfit := len(p.nodes.Spares()) - len(p.successors()); err != nil && unfit > 0 {
			err = fmt.Errorf("%w; %d spares do not count, since they cannot write to their disks or are stopping", err, unfit)
		}
		return next, fmt.Sprintf("growing to %d groups", len(p.log.Shards.Groups)+c.Count), err
	case c.Verb == operator.CancelMoves:
		return p.planFullCancel(p.log.MapFor(proposed))
	case c.Verb == operator.MendZones:
		return p.planMend()
	case c.Verb == operator.Balance:
		next, err = placement.Balance(p.log.Shards, p.capacities())
		return next, "giving every group its share", err
	case c.Verb == operator.DrainGroup:
		next, err = p.planDrain(c.Group)
		return next, fmt.Sprintf("draining group %d", c.Group), err
	case c.Verb == operator.DrainGroups:
		next, err = p.planDrain(c.Groups...)
		return next, "draining groups " + strings.Trim(fmt.Sprint(c.Groups), "[]"), err
	case p.log.Shards.GroupOf(c.Name) != 0:
		return p.planReplacement(p.log.Shards.Group(p.log.Shards.GroupOf(c.Name)), c.Name, p.successors(), zoning)
	default:
		return nil, "", fmt.Errorf("no group has a node named %q", c.Name)
	}
}

func (p *Planner) planDrain(ids ...index.GroupID) (next *index.Map, err error) {
	if next, err = placement.Drain(p.log.Shards, p.capacities(), ids...); next != nil {
		err = p.checkEndedMoves(next)
	}
	return next, err
}

// planFullCancel is planCancel, and also ends the replacements that have taken effect and are still being copied: each replaced
// node that has kept its shards gets its place back. It fails if there are such replacements, and it can do nothing at all.
func (p *Planner) planFullCancel(published *index.Map) (*index.Map, string, error) {
	next, why, err := p.planCancel(published)
	if err != nil {
		return nil, "", err
	}
	base, returning := cmp.Or(next, p.log.Shards), map[string]index.Node{}
	var done, left []string
	if next != nil {
		done = append(done, why)
	}
	for _, g := range base.Groups {
		for _, leaver := range g.Leavers {
			successor := g.Nodes[leaver.Place].Name
			switch s := p.nodes.Latest(leaver.Name); {
			case p.relieved(g, leaver):
			case (p.nodes.Working(s) || p.nodes.Up(s) && s.NoRoom) && p.nodes.Holds(s, p.log.Shards, p.log.SlotsOf(g.ID)):
				returning[successor], done = s.Node, append(done, describeReplacement(leaver.Name, successor, g.ID))
			default:
				left = append(left, fmt.Sprintf("%s cannot have its place back, since it is down or incomplete: start it, or run `hushdex group replace %s`",
					leaver.Name, successor))
			}
		}
	}
	if len(returning) > 0 {
		next = placement.Replace(base, returning)
		next.Version = p.log.Shards.Version + 1
	}
	switch {
	case next != nil:
		return next, strings.Join(append(done, left...), "; "), nil
	case len(left) > 0:
		return nil, "", errors.New(left[0])
	}
	return nil, why, nil
}

// planCancel ends the moves, and takes back the hand-overs and replacements that are not in the published map, which may be nil.
func (p *Planner) planCancel(published *index.Map) (next *index.Map, why string, err error) {
	next = placement.Cancel(p.log.Shards, func(s index.Shard) bool {
		if published == nil || published.Overlapping(s.Span)[0].Owner == s.Owner {
			return false
		}
		if !p.majorityHas(s.FormerOwner, s.Span) {
			err = fmt.Errorf("shards would go back to group %d, and too few of its nodes are up and complete: start them first", s.FormerOwner)
		}
		return true
	})
	if next != nil && err == nil {
		err = p.checkEndedMoves(next)
	}
	if published != nil && err == nil {
		if back := placement.UndoReplacements(cmp.Or(next, p.log.Shards), published); back != nil {
			back.Version = p.log.Shards.Version + 1
			return back, "cancelled every move, and gave the replaced nodes their places back", nil
		}
	}
	if next == nil {
		return nil, "no shard is moving", nil
	}
	return next, "cancelled the move; shards that readers already get from their new group stay there", err
}

// checkEndedMoves refuses a map that ends a move whose target has slots of which their owner has no sound copy.
// The target's nodes would keep them, but as spares, which an operator may well take away.
func (p *Planner) checkEndedMoves(next *index.Map) error {
	for _, shard := range p.log.Shards.Shards {
		slots := index.Spans{shard.Span}
		if next.Overlapping(shard.Span)[0].MoveTarget == shard.MoveTarget || len(p.nodes.Copies(p.log.Shards.Group(shard.Owner), slots)) > 0 {
			continue
		}
		for _, node := range p.log.Shards.Group(shard.MoveTarget).Nodes {
			if s := p.nodes.Latest(node.Name); p.nodes.Up(s) && len(s.Whole.Within(slots)) > 0 {
				return fmt.Errorf("group %d has no complete node that works, so node %s may have the only copy of what it has copied from there: "+
					"start that group's nodes first, with empty folders if their disks are lost", shard.Owner, node.Name)
			}
		}
	}
	return nil
}

// majorityHas reports whether most nodes of a group are sound copies of a span.
func (p *Planner) majorityHas(id index.GroupID, span index.Span) bool {
	g := p.log.Shards.Group(id)
	return len(p.nodes.Copies(g, index.Spans{span})) >= g.Majority()
}

// planReplacement gives a node's place to a spare, or to a node that is leaving g and still has its shards.
// A complete node may leave only if the other two are complete, and any other only if one is.
func (p *Planner) planReplacement(g index.Group, name string, spares []index.Node, zoning placement.Zoning) (*index.Map, string, error) {
	slots := p.log.SlotsOf(g.ID)
	copies, needed := p.lastingCopies(g), 1
	if slices.Contains(copies, name) {
		needed = len(g.Nodes)
	}
	if len(copies) < needed && len(slots) > 0 {
		return nil, "", fmt.Errorf("too few other nodes of group %d are up and complete, with disks that work; `hushdex status` says what to do", g.ID)
	}
	var keepers []index.Node
	for _, leaver := range g.Leavers {
		if s := p.nodes.Latest(leaver.Name); p.nodes.Working(s) && p.nodes.Holds(s, p.log.Shards, slots) {
			keepers = append(keepers, s.Node)
		}
	}
	roomy, leftOut := p.byRoom(g, spares)
	spare, err := placement.Substitute(g, name, roomy, zoning)
	if err != nil && leftOut != nil {
		if _, without := placement.Substitute(g, name, spares, zoning); without == nil {
			err = fmt.Errorf("no spare in a zone that group %d lacks has room for its data: %w", g.ID, leftOut)
		}
	}
	if err != nil && len(keepers) > 0 {
		spare, err = placement.Substitute(g, name, keepers, zoning)
	}
	if err != nil {
		return nil, "", err
	}
	return placement.Replace(p.log.Shards, map[string]index.Node{name: spare}), describeReplacement(spare.Name, name, g.ID), nil
}

// planMend takes one step toward three zones in every group. A node that changes its group copies that
// group's shards as a spare would, so the step waits until the last has been published and every node has said what it holds by it.
func (p *Planner) planMend() (*index.Map, string, error) {
	next, err := placement.Mend(p.log.Shards, p.successors(), func(g index.Group) bool {
		return p.log.MapAt <= p.log.Published && len(p.lastingCopies(g)) == len(g.Nodes)
	}, p.capacities())
	if next == nil {
		return nil, "no group has two nodes in one zone, or on one host while another is free", err
	}
	var changes []string
	for i, g := range next.Groups {
		for place, node := range g.Nodes {
			if old := p.log.Shards.Groups[i].Nodes[place]; old != node {
				changes = append(changes, describeReplacement(node.Name, old.Name, g.ID))
			}
		}
	}
	return next, strings.Join(changes, "; "), nil
}

func describeReplacement(node, leaving string, group index.GroupID) string {
	return fmt.Sprintf("%s takes the place of %s in group %d", node, leaving, group)
}
