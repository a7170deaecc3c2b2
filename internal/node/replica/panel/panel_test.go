package panel

import (
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/contact"
	"github.com/hushdex/hushdex/internal/node/replica/internal/scripted"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	cluster = 7
	period  = time.Minute
)

var members = []loop.Addr{"m1", "m2", "m3"}

// A rig is a node with a seat in panel 1, beside processes 2 and 3. Its store is at position 3, and its log at 5.
type rig struct {
	env     *scripted.Env
	catalog *contact.Catalog
	seat    *Seat
	asker   *Asker
	serial  uint64
	// remapsAt, unless 0, is the position of a shard map that changes the node's group.
	remapsAt index.Position
}

func (r *rig) Stored() index.Position             { return 3 }
func (r *rig) Includes(b replication.Bound) bool  { return b.Position <= 5 }
func (r *rig) Remaps(through index.Position) bool { return r.remapsAt != 0 && r.remapsAt <= through }
func (r *rig) ServingMap() *index.Map {
	return &index.Map{Groups: []index.Group{{Nodes: []index.Node{{Mesh: "peer"}}}}}
}

func newRig(t *testing.T) *rig {
	r := &rig{env: scripted.New(t)}
	r.catalog = contact.New(r.env, members, scripted.Log)
	r.seat = NewSeat(r.env, r.catalog)
	r.asker = NewAsker(r.env, r.catalog, r.seat)
	r.asker.Attach(r)
	r.hear(r.reply(1, r.panel(1)))
	return r
}

func (r *rig) panel(id replication.PanelID) replication.Panel {
	seats := []replication.Seat{{Process: r.seat.id}, {Mesh: "2", Process: 2}, {Mesh: "3", Process: 3}}
	return replication.Panel{ID: id, Seats: seats, Quorum: 2, Outlast: period, Grant: time.Second, Members: members}
}

func boundAt(at index.Position) replication.Bound {
	return replication.Bound{Mark: replication.Mark{Position: at}}
}

// reply returns the leader's reply to a report that is made now.
func (r *rig) reply(roster replication.RosterID, open ...replication.Panel) replication.Notice {
	r.serial++
	m := replication.PanelNotice{Bound: boundAt(3), Roster: roster, Listed: true, Panels: open}
	for _, p := range open {
		m.Renewed = append(m.Renewed, p.ID)
	}
	return replication.Notice{Cluster: cluster, Serial: r.serial, Sent: r.env.Now(), Authoritative: true, Members: members, Panel: m}
}

func (r *rig) hear(m replication.Notice) {
	r.catalog.OnNotice("m1", m)
	if listed, _ := r.seat.OnNotice(m, r.serial); listed {
		r.asker.Replace(m.Panel.Panels)
	}
}

func (r *rig) prepare(at index.Position) {
	r.hear(replication.Notice{Cluster: cluster, Panel: replication.PanelNotice{Bound: boundAt(at), Raise: true}})
}

func (r *rig) request(panel replication.PanelID) replication.GrantRequest {
	return replication.GrantRequest{Cluster: cluster, Panel: panel, Asker: r.seat.id, Sent: r.env.Now()}
}

func (r *rig) grants() bool {
	_, given := r.seat.Grant(r.request(1))
	return given
}

func TestWhenASeatGrants(t *testing.T) {
	for name, test := range map[string]struct {
		before func(*rig)
		wait   time.Duration
		lasts  time.Duration
	}{
		"usually":                      {func(*rig) {}, contact.Silence, time.Second},
		"while it hears the leader":    {func(*rig) {}, time.Second, 0},
		"just before the period's end": {func(*rig) {}, period - 1, 1},
		"past the period":              {func(*rig) {}, period, 0},
		"once it is stopping":          {func(r *rig) { r.seat.Stop(); r.hear(r.reply(1, r.panel(1))) }, contact.Silence, 0},
		"once the panel is closed":     {func(r *rig) { r.hear(r.reply(2)) }, contact.Silence, 0},
		"after a late reply": {func(r *rig) {
			late := r.reply(1, r.panel(1))
			r.hear(r.reply(2))
			r.hear(late)
		}, contact.Silence, 0},
	} {
		r := newRig(t)
		test.before(r)
		r.env.Run(test.wait)
		if got, given := r.seat.Grant(r.request(1)); got.Lasts != test.lasts || given != (test.lasts > 0) || given && got.Bound != boundAt(3) {
			t.Errorf("%s: it gives %+v", name, got)
		}
	}
}

func TestASeatClearsAPositionOnceItsLowerGrantsHaveRunOut(t *testing.T) {
	r := newRig(t)
	expect := func(cleared index.Position, granting bool) {
		t.Helper()
		if got := r.seat.Describe(); got.Cleared != cleared || got.Granting != granting {
			t.Fatalf("it reports %+v", got)
		}
	}
	r.env.Run(contact.Silence)
	r.grants()
	r.prepare(5)
	r.prepare(4)
	r.env.Run(time.Second)
	r.grants()
	expect(3, true)
	r.env.Run(time.Second / 10)
	expect(5, true)
	r.env.Run(time.Second)
	expect(5, false)
}

func TestOnlyAMajorityOfThePanelsMembersRenewsATerm(t *testing.T) {
	for name, test := range map[string]struct {
		wait time.Duration
		from []loop.Addr
		want bool
	}{
		"two of three":        {time.Second, members[:2], true},
		"one, twice":          {time.Second, []loop.Addr{"m1", "m1"}, false},
		"one, and a stranger": {time.Second, []loop.Addr{"m1", "m4"}, false},
		"too late":            {period, members[:2], false},
	} {
		r := newRig(t)
		r.env.Run(test.wait)
		for _, member := range test.from {
			r.seat.OnRenewal(member, replication.Renewal{Process: r.seat.id, Sent: r.env.Now(), Panels: []replication.PanelID{1}})
		}
		if r.env.Run(period - 1); r.grants() != test.want {
			t.Errorf("%s: the period runs: %v", name, !test.want)
		}
	}
}

func TestWhichGrantsCoverANode(t *testing.T) {
	for name, test := range map[string]struct {
		spoil func(*rig, *replication.Grant)
		bound index.Position
		lasts time.Duration
	}{
		"as they are":            {func(*rig, *replication.Grant) {}, 4, time.Second},
		"one was slow":           {func(_ *rig, m *replication.Grant) { m.Request.Sent -= time.Second / 4 }, 4, time.Second * 3 / 4},
		"one is ahead":           {func(_ *rig, m *replication.Grant) { m.Bound = boundAt(6) }, 0, 0},
		"both are behind":        {func(_ *rig, m *replication.Grant) { m.Bound = boundAt(2) }, 0, 0},
		"of two panels":          {func(_ *rig, m *replication.Grant) { m.Request.Panel = 2 }, 0, 0},
		"of one seat":            {func(_ *rig, m *replication.Grant) { m.Seat = 2 }, 0, 0},
		"one is of no seat":      {func(_ *rig, m *replication.Grant) { m.Seat = 4 }, 0, 0},
		"one is for another":     {func(_ *rig, m *replication.Grant) { m.Request.Asker++ }, 0, 0},
		"with a new map in them": {func(r *rig, _ *replication.Grant) { r.remapsAt = 4 }, 0, 0},
	} {
		r := newRig(t)
		r.hear(r.reply(2, r.panel(1), r.panel(2)))
		second := replication.Grant{Request: r.request(1), Seat: 3, Bound: boundAt(4), Lasts: time.Second}
		test.spoil(r, &second)
		r.asker.OnGrant(replication.Grant{Request: r.request(1), Seat: 2, Bound: boundAt(2), Lasts: time.Second})
		r.asker.OnGrant(second)
		if got := r.asker.Cover(); got.Bound != test.bound || max(got.Until-r.env.Now(), 0) != test.lasts {
			t.Errorf("%s: the cover is %+v", name, got)
		}
	}
}

func TestANodeThatNoPanelCoversAsksOthersLessAndLess(t *testing.T) {
	r := newRig(t)
	queriesIn := func(d time.Duration) int {
		for end := r.env.Now() + d; r.env.Now() < end; r.env.Run(100 * time.Millisecond) {
			r.asker.Tick()
		}
		return len(scripted.Take[replication.PanelQuery](r.env))
	}
	leased, soon, _, later := queriesIn(replication.Lease), queriesIn(3*time.Second), queriesIn(time.Minute), queriesIn(30*time.Second)
	if leased > 0 || soon < 5 || later != 10 {
		t.Fatalf("it asked %d times while it had a lease, %d in the next 3 s, and later %d in 30 s", leased, soon, later)
	}
}
