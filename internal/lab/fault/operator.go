package fault

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/tools/local"
)

// changes are what an operator does to a cluster that serves.
var changes = []Scenario{
	{Name: "rolling-restart", About: "stop and start every process in turn", Seamless: true, run: func(t *trial) {
		t.roll(t.cluster.Processes)
	}},
	{Name: "small-contexts", About: "make contexts small, large and small again, while a node loses its disk and the leader dies", run: func(t *trial) {
		p := aNode.choose(t)
		t.setSmallLimit(wire.MaxSmallLimit)
		wipe(t, p)
		t.restart(p)
		t.endure()
		t.setSmallLimit(16)
		t.kill(t.leader())
		t.endure()
		t.setSmallLimit(4096) // which stays, so that later scenarios have contexts that outgrow it
		t.endure()
	}},
	{Name: "grow", About: "grow to 12 nodes, and kill an old and a new one during the move", Seamless: true, run: func(t *trial) {
		old := aNode.choose(t)
		t.addGroups(max(4-len(t.status().Map.Groups), 1))
		groups := t.status().Map.Groups
		t.interruptMove(old, pick(t, t.nodesOf(groups[len(groups)-1])))
	}},
	{Name: "drain", About: "drain a group, and kill one of its nodes and the leader during the move", run: func(t *trial) {
		t.needTwoGroups()
		group := pick(t, t.status().Map.Groups)
		t.give(operator.Command{Verb: operator.DrainGroup, Group: group.ID})
		t.interruptMove(pick(t, t.nodesOf(group)), t.leader())
	}},
	{Name: "flap-move", About: "move shards while a node loses its disk and processes fail at random", run: func(t *trial) {
		p := aNode.choose(t)
		t.move(p)
		wipe(t, p)
		t.restart(p)
		flap(t)
	}},
	{Name: "roll-back-move", About: "give a node and a member their disks from before shards moved", run: func(t *trial) {
		p, member := aNode.choose(t), pick(t, t.cluster.Role(catalog))
		for _, old := range []*local.Process{p, member} {
			defer t.snapshot(old, old)()
			old.Thaw()
		}
		t.move(p)
		t.await("the move is over", t.settled)
	}},
	{Name: "spare", About: "kill a node: a spare takes its place unasked, and then the old one returns", Seamless: true, run: func(t *trial) {
		t.reconfigure("--replace-after", pastLease.String())
		t.needSpares(1)
		group := pick(t, t.status().Map.Groups)
		p := pick(t, t.nodesOf(group))
		t.kill(p)
		t.await("a spare has taken over", t.statusMeets(func(s control.Status) bool { return s.Map.GroupOf(p.Name) == 0 }), t.settled)
		for _, node := range without(t.nodesOf(t.status().Map.Group(group.ID)), t.nodesOf(group)...) {
			t.expectWhole(node)
		}
	}},
}

// connectOperator gives the rig an operator's line to the catalog, which no cut touches.
func (r *rig) connectOperator() error {
	endpoint, err := process.AdminFlags{Credentials: r.cluster.Credentials(), Catalog: r.cluster.Catalog()}.Connect()
	if err != nil {
		return err
	}
	r.operator = control.NewClient(endpoint.Loop, endpoint.Catalog)
	endpoint.Handle(loop.CatalogProtocol, r.operator.Receive)
	life, stop := context.WithCancel(context.Background())
	var running sync.WaitGroup
	// A loop that halts shows as calls that get no reply.
	running.Go(func() { _ = endpoint.Run(life, func(ctx context.Context) error { <-ctx.Done(); return nil }) })
	r.undo = append(r.undo, running.Wait, stop)
	return nil
}

func wait[Reply any](ctx context.Context, call func(done func(Reply, error))) (reply Reply, err error) {
	type result struct {
		reply Reply
		err   error
	}
	done := make(chan result, 1)
	call(func(reply Reply, err error) { done <- result{reply, err} })
	select {
	case r := <-done:
		return r.reply, r.err
	case <-ctx.Done():
		return reply, context.Cause(ctx)
	}
}

func (t *trial) statusMeets(good func(control.Status) bool) func(context.Context) error {
	return func(ctx context.Context) error {
		status, err := wait(ctx, t.operator.Status)
		if err == nil && (status.Map == nil || !good(status)) {
			err = fmt.Errorf("the status is %+v", status)
		}
		return err
	}
}

// status returns the leader's view, or after a failure the last that there was.
func (t *trial) status() control.Status {
	t.within("the catalog gives its status", t.statusMeets(func(s control.Status) bool { t.lastStatus = s; return true }))
	return t.lastStatus
}

// settled is met when no shard is moving, and all members and all nodes of groups are whole.
func (t *trial) settled(ctx context.Context) error {
	return t.statusMeets(func(s control.Status) bool {
		return !s.Moving && !slices.ContainsFunc(s.Members, func(m control.MemberStatus) bool { return !m.Up }) &&
			!slices.ContainsFunc(s.Nodes, func(n control.NodeStatus) bool { return n.Group != 0 && (!n.Up || !n.Leased || !n.Complete) })
	})(ctx)
}

func (t *trial) leader() *local.Process {
	leader, members := string(t.status().Leader), t.cluster.Role(catalog)
	return members[slices.IndexFunc(members, func(p *local.Process) bool { return p.Mesh == leader })]
}

func (t *trial) nodesOf(g index.Group) []*local.Process {
	return slices.DeleteFunc(t.cluster.Role(node), func(p *local.Process) bool {
		return !slices.ContainsFunc(g.Nodes, func(n index.Node) bool { return n.Name == p.Name })
	})
}

func (t *trial) groupOfAny() []*local.Process { return t.nodesOf(pick(t, t.status().Map.Groups)) }

func (t *trial) groupOf(p *local.Process) []*local.Process {
	shards := t.status().Map
	return t.nodesOf(shards.Group(shards.GroupOf(p.Name)))
}

func (t *trial) give(o operator.Command) {
	did, err := wait(t.ctx, func(done func(string, error)) { t.operator.Administer(o, done) })
	t.must(err)
	t.note("%s", did)
}

// needSpares starts nodes until each zone has n that are in no group.
func (t *trial) needSpares(n int) {
	for t.ctx.Err() == nil {
		spares := map[string]int{}
		for _, s := range t.status().Nodes {
			if s.Group == 0 && s.Up {
				spares[s.Zone]++
			}
		}
		if !slices.ContainsFunc(t.cluster.Role(node), func(p *local.Process) bool { return spares[p.Zone] < n }) {
			return
		}
		added, err := t.cluster.AddNodes(3)
		t.must(errors.Join(err, t.watch(added)))
		t.await("more spares are up", t.statusMeets(func(s control.Status) bool { return len(s.Nodes) == len(t.cluster.Role(node)) }))
	}
}

func (t *trial) addGroups(n int) {
	t.needSpares(n)
	t.give(operator.Command{Verb: operator.AddGroups, Count: n})
}

func (t *trial) needTwoGroups() {
	if len(t.status().Map.Groups) == 1 {
		t.addGroups(1)
		t.await("the move is over", t.settled)
	}
}

// move starts to take some or all shards from p's group.
func (t *trial) move(p *local.Process) {
	if shards := t.status().Map; len(shards.Groups) > 1+t.rng.IntN(3) {
		t.give(operator.Command{Verb: operator.DrainGroup, Group: shards.GroupOf(p.Name)})
	} else {
		t.addGroups(1)
	}
}

func (t *trial) interruptMove(victims ...*local.Process) {
	t.hold(time.Duration(t.rng.Int64N(int64(300 * time.Millisecond))))
	t.note("shards are still moving: %v", t.status().Moving)
	t.kill(victims...)
	t.endure()
}

// roll restarts processes one at a time, as an upgrade does.
func (t *trial) roll(processes []*local.Process) {
	for _, p := range processes {
		t.stop(p)
		t.restart(p)
		t.await(p.Name+" is ready", p.WaitReady)
	}
}

// reconfigure gives the catalog's members more flags, until the trial is over.
func (t *trial) reconfigure(flags ...string) {
	members := t.cluster.Role(catalog)
	for _, p := range members {
		p.Argv = append(p.Argv, flags...)
	}
	t.roll(members)
	t.afterwards = append(t.afterwards, func() {
		for _, p := range members {
			p.Argv = p.Argv[:len(p.Argv)-len(flags)]
		}
		t.roll(members)
		t.recover()
	})
}

func (t *trial) setSmallLimit(entries int) {
	t.note("make contexts of up to %d entries small", entries)
	t.await("the limit is set", func(ctx context.Context) error {
		_, err := t.command(ctx, "catalog", "small-contexts", strconv.Itoa(entries))
		return err
	})
}
