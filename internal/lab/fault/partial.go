package fault

import (
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/tools/local"
)

// partialCuts leave every process in touch with some others, so that two sides can hold different views.
var partialCuts = []Scenario{
	{Name: "strand-node", About: "cut off a group from the catalog, and let two of its nodes back, again and again", run: strandNode},
	{Name: "strand-pair", About: "cut off the two that are left of a group, while the third returns to the catalog", run: strandPair},
	{Name: "replace-pair", About: "the same, and have spares take their places", run: replacePair},
	{Name: "cancel-move", About: "cancel a move whose hand-over cannot be published", run: cancelMove},
	{Name: "strand-workers", About: "cut off the workers from the catalog's leader only", Seamless: true, run: func(t *trial) {
		t.separate(t.cluster.Role(ingest), []*local.Process{t.leader()})
		t.endure()
		t.await("status lists the workers", t.statusMeets(func(s control.Status) bool { return len(s.Workers) == len(t.cluster.Role(ingest)) }))
	}},
	{Name: "cut-links", About: "hold back a random third of all flows, and others every few seconds", run: cutLinks},
}

// frontCuts take from a front some of those that it talks to.
var frontCuts = []Scenario{
	{Name: "front-without-catalog", About: "cut off a front from the catalog only, so that its records grow old", Seamless: true, run: func(t *trial) {
		p := aFront.choose(t)
		t.separate([]*local.Process{p}, t.cluster.Role(catalog))
		t.endure()
		t.hold(pastLease)
		t.await(p.Name+" answers", t.answering(t.through[p]))
	}},
	{Name: "front-behind-log", About: "leave a front behind the trimmed log, so that it copies the records anew while it serves", run: func(t *trial) {
		t.reconfigure("--log-retention", "1")
		p := aFront.choose(t)
		t.separate([]*local.Process{p}, t.cluster.Role(catalog))
		t.trimLogPast(t.status().Committed)
		t.network.cut(nil)
		t.endure()
	}},
	{Name: "front-without-nodes", About: "cut off a front from the nodes only", Seamless: true, run: func(t *trial) {
		t.separate([]*local.Process{aFront.choose(t)}, t.cluster.Role(node))
		t.endure()
	}},
	{Name: "fronts-in-zones", About: "let each front reach only the catalog and the nodes of its own zone", Seamless: true, run: func(t *trial) {
		fronts := t.cluster.Role(front)
		t.note("cut each front from other fronts, and from the nodes of other zones")
		beyond := func(p, other *local.Process) bool {
			return p != nil && other != nil && p.Role == front && (other.Role == front || other.Role == node && other.Zone != p.Zone)
		}
		t.network.cut(func(f flow) bool { return beyond(f.from, f.to) || beyond(f.to, f.from) })
		t.endure()
		for _, p := range fronts {
			t.await(p.Name+" answers", t.answering(t.through[p]))
		}
	}},
	{Name: "last-front", About: "freeze all fronts but one, which still answers", run: func(t *trial) {
		last := aFront.choose(t)
		for _, p := range without(t.cluster.Role(front), last) {
			t.freeze(p)
		}
		t.await(last.Name+" answers", t.answering(t.through[last]))
		t.endure()
	}},
}

// separate cuts the flows between two sets of processes, and no others.
func (t *trial) separate(some, others []*local.Process) {
	t.note("cut between %s and %s", names(some), names(others))
	t.network.cut(func(f flow) bool {
		return slices.Contains(some, f.from) && slices.Contains(others, f.to) || slices.Contains(others, f.from) && slices.Contains(some, f.to)
	})
}

// strandNode lets publication resume while the third node still holds any promises of theirs.
func strandNode(t *trial) {
	group, members := t.groupOfAny(), t.cluster.Role(catalog)
	for round := range 3 {
		stranded := pick(t, group)
		t.separate(group, members)
		t.hold(pastLease)
		switch round {
		case 0:
			t.separate([]*local.Process{stranded}, members)
		case 1:
			t.split(stranded)
		default: // new processes know nothing of what the old ones granted
			peers := without(group, stranded)
			t.kill(peers...)
			t.split(stranded)
			t.restart(peers[0])
			t.restart(peers[1])
		}
		t.expectService()
		t.recover()
	}
}

// awaitPanelWithout returns the seats of the first panel that is ready, and has none of some nodes that are down.
func (t *trial) awaitPanelWithout(down ...*local.Process) (seats []*local.Process) {
	t.hold(pastLease)
	t.await("a panel of the nodes that are up", t.statusMeets(func(s control.Status) bool {
		seats = slices.DeleteFunc(t.cluster.Role(node), func(p *local.Process) bool { return !slices.Contains(s.Panel.Seats, p.Name) })
		return s.Panel.Ready() && len(without(seats, down...)) == len(seats)
	}))
	return seats
}

// cutOffPair leaves two nodes of a group as a pair that only readers and each other can reach, and the third with the catalog.
func (t *trial) cutOffPair() (pair []*local.Process) {
	group := t.groupOfAny()
	third, pair := group[0], group[1:]
	t.kill(third)
	isPanel := len(t.awaitPanelWithout(third)) == len(pair)
	t.split(pair...)
	t.restart(third)
	t.hold(pastLease)
	if isPanel {
		t.await("both are ready", pair[0].WaitReady, pair[1].WaitReady)
	} else {
		t.expectRefusals(pair[0], false)
	}
	return pair
}

func strandPair(t *trial) {
	t.split(t.cutOffPair()[0])
	t.endure()
}

// replacePair gives the third node a majority that the pair does not know of.
func replacePair(t *trial) {
	t.needSpares(1)
	pair := t.cutOffPair()
	t.give(operator.Command{Verb: operator.ReplaceNode, Name: pair[0].Name})
	t.give(operator.Command{Verb: operator.ReplaceNode, Name: pair[1].Name})
	t.hold(2 * pastLease)
}

// cancelMove keeps a majority of an old group from the catalog while the new group copies, so that no round can end.
func cancelMove(t *trial) {
	owners := t.groupOfAny()
	t.needSpares(1)
	old := t.status().Map
	spares := slices.DeleteFunc(t.cluster.Role(node), func(p *local.Process) bool { return old.GroupOf(p.Name) != 0 })
	t.separate(spares, without(t.cluster.Role(node), spares...))
	t.give(operator.Command{Verb: operator.AddGroups, Count: 1})
	t.endure()
	t.separate(owners[:2], t.cluster.Role(catalog))
	t.await("the hand-over is in the log", t.statusMeets(func(s control.Status) bool { return len(s.TakingOver) > 0 }))
	groups := t.status().Map.Groups
	t.kill(t.nodesOf(groups[len(groups)-1])...)
	t.network.cut(nil)
	t.await("the old nodes are back", t.statusMeets(func(s control.Status) bool {
		return !slices.ContainsFunc(s.Nodes, func(n control.NodeStatus) bool { return old.GroupOf(n.Name) != 0 && !n.Up })
	}))
	t.give(operator.Command{Verb: operator.CancelMoves})
	t.endure()
}

func cutLinks(t *trial) {
	for range 8 {
		held := map[[2]*local.Process]bool{}
		for _, from := range t.cluster.Processes {
			for _, to := range t.cluster.Processes {
				held[[2]*local.Process{from, to}] = t.rng.IntN(3) == 0
			}
		}
		t.note("cut a new third of the flows")
		t.network.cut(func(f flow) bool { return held[[2]*local.Process{f.from, f.to}] })
		t.hold(time.Duration(t.rng.Int64N(int64(pastLease))))
	}
}
