package catalog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/placement"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
)

const reshapePeriod = 300 * time.Millisecond

// reshape proposes the change that the shard map needs without being told, if any.
func (l *leader) reshape() {
	if !l.leading() || l.remapAt > l.committed || l.env.Now() < l.reshapeAt {
		return
	}
	l.reshapeAt = l.env.Now() + reshapePeriod
	l.noteOutages()
	if l.shards == nil {
		if capacity := placement.Capacity(l.spares()); capacity >= l.cfg.Nodes/placement.GroupSize {
			if first, err := l.planFirst(capacity, placement.ZonesApart); err == nil {
				l.remap(first, "formed the first groups")
			}
		}
	} else if moved := l.movedNodes(); len(moved) > 0 {
		l.remap(placement.Seat(l.shards, moved), "nodes have new addresses")
	} else if next := l.released(); next != nil {
		l.remap(next, "former owners may delete the shards that have passed")
	} else if next := placement.Relieve(l.shards, l.relieved); next != nil && l.state.MapAt <= l.state.Published {
		l.remap(next, "replaced nodes may delete their shards")
	} else if next := placement.HandOver(l.shards, l.readyToOwn); next != nil {
		l.remap(next, "shards passed to their move targets")
	} else if l.shards.OHTTP.Staged && l.state.MapAt <= l.state.Published {
		l.remap(placement.WithKeys(l.shards, l.shards.OHTTP.Offer()), "the nodes have the new Oblivious HTTP key")
	} else {
		l.replaceSilent()
	}
}

// planFirst returns the first map, once as many nodes are up as the cluster waits for.
func (l *leader) planFirst(count int, zoning placement.Zoning) (*index.Map, error) {
	spares := l.spares()
	if len(spares) < l.cfg.Nodes {
		return nil, errors.New(l.awaitedNodes())
	}
	first, err := placement.First(l.state.Sealing.Format, spares, count, zoning)
	if err != nil {
		return nil, err
	}
	if first.OHTTP = l.restoredKeys; len(first.OHTTP.Keys) == 0 {
		first.OHTTP.Keys = []index.OHTTPKey{{ID: 1}}
		l.fillRandom(first.OHTTP.Keys[0].Salt[:])
	}
	return first, nil
}

// awaitedNodes says why there are no groups yet.
func (l *leader) awaitedNodes() string {
	spares, wanted := l.spares(), l.cfg.Nodes/placement.GroupSize
	if capacity := placement.Capacity(spares); len(spares) >= l.cfg.Nodes && capacity < wanted {
		return fmt.Sprintf("a group needs three zones, so the nodes (%s) make %d of the first %d groups: start nodes in other zones, "+
			"or form the groups with `hushdex group add --count N`, which may take --share-zones", placement.DescribeZones(spares), capacity, wanted)
	}
	return fmt.Sprintf("waiting for the first %d nodes; %d have shown up: start the rest, or restart the members with a lower --nodes", l.cfg.Nodes, len(spares))
}

func (l *leader) remap(next *index.Map, why string) bool {
	at, ok := l.propose(remap{l.epoch, next}.encode())
	if ok {
		l.remapAt = at
		l.cfg.Log.Info("changing the shard map", "version", next.Version, "why", why)
	}
	return ok
}

// spares returns the nodes that are up, in no group, and leaving none.
func (l *leader) spares() []index.Node {
	var spares []index.Node
	grouped := l.groupsByNode()
	for _, s := range l.sessions {
		if l.up(s) && l.latest[s.Node.Name] == s && grouped[s.Node.Name] == 0 {
			spares = append(spares, s.Node)
		}
	}
	return spares
}

func (l *leader) groups() []index.Group {
	if l.shards == nil {
		return nil
	}
	return l.shards.Groups
}

func (l *leader) groupsByNode() map[string]index.GroupID {
	grouped := map[string]index.GroupID{}
	for _, g := range l.groups() {
		for _, node := range g.Nodes {
			grouped[node.Name] = g.ID
		}
		for _, leaver := range g.Leavers {
			grouped[leaver.Name] = g.ID
		}
	}
	return grouped
}

// movedNodes returns the nodes whose addresses or zone differ from the map's.
// Two processes that claim one name move nothing, for as long as the known one reports.
func (l *leader) movedNodes() map[string]index.Node {
	reporting := map[index.Node]bool{}
	for _, s := range l.sessions {
		reporting[s.Node] = reporting[s.Node] || l.up(s)
	}
	moved := map[string]index.Node{}
	for _, g := range l.groups() {
		for _, node := range g.Nodes {
			if s := l.latest[node.Name]; l.up(s) && !reporting[node] {
				moved[node.Name] = s.Node
			}
		}
	}
	return moved
}

// readyToOwn reports whether every node of g that is up, and a majority, has copied and serves all that is moving to g.
func (l *leader) readyToOwn(g index.Group) bool {
	_, wanted := l.shards.Duties(g.ID)
	ready := 0
	for _, node := range g.Nodes {
		s := l.latest[node.Name]
		if !l.up(s) {
			continue
		}
		if !l.holds(s, l.shards, wanted) || !l.leased(s) {
			return false
		}
		ready++
	}
	return ready >= g.Majority()
}

// takingOver returns the groups whose first shards have passed to them in a map that is not published.
func (l *leader) takingOver() (groups []index.GroupID) {
	if published := l.mapAt(l.state.Published); published != nil && published != l.shards {
		for _, g := range l.shards.Groups {
			if l.shards.Owns(g.ID) && !published.Owns(g.ID) {
				groups = append(groups, g.ID)
			}
		}
	}
	return groups
}

// released returns the map that ends the hand-overs, once they are published.
func (l *leader) released() *index.Map {
	if l.state.MapAt > l.state.Published {
		return nil
	}
	return placement.Release(l.shards)
}

// planCancel ends the moves, and takes back the hand-overs and seatings that are not published.
func (l *leader) planCancel() (next *index.Map, why string, err error) {
	published := l.mapAt(l.proposed)
	next = placement.Cancel(l.shards, func(s index.Shard) bool {
		if published == nil || published.Overlapping(s.Span)[0].Owner == s.Owner {
			return false
		}
		if former := l.shards.Group(s.FormerOwner); len(l.copies(former, index.Spans{s.Span})) < former.Majority() {
			err = fmt.Errorf("shards would go back to group %d, and too few of its nodes are up and complete: start them first", former.ID)
		}
		return true
	})
	if published != nil && err == nil {
		if back := placement.Unseat(cmp.Or(next, l.shards), published); back != nil {
			back.Version = l.shards.Version + 1
			return back, "cancelled every move, and gave the replaced nodes their places back", nil
		}
	}
	if next == nil {
		return nil, "no shard is moving", nil
	}
	return next, "cancelled the move; shards that readers already get from their new group stay there", err
}

// silence returns how long this leader has not heard from a node.
func (l *leader) silence(name string) time.Duration {
	if s := l.latest[name]; s != nil {
		return l.env.Now() - s.heardAt
	}
	return l.env.Now() - l.since
}

// noteOutages finds the groups that have no whole copy up. As such an outage ends, sound nodes are only a moment behind the first.
func (l *leader) noteOutages() {
	for _, g := range l.groups() {
		whole := func(n index.Node) bool { return l.up(l.latest[n.Name]) && l.complete(l.latest[n.Name], l.shards) }
		if !slices.ContainsFunc(g.Nodes, whole) && l.shards.Owns(g.ID) {
			l.outageAt[g.ID] = l.env.Now()
		}
	}
}

// replaceSilent counts a node's silence only since its group's last outage.
func (l *leader) replaceSilent() {
	spares := l.spares()
	for _, g := range l.groups() {
		for _, node := range g.Nodes {
			if min(l.silence(node.Name), l.env.Now()-l.outageAt[g.ID]) < l.cfg.ReplaceAfter || l.disputed() {
				continue
			}
			if next, why, err := l.planReplacement(g, node.Name, spares, placement.ZonesApart); err == nil {
				l.remap(next, why)
				return
			}
		}
	}
}

// planReplacement gives a node's place to a spare, or to a node that is leaving g and still has its shards.
// A complete node may leave only if the other two are complete, and any other only if one is.
func (l *leader) planReplacement(g index.Group, name string, spares []index.Node, zoning placement.Zoning) (*index.Map, string, error) {
	slots := l.entrusted(g.ID)
	copies, needed := l.copies(g, slots), 1
	if slices.Contains(copies, name) {
		needed = len(g.Nodes)
	}
	if len(copies) < needed && len(slots) > 0 {
		return nil, "", fmt.Errorf("too few other nodes of group %d are up and complete; `hushdex status` says what to do", g.ID)
	}
	var keepers []index.Node
	for _, leaver := range g.Leavers {
		if s := l.latest[leaver.Name]; l.up(s) && l.holds(s, l.shards, slots) {
			keepers = append(keepers, s.Node)
		}
	}
	spare, err := placement.Substitute(g, name, spares, zoning)
	if err != nil && len(keepers) > 0 {
		spare, err = placement.Substitute(g, name, keepers, zoning)
	}
	if err != nil {
		return nil, "", err
	}
	return placement.Seat(l.shards, map[string]index.Node{name: spare}), describeSeating(spare.Name, name, g.ID), nil
}

// planMend takes one step toward three zones in every group. A node that changes its group copies that
// group's shards as a spare would, so the step waits until the last has been published and every node has said what it holds by it.
func (l *leader) planMend() (*index.Map, string, error) {
	next, err := placement.Mend(l.shards, l.spares(), func(g index.Group) bool {
		return l.state.MapAt <= l.state.Published && len(l.copies(g, l.entrusted(g.ID))) == len(g.Nodes)
	})
	if next == nil {
		return nil, "no group has two nodes in one zone", err
	}
	var changes []string
	for i, g := range next.Groups {
		for place, node := range g.Nodes {
			if old := l.shards.Groups[i].Nodes[place]; old != node {
				changes = append(changes, describeSeating(node.Name, old.Name, g.ID))
			}
		}
	}
	return next, strings.Join(changes, "; "), nil
}

func describeSeating(node, leaving string, group index.GroupID) string {
	return fmt.Sprintf("%s takes the place of %s in group %d", node, leaving, group)
}

func (l *leader) onOrder(from caller, order control.Order) {
	if order.RemoveMember != "" || order.AddMember != "" {
		l.changeMembers(from, order)
		return
	}
	if order.Open {
		l.onOpen(from, order.AcceptRollback)
		return
	}
	if order.NoteOrder != "" {
		l.noteOrder(from, order.NoteOrder)
		return
	}
	if order.ForgetWorker != "" {
		l.forgetWorker(from, order.ForgetWorker)
		return
	}
	if order.ForgetFront != "" {
		l.forgetFront(from, order.ForgetFront)
		return
	}
	if l.remapAt > l.committed { // the order is planned from the map that is on its way
		l.onceApplied(from, l.remapAt, func() { l.onOrder(from, order) })
		return
	}
	switch next, why, err := l.plan(order); {
	case err != nil:
		l.refuse(from, err.Error())
	case next == nil:
		l.confirm(func() { l.replyJSON(from, why) })
	case l.remap(next, why):
		if order.CancelMoves {
			l.cancelledAt = l.remapAt
		}
		l.replyWhenApplied(from, l.remapAt, why)
	default:
		l.refuse(from, "the catalog cannot take a record just now; try again")
	}
}

// replyWhenApplied tells an operator the effect of the record just proposed, if this member still leads once it is applied.
func (l *leader) replyWhenApplied(from caller, at index.Position, effect string) {
	l.onceApplied(from, at, func() { l.replyJSON(from, effect) })
}

// onceApplied runs then when a proposed record is applied, or tells the caller that this member no longer leads.
func (l *leader) onceApplied(from caller, at index.Position, then func()) {
	i := sort.Search(len(l.afterApply), func(i int) bool { return l.afterApply[i].until > at })
	l.afterApply = slices.Insert(l.afterApply, i, deferred{at, func() {
		if l.current() {
			then()
		} else {
			l.reply(from, control.Unavailable, nil)
		}
	}})
}

// plan returns no map if the order is already fulfilled.
func (l *leader) plan(order control.Order) (next *index.Map, why string, err error) {
	zoning := placement.Zoning(order.ShareZones)
	switch {
	case l.shards == nil && order.AddGroups != 0:
		next, err = l.planFirst(order.AddGroups, zoning)
		return next, "forming the first groups", err
	case l.shards == nil:
		return nil, "", errors.New(l.stalled())
	case order.RotateKey:
		var salt [16]byte
		l.fillRandom(salt[:])
		keys, err := l.shards.OHTTP.Stage(salt)
		return placement.WithKeys(l.shards, keys), "adding an Oblivious HTTP key", err
	case order.PinBits != nil:
		keys, err := l.shards.OHTTP.Size(*order.PinBits)
		return placement.WithKeys(l.shards, keys), "sizing the pin", err
	case order.RetireKeys:
		keys, err := l.shards.OHTTP.Retire()
		return placement.WithKeys(l.shards, keys), "retiring the older Oblivious HTTP keys", err
	case order.AddGroups != 0:
		next, err = placement.Grow(l.shards, l.spares(), order.AddGroups, zoning)
		return next, fmt.Sprintf("growing to %d groups", len(l.shards.Groups)+order.AddGroups), err
	case order.CancelMoves:
		return l.planCancel()
	case order.MendZones:
		return l.planMend()
	case order.Balance:
		next, err = placement.Balance(l.shards)
		return next, "giving every group an equal share", err
	case order.DrainGroup != 0:
		next, err = placement.Drain(l.shards, order.DrainGroup)
		return next, fmt.Sprintf("draining group %d", order.DrainGroup), err
	case l.shards.GroupOf(order.ReplaceNode) != 0:
		return l.planReplacement(l.shards.Group(l.shards.GroupOf(order.ReplaceNode)), order.ReplaceNode, l.spares(), zoning)
	default:
		return nil, "", fmt.Errorf("no group has a node named %q", order.ReplaceNode)
	}
}
