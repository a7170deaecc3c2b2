package replica

import (
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store/storetest"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// confirmHighSlots has the leader call a map the published one, and some nodes say for a while that they have the high slots.
func (s *stage) confirmHighSlots(version uint64, owners ...*speaker) {
	s.reply(s.report(), replication.Notice{MapVersion: version})
	s.runAnswering(2*time.Second, func(sp *speaker, m replication.Message) replication.Message {
		if m, ok := m.(replication.HoldingRequest); ok {
			return replication.Holding{ID: m.ID, Slots: index.Spans{highSlots}, Node: map[*speaker]string{s.b: "b", s.c: "c"}[sp]}
		}
		return nil
	}, owners...)
}

func (s *stage) expectEntries(want uint64) {
	s.Helper()
	if entries := s.report().Entries; entries != want {
		s.Fatalf("at %v the store has %d entries, want %d", s.w.Now(), entries, want)
	}
}

func withoutHighSlots(version uint64) index.Change {
	return index.Change{Map: twoGroups(version, index.Shard{Span: lowSlots, Owner: 1}, index.Shard{Span: highSlots, Owner: 2})}
}

func TestSlotsAreKeptUntilMostOfTheirOwnersHaveThem(t *testing.T) {
	s := newStage(t)
	s.publish(withoutHighSlots(2))
	s.confirmHighSlots(2, s.b)
	s.expectEntries(2)

	request := replication.EntriesRequest{Request: replication.Request{ID: 8, Cluster: cluster}, From: index.Cursor{Key: changingKey}, Last: changingKey.Slot()}
	s.c.say(request)
	request.ID, request.Proof = 9, true
	s.c.say(request)
	page, _ := last[replication.EntriesPage](s.c)
	if decline, _ := last[replication.Decline](s.c); page.ID != 8 || len(page.Page.Data) == 0 || decline.ID != 9 {
		t.Fatalf("a copy gets %+v, and a proof %+v", page, decline)
	}

	s.confirmHighSlots(2, s.b, s.c)
	s.expectEntries(1)
}

// Node b has restarted at the address that c had.
func TestANodeThatAnswersAtTwoAddressesIsNoMajority(t *testing.T) {
	s := newStage(t)
	s.publish(withoutHighSlots(2))
	s.reply(s.report(), replication.Notice{MapVersion: 2})
	s.runAnswering(2*time.Second, func(_ *speaker, m replication.Message) replication.Message {
		if m, ok := m.(replication.HoldingRequest); ok {
			return replication.Holding{ID: m.ID, Slots: index.Spans{highSlots}, Node: "b"}
		}
		return nil
	}, s.b, s.c)
	s.expectEntries(2)
}

// The node has yet to fetch the map that takes the second back. Both are visible.
func TestNoSlotIsDroppedByAMapThatWasTakenBack(t *testing.T) {
	s := newStage(t)
	s.publish(withoutHighSlots(2))
	s.confirmHighSlots(3, s.b, s.c)
	s.publish(index.Change{Map: mapOf(3, "a", "b", "c")})
	s.w.Run(5 * time.Second)
	s.expectEntries(2)
	s.expectHeld(everything)
}

func TestAProofThatHasStalledIsNotBelieved(t *testing.T) {
	s := newStage(t)
	s.broadcast(replication.Notice{Published: 5, Target: 5})
	s.runAnswering(5*time.Second, withSlots(index.Slots-2), s.leader, s.b, s.c)
	s.runAnswering(70*time.Second, withRecords, s.leader, s.b, s.c)
	s.runAnswering(5*time.Second, func(sp *speaker, m replication.Message) replication.Message {
		if m, ok := m.(replication.EntriesRequest); ok && m.From.Key.Slot() == index.Slots-1 {
			return withSlots(index.Slots-1)(sp, m)
		}
		return withRecords(sp, m)
	}, s.leader, s.b, s.c)
	s.expectHeld(everything)
}

func TestAStartKeepsTheLogThoughItHasAMapThatWasTakenBack(t *testing.T) {
	s := newStage(t)
	s.publish()
	s.w.Run(5 * time.Second) // The store is flushed.
	s.publish(index.Change{Runs: []index.Run{storetest.MakeRun(1, 16, []index.Key{{200}})}})
	s.store.refusing = true
	s.log = append(s.log, index.Change{Position: 5, Map: mapOf(2, "d", "b", "c")}, index.Change{Position: 6, Map: mapOf(3, "a", "b", "c")})
	s.broadcast(replication.Notice{Published: 4, Target: 6})
	s.w.Run(time.Second)
	s.node.Crash(false)
	s.node.Start()
	if s.w.Run(time.Second); s.report().Durable.Position != 6 || !s.report().HoldsOwned {
		t.Fatalf("before it has heard from a leader, the node reports %+v", s.report())
	}
}
