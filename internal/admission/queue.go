// Package admission decides whose work a process does next, and whose it refuses.
//
// All work for readers waits in one Queue for a slot of the Resource that it needs. Readers share
// each resource equally, by cost, except that work within a reader's floor goes first. A short backlog is worked off, and only a lasting one leads to refusals.
// The Queue is a state machine that is handed the time, and a Scheduler runs it.
package admission

import (
	"container/heap"
	"time"
)

const (
	// Timely is the longest wait that leaves half of 40 ms for the work, the network and the reader.
	Timely = 20 * time.Millisecond
	// timelyIfLarge is the same for work that takes tens of milliseconds itself.
	timelyIfLarge = time.Second
	// Patience is how long a queue may be late before it counts as standing. At half
	// of a server's capacity, the backlog of a second's pause takes a second to serve.
	Patience = 1500 * time.Millisecond
	// calm is the time without a refusal that ends an overload.
	calm = 250 * time.Millisecond
	// majority bounds the count of late readers less timely ones, so that it follows a change within so many requests.
	majority = 64
	// Jobs that cost less than worthRefusing in all, or about 64 requests, are late for another reason, such as a storm of handshakes.
	worthRefusing = time.Millisecond
	// A reader that waits with fewer than fewReaders has its turn soon, however much they ask. If it is late, the process has stood still.
	fewReaders = 8
	// Thousands may wait for Spare for seconds. Only their deadlines end that, which is not worth a visit to each at every sweep.
	spareSweepEvery = 250 * time.Millisecond
)

// A Resource is a kind of slot.
type Resource uint8

const (
	// CPU is for work of under a millisecond that never blocks.
	CPU Resource = iota
	// Disk is for a lookup's reads.
	Disk
	// Large is for a default lookup that has met a large bucket. Its work may block.
	Large
	// Bulk is the same for what is large by the reader's choice, such as a wide prefix or a page of records.
	Bulk
	// PeerLarge is Large for the cluster's own processes. A reader's lookup keeps its slot while
	// it waits for another node, so with shared slots the nodes could all be waiting for each other.
	PeerLarge
	// PeerBulk is Bulk for those processes.
	PeerBulk
	// Spare is the CPU, for work that gives way to lookups. Jobs are added for the CPU, and their tickets bring them here.
	Spare
	// Resources is their number.
	Resources
)

func (r Resource) String() string {
	return [...]string{"cpu", "disk", "large", "bulk", "peer_large", "peer_bulk", "spare"}[r]
}

func (r Resource) timely() time.Duration {
	if r >= Large {
		return timelyIfLarge
	}
	return Timely
}

// A Verdict is what becomes of a job.
type Verdict uint8

const (
	// Start lets the job run.
	Start Verdict = iota
	// Shed refuses a job that is late in a standing queue.
	Shed
	// Expired refuses a job that is past its deadline.
	Expired
)

func (v Verdict) String() string { return [...]string{"start", "standing_queue", "deadline"}[v] }

// A Ticket says whose work a job is, and for when.
type Ticket struct {
	Reader            *Reader
	Arrived, Deadline time.Time
	// Patient work is refused only at its deadline.
	Patient bool
	// Spare work gives way to lookups, and rests while they have to wait. Its jobs for the CPU must be patient.
	Spare bool
}

// A Job is work in a queue. It may be added again once it has left.
type Job struct {
	Ticket
	Task Task
	// Cost is the time of a core or a slot that the job will probably take.
	Cost time.Duration
	// Lone marks a request of one lookup, whose refusal costs half as much as its answer.
	Lone bool
	// Handshake is what its connection cost to make, if this is that connection's first lookup.
	Handshake time.Duration

	// A job that is added again counts only once toward its network's lateness, and toward the time spent waiting.
	counted, taken bool
	// spared is set for one that is to be served although its crowd is being refused.
	spared       bool
	older, newer *Job
}

// A share is a reader's or a network's place in the queue for one resource. The shares form a tree, in which
// siblings are served by start-time fair queueing (Goyal, Vin and Cheng, 1996). Only leaves have jobs.
type share struct {
	// start is the virtual time at which it is next served. It grows by cost over weight.
	start time.Duration
	// order breaks ties, and place is one more than its index among its parent's waiting.
	order int64
	place int
	// clock is the start of the child that was served last.
	clock   time.Duration
	waiting readerHeap
	// While children are being refused together, the newest of equals goes first. In order of arrival, all
	// that are served would have waited until they were nearly late. overtaken has them oldest first.
	overtaken []overtaken

	oldest, newest *Job
	// lateSince is zero unless a leaf's oldest job is late, or most leaves below are late without a backlog of their own.
	lateSince time.Time
	// lateLeaves is as of lateAt, when the last of them was seen.
	lateLeaves    int
	lateAt        time.Time
	sheddingUntil time.Time
}

// An overtaken is a reader that began to wait at some time, with some order.
type overtaken struct {
	reader *Reader
	order  int64
	since  time.Time
}

// overtakeAll is for the children that wait when an overload begins.
func (s *share) overtakeAll(r Resource, now time.Time) {
	for _, child := range s.waiting.readers {
		s.overtaken = append(s.overtaken, overtaken{child, child.shares[r].order, now})
	}
}

// next returns the child whose turn it is. One that newer equals have passed has it once it is late, and so is refused at once.
func (s *share) next(r Resource, now time.Time) *Reader {
	for len(s.overtaken) > 0 && now.Sub(s.overtaken[0].since) > Timely {
		o := s.overtaken[0]
		s.overtaken[0], s.overtaken = overtaken{}, s.overtaken[1:]
		if own := &o.reader.shares[r]; own.place > 0 && own.order == o.order {
			return o.reader
		}
	}
	first := s.waiting.readers[0]
	s.clock = first.shares[r].start
	return first
}

func (s *share) idle() bool { return s.oldest == nil && len(s.waiting.readers) == 0 }

func (s *share) noteLate(late bool, now time.Time) {
	if !late {
		s.lateSince = time.Time{}
	} else if s.lateSince.IsZero() {
		s.lateSince = now
	}
}

// A Queue holds jobs until their turn. The zero value is empty. It is not safe for concurrent use.
type Queue struct {
	// All readers are below one of these two. Those below assured go first, and the others' overload is not theirs.
	root, assured Reader
	// othersTurn alternates between them, for the resources whose jobs can be long.
	othersTurn [Resources]bool
	order      int64
	lens       [Resources]int
	// refusable is the cost of the jobs for the CPU that are not patient.
	refusable    time.Duration
	futility     futility
	spareSweptAt time.Time
}

// Len returns how many jobs wait for a resource.
func (q *Queue) Len(r Resource) int { return q.lens[r] }

func (q *Queue) parent(of *Reader) *Reader {
	switch {
	case of.Parent != nil || q.isTop(of):
		return of.Parent
	case of.Assured:
		return &q.assured
	}
	return &q.root
}

func (q *Queue) isTop(r *Reader) bool { return r == &q.root || r == &q.assured }

// top returns the tree whose turn it is. A floor is counted in lookups of the usual size, so it gives only every other turn at larger work.
func (q *Queue) top(r Resource) *Reader {
	if q.assured.shares[r].idle() {
		return &q.root
	}
	if q.othersTurn[r] = r > Disk && !q.othersTurn[r]; q.othersTurn[r] && !q.root.shares[r].idle() {
		return &q.root
	}
	return &q.assured
}

// Add puts a job among its reader's, in the order of arrival.
func (q *Queue) Add(r Resource, j *Job) {
	q.count(r, j, 1)
	s := &j.Reader.shares[r]
	j.older, j.newer = s.newest, nil
	if s.oldest != nil && j.Arrived.Before(s.oldest.Arrived) {
		j.older, j.newer = nil, s.oldest
	}
	for j.older != nil && j.older.Arrived.After(j.Arrived) {
		j.older, j.newer = j.older.older, j.older
	}
	*s.after(j.older), *s.before(j.newer) = j, j

	for reader := j.Reader; !q.isTop(reader) && reader.shares[r].place == 0; reader = q.parent(reader) {
		own, above := &reader.shares[r], &q.parent(reader).shares[r]
		q.order++
		own.start, own.order, above.waiting.resource = max(own.start, above.clock), q.order, r
		if r <= Disk && own.start == above.clock && j.Arrived.Before(above.sheddingUntil) {
			own.order = -own.order
			above.overtaken = append(above.overtaken, overtaken{reader, own.order, j.Arrived})
		}
		heap.Push(&above.waiting, reader)
	}
}

func (q *Queue) count(r Resource, j *Job, n int) {
	if q.lens[r] += n; r == CPU && !j.Patient {
		q.refusable += time.Duration(n) * j.Cost
	}
}

// after returns the link to the job that follows j, which is nil for the list's start.
func (s *share) after(j *Job) **Job {
	if j == nil {
		return &s.oldest
	}
	return &j.newer
}

func (s *share) before(j *Job) **Job {
	if j == nil {
		return &s.newest
	}
	return &j.older
}

// Next removes the job whose turn it is, or returns nil. Of a reader whose jobs are late, or being refused, that is the newest, which may still be in time.
func (q *Queue) Next(r Resource, now time.Time) (*Job, Verdict) {
	if q.lens[r] == 0 {
		return nil, Start
	}
	reader := q.top(r)
	shedding := now.Before(reader.shares[r].sheddingUntil)
	for reader.shares[r].oldest == nil {
		reader = reader.shares[r].next(r, now)
		shedding = shedding || now.Before(reader.shares[r].sheddingUntil)
	}
	s := &reader.shares[r]
	j := s.oldest
	verdict, late := q.judge(r, j, now)
	if verdict != Start {
		q.remove(r, j, 0)
		return j, verdict
	}
	// A patient job that is passed over would keep those behind it from being refused. Spare has only patient ones.
	if (late || shedding) && (r == Spare || !j.Patient && !s.newest.Patient) {
		j = s.newest
	}
	q.remove(r, j, j.Cost)
	return j, Start
}

// Sweep removes the jobs that are to be refused, without waiting for their turn. It visits every reader that has a job.
func (q *Queue) Sweep(r Resource, now time.Time, refuse func(*Job, Verdict)) {
	if r == Spare {
		if now.Sub(q.spareSweptAt) < spareSweepEvery {
			return
		}
		q.spareSweptAt = now
	}
	readers := []*Reader{&q.root, &q.assured}
	for i := 0; i < len(readers); i++ {
		readers = append(readers, readers[i].shares[r].waiting.readers...)
	}
	for _, reader := range readers {
		for next := reader.shares[r].oldest; next != nil && (now.Sub(next.Arrived) > r.timely() || now.After(next.Deadline)); {
			j := next
			next = j.newer
			if verdict, _ := q.judge(r, j, now); verdict != Start {
				q.remove(r, j, 0)
				refuse(j, verdict)
			} else if !j.Patient {
				break
			}
		}
	}
}

// judge takes a reader's oldest job. A reader with a standing backlog is refused by itself. A
// network, or everyone, is refused only while many of its readers wait, and most are late although they have no backlog.
func (q *Queue) judge(r Resource, j *Job, now time.Time) (_ Verdict, late bool) {
	late = now.Sub(j.Arrived) > r.timely()
	j.Reader.shares[r].noteLate(late, now)
	for above := q.parent(j.Reader); above != nil; above = q.parent(above) {
		if s := &above.shares[r]; s.lateLeaves > 0 && now.Sub(s.lateAt) > r.timely()+calm { // a burst that is over says nothing of the next
			s.lateLeaves, s.lateSince = 0, time.Time{}
		}
	}
	if j.newer == nil && !j.counted && !j.Patient {
		for above := q.parent(j.Reader); above != nil; above = q.parent(above) {
			s := &above.shares[r]
			if late {
				s.lateLeaves, s.lateAt = min(s.lateLeaves+1, majority), now
			} else {
				s.lateLeaves = max(s.lateLeaves-1, 0)
			}
			if s.noteLate(s.lateLeaves > 0, now); len(s.waiting.readers) > 1 { // that is a backlog to those above
				break
			}
		}
	}
	if !late && !j.counted && r == CPU {
		q.futility.timely++
	}
	j.counted = true
	if now.After(j.Deadline) {
		return Expired, late
	}
	for reader := j.Reader; late && !j.Patient && reader != nil; reader = q.parent(reader) {
		s := &reader.shares[r]
		shedding := now.Before(s.sheddingUntil)
		// A backlog comes out of the sockets in parts. The last of each are refused too, but do not prolong the overload.
		relieves := reader == j.Reader || len(s.waiting.readers) >= fewReaders && (r != CPU || q.refusable >= worthRefusing)
		if relieves && (shedding || !s.lateSince.IsZero() && now.Sub(s.lateSince) > Patience) {
			if !shedding && r <= Disk {
				s.overtakeAll(r, now)
			}
			s.sheddingUntil, shedding = now.Add(calm), true
		}
		if shedding && reader != j.Reader && r == CPU {
			shedding = !q.spares(j, now)
		}
		if shedding {
			return Shed, late
		}
	}
	return Start, late
}

// spares reports whether a late job for the CPU is to be served, although its crowd is being refused.
func (q *Queue) spares(j *Job, now time.Time) bool {
	if j.spared = j.spared || j.Lone && j.newer == nil && q.futility.spares(j.Arrived.Sub(j.Reader.refusedAt), now); !j.spared {
		j.Reader.refusedAt = now
	}
	return j.spared
}

// Rest tells the queue that a reader has found nobody waiting for a resource. That ends any lateness, and its debts.
func (q *Queue) Rest(r Resource, reader *Reader) {
	for ; !q.isTop(reader); reader = q.parent(reader) {
		above := &q.parent(reader).shares[r]
		above.lateLeaves, above.lateSince, reader.shares[r].start = 0, time.Time{}, above.clock
	}
}

func (q *Queue) remove(r Resource, j *Job, cost time.Duration) {
	q.count(r, j, -1)
	s := &j.Reader.shares[r]
	*s.after(j.older), *s.before(j.newer) = j.newer, j.older
	j.older, j.newer = nil, nil
	if s.oldest == nil {
		s.lateSince = time.Time{}
	}
	q.Charge(r, j.Reader, cost)
}

// Charge counts work for a reader beyond its jobs' costs.
func (q *Queue) Charge(r Resource, reader *Reader, cost time.Duration) {
	for ; !q.isTop(reader); reader = q.parent(reader) {
		s, siblings := &reader.shares[r], &q.parent(reader).shares[r].waiting
		s.start += cost / time.Duration(max(reader.Weight, 1))
		switch {
		case s.place == 0:
		case s.idle():
			heap.Remove(siblings, s.place-1)
		default:
			heap.Fix(siblings, s.place-1)
		}
	}
}

// A readerHeap has the reader that is next for a resource on top.
type readerHeap struct {
	resource Resource
	readers  []*Reader
}

func (h *readerHeap) at(i int) *share { return &h.readers[i].shares[h.resource] }
func (h *readerHeap) Len() int        { return len(h.readers) }

// Less puts the newer of two equals first for Spare. Its queue is never shed, so its oldest readers may have given up.
func (h *readerHeap) Less(i, j int) bool {
	a, b := h.at(i), h.at(j)
	return a.start < b.start || a.start == b.start && a.order < b.order != (h.resource == Spare)
}

func (h *readerHeap) Swap(i, j int) {
	h.readers[i], h.readers[j] = h.readers[j], h.readers[i]
	h.at(i).place, h.at(j).place = i+1, j+1
}

func (h *readerHeap) Push(reader any) {
	h.readers = append(h.readers, reader.(*Reader))
	h.at(h.Len() - 1).place = h.Len()
}

func (h *readerHeap) Pop() any {
	last := h.Len() - 1
	h.at(last).place, h.readers[last] = 0, nil
	h.readers = h.readers[:last]
	return nil
}
