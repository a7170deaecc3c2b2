package replica

import (
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/contact"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// twoSeats is a panel of the node's peers.
var twoSeats = replication.Panel{ID: 9, Seats: []replication.Seat{{Mesh: "b", Process: 1}, {Mesh: "c", Process: 2}}, Quorum: 2, Outlast: time.Minute, Grant: time.Second}

// grant answers the newest request that a peer has heard.
func (sp *speaker) grant(bound replication.Bound) {
	seat := twoSeats.Seats[0]
	if sp == sp.s.c {
		seat = twoSeats.Seats[1]
	}
	request, _ := last[replication.GrantRequest](sp)
	sp.say(replication.Grant{Request: request, Seat: seat.Process, Bound: bound, Lasts: twoSeats.Grant, Published: 2})
}

func (s *stage) boundAt(at index.Position) replication.Bound {
	return replication.Bound{Mark: replication.Mark{Position: at, Epoch: s.report().Durable.Epoch}}
}

// outageStage returns once the lease has ended, and the node has asked the seats.
func outageStage(t *testing.T) *stage {
	s := newStage(t)
	s.reply(s.report(), replication.Notice{Published: 2, Prepared: 2, Panel: replication.PanelNotice{Roster: 1, Listed: true, Panels: []replication.Panel{twoSeats}}})
	s.w.Run(replication.Lease)
	s.expectReady(false)
	return s
}

func TestWithoutALeaseANodeNeedsAQuorumOfGrants(t *testing.T) {
	s := outageStage(t)
	s.b.grant(s.boundAt(2))
	s.b.grant(s.boundAt(2))
	s.expect(s.atOnce(stableKey), refused)
	s.c.grant(s.boundAt(2))
	s.expect(s.atOnce(stableKey), found)
	s.expect(s.atOnce(changingKey), absent)
	s.expectReady(true)
	s.w.Run(twoSeats.Grant)
	s.expect(s.atOnce(stableKey), refused)
	s.expectReady(false)
}

func TestLookupsWithoutTheCatalogCostNoMessages(t *testing.T) {
	s := outageStage(t)
	before, began := len(s.b.heard), s.w.Now()
	for s.w.Now() < began+10*time.Second {
		s.b.grant(s.boundAt(2))
		s.c.grant(s.boundAt(2))
		for range 10 {
			s.expect(s.atOnce(stableKey), found)
		}
	}
	if asked := len(s.b.heard) - before; asked > 40 {
		t.Fatalf("a seat was asked %d times in 10 s", asked)
	}
}

func TestWhatOneSeatHasPreparedIsRefusedAndTheRestAnswered(t *testing.T) {
	s := outageStage(t)
	s.b.grant(s.boundAt(3))
	s.c.grant(s.boundAt(2))
	s.expect(s.atOnce(stableKey), found)
	s.expect(s.atOnce(changingKey), inDoubt)
	s.expect(s.asking(changingKey), refused)
	s.expectReady(true)
}

func TestANodeWithoutASeatsLogRefuses(t *testing.T) {
	for name, spoil := range map[string]func(*replication.Bound){
		"behind":      func(b *replication.Bound) { b.Position++ },
		"another log": func(b *replication.Bound) { b.Epoch = replication.NewEpoch(1000) },
	} {
		t.Run(name, func(t *testing.T) {
			s := outageStage(t)
			bound := s.boundAt(3)
			s.b.grant(bound)
			spoil(&bound)
			s.c.grant(bound)
			s.expect(s.atOnce(stableKey), refused)
			s.expectReady(false)
		})
	}
}

func TestALeadersRefusalOutranksGrants(t *testing.T) {
	for _, decision := range []replication.LeaseDecision{replication.Contradicted, replication.Disputed} {
		s := outageStage(t)
		s.b.grant(s.boundAt(2))
		s.c.grant(s.boundAt(2))
		s.reply(s.report(), replication.Notice{LeaseDecision: decision})
		s.expect(s.atOnce(stableKey), refused)
	}
}

func TestALookupInDoubtStopsWaitingForACatalogThatIsAway(t *testing.T) {
	s := newStage(t)
	s.broadcast(replication.Notice{Prepared: 3, Prepare: 11})
	s.w.Run(contact.Silence / 2)
	early := s.asking(changingKey)
	s.expect(early, waiting)
	s.w.Run(contact.Silence/2 + tickPeriod)
	s.expect(early, refused)
	s.expect(s.asking(changingKey), refused)
	s.expect(s.atOnce(stableKey), found)
}
