package fault

import (
	"slices"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/tools/local"
)

// minorityFaults are those that the cluster must serve through.
func minorityFaults() []Scenario {
	anyone := []victim{aNode, aWorker, aFollower, theLeader}
	cut := func(how string, cuts func(flow, *local.Process) bool) func(*trial, *local.Process) {
		return func(t *trial, p *local.Process) {
			t.note("cut %s %s", how, p.Name)
			t.network.cut(func(f flow) bool { return cuts(f, p) })
			t.endure()
			// A node that cannot talk with the catalog has lost its lease by now.
			if p.Role == node && (cuts(flow{p, nil, p}, p) || cuts(flow{nil, p, p}, p)) {
				t.expectRefusals(p, false)
			}
		}
	}
	return slices.Concat(
		against("kill", "kill %s", survive(func(t *trial, p *local.Process) { t.kill(p) }), anyone...),
		against("freeze", "freeze %s for longer than a lease", survive((*trial).freeze), anyone...),
		against("isolate", "cut off %s from the cluster, but not from readers and publishers",
			cut("all to and from", func(f flow, p *local.Process) bool { return f.from == p || f.to == p }), anyone...),
		against("mute", "hold back all that %s sends",
			cut("all from", func(f flow, p *local.Process) bool { return f.from == p }), aNode, theLeader),
		against("deafen", "hold back all that %s is sent",
			cut("all to", func(f flow, p *local.Process) bool { return f.to == p }), aNode, theLeader),
		against("firewall", "let %s dial others, but nobody dial it",
			cut("connections to", func(f flow, p *local.Process) bool { return f.dialler != p && (f.from == p || f.to == p) }), aNode, theLeader),
		against("lag", "delay all that %s is sent by up to 200 ms", lag, aNode, theLeader),
		[]Scenario{
			{Name: "split-leader", About: "cut off the leader with one node of a group and one worker", run: func(t *trial) {
				t.split(t.leader(), aNode.choose(t), aWorker.choose(t))
				t.endure()
			}},
			{Name: "lose-zone", About: "kill every node of a zone, with the leader and a worker", run: func(t *trial) {
				zone := aNode.choose(t).Zone
				nodes := slices.DeleteFunc(t.cluster.Role(node), func(p *local.Process) bool { return p.Zone != zone })
				t.kill(append(nodes, t.leader(), aWorker.choose(t))...)
				t.endure()
			}},
			{Name: "flap", About: "kill, freeze and cut off processes at random, without waiting for recovery", run: flap},
		},
	)
}

// frontFaults need a second front to turn to.
func frontFaults() []Scenario {
	return slices.Concat(
		against("kill", "kill %s", survive(func(t *trial, p *local.Process) { t.kill(p) }), aFront),
		against("freeze", "freeze %s", survive((*trial).freeze), aFront),
		against("isolate", "cut off %s from the cluster, but not from readers", survive(func(t *trial, p *local.Process) { t.split(p) }), aFront),
		against("lag", "delay all that %s is sent by up to 200 ms", lag, aFront),
		against("wipe", "kill %s, and start it with an empty disk", wipe, aFront),
		against("roll-back", "kill %s, and start it with an earlier copy of its disk", rollBack, aFront),
	)
}

var twoMembers = Scenario{Name: "kill-two-members", About: "kill the leader and another of five members", run: func(t *trial) {
	t.kill(t.leader(), aFollower.choose(t))
	t.endure()
}}

// survive requires service while a harm lasts.
func survive(harm func(*trial, *local.Process)) func(*trial, *local.Process) {
	return func(t *trial, p *local.Process) {
		harm(t, p)
		t.endure()
	}
}

// outages are the faults that may stop service, though only with explicit errors.
var outages = []Scenario{
	{Name: "kill-everything", About: "kill every process at once", run: func(t *trial) {
		t.kill(t.cluster.Processes...)
		t.hold(time.Second)
	}},
	{Name: "group-down", About: "kill a whole group: its lookups get a quick 503, and the rest are answered", run: func(t *trial) {
		t.needTwoGroups()
		group := t.groupOfAny()
		t.kill(group...)
		t.hold(pastLease)
		t.expectRefusals(pick(t, without(t.cluster.Role(node), group...)), true)
	}},
	{Name: "group-minority", About: "kill two nodes of a group: the third still answers", Seamless: true, run: func(t *trial) {
		group := t.groupOfAny()
		t.kill(without(group, pick(t, group))...)
		t.hold(pastLease)
		t.await("lookups are answered", t.answering(t.anyNode))
	}},
	{Name: "no-majority", About: "kill two of the catalog's members: lookups go on, until the panel loses its quorum too", run: func(t *trial) {
		members, seats := t.cluster.Role(catalog), t.awaitPanelWithout()
		spare, quorum := seats[len(seats)/2+1:], seats[:len(seats)/2+1]
		t.kill(slices.Concat(without(members, pick(t, members)), spare)...)
		t.hold(pastLease)
		for _, p := range quorum {
			t.await("the nodes that are left are ready", p.WaitReady)
		}
		t.kill(quorum[0])
		t.hold(pastLease)
		t.expectRefusals(quorum[1], false)
	}},
	{Name: "node-then-catalog", About: "kill a node, and later every member", run: func(t *trial) {
		group := t.groupOfAny()
		t.kill(group[0])
		t.awaitPanelWithout(group[0])
		t.kill(t.cluster.Role(catalog)...)
		t.hold(pastLease)
		t.await("both are ready", group[1].WaitReady, group[2].WaitReady)
		t.hold(pastLease)
	}},
}

// lag keeps p in the cluster, but behind: a node learns of each publication after readers may have.
func lag(t *trial, p *local.Process) {
	t.note("delay all to %s", p.Name)
	for began := time.Now(); time.Since(began) < 2*pastLease && t.ctx.Err() == nil; {
		t.network.cut(func(f flow) bool { return f.to == p })
		t.hold(time.Duration(t.rng.Int64N(int64(200 * time.Millisecond))))
		t.network.cut(nil)
		t.hold(2 * time.Millisecond)
	}
}

// flap strikes so often that each fault meets the recovery from the ones before.
func flap(t *trial) {
	for range 20 {
		p := pick(t, t.cluster.Processes)
		if t.rng.IntN(3) == 0 {
			p = pick(t, t.cluster.Role(catalog))
		}
		switch t.rng.IntN(3) {
		case 0:
			t.kill(p)
		case 1:
			t.freeze(p)
		default:
			t.split(p, pick(t, t.cluster.Processes), pick(t, t.cluster.Processes))
		}
		t.hold(time.Duration(t.rng.Int64N(int64(2 * time.Second))))
		p.Thaw()
		t.restart(p)
		if t.rng.IntN(2) == 0 {
			t.network.cut(nil)
		}
	}
}

// endure requires service during a fault, which it lets outlast a lease.
func (t *trial) endure() {
	struck := time.Now()
	t.expectService()
	t.hold(pastLease - time.Since(struck))
	t.expectService()
}

// end ends processes at the same time.
func (t *trial) end(verb string, how func(*local.Process), processes []*local.Process) {
	if t.ctx.Err() != nil {
		return
	}
	t.note("%s %s", verb, names(processes))
	var ending sync.WaitGroup
	for _, p := range processes {
		t.down[p] = true
		ending.Go(func() { how(p) })
	}
	ending.Wait()
}

func (t *trial) kill(processes ...*local.Process) { t.end("kill", (*local.Process).Kill, processes) }
func (t *trial) stop(processes ...*local.Process) { t.end("stop", (*local.Process).Stop, processes) }

// restart starts p if the trial has ended it.
func (t *trial) restart(p *local.Process) {
	if t.down[p] && t.ctx.Err() == nil {
		t.note("start %s", p.Name)
		delete(t.down, p)
		t.must(p.Start())
	}
}

func (t *trial) freeze(p *local.Process) {
	t.note("freeze %s", p.Name)
	p.Freeze()
}

// split lets some processes reach only each other.
func (t *trial) split(some ...*local.Process) {
	t.note("split %s from the rest", names(some))
	t.network.cut(func(f flow) bool { return slices.Contains(some, f.from) != slices.Contains(some, f.to) })
}
