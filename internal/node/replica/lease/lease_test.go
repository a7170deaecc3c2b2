package lease

import (
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/node/replica/internal/scripted"
	"github.com/hushdex/hushdex/internal/node/replica/panel"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

var members = []loop.Addr{"m1", "m2", "m3"}

// A rig is a node that has position 5 on disk, and a lease with 3 prepared.
type rig struct {
	*Holder
	env *scripted.Env
}

func (r *rig) Durable() replication.Mark { return replication.Mark{Position: 5} }

func newRig(t *testing.T) *rig {
	env := scripted.New(t)
	r := &rig{Holder: New(env), env: env}
	r.Attach(r)
	r.reply(replication.Notice{LeaseDecision: replication.Granted, Prepared: 3})
	return r
}

// reply answers a report that is made now.
func (r *rig) reply(m replication.Notice) Reaction {
	report := r.NextReport(replication.RequestNotice, true)
	m.Cluster, m.Serial, m.Sent, m.Authoritative, m.Members = 7, report.Serial, report.Sent, true, members
	return r.OnNotice(m)
}

func TestTheBoundIsThePrepareUntilTheGraceEndsAndThenTheDisk(t *testing.T) {
	r := newRig(t)
	r.env.Run(replication.Lease)
	r.reply(replication.Notice{LeaseDecision: replication.Granted, ShortGrace: true, Prepared: 4})
	now := r.env.Now()
	if got, want := r.Limits(panel.Cover{}), (Limits{HeldUntil: now + replication.Lease, GraceUntil: now + replication.ShortGrace, Bound: 4}); got != want {
		t.Errorf("the limits are %+v, want %+v", got, want)
	}
	if r.env.Run(replication.ShortGrace); !r.Held() || r.Bound() != 5 {
		t.Errorf("after the grace the lease is held: %v, with bound %d", r.Held(), r.Bound())
	}
}

func TestAReleaseEndsTheLeaseBeforeItsReportAndTheIncarnationAfter(t *testing.T) {
	r := newRig(t)
	old := r.Incarnation()
	if !r.reply(replication.Notice{LeaseDecision: replication.Lagging}).Release {
		t.Fatal("a node that lags keeps its lease")
	}
	r.Release(func() {
		if report := r.NextReport(replication.RequestRelease, true); report.Leased || report.Incarnation != old || report.LeaseRequest != replication.RequestRelease {
			t.Errorf("the last report is %+v", report)
		}
	})
	if r.Incarnation() == old {
		t.Error("the incarnation goes on")
	}
}

func TestAPanelsCoverStandsInForTheLease(t *testing.T) {
	r := newRig(t)
	r.env.Run(replication.Lease)
	until := r.env.Now() + time.Second
	if got, want := r.Limits(panel.Cover{Bound: 4, Until: until}), (Limits{HeldUntil: until, GraceUntil: until, Bound: 4}); got != want || !r.Held() || r.Granted() {
		t.Errorf("the limits are %+v, want %+v", got, want)
	}
}
