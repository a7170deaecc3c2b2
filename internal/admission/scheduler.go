package admission

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/hushdex/hushdex/internal/platform/yield"
)

const (
	// Stint is how much work is done between two looks at the network.
	Stint = 500 * time.Microsecond
	// A worker goes on for as long as all other goroutines have just had, up to maxStint. However many those are, jobs then get half of its core.
	maxStint = 8 * Stint
	// A worker that finds fewJobs waiting is busy, in the sense of Rounds.Begin.
	fewJobs = 4
	// A worker takes as many apps' lookups at once as there are cores, so that more cores do not mean more visits to the lock.
	// maxHandful bounds that at about half a Stint, since no job can pass those that have been taken.
	maxHandful = 16
	// refusalCost is about the time of a core that it takes to send a refusal.
	refusalCost = 15 * time.Microsecond
	// A Bulk slot rests for bulkRest times the cost of each job, and maxRest at most. All such work thus takes a quarter of a core for each slot.
	bulkRest = 3
)

// A Task is what a job does. It gets one of the two calls each time that its job is added.
type Task interface {
	// Run returns what the work cost beyond the job's Cost. It may block only in a slot for large or bulk work.
	// A Disk slot is kept until Scheduler.Fetched.
	Run(*Pass) (extra time.Duration)
	// Refuse must not block.
	Refuse(*Pass, Resource, Verdict)
}

// A Scheduler runs a process's State. It is safe for concurrent use.
type Scheduler struct {
	metrics metrics
	// requests and refusedAt, in Unix nanoseconds, can be read without mu.
	requests, refusedAt atomic.Int64
	pauses              pauses
	hurry               hurry

	mu       sync.Mutex
	queue    State
	sweeping bool
	// closing is closed, and closed set, by Close.
	closed  bool
	closing chan struct{}
	wake    chan struct{}
	running sync.WaitGroup
}

// NewScheduler returns a scheduler with a worker for each processor. It must be closed. The registry may be nil.
func NewScheduler(registry prometheus.Registerer) *Scheduler {
	s := &Scheduler{queue: State{Cores: runtime.GOMAXPROCS(0)}, closing: make(chan struct{})}
	s.queue.depth.coreCount = s.queue.Cores
	s.wake = make(chan struct{}, s.queue.Cores)
	s.metrics.register(registry, s)
	s.requests.Store(MaxRoom)
	for range s.queue.Cores {
		s.running.Go(s.work)
	}
	return s
}

// Room returns how many requests each asker may have unanswered.
func (s *Scheduler) Room() int { return int(s.requests.Load()) }

// Shedding reports whether any lookup has lately been refused a core or the disk.
func (s *Scheduler) Shedding(now time.Time) bool {
	return now.UnixNano()-s.refusedAt.Load() < int64(calm)
}

// longestLull outlasts the time for which routers leave a slow node. One that lost its priority
// then would get a hundredth of a core beside the others of its machine, and be too slow to win it back.
const longestLull = 10 * time.Second

// HasLookups reports whether any have come lately.
func (s *Scheduler) HasLookups() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.queue.rest.heardAt) < longestLull
}

// use returns how many jobs wait for a resource, how many of its slots are in use, and how many it has.
func (s *Scheduler) use(r Resource) (waiting, busy, slots int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.queue.Len(r), s.queue.busy[r], s.queue.slots(r)
}

// Submit runs a job for the CPU on the caller's goroutine if the process is keeping up, and otherwise adds it.
func (s *Scheduler) Submit(j *Job) {
	p := Begin(time.Now())
	if len(s.runPassing(p, p.Now, []*Job{j})) > 0 {
		s.Add(CPU, j, nil)
	}
	p.End()
}

// SubmitRound is Submit for all the jobs that one look at the network has found. Those
// that it adds need no second look, so the caller does a worker's first stint, in p.
func (s *Scheduler) SubmitRound(p *Pass, found time.Time, jobs []*Job) {
	if len(jobs) == 0 {
		return
	}
	s.pauses.wait(p.Now)
	if jobs = s.runPassing(p, found, jobs); len(jobs) > 0 && s.addAll(jobs) && s.stint(p, s.loopStint(p.Now)) {
		s.wake <- struct{}{} // a worker takes the slot over
	}
}

// runPassing runs the first jobs that need not queue, for a loop's stint at most, and returns the rest.
func (s *Scheduler) runPassing(p *Pass, found time.Time, jobs []*Job) (rest []*Job) {
	passed := 0
	s.mu.Lock()
	for passed < len(jobs) && s.passes(&jobs[passed].Ticket, jobs[passed].Cost, found) {
		s.queue.welcome(jobs[passed])
		passed++
	}
	s.mu.Unlock()
	for began := p.Now; passed > 0 && p.Now.Sub(began) < s.loopStint(p.Now); passed-- {
		ticket := jobs[0].Ticket // the job may be reused once it has run
		if extra := jobs[0].Task.Run(p); ticket.Spare {
			s.Charge(ticket, extra)
		}
		if jobs = jobs[1:]; len(jobs) > 0 {
			p.Now = time.Now()
		}
	}
	for _, j := range jobs[:passed] {
		j.taken = true // its wait has been counted
	}
	return jobs
}

// addAll queues jobs for the CPU, and reports whether it has given the caller a worker's slot.
func (s *Scheduler) addAll(jobs []*Job) (works bool) {
	s.mu.Lock()
	if works = s.queue.busy[CPU] < s.queue.Cores; works {
		s.queue.busy[CPU]++
	}
	for ; len(jobs) > 0 && !jobs[0].Spare && !s.closed; jobs = jobs[1:] {
		s.queue.Add(CPU, jobs[0])
	}
	s.mu.Unlock()
	for _, j := range jobs {
		s.Add(CPU, j, nil)
	}
	return works
}

// Passes reports whether the caller's goroutine may do some work at once. If not, it must Wait.
func (s *Scheduler) Passes(t Ticket, cost time.Duration) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.passes(&t, cost, time.Now())
}

// Turn waits until the caller's goroutine may do some work, and returns false if that is refused.
func (s *Scheduler) Turn(t Ticket, cost time.Duration) bool {
	return s.Passes(t, cost) || s.Wait(t, cost)
}

// Wait is Turn for a goroutine that has been working, and so lets all that has arrived meanwhile go first.
func (s *Scheduler) Wait(t Ticket, cost time.Duration) bool {
	granted := make(turn, 1)
	s.Add(CPU, &Job{Ticket: t, Task: granted, Cost: cost}, nil)
	return <-granted
}

type turn chan bool

func (t turn) Run(*Pass) time.Duration         { t <- true; return 0 }
func (t turn) Refuse(*Pass, Resource, Verdict) { t <- false }

// passes needs mu.
func (s *Scheduler) passes(t *Ticket, cost time.Duration, now time.Time) bool {
	idle := !s.closed && s.queue.Passes(t, cost, now)
	if s.publishRoom(); idle {
		s.metrics.waits[CPU].observe(now.Sub(t.Arrived))
		s.hurry.note(t.Reader, 0, now)
	}
	return idle
}

// publishRoom needs mu.
func (s *Scheduler) publishRoom() {
	if room := int64(s.queue.Room()); room != s.requests.Load() {
		s.requests.Store(room)
	}
}

// Add queues a job for any resource but the Disk, which has Read.
// The caller must hold no lock that the job takes.
func (s *Scheduler) Add(r Resource, j *Job, _ *Pass) {
	s.mu.Lock()
	if s.closed {
		s.mu.Unlock()
		s.refuse(r, []decision{{j, Expired}})
		return
	}
	if j.Spare {
		r = s.queue.Place(r, &j.Ticket, time.Now())
	}
	s.queue.Add(r, j)
	switch full := s.queue.busy[r] >= s.queue.slots(r); {
	case r == Spare:
		s.wakeIfDue(time.Now())
		s.watch()
	case r == CPU && s.queue.busy[CPU] == 0:
		s.wakeWorker()
	case full:
		s.watch()
	case r >= Large:
		s.queue.busy[r]++
		s.running.Go(func() { s.workOn(r) })
	}
	s.mu.Unlock()
}

// Charge counts the time of a core that a reader has had outside its jobs for the CPU.
func (s *Scheduler) Charge(t Ticket, cost time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queue.Spent(CPU, &t, cost, time.Now())
}

// Left is State.Left.
func (s *Scheduler) Left(handshake time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queue.Left(handshake, time.Now())
}

// A decision is a job that has left the queue.
type decision struct {
	*Job
	Verdict
}

// carryOut runs or refuses a job, and returns what that cost beyond the job's Cost.
func (s *Scheduler) carryOut(r Resource, d decision, p *Pass) (extra time.Duration) {
	if d.Verdict == Start {
		return d.Task.Run(p)
	}
	if r <= Disk {
		s.refusedAt.Store(p.Now.UnixNano())
		s.hurry.note(d.Reader, p.Now.Sub(d.Arrived), p.Now)
	}
	s.metrics.refusals[r][d.Verdict].Inc()
	d.Task.Refuse(p, r, d.Verdict)
	return 0
}

// next takes a job, and counts its wait if that was its first. It needs mu.
func (s *Scheduler) next(r Resource, now time.Time) decision {
	j, verdict, first := s.queue.Take(r, now)
	if first {
		s.metrics.waits[r].observe(now.Sub(j.Arrived))
		s.publishRoom()
	}
	if j != nil && r <= Disk {
		s.hurry.note(j.Reader, now.Sub(j.Arrived), now)
	}
	return decision{j, verdict}
}

// wakeIfDue needs mu.
func (s *Scheduler) wakeIfDue(now time.Time) {
	if _, due := s.queue.Turn(now); due && s.queue.busy[CPU] == 0 {
		s.wakeWorker()
	}
}

// wakeWorker needs mu.
func (s *Scheduler) wakeWorker() {
	s.queue.busy[CPU]++
	s.wake <- struct{}{}
}

func (s *Scheduler) work() {
	var rounds Rounds
	for s.sleep(&rounds) {
		for awake := true; awake; {
			s.pauses.wait(time.Now())
			yielded := time.Now()
			yield.ToNetwork() // so that all that has arrived is in the queue, and none of it behind this goroutine
			waiting, _, _ := s.use(CPU)
			p := rounds.Begin(time.Now(), waiting >= fewJobs)
			s.noteTurn(p.Now.Sub(yielded), p.Now)
			awake = s.stint(p, s.stintUpTo(min(max(p.Now.Sub(yielded), Stint), maxStint), p.Now))
			p.End()
		}
	}
}

// sleep returns once the worker is woken, or false if the scheduler is closed. Meanwhile it sees to what its rounds have left.
func (s *Scheduler) sleep(rounds *Rounds) (woken bool) {
	for rounds.Due() {
		select {
		case <-s.wake:
			return true
		case <-time.After(Round):
			rounds.Begin(time.Now(), false).End()
		}
	}
	select {
	case <-s.wake:
		return true
	case <-s.closing:
		return false
	}
}

// A handful is the jobs that a worker takes in one visit to the lock. What they cost is charged at its next visit.
type handful struct {
	jobs [maxHandful]struct {
		decision
		resource Resource
		// ticket is a copy, since the job may be reused once it has run.
		ticket Ticket
		extra  time.Duration
	}
	len int
}

// stint does some jobs for the CPU, and reports whether the worker stays awake. If work is left, it wakes another.
func (s *Scheduler) stint(p *Pass, length time.Duration) (awake bool) {
	var h handful
	for began, cost := p.Now, time.Duration(0); ; {
		if awake = s.refill(&h, p.Now, cost < length && p.Now.Sub(began) < length); h.len == 0 {
			return awake
		}
		for i := range h.len {
			j := &h.jobs[i]
			if j.ticket = j.Ticket; j.Verdict == Start {
				cost += j.Cost
			}
			j.extra = s.carryOut(j.resource, j.decision, p)
			cost, p.Now = cost+j.extra, time.Now()
		}
	}
}

// refill charges for the last handful, and takes the next if the stint goes on. It reports whether the worker stays awake.
// A handful ends with the first job that may take long, so that no other waits behind that.
func (s *Scheduler) refill(h *handful, now time.Time, goesOn bool) (awake bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range h.len {
		if j := &h.jobs[i]; j.extra > 0 {
			s.queue.Spent(CPU, &j.ticket, j.extra, now)
		}
	}
	goesOn = goesOn && (h.len == 0 || !s.queue.mustFinishReads())
	h.len = 0
	r, due := s.queue.Turn(now)
	if !due {
		s.queue.busy[CPU]--
		return false
	}
	if !goesOn && s.queue.busy[CPU] < s.queue.Cores {
		s.wakeWorker()
	}
	for ; due && goesOn; r, due = s.queue.Turn(now) {
		j := &h.jobs[h.len]
		j.resource, j.decision = r, s.next(r, now)
		h.len++
		goesOn = j.Lone && !j.Spare && h.len < min(s.queue.Cores, maxHandful)
	}
	return true
}

// workOn is one slot for large or bulk work, for as long as jobs wait.
func (s *Scheduler) workOn(r Resource) {
	for {
		now := time.Now()
		s.mu.Lock()
		d := s.next(r, now)
		if d.Job == nil {
			s.queue.busy[r]--
			s.mu.Unlock()
			return
		}
		s.mu.Unlock()
		p, ticket, cost := Begin(now), d.Ticket, time.Duration(0) // the job may be reused once it has run
		if d.Verdict == Start {
			cost = d.Cost
		}
		extra := s.carryOut(r, d, p)
		p.End()
		s.mu.Lock()
		s.queue.Spent(r, &ticket, extra, now)
		rest := s.queue.RestAfter(r, cost+extra, time.Now())
		s.mu.Unlock()
		if rest > 0 {
			select {
			case <-time.After(rest):
			case <-s.closing:
			}
		}
	}
}

// refuse takes a stint at a time. When an overload begins, one sweep finds thousands of jobs.
func (s *Scheduler) refuse(r Resource, refusals []decision) {
	for len(refusals) > 0 {
		p := Begin(time.Now())
		n := min(len(refusals), int(s.stintUpTo(maxStint, p.Now)/refusalCost))
		for _, refused := range refusals[:n] {
			s.carryOut(r, refused, p)
		}
		p.End()
		if refusals = refusals[n:]; len(refusals) > 0 {
			yield.ToNetwork()
		}
	}
}

// watch has the queue swept for as long as anything is in it. It needs mu.
func (s *Scheduler) watch() {
	if s.sweeping {
		return
	}
	s.sweeping = true
	s.running.Go(func() {
		for waiting := true; waiting; waiting = s.sweep() {
			select {
			case <-time.After(SweepEvery):
			case <-s.closing:
			}
		}
	})
}

func (s *Scheduler) sweep() (waiting bool) {
	var refusals [Resources][]decision
	s.mu.Lock()
	for r := range Resources {
		s.queue.Sweep(r, time.Now(), func(j *Job, v Verdict) { refusals[r] = append(refusals[r], decision{j, v}) })
		waiting = waiting || s.queue.Len(r) > 0
	}
	s.sweeping = waiting
	s.wakeIfDue(time.Now())
	s.mu.Unlock()
	for r := range Resources {
		s.refuse(r, refusals[r])
	}
	return waiting
}

// Close refuses all that waits and all that comes later, and waits for the jobs that it is running.
func (s *Scheduler) Close() {
	var refusals [Resources][]decision
	s.mu.Lock()
	if !s.closed {
		close(s.closing)
	}
	s.closed = true
	for r := range Resources {
		for s.queue.Len(r) > 0 {
			j, _ := s.queue.Next(r, time.Now())
			refusals[r] = append(refusals[r], decision{j, Expired})
		}
	}
	s.mu.Unlock()
	for r := range Resources {
		s.refuse(r, refusals[r])
	}
	s.running.Wait()
}
