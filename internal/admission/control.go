package admission

import "time"

const (
	// MaxRoom lets lone lookups overlap without waiting, and still makes an asker that is short of CPU gather them.
	MaxRoom = 4
	// period is how often the depth may change, and the room by one step unless its queue is long. No single lookup shows in that.
	period = 100 * time.Millisecond

	// Four reads at a time keep a slow disk busy, and 256 for each core are more than that can use.
	minReads, maxReads = 4, 256
	// slowRead leaves a lookup that was timely in the queue within 40 ms.
	slowRead = 10 * time.Millisecond
	// A queue at the disk delays at least one read in slowShare. See journal/uneven-disks.md.
	slowShare = 4
)

// A Room is how many requests each asker may have unanswered. It shrinks while requests
// queue for the CPU, so that they become fewer and larger. The zero value has the most.
type Room struct {
	halvings int
	// waits adds up the period's. Divided by its length, that is the mean length of a core's queue (Little's law).
	waits time.Duration
	since time.Time
}

// Waited counts a request's wait, divided by the number of cores.
func (r *Room) Waited(wait time.Duration, now time.Time) {
	r.waits += wait
	elapsed := now.Sub(r.since)
	if elapsed < period && r.waits/2 <= period { // or the period's outcome is certain
		return
	}
	if r.waits/2 > elapsed && r.Requests() > 1 {
		r.halvings++
	} else if r.waits < elapsed/2 && r.halvings > 0 {
		r.halvings--
	}
	r.waits, r.since = 0, now
}

// Requests returns the room.
func (r *Room) Requests() int { return MaxRoom >> r.halvings }

// A Depth is how many lookups may be reading from the disk: as many as it finishes in good time.
// A backlog then forms in the queue, where it can be ordered and refused.
//
// The zero value has one core's most. Reads cannot be recalled, so with more, a flood's first ones could keep all other readers off
// a slow disk for seconds. The rest are earned as in TCP's slow start: while half are in use, each read that is quick adds one.
// So a fast disk has them all within milliseconds.
type Depth struct {
	// added is the distance from maxReads. The most is for so many cores, or at least one.
	added, coreCount int
	// peak is the most reads that were under way in the period.
	peak int
	// idle is a moving average of the time that reads take when few are under way. A disk may be far away, and not busy.
	idle time.Duration
	// crowdedAt is when more were last under way, and lastBegan when the read began that finished last.
	crowdedAt, lastBegan time.Time
	cut                  cut
	// The period since then has had so many reads and waits for a core. Of the reads, slow took longer than allowed.
	since        time.Time
	reads, cores mean
	slow         int
	slowest      time.Duration
}

// A cut remembers how many reads were under way when the depth fell, and the slowest since.
// If reads turn out to take as long without a queue, the disk has only moved further away, and the cut is undone.
type cut struct {
	from    int
	slowest time.Duration
}

type mean struct {
	sum   time.Duration
	count int
}

func (m *mean) add(d time.Duration)  { m.sum, m.count = m.sum+d, m.count+1 }
func (m *mean) value() time.Duration { return m.sum / time.Duration(max(m.count, 1)) }

// Waited counts a request's wait for a core. A process that is short of CPU is as late to learn that a read has finished.
func (d *Depth) Waited(wait time.Duration) { d.cores.add(min(wait, 2*Timely)) }

// Read takes the time that one lookup's reads took, and how many were under way.
// A disk's reads may vary widely without any queue, so no single one says that it has got slower or quicker.
func (d *Depth) Read(took time.Duration, underWay int, now time.Time) {
	if d.reads.add(took); took > d.allowed() {
		d.slow++
	} else if slots := d.Slots(); d.cut.from == 0 && 2*underWay >= slots && slots < d.most() {
		d.added++
	}
	d.noteIdle(took, underWay, now)
	d.peak, d.slowest = max(d.peak, underWay), max(d.slowest, took)
	elapsed := now.Sub(d.since)
	if elapsed < period {
		return
	}
	d.idle = min(d.idle, 2*d.slowest) // a disk that has got quicker may never be idle
	slots, allowed := d.Slots()*5/4+1, d.allowed()+2*d.cores.value()
	if d.reads.value() > allowed && d.slow*slowShare >= d.reads.count {
		slots = min(int(allowed*time.Duration(d.reads.count)/elapsed), d.Slots()) // by Little's law
		d.cut = cut{max(d.cut.from, d.peak), max(d.cut.slowest, d.slowest)}
	} else if d.cut.slowest <= allowed {
		slots, d.cut = max(slots, d.cut.from), cut{}
	} else if slots >= min(d.cut.from, maxReads) {
		d.cut = cut{}
	}
	*d = Depth{added: min(max(slots, minReads), max(2*d.peak, maxReads), d.most()) - maxReads, coreCount: d.coreCount, idle: d.idle, crowdedAt: d.crowdedAt, lastBegan: d.lastBegan, cut: d.cut, since: now}
}

// noteIdle counts a read if few are under way. The last reads of a queue that drains look so too, and would deepen the next queue.
// So one that was not passed by a later read raises the idle time only by what it took after the crowd had gone.
func (d *Depth) noteIdle(took time.Duration, underWay int, now time.Time) {
	began := now.Add(-took)
	if !began.Before(d.lastBegan) {
		took = min(took, max(d.idle, now.Sub(d.crowdedAt)))
	}
	if d.lastBegan = began; underWay > minReads {
		d.crowdedAt = now
	} else {
		d.idle += (took - d.idle) / 8
	}
}

func (d *Depth) allowed() time.Duration { return max(slowRead, d.idle*3/2) }

// Slots returns the depth.
func (d *Depth) Slots() int { return maxReads + d.added }

func (d *Depth) most() int { return maxReads * max(d.coreCount, 1) }
