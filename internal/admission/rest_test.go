package admission

import (
	"testing"
	"time"
)

// spareShare floods a core with spare work for some seconds, beside a lookup every millisecond that has waited so long,
// unless that is 0. It returns the flood's share of the last second.
func spareShare(s *State, now *time.Time, waited time.Duration, seconds int) float64 {
	const cost = 100 * time.Microsecond
	var flooder, app Reader
	var had time.Duration
	for range seconds {
		had = 0
		for tick := range time.Second / cost {
			if *now = now.Add(cost); tick%10 == 0 && waited > 0 {
				s.Add(CPU, &Job{Ticket: Ticket{Reader: &app, Arrived: now.Add(-waited), Deadline: now.Add(time.Hour)}})
			}
			if s.Len(CPU)+s.Len(Spare) < 2 {
				j := &Job{Ticket: Ticket{Reader: &flooder, Arrived: *now, Deadline: now.Add(time.Hour), Patient: true, Spare: true}, Cost: cost}
				s.Add(s.Place(CPU, &j.Ticket, *now), j)
			}
			if r, due := s.Turn(*now); due {
				j, _, _ := s.Take(r, *now)
				had += j.Cost
			}
		}
	}
	return had.Seconds()
}

func TestSpareWorkRestsOnlyWhileLookupsWait(t *testing.T) {
	s, now := &State{Cores: 1}, opening
	for _, step := range []struct {
		name        string
		waited      time.Duration
		seconds     int
		least, most float64
	}{
		{"quick lookups", ms, 1, 0.85, 1},
		{"lookups that have just begun to wait", 10 * ms, 1, 0.03, 0.07},
		{"lookups that wait", 10 * ms, 1, 0.03, 0.035},
		{"quick lookups again", ms, 3, 0.85, 1},
		{"lookups that wait again", 10 * ms, 2, 0.03, 0.035},
		{"no lookups", 0, 2, 0.99, 1},
	} {
		if got := spareShare(s, &now, step.waited, step.seconds); got < step.least || got > step.most {
			t.Errorf("beside %s, spare work had %.3f of the core", step.name, got)
		}
	}
}

func TestSpareWorkIsNotStarvedByLookups(t *testing.T) {
	s, now, turns := &State{Cores: 1}, opening, 0
	var reader Reader
	for range 3200 {
		now = now.Add(ms)
		for _, spare := range []bool{false, true} {
			j := &Job{Ticket: Ticket{Reader: &reader, Arrived: now, Deadline: now.Add(time.Hour), Patient: spare, Spare: spare}, Cost: ms}
			if r := s.Place(CPU, &j.Ticket, now); s.Len(r) == 0 && (!spare || r == Spare) {
				s.Add(r, j)
			}
		}
		r, _ := s.Turn(now)
		if s.Take(r, now); r == Spare {
			turns++
		}
	}
	if turns < 100 || turns > 103 {
		t.Errorf("it had %d turns of 3200", turns)
	}
}

func TestHandshakesThatOutrunTheirShareAreDoneBeforeTheirClientsGiveUp(t *testing.T) {
	for _, addresses := range []int{1, 30_000} {
		var q Queue
		table, now, timely := NewNetworks(), opening, 0
		networks := make([]*Network, addresses)
		for i := range networks {
			networks[i] = table.New()
		}
		for i := range 30_000 { // two come for each turn
			now = now.Add(ms)
			q.Add(Spare, &Job{Ticket: Ticket{Reader: &networks[i%addresses].Handshakes, Arrived: now, Deadline: now.Add(10 * time.Second), Patient: true}, Cost: ms})
			for turn := i%2 == 0; turn; {
				j, verdict := q.Next(Spare, now)
				if turn = verdict != Start; !turn && now.Sub(j.Arrived) < 2*time.Second {
					timely++
				}
			}
		}
		if timely < 14_000 {
			t.Errorf("from %d addresses, %d turns of 15,000 went to a client that had waited under 2 s", addresses, timely)
		}
	}
}

func TestLargeWorkRestsOnlyWhileLookupsWait(t *testing.T) {
	s, now := State{Cores: 4}, opening
	for _, wait := range []time.Duration{0, Timely, 0} {
		for range 2000 {
			now = now.Add(ms)
			s.rest.waited(wait, now)
		}
		cores := float64(s.slots(Large)) * float64(ms) / float64(ms+s.RestAfter(Large, ms, now))
		if wait > 0 && cores != 0.25 || wait == 0 && cores < 4 {
			t.Errorf("while lookups wait %v, large work may have %.2f cores", wait, cores)
		}
	}
}

func TestSpareWorkThatIsLeftFromBeforeALullHoldsUpNoLookup(t *testing.T) {
	s, now := &State{Cores: 1}, opening
	ticket := Ticket{Reader: new(Reader), Arrived: now, Deadline: now.Add(time.Hour)}
	s.Add(CPU, &Job{Ticket: ticket})
	for ticket.Patient, ticket.Spare = true, true; s.Len(Spare) < 1000; {
		s.Add(Spare, &Job{Ticket: ticket, Cost: ms})
	}
	for ; s.Len(CPU) > 0; now = now.Add(ms) {
		r, _ := s.Turn(now)
		s.Take(r, now)
	}
	if waited := now.Sub(opening); waited > pressing {
		t.Errorf("the lookup waited %v", waited)
	}
}
