package serve

import (
	"slices"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/node/scan"
	"github.com/hushdex/hushdex/internal/platform/yield"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

const (
	// maxLargeWait is how long a large lookup waits behind others before it is refused.
	maxLargeWait = time.Second
	maxLargeJobs = 1024
	// restFactor is how long the queue rests after a scan before it starts a greedy one or the same
	// again, as a multiple of the scan's time. Such lookups thus get a quarter of one core at most.
	restFactor = 3
	// maxRest bounds a rest, since a scan's time includes any pause of the process or the disk.
	maxRest = maxLargeWait / 2
)

// A largeQueue keeps lookups that read thousands of entries out of the way of all others. One goroutine answers them,
// so they cannot take over the node's cores. Default lookups that meet a large key go before those that asked for much.
type largeQueue struct {
	mu      sync.Mutex
	jobs    []largeJob
	working bool
	// wake cuts a rest short.
	wake chan struct{}
}

type largeJob struct {
	*Batch
	id int
	// greedy is set if the lookup is large by its asker's choice.
	greedy bool
	// passed is set if others have left the queue while the job was in it.
	passed bool
}

// late reports whether the job should be refused. One that was next in
// line when it came is not: the machine is slow, and has no queue to shorten.
func (j largeJob) late() bool { return j.passed && time.Since(j.Arrived) > maxLargeWait }

func (j largeJob) same(other largeJob) bool {
	return j.Queries[j.id] == other.Queries[other.id] && *j.Held == *other.Held
}

// ReadLarge queues one of b's queries, whose reply goes to b.Sink.Later.
func (s *Server) ReadLarge(b *Batch, id int) {
	if !s.enqueue(largeJob{Batch: b, id: id, greedy: b.Queries[id].Greedy(s.replica.KeyEstimate())}) {
		b.Sink.Later(lookup.Reply{ID: id, Status: lookup.Overloaded}, false)
	}
}

func (s *Server) enqueue(j largeJob) bool {
	q := &s.large
	q.mu.Lock()
	defer q.mu.Unlock()
	if !q.working {
		q.wake = make(chan struct{}, 1)
		q.working = s.workers.spawn(s.serveLarge)
	}
	if !q.working || len(q.jobs) >= maxLargeJobs || j.greedy && len(q.jobs) >= maxLargeJobs/2 {
		return false
	}
	s.queued.Inc()
	q.jobs = append(q.jobs, j)
	select {
	case q.wake <- struct{}{}:
	default:
	}
	return true
}

// serveLarge answers all the queued lookups that ask the same from one scan.
// They all arrived before its reading began, as the reading rule demands.
func (s *Server) serveLarge() {
	var last largeJob
	var restUntil time.Time
	for {
		jobs, working := s.large.take(last, time.Now().Before(restUntil))
		if !working {
			return
		}
		if len(jobs) == 0 {
			select {
			case <-s.large.wake:
			case <-time.After(time.Until(restUntil)):
			}
			continue
		}
		jobs = slices.DeleteFunc(jobs, func(j largeJob) bool {
			late := j.late()
			if late {
				j.Sink.Later(lookup.Reply{ID: j.id, Status: lookup.Overloaded}, false)
			}
			return late
		})
		if len(jobs) == 0 {
			continue
		}
		began := time.Now()
		if v, err := s.replica.Begin(); err == nil {
			s.answerLarge(jobs, v)
			v.Release()
		} else {
			s.answerLarge(jobs, nil)
		}
		if until := time.Now().Add(min(restFactor*time.Since(began), maxRest)); until.After(restUntil) {
			restUntil = until
		}
		last = jobs[0]
	}
}

// take removes the next job and all that ask the same. While resting it takes only a
// default lookup that is not the same as last. Once it returns false, the worker must stop.
func (q *largeQueue) take(last largeJob, resting bool) (same []largeJob, working bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.working = len(q.jobs) > 0 || resting
	at := slices.IndexFunc(q.jobs, func(j largeJob) bool { return !j.greedy && (!resting || !j.same(last)) })
	if len(q.jobs) > 0 && !resting && (at < 0 || time.Since(q.jobs[0].Arrived) > maxLargeWait/2) {
		at = 0
	}
	if at < 0 {
		return nil, q.working
	}
	first := q.jobs[at]
	q.jobs = slices.DeleteFunc(q.jobs, func(j largeJob) bool {
		if !j.same(first) {
			return false
		}
		same = append(same, j)
		return true
	})
	for i := range q.jobs {
		q.jobs[i].passed = true
	}
	return same, true
}

// largeReaders grow to megabytes, which the usual ones would then all do in turn.
var largeReaders = sync.Pool{New: readers.New}

// answerLarge answers jobs that ask the same from v, or refuses them if v is nil.
func (s *Server) answerLarge(jobs []largeJob, v Reading) {
	reply, inDoubt := lookup.Reply{Status: lookup.Unavailable}, false
	if v != nil {
		r := largeReaders.Get().(*reader)
		defer largeReaders.Put(r)
		reply, inDoubt = r.answer(v, &jobs[0].Queries[jobs[0].id], jobs[0].Held, scan.MaxBudget)
	}
	if inDoubt { // as a key that keeps gaining contexts often is
		s.readIndex(len(jobs), func(v Reading) { s.answerLarge(jobs, v) })
		return
	}
	for _, j := range jobs {
		reply.ID = j.id
		j.Sink.Later(reply, false)
		if reply.Status == lookup.OK {
			s.read.Inc()
			yield.ToNetwork()
		}
	}
}
