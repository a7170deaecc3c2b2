package serve

import (
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

const (
	// crowdedAt is how many entries make a key crowded: it then costs as much as 100 usual lookups.
	crowdedAt = 2048
	// maxCrowded bounds the keys remembered as crowded.
	maxCrowded = 4096
	// maxCrowdWait is how long a crowded lookup waits for its turn before it is refused.
	maxCrowdWait = time.Second
	maxCrowdJobs = 1024
	// rescanAfter is the pause between two scans for the same lookup. One takes milliseconds, so
	// without it a crowded key in demand would keep a core of each replica busy, sharing few scans.
	rescanAfter = 10 * time.Millisecond
)

// A crowd keeps lookups that meet a crowded key out of the way of all others.
// One goroutine answers them, so they cannot take over the node's cores.
type crowd struct {
	keys atomic.Pointer[[]index.Key] // sorted; replaced, never changed

	mu      sync.Mutex
	jobs    []crowdJob
	working bool
}

type crowdJob struct {
	x  *exchange
	id int
}

// find returns the known crowded keys, and the place of the first that is not before k.
func (c *crowd) find(k index.Key) (keys []index.Key, i int) {
	if p := c.keys.Load(); p != nil {
		keys = *p
	}
	i, _ = slices.BinarySearchFunc(keys, k, index.Key.Compare)
	return keys, i
}

// meets reports whether r holds a key that was crowded when it was last read.
func (c *crowd) meets(r index.Range) bool {
	keys, i := c.find(r.First)
	return i < len(keys) && r.Contains(keys[i])
}

// note replaces what is known about the keys in r.
func (c *crowd) note(r index.Range, crowded []index.Key) {
	c.mu.Lock()
	defer c.mu.Unlock()
	keys, from := c.find(r.First)
	to := from
	for to < len(keys) && r.Contains(keys[to]) {
		to++
	}
	if slices.Equal(keys[from:to], crowded) {
		return
	}
	keys = slices.Concat(keys[:from], crowded, keys[to:])
	if len(keys) > maxCrowded {
		keys = nil // those still asked for are soon met again
	}
	c.keys.Store(&keys)
}

// crowded reports whether a lookup is likely to read thousands of entries.
func (s *Server) crowded(l *query) bool {
	return l.kind <= allContexts && (s.crowd.meets(l.Range) || s.census.expectedKeys(l.Range) > crowdedAt)
}

// queueCrowded puts a lookup in line.
func (s *Server) queueCrowded(x *exchange, id int) {
	c := &s.crowd
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.jobs) == maxCrowdJobs {
		x.refuse([]int{id}, lookup.Overloaded)
		return
	}
	s.metrics.crowded.Inc()
	c.jobs = append(c.jobs, crowdJob{x, id})
	c.working = c.working || s.spawn(s.serveCrowded)
}

// serveCrowded takes all the lookups in line that ask the same, and answers them
// from one scan. They all arrived before its reading began, as the rule demands.
func (s *Server) serveCrowded() {
	for {
		jobs := s.crowd.take()
		if jobs == nil {
			return
		}
		jobs = slices.DeleteFunc(jobs, func(j crowdJob) bool {
			late := time.Since(j.x.arrived) > maxCrowdWait
			if late {
				j.x.refuse([]int{j.id}, lookup.Overloaded)
			}
			return late
		})
		if len(jobs) > 0 {
			v, err := s.source.begin()
			s.readCrowded(jobs, v, err)
			if s.crowd.wantsOnly(jobs[0]) {
				time.Sleep(rescanAfter)
			}
		}
	}
}

func (j crowdJob) same(other crowdJob) bool {
	a, b := &j.x.lookups[j.id], &other.x.lookups[other.id]
	return a.Range == b.Range && a.kind == b.kind
}

// wantsOnly reports whether there is a line, and all in it ask the same as j.
func (c *crowd) wantsOnly(j crowdJob) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.jobs) > 0 && !slices.ContainsFunc(c.jobs, func(other crowdJob) bool { return !j.same(other) })
}

func (c *crowd) take() (same []crowdJob) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.working = len(c.jobs) > 0
	if !c.working {
		return nil
	}
	first := c.jobs[0]
	c.jobs = slices.DeleteFunc(c.jobs, func(j crowdJob) bool {
		if !j.same(first) {
			return false
		}
		same = append(same, j)
		return true
	})
	return same
}

// crowdScanners grow to megabytes, which the usual ones would then all do in turn.
var crowdScanners = sync.Pool{New: scanners.New}

// readCrowded answers jobs that ask the same from v, and releases it.
func (s *Server) readCrowded(jobs []crowdJob, v reading, err error) {
	scan := crowdScanners.Get().(*scanner)
	defer crowdScanners.Put(scan)
	status := lookup.OK
	if err == nil {
		defer v.Release()
		status, err = s.find(scan, v, &jobs[0].x.lookups[jobs[0].id])
	}
	// A key that keeps gaining contexts is often in doubt. Its second scan is shared too.
	if errors.Is(err, replica.ErrInDoubt) {
		s.settle(len(jobs), func(v reading, err error) { s.readCrowded(jobs, v, err) })
		return
	}
	for _, j := range jobs {
		var missed misses
		missed.answer(j.x, lookup.Answer{ID: j.id, Status: status, Entries: scan.entries}, err)
		s.pursue(j.x, missed)
		runtime.Gosched() // on a node with one core, too, the others go first
	}
}
