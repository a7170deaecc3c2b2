package replica

import (
	"cmp"

	"github.com/hushdex/hushdex/internal/node/replica/probe"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
	"github.com/hushdex/hushdex/internal/proto/version"
)

// Accounts count readers' lookups. They are reported to the leader, and hear from it what the whole cluster is asked.
type Accounts interface {
	Report() *replication.Use
	Hear(*replication.Use)
}

// SetVitals gives what later reports say. Any goroutine may call it.
func (r *Replica) SetVitals(v replication.Vitals) { r.vitals.Store(&v) }

// AnnounceStop tells the catalog that the process will soon stop, so that nobody counts on it. It goes on serving.
// A front also leaves the list that readers get.
func (r *Replica) AnnounceStop() {
	if r.stopping = true; r.front != nil {
		r.front.stopping = true
	}
	r.report(replication.RequestNotice)
}

// SetUnreachable tells the operator why readers may not find the process at its URL. "" ends that.
func (r *Replica) SetUnreachable(why string) { r.unreachable = why }

// Resign hands back the lease and any seat for good, so that the catalog need not wait for them to run out.
// A front leaves the list of fronts instead, and goes on following the log for the requests that it still has.
func (r *Replica) Resign() {
	if r.front != nil {
		r.AnnounceStop()
		return
	}
	r.seat.Stop()
	r.release()
	r.resigned = true
}

// release hands back the lease.
func (r *Replica) release() {
	r.lease.Release(func() {
		r.show()
		r.report(replication.RequestRelease)
	})
}

// renew asks for a notice when that is due.
func (r *Replica) renew() {
	if !r.catalog.ReportDue() {
		return
	}
	r.report(replication.RequestNotice)
	if !r.catalog.KeepAlive() {
		return
	}
	// The seats' grants must come within half a second if the catalog goes away, so their connections stay open too.
	for _, seat := range r.asker.Seats() {
		replication.Send(r.env, seat, loop.Control, replication.PanelQuery{Cluster: r.catalog.Cluster()})
	}
}

// report tells the leader where the node stands.
func (r *Replica) report(request replication.LeaseRequest) {
	d := r.disk
	if d == nil || r.resigned {
		return
	}
	m := r.lease.NextReport(request, len(d.Manifest().Held) > 0)
	if m.LeaseRequest == replication.RequestNotice || m.LeaseRequest == replication.RequestLease {
		r.catalog.AwaitNotice()
	}
	d.Describe(&m)
	m.Node, m.HostLocks, m.Fronts, m.Panel = r.cfg.Node, r.cfg.HostLocks, r.fronts.digest, r.seat.Describe()
	r.latest.Describe(&m.Panel)
	if shards := d.Manifest().Map; shards != nil && !r.wasPlaced {
		r.wasPlaced = shards.GroupOf(r.cfg.Node.Name) != 0
	}
	m.Program, m.WasPlaced, m.Trouble = version.Program, r.wasPlaced, cmp.Or(m.Trouble, r.unreachable)
	if r.stopping && r.front == nil {
		m.Stopping, m.Trouble = true, "it is stopping"
	}
	m.Cluster, m.Published = r.catalog.Cluster(), max(r.catalog.Published(), d.Manifest().Position())
	m.Lookups, m.SlowLookups = r.lookups.pacer.TakeCounts()
	if v := r.vitals.Load(); v != nil {
		m.Vitals = *v
	}
	if r.cfg.Accounts != nil {
		m.Use = r.cfg.Accounts.Report()
	}
	m.Vitals.Warming = r.Warm() != nil
	if len(d.Manifest().Owned) == 0 {
		r.prober.Probe(m.Cluster, r.addressed(d.Manifest().Map))
	}
	if r.front == nil {
		r.catalog.SendToLeader(m)
	} else if m.LeaseRequest != replication.RequestNothing { // no round waits for a front
		r.catalog.SendToLeader(r.front.report(m, d, r.Map()))
	}
}

func (r *Replica) onNotice(from loop.Addr, m replication.Notice) {
	if m.Incarnation != r.lease.Incarnation() {
		return
	}
	if !r.catalog.OnNotice(from, m) {
		r.lease.OnContradiction()
		r.show()
		return
	}
	if len(m.Members) > 0 {
		r.prober.Keys.Compare(r.disk.Manifest().Map, m.MapVersion, m.KeyIDs, m.Sent)
		r.lookups.pacer.Degraded = m.Degraded
		if r.cfg.Accounts != nil {
			r.cfg.Accounts.Hear(m.Use)
		}
	}
	if m.LeaseDecision == replication.Granted || m.LeaseDecision == replication.Enrolling {
		r.admitted = true
	}
	if !r.lease.Granted() {
		r.replayTo = r.catalog.Published()
	}
	listed, awaited := r.seat.OnNotice(m, r.lease.Serial())
	if listed {
		r.asker.Replace(m.Panel.Panels)
	}
	r.latest.OnNotice(m.Panel.Latest)
	reaction := r.lease.OnNotice(m)
	if reaction.Release {
		r.cfg.Log.Warn("giving up the lease, so as not to delay ingestion", "trouble", r.disk.Trouble())
		r.release()
	} else if reaction.Outlived {
		r.cfg.Log.Error("changes became visible during this node's lease, so it may have given stale answers; was its machine paused, or is its clock slow?")
		r.release()
	}
	r.show() // lookups must know of the doubt before the catalog knows of the prepare
	if reaction.Report || awaited {
		r.report(reaction.Request)
	}
}

func (r *Replica) onReadyProbe(from loop.Addr, m replication.ReadyProbe) {
	switch own := r.disk.Manifest().Map; {
	case m.Cluster != r.catalog.Cluster() || own == nil:
	case m.Reply:
		r.coverage.OnReply(from, m)
		if first := r.prober.OnReply(from, m, own); first && r.front != nil {
			r.report(replication.RequestNotice)
		}
	case len(r.disk.Manifest().Owned) > 0 && r.Ready() == nil:
		replication.Send(r.env, from, loop.Control, probe.Reply(m, own, own.GroupOf(r.disk.Manifest().Name)))
	}
}
