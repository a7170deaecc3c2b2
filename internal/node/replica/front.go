package replica

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// frontPrefix goes before a front's name in its files. No node's name has a space, so no
// shard map can give a front a duty, and a front's folder never opens as a node's or the reverse.
const frontPrefix = "front "

// frontRole is the state of a replica that is a front's.
type frontRole struct {
	// self is the front as others know it.
	self index.Node
	// The front has caught up once it has stored goal, which was the published position
	// at some time in the lease's length before goalUntil.
	goal      index.Position
	goalUntil time.Duration
	// caughtUp is the disk that has done so.
	caughtUp atomic.Pointer[disk]
	stopping bool
}

// knownFronts is the last list that any leader sent.
type knownFronts struct {
	list   atomic.Pointer[replication.FrontList]
	digest replication.FrontsDigest
}

// IsFront reports whether this is a front's replica, which holds every record and no shard. Any goroutine may call it.
func (r *Replica) IsFront() bool { return r.cfg.Front }

// Fronts returns the fronts that are serving, by name, as of the last word from the catalog.
// Calls return the same slice, which is never changed, until the list does. Any goroutine may call it.
func (r *Replica) Fronts() []index.Node {
	if list := r.fronts.list.Load(); list != nil {
		return list.Fronts
	}
	return nil
}

// FrontsDown is Fronts for those that ought to be running and are not.
func (r *Replica) FrontsDown() []index.Node {
	if list := r.fronts.list.Load(); list != nil {
		return list.Down
	}
	return nil
}

// Listed reports whether this replica is among Fronts. Any goroutine may call it.
func (r *Replica) Listed() bool { return slices.Contains(r.Fronts(), r.front.self) }

func (r *Replica) onFrontList(m replication.FrontList) {
	if digest := m.Digest(); m.Cluster == r.cluster && digest != r.fronts.digest {
		r.fronts.digest = digest
		r.fronts.list.Store(&m)
	}
}

// sendReport sends the leader a node's report, or a front's.
func (r *Replica) sendReport(m replication.Report) {
	m.Fronts = r.fronts.digest
	if r.contact.leader == "" && len(r.disk.note.owned) == 0 {
		r.probeNode()
	}
	if !r.cfg.Front {
		r.sendToLeader(m)
		return
	}
	if m.LeaseRequest == replication.RequestNothing { // no round waits for a front
		return
	}
	m.Node = r.front.self
	state := replication.FrontCatchingUp
	if r.front.stopping {
		state = replication.FrontStopping
	} else if r.front.caughtUp.Load() == r.disk && !r.disk.unfit() {
		state = replication.FrontServing
	}
	r.sendToLeader(replication.FrontReport{Report: m, State: state})
}

// leave takes a front off the list. It goes on following the log, for the requests that it still has.
func (r *Replica) leave() {
	r.front.stopping = true
	r.report(replication.RequestNotice)
}

// noteCaughtUp has a front listed as soon as it has caught up. It then stays listed: one that
// falls behind only gets more records from the nodes, and its answers are as right as before.
func (r *Replica) noteCaughtUp() {
	f, d, now := &r.front, r.disk, r.env.Now()
	if !r.cfg.Front || f.caughtUp.Load() == d || !r.inTouch(r.contact.heardUntil) {
		return
	}
	if now >= f.goalUntil {
		f.goal, f.goalUntil = r.published, now+replication.Lease
	}
	if d.note.exact() && d.position() >= f.goal {
		f.caughtUp.Store(d)
		r.report(replication.RequestNotice)
	}
}

// probeNode finds out whether it is the catalog that is away, or this process that is cut off.
func (r *Replica) probeNode() {
	if m := r.disk.note.Map; m != nil {
		nodes := m.Groups[r.env.Rand().IntN(len(m.Groups))].Nodes
		r.send(loop.Addr(nodes[r.env.Rand().IntN(len(nodes))].Mesh), loop.Control, replication.ReadyProbe{Cluster: r.cluster})
	}
}

func (r *Replica) onReadyProbe(from loop.Addr, m replication.ReadyProbe) {
	switch {
	case m.Cluster != r.cluster:
	case m.Reply:
		r.nodeHeardUntil.Store(int64(r.env.Now() + replication.Lease))
	case len(r.disk.note.owned) > 0 && r.Ready() == nil:
		r.send(from, loop.Control, replication.ReadyProbe{Cluster: r.cluster, Reply: true})
	}
}

// inTouch reports whether the catalog or a node that is ready has been heard lately. Any goroutine may call it.
func (r *Replica) inTouch(catalogHeardUntil time.Duration) bool {
	return r.env.Now() < max(catalogHeardUntil, time.Duration(r.nodeHeardUntil.Load()))
}

func (r *Replica) frontReady(at snapshot) error {
	if !r.inTouch(at.heardUntil) {
		return errors.New("this front reaches neither the catalog nor a node that is ready")
	}
	if at.disk == nil || at.disk != r.front.caughtUp.Load() {
		return errors.New("this front is catching up")
	}
	return nil
}
