package admission

import (
	"testing"
	"time"
)

const handshake = 300 * time.Microsecond

// storm has handshakes wait without end at a core that lookups from 20 addresses could fill alone. If asks is set, each
// handshake's lookup comes from that network 100 ms later. It returns the shares of the core over some time.
func storm(length time.Duration, asks func() *Network) (handshakes, lookups float64) {
	return stormOf(length, asks, false)
}

// stormOf is storm, whose connections may close once their lookup has had its turn.
func stormOf(length time.Duration, asks func() *Network, leave bool) (handshakes, lookups float64) {
	s, now, newcomers := &State{Cores: 1}, opening, NewNetworks().New()
	ticket := func(r *Reader) Ticket { return Ticket{Reader: r, Arrived: now, Deadline: now.Add(time.Hour)} }
	lookup := func(r *Reader) {
		j := &Job{Ticket: ticket(r), Cost: 100 * time.Microsecond}
		j.Arrived = now.Add(-2 * pressing)
		s.Add(CPU, j)
	}
	connected := map[*Reader]bool{}
	for range 20 {
		r := &NewNetwork(1).Others
		connected[r] = true
		lookup(r)
	}
	var firstLookups []time.Time
	for now.Sub(opening) < length {
		if s.Len(Spare) == 0 {
			j := &Job{Ticket: ticket(&newcomers.Handshakes), Cost: handshake}
			j.Patient, j.Spare = true, true
			s.Add(Spare, j)
		}
		for ; len(firstLookups) > 0 && firstLookups[0].Before(now); firstLookups = firstLookups[1:] {
			s.Add(CPU, &Job{Ticket: ticket(&Reader{Parent: &asks().Reader}), Handshake: handshake})
		}
		r, _ := s.Turn(now)
		j, verdict, _ := s.Take(r, now)
		if connected[j.Reader] {
			lookup(j.Reader)
		} else if leave && r == CPU {
			s.Left(handshake, now)
		}
		if verdict != Start {
			continue
		}
		if now = now.Add(j.Cost); r == CPU {
			lookups += float64(j.Cost) / float64(length)
		} else if handshakes += float64(j.Cost) / float64(length); asks != nil {
			firstLookups = append(firstLookups, now.Add(100*ms))
		}
	}
	return handshakes, lookups
}

// Each app of a front that has stopped needs a handshake for its next lookup. These are the upgrade benchmark's, for one core.
func TestABusyServerTakesAStoppedFrontsAppsBeforeTheyGiveUp(t *testing.T) {
	const apps, patience = 5000, 5 * time.Second
	handshakes, lookups := storm(patience, func() *Network { return NewNetwork(1) })
	if needed := (apps * handshake).Seconds() / patience.Seconds(); handshakes < needed || lookups < 0.5 {
		t.Errorf("handshakes need %.3f of the core and get %.3f, and lookups get %.3f", needed, handshakes, lookups)
	}
}

func TestAFloodOfHandshakesLeavesTheCoreToLookups(t *testing.T) {
	if handshakes, _ := storm(5*time.Second, nil); handshakes > 0.04 {
		t.Errorf("handshakes that lead to nothing had %.3f of the core", handshakes)
	}
	one := NewNetwork(1)
	if handshakes, _ := storm(5*time.Second, func() *Network { return one }); handshakes > 3.0/21 {
		t.Errorf("one address of 21, which asks once on each connection, had %.3f of the core", handshakes)
	}
}

func TestHandshakesThatAskOnceAndLeaveEarnNothing(t *testing.T) {
	if handshakes, _ := stormOf(5*time.Second, func() *Network { return NewNetwork(1) }, true); handshakes > 0.04 {
		t.Errorf("from many addresses, they had %.3f of the core", handshakes)
	}
}
