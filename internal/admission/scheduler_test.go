package admission

import (
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// A counter is a task that counts what becomes of its jobs.
type counter struct {
	work                               func(*Pass) time.Duration
	ran, shed, expired, underWay, most atomic.Int64
}

func (c *counter) Run(p *Pass) (extra time.Duration) {
	c.ran.Add(1)
	if c.work != nil {
		extra = c.work(p)
	}
	return extra
}

func (c *counter) Refuse(_ *Pass, _ Resource, verdict Verdict) {
	if verdict == Shed {
		c.shed.Add(1)
	} else {
		c.expired.Add(1)
	}
}

func (c *counter) ended() int64 { return c.ran.Load() + c.shed.Load() + c.expired.Load() }

func (c *counter) begin() {
	for n := c.underWay.Add(1); n > c.most.Load(); {
		c.most.Store(n)
	}
}

func job(r *Reader, task Task, timeLeft time.Duration) *Job {
	return &Job{Ticket: Ticket{Reader: r, Arrived: time.Now(), Deadline: time.Now().Add(timeLeft)}, Task: task}
}

func addInPass(s *Scheduler, r Resource, j *Job) {
	p := Begin(time.Now())
	defer p.End()
	if r == Disk {
		s.Read(p, j)
	} else {
		s.Add(r, j, p)
	}
}

func TestOnlyWorkThatHasNotWaitedRunsOnItsCallersGoroutine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewScheduler(nil)
		defer s.Close()
		var task counter
		if s.Submit(job(new(Reader), &task, time.Second)); task.ran.Load() != 1 {
			t.Error("an idle process queued a job")
		}
		release := make(chan struct{})
		task.work = func(*Pass) time.Duration { <-release; return 0 }
		old := job(new(Reader), &task, time.Second)
		time.Sleep(2 * Stint)
		s.Submit(old) // which would never return
		close(release)
		if synctest.Wait(); task.ran.Load() != 2 {
			t.Error("a queued job did not run")
		}
	})
}

func TestARoundsJobsShareItsPassUntilItHasTakenLongEnough(t *testing.T) {
	for _, waited := range []time.Duration{0, 2 * Stint} {
		synctest.Test(t, func(t *testing.T) {
			s := NewScheduler(nil)
			defer s.Close()
			var task counter
			var jobs []*Job
			for range 100 {
				jobs = append(jobs, job(new(Reader), &task, time.Second))
			}
			time.Sleep(waited)
			var shared atomic.Int64
			round := Begin(time.Now())
			task.work = func(p *Pass) time.Duration {
				if time.Sleep(Round / 10); p == round {
					shared.Add(1)
				}
				return 0
			}
			s.SubmitRound(round, round.Now, jobs)
			time.Sleep(time.Second)
			if _, busy, _ := s.use(CPU); task.ran.Load() != 100 || shared.Load() < 10 || shared.Load() > 20 || busy != 0 {
				t.Errorf("after %s: %d jobs ran, %d of them in the round, and %d slots are still busy", waited, task.ran.Load(), shared.Load(), busy)
			}
		})
	}
}

func TestJobsWhoseTurnNeverComesAreRefusedInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewScheduler(nil)
		defer s.Close()
		var stuck, brief, usual, patient counter
		_, _, slots := s.use(Disk)
		for range slots {
			addInPass(s, Disk, job(new(Reader), &stuck, time.Hour))
		}
		addInPass(s, Disk, job(new(Reader), &brief, 100*ms))
		addInPass(s, Disk, job(new(Reader), &usual, time.Hour))
		j := job(new(Reader), &patient, 3*time.Second)
		j.Patient = true
		addInPass(s, Disk, j)
		began := time.Now()
		for _, step := range []struct {
			at      time.Duration
			refused *atomic.Int64
		}{{100 * ms, &brief.expired}, {Timely + Patience, &usual.shed}, {3 * time.Second, &patient.expired}} {
			time.Sleep(time.Until(began.Add(step.at - ms)))
			early := step.refused.Load()
			time.Sleep(3 * SweepEvery)
			if early != 0 || step.refused.Load() != 1 || !s.Shedding(time.Now()) {
				t.Errorf("%d refusals before %v, and %d after", early, step.at, step.refused.Load())
			}
		}
		if stuck.ran.Load() != maxReads || brief.ended()+usual.ended()+patient.ended() != 3 {
			t.Errorf("%d reads began", stuck.ran.Load()+brief.ran.Load()+usual.ran.Load()+patient.ran.Load())
		}
	})
}

func TestSlotsBoundLargeWorkAndBulkWorkRests(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewScheduler(nil)
		defer s.Close()
		const takes = 10 * ms
		cores := int64(runtime.GOMAXPROCS(0))
		for r, want := range map[Resource]struct{ slots, perSlot int64 }{
			Large: {4 + cores, 50}, Bulk: {1 + cores/4, 13}, PeerLarge: {4 + cores, 50}, PeerBulk: {1 + cores/4, 13},
		} {
			var task counter
			task.work = func(*Pass) time.Duration {
				task.begin()
				defer task.underWay.Add(-1)
				time.Sleep(takes)
				return takes
			}
			for range 100 * want.slots {
				s.Add(r, job(new(Reader), &task, time.Hour), nil)
			}
			time.Sleep(495 * ms)
			if task.most.Load() > want.slots || task.ran.Load() != want.slots*want.perSlot {
				t.Errorf("%v: %d jobs ran, %d at once, want %+v", r, task.ran.Load(), task.most.Load(), want)
			}
		}
	})
}

func TestEveryJobEndsOnceAlthoughTheSchedulerCloses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewScheduler(nil)
		const adders, each = 8, 400
		var tasks [Resources]counter
		var reads, adding sync.WaitGroup
		tasks[Disk].work = func(p *Pass) time.Duration {
			began := p.Now
			reads.Go(func() {
				time.Sleep(50 * ms)
				p := Begin(time.Now())
				defer p.End()
				s.Fetched(p, began)
				s.Read(p)
			})
			return 0
		}
		tasks[Large].work = func(*Pass) time.Duration { time.Sleep(10 * ms); return 0 }
		tasks[Bulk].work = func(*Pass) time.Duration {
			s.Wait(job(new(Reader), nil, time.Second).Ticket, ms)
			return ms
		}
		tasks[PeerLarge].work, tasks[PeerBulk].work = tasks[Large].work, tasks[Bulk].work
		for range adders {
			adding.Go(func() {
				reader := &NewNetwork(1).Others
				for range each {
					for r := range Resources {
						addInPass(s, r, job(reader, &tasks[r], time.Second))
					}
					time.Sleep(ms)
				}
			})
		}
		time.Sleep(each / 2 * ms)
		s.Close()
		adding.Wait()
		reads.Wait()
		for r := range Resources {
			if task := &tasks[r]; task.ended() != adders*each || task.ran.Load() == 0 || task.expired.Load() == 0 {
				t.Errorf("%v: %d of %d jobs ended, and %d ran", r, task.ended(), adders*each, task.ran.Load())
			}
		}
		if s.Turn(job(new(Reader), nil, time.Second).Ticket, 0) {
			t.Error("a closed scheduler gave a turn")
		}
	})
}

func TestACoreBeginsFewLookupsWhileOthersWaitForAQuickDisk(t *testing.T) {
	for _, test := range []struct{ waiting, cut, want int }{{0, 0, 8}, {1, 0, 1}, {1, maxReads / 2, 8}} {
		s := &Scheduler{queue: State{Cores: 1}}
		s.queue.busy[CPU], s.queue.depth.added = 1, -test.cut
		var task counter
		for range 8 {
			s.queue.Add(CPU, job(new(Reader), &task, time.Hour))
		}
		for range test.waiting {
			s.queue.Add(Disk, job(new(Reader), nil, time.Hour))
		}
		if s.stint(Begin(time.Now()), time.Hour); task.ran.Load() != int64(test.want) {
			t.Errorf("%+v: a stint began %d", test, task.ran.Load())
		}
	}
}

func TestJobsThatAreTakenTogetherAllRunAndArePaidFor(t *testing.T) {
	s := &Scheduler{queue: State{Cores: 2 * maxHandful}}
	s.queue.busy[CPU] = 1
	task, reader := counter{work: func(*Pass) time.Duration { return ms }}, new(Reader)
	const jobs = 2*maxHandful + 3
	for i := range jobs {
		j := job(reader, &task, time.Hour)
		j.Lone = i != 5
		s.queue.Add(CPU, j)
	}
	if s.stint(Begin(time.Now()), time.Hour); task.ran.Load() != jobs || reader.shares[CPU].start != jobs*ms || s.Lateness().CPU.All != jobs {
		t.Errorf("%d jobs ran, %d were counted, and their reader paid %v", task.ran.Load(), s.Lateness().CPU.All, reader.shares[CPU].start)
	}
}

// Routers leave a slow node for a second or so. If it lost its priority meanwhile, those beside it would starve it.
func TestAProcessStillHasLookupsInALull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := NewScheduler(nil)
		defer s.Close()
		if s.HasLookups() {
			t.Error("it has lookups before the first")
		}
		s.Submit(job(new(Reader), new(counter), time.Second))
		if time.Sleep(3 * time.Second); !s.HasLookups() {
			t.Error("it has none after a lull of 3 s")
		}
		if time.Sleep(time.Minute); s.HasLookups() {
			t.Error("it still has some after a minute")
		}
	})
}

// A batcher counts the refusals that leave together at the end of a pass.
type batcher struct {
	counter
	pending, largest int
}

func (b *batcher) Refuse(p *Pass, r Resource, verdict Verdict) {
	b.counter.Refuse(p, r, verdict)
	b.pending++
	p.Once(b)
}

func (b *batcher) Finish(*Pass) { b.pending, b.largest = 0, max(b.largest, b.pending) }

// Sending an app's refusal costs half as much as its answer, so thousands at once would hold up all other lookups.
func TestACrowdIsRefusedAStintAtATime(t *testing.T) {
	const crowd = 5000
	for assured, most := range map[bool]int{false: 300, true: 40} {
		synctest.Test(t, func(t *testing.T) {
			s := NewScheduler(nil)
			defer s.Close()
			s.hurry.note(&Reader{Assured: assured}, time.Second, time.Now())
			var task batcher
			for range crowd {
				s.queue.Add(CPU, job(new(Reader), &task, -time.Second))
			}
			if s.sweep(); task.ended() != crowd || task.largest > most {
				t.Errorf("assured %v: %d were refused, and %d of them at once", assured, task.ended(), task.largest)
			}
		})
	}
}
