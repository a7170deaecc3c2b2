package admission

import "time"

// SweepEvery is how soon a job is refused whose turn does not come.
const SweepEvery = Timely

// A State is all that a Scheduler decides, without its clock and its goroutines, so that a simulation can run it too.
type State struct {
	Queue
	Cores int

	room  Room
	depth Depth
	rest  rest
	// busy counts the slots in use. Those of the CPU are workers that are awake.
	busy [Resources]int
}

// Room returns how many requests each asker may have unanswered.
func (s *State) Room() int { return s.room.Requests() }

// slots returns how many a resource has. Large work mostly waits for a node, the catalog or the disk, and takes a Turn for what it computes.
func (s *State) slots(r Resource) int {
	large, bulk := 4+s.Cores, 1+s.Cores/4
	return [...]int{CPU: s.Cores, Disk: s.depth.Slots(), Large: large, Bulk: bulk, PeerLarge: large, PeerBulk: bulk, Spare: s.Cores}[r]
}

// Place returns where a job for some resource waits.
func (s *State) Place(r Resource, t *Ticket, now time.Time) Resource {
	if r == CPU && t.Spare && s.rest.needed(now) {
		return Spare
	}
	return r
}

// Turn returns whether a core's next job is of CPU or of Spare, and whether there is one.
func (s *State) Turn(now time.Time) (Resource, bool) {
	if s.Len(Spare) > 0 && s.rest.over(s.Len(CPU) > 0, now) {
		return Spare, true
	}
	return CPU, s.Len(CPU) > 0
}

// Passes reports whether work for the CPU may be done at once, without a job.
// A request that has been waiting shows that others may be too, and only in the queue can they be ordered.
func (s *State) Passes(t *Ticket, cost time.Duration, now time.Time) bool {
	r, waited := s.Place(CPU, t, now), max(now.Sub(t.Arrived), 0)
	if waited > Stint || s.Len(CPU) > 0 || r == Spare && (s.Len(Spare) > 0 || !s.rest.over(false, now)) {
		return false
	}
	s.Rest(r, t.Reader)
	if s.spend(t, cost, now); r == CPU {
		s.noteWait(t, waited, now)
	}
	return true
}

// welcome counts a handshake as part of the lookup that it was made for, once that starts. So only within its
// fair share can an address earn time for more handshakes.
func (s *State) welcome(j *Job) {
	if j.Handshake > 0 && !j.Spare {
		s.Charge(CPU, j.Reader, min(j.Handshake, maxStint)) // the rest was a wait for the core, which is not the reader's fault
		s.rest.earn(j.Handshake / time.Duration(max(s.Cores, 1)))
	}
	j.Handshake = 0
}

// Left takes the handshake of a connection that has made a lookup, and is now closed.
func (s *State) Left(handshake time.Duration, now time.Time) {
	s.rest.forfeit(handshake/time.Duration(max(s.Cores, 1)), now)
}

// Spent counts work beyond a job's cost.
func (s *State) Spent(r Resource, t *Ticket, cost time.Duration, now time.Time) {
	if s.Charge(s.Place(r, t, now), t.Reader, cost); r == CPU {
		s.spend(t, cost, now)
	}
}

func (s *State) spend(t *Ticket, cost time.Duration, now time.Time) {
	if t.Spare && s.rest.needed(now) {
		s.rest.spend(cost/time.Duration(max(s.Cores, 1)), now)
	}
}

func (s *State) noteWait(t *Ticket, waited time.Duration, now time.Time) {
	if !t.Patient {
		s.rest.waited(waited, now)
	}
	s.room.Waited(waited/time.Duration(max(s.Cores, 1)), now)
	s.depth.Waited(waited)
}

// Take is Queue.Next, and says whether that was the job's first wait. A job for the Disk
// is taken only if a slot is free, and one that starts keeps the slot until Fetched.
func (s *State) Take(r Resource, now time.Time) (_ *Job, _ Verdict, first bool) {
	if r == Disk && s.busy[Disk] >= s.slots(Disk) {
		return nil, Start, false
	}
	j, verdict := s.Next(r, now)
	if j == nil {
		return nil, Start, false
	}
	if r == Disk && verdict == Start {
		s.busy[Disk]++
	} else if verdict == Start {
		s.welcome(j)
	}
	if verdict == Start && r == Disk { // a read takes a core about as long as the disk
		s.spend(&j.Ticket, j.Cost, now)
	} else if verdict == Start && r == Spare { // also in a lull, or what was left from before it would keep all new lookups waiting
		s.rest.spend(j.Cost/time.Duration(max(s.Cores, 1)), now)
	}
	if first, j.taken = !j.taken, true; first && r == CPU {
		since := j.Arrived
		if passed := j.Reader.shares[CPU].oldest; passed != nil && passed.Arrived.Before(since) { // the newest goes first in a backlog
			since = passed.Arrived
		}
		s.noteWait(&j.Ticket, now.Sub(since), now)
	}
	return j, verdict, first
}

// Fetched frees a Disk slot that was taken at some time.
func (s *State) Fetched(began, now time.Time) {
	s.depth.Read(now.Sub(began), s.busy[Disk], now)
	s.busy[Disk]--
}

// RestAfter returns how long a slot for large or bulk work stays unused after a job of some cost. Large work gives way as
// spare work does. A few readers of a large bucket would otherwise take every idle moment.
func (s *State) RestAfter(r Resource, cost time.Duration, now time.Time) time.Duration {
	switch {
	case r == Bulk || r == PeerBulk:
		return min(bulkRest*cost, maxRest)
	case s.rest.halvings == 0 || !s.rest.needed(now):
		return 0
	}
	ofAllSlots := cost * time.Duration(s.slots(r)) / time.Duration(s.Cores)
	return min(ofAllSlots<<min(s.rest.halvings, largeHalvings)-cost, maxRest)
}
