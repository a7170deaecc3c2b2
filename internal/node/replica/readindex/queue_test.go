package readindex

import (
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/contact"
	"github.com/hushdex/hushdex/internal/node/replica/internal/scripted"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// A rig has position 2 published and stored, and a lease with 3 prepared.
type rig struct {
	*Queue
	*testing.T
	env      *scripted.Env
	held     bool
	position index.Position
	outcomes []Outcome
}

func (r *rig) Held() bool            { return r.held }
func (r *rig) Bound() index.Position { return 3 }

func newRig(t *testing.T) *rig {
	r := &rig{T: t, env: scripted.New(t), held: true, position: 2}
	members := []loop.Addr{"leader"}
	catalog := contact.New(r.env, members, scripted.Log)
	catalog.OnNotice("leader", replication.Notice{Cluster: 7, Members: members, Authoritative: true, Published: 2})
	r.Queue = New(r.env, catalog, r, func() index.Position { return r.position }, prometheus.NewCounter(prometheus.CounterOpts{Name: "requests"}))
	return r
}

func (r *rig) wait(lookups int) {
	for range lookups {
		r.Wait(func(o Outcome) { r.outcomes = append(r.outcomes, o) })
	}
	r.env.Run(0)
}

func (r *rig) answer(published index.Position) {
	r.Helper()
	requests := scripted.Take[replication.ReadIndexRequest](r.env)
	if len(requests) != 1 {
		r.Fatalf("%d requests were sent", len(requests))
	}
	r.OnReply(replication.ReadIndexReply{ID: requests[0].Message.ID, Cluster: 7, Published: published})
}

func (r *rig) expect(want ...Outcome) {
	r.Helper()
	if !slices.Equal(r.outcomes, want) {
		r.Fatalf("the outcomes are %v, want %v", r.outcomes, want)
	}
	r.outcomes = nil
}

func TestAReplyServesOnlyEarlierLookupsAndOnlyOnceItIsStored(t *testing.T) {
	r := newRig(t)
	r.wait(3)
	r.answer(2)
	r.expect(Stored)
	r.answer(3)
	r.expect()
	r.position = 3
	r.OnStored()
	r.expect(Stored, Stored)
	if !r.Empty() {
		t.Error("some still count as waiting")
	}
}

func TestWithoutTheCatalogOnlyALeaseHelps(t *testing.T) {
	r := newRig(t)
	r.env.Run(contact.Silence - storeTimeout/2)
	r.wait(1)
	r.env.Run(storeTimeout / 2)
	r.Tick()
	r.expect(Leased)
	r.held = false
	r.wait(1)
	r.expect(Failed)
}

func TestWaitsAreBoundedInNumberAndTime(t *testing.T) {
	r := newRig(t)
	r.wait(maxWaiters + 1)
	r.expect(Failed)
	r.env.Run(repeatAfter)
	if r.Tick(); len(scripted.Take[replication.ReadIndexRequest](r.env)) != 2 {
		t.Error("the request was not sent once, and repeated once")
	}
	r.env.Run(timeout - repeatAfter)
	r.Tick()
	r.expect(slices.Repeat([]Outcome{Failed}, maxWaiters)...)
}

func TestALookupNeedsNoReplyOnceAllThatWasPreparedIsStored(t *testing.T) {
	r := newRig(t)
	r.wait(2)
	r.held = false
	r.wait(1)
	r.position = 3
	r.OnStored()
	r.expect(Stored, Stored)
	if len(scripted.Take[replication.ReadIndexRequest](r.env)) != 2 {
		t.Error("the lookup without a lease has no request of its own")
	}
}

func TestALookupWaitsLessLongForTheStoreThanForTheLeader(t *testing.T) {
	r := newRig(t)
	r.wait(2)
	r.answer(3)
	r.env.Run(storeTimeout)
	r.Tick()
	r.expect(Failed)
}
