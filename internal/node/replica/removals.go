package replica

import (
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/disk"
	"github.com/hushdex/hushdex/internal/node/replica/recall"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	// recallTimeout ends a lookup's wait even if the loop has stopped.
	recallTimeout = 2 * time.Second
	// maxRemovalRequests bounds those of other nodes that wait for the disk. Further ones are declined.
	maxRemovalRequests = 1024

	removalsQueue loop.Queue = "removed contexts"
)

// aliasSlot returns where a small context with an alias would be.
func aliasSlot(alias []byte) index.Span { return index.Exact(index.AliasKey(alias)).Span() }

// earlierAlias does what formerAlias does, for the time before this process had the alias's slot.
func (v *Reading) earlierAlias(alias []byte, mayWait bool) (_ index.Context, found bool, _ error) {
	began := v.at.Tenure.Began(aliasSlot(alias), v.from.now())
	if began.Position == 0 {
		return index.Context{}, false, nil
	}
	if !mayWait {
		return index.Context{}, false, disk.ErrMustWait
	}
	c, err := v.from.askForRemoval(v, alias, began)
	found = len(c.Sealed) > 0 && (c.SwappedOut || v.shownOrSwappedOut(c.Provider)) // The other node may have yet to store a denial.
	return index.Context{Generation: c.Generation, Provider: c.Provider, Alias: alias, Sealed: c.Sealed}, found, err
}

// askForRemoval waits for other nodes to say which context lost an alias before some moment. It must not run on the loop.
func (r *Replica) askForRemoval(v *Reading, alias []byte, before recall.Moment) (replication.RemovedContext, error) {
	type outcome struct {
		context replication.RemovedContext
		err     error
	}
	request := replication.RemovalRequest{Request: replication.Request{Cluster: v.at.Records.Cluster, AtLeast: before.Position}, Alias: slices.Clone(alias)}
	peers, ended := before.Peers(aliasSlot(alias), r.addressed(v.Map()), r.cfg.Node.Name), make(chan outcome, 1)
	r.env.Post(func() {
		r.removals.Ask(request, peers, func(c replication.RemovedContext, err error) { ended <- outcome{c, err} })
	})
	select {
	case o := <-ended:
		return o.context, o.err
	case <-time.After(recallTimeout):
		return replication.RemovedContext{}, recall.ErrUnanswered
	}
}

// onRemovalRequest tells another node what this one remembers. That is all published, so it needs no lease.
func (r *Replica) onRemovalRequest(from loop.Addr, m replication.RemovalRequest) {
	reply := replication.RemovalReply{Declined: true}
	send := func() {
		reply.ID = m.ID
		replication.Send(r.env, from, loop.Control, reply)
	}
	if m.Cluster != r.catalog.Cluster() || r.catalog.Contradicted() || r.removalRequests >= maxRemovalRequests {
		send()
		return
	}
	r.removalRequests++
	r.env.Work(removalsQueue, func() { reply = r.readRemoval(m) }, func() {
		r.removalRequests--
		send()
	})
}

// readRemoval may wait for the disk.
func (r *Replica) readRemoval(m replication.RemovalRequest) replication.RemovalReply {
	v, _ := r.lookups.reading()
	if v == nil {
		return replication.RemovalReply{Declined: true}
	}
	defer v.Release()
	slot, stored, now := aliasSlot(m.Alias), v.at.View.State().Position, r.env.Now()
	c, found, err := v.formerAlias(m.Alias, nil)
	if err != nil || stored < m.AtLeast {
		return replication.RemovalReply{Declined: true}
	}
	began := v.at.Tenure.Began(slot, now)
	reply := replication.RemovalReply{
		After: began.Position, Through: v.at.Tenure.Through(slot, stored, now), Earlier: began.Peers(slot, r.addressed(v.Map()), r.cfg.Node.Name),
	}
	if found {
		reply.Context = replication.RemovedContext{
			Generation: c.Generation, Provider: c.Provider, Sealed: slices.Clone(c.Sealed), SwappedOut: !v.shownOrRetired(c.Provider),
		}
	}
	return reply
}
