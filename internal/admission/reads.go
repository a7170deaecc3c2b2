package admission

import "time"

// Read queues jobs for the Disk, and runs in p those that have a slot, whoever added them. It takes a whole
// pass's at once, so that cores seldom meet at the lock. The caller must hold no lock that a job takes.
func (s *Scheduler) Read(p *Pass, jobs ...*Job) {
	var room [64]decision
	decided := room[:0]
	s.mu.Lock()
	for _, j := range jobs {
		switch {
		case s.closed:
			decided = append(decided, decision{j, Expired})
		case s.queue.PassesToDisk(j, p.Now):
			s.metrics.waits[Disk].observe(0)
			decided = append(decided, decision{j, Start})
		default:
			s.queue.Add(Disk, j)
		}
	}
	for d := s.next(Disk, p.Now); d.Job != nil; d = s.next(Disk, p.Now) {
		decided = append(decided, d)
	}
	if s.queue.Len(Disk) > 0 {
		s.watch()
	}
	s.mu.Unlock()
	for _, d := range decided {
		s.carryOut(Disk, d, p)
	}
}

// Fetched frees Disk slots that were taken at some times. Read must follow in the same pass, since jobs may be waiting.
// Until then other cores may take the slots, so one that is short of time does not keep them all.
func (s *Scheduler) Fetched(p *Pass, began ...time.Time) {
	s.pauses.wait(p.Now)
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, at := range began {
		s.metrics.reads.observe(p.Now.Sub(at))
		s.queue.Fetched(at, p.Now)
	}
}

// mustFinishReads reports whether lookups wait for the slots of a disk that is quick. Those are then held by reads that no core
// has collected, so a core does that before it begins more lookups. A backlog thus stays where it is cheapest to refuse.
func (s *State) mustFinishReads() bool { return s.Len(Disk) > 0 && s.depth.Slots() >= maxReads }

// PassesToDisk gives a job a slot of the Disk, if one is free and nobody waits for it.
func (s *State) PassesToDisk(j *Job, now time.Time) bool {
	if s.Len(Disk) > 0 || s.busy[Disk] >= s.slots(Disk) || now.After(j.Deadline) {
		return false
	}
	s.Rest(Disk, j.Reader)
	s.spend(&j.Ticket, j.Cost, now)
	s.busy[Disk]++
	return true
}
