package admission

import "time"

const (
	// MaxRoom lets lone lookups overlap without waiting, and still makes an asker that is short of CPU gather them.
	MaxRoom = 4
	// roomPeriod is how often the room may change, by one step. No single lookup shows in it.
	roomPeriod = 100 * time.Millisecond

	// Four reads at a time keep a slow disk busy, and 256 are more than one core can use.
	minReads, maxReads = 4, 256
	// slowRead leaves a lookup that was timely in the queue within 40 ms.
	slowRead = 10 * time.Millisecond
)

// A Room is how many requests each asker may have unanswered. It shrinks while requests
// queue for the CPU, so that they become fewer and larger. The zero value has the most.
type Room struct {
	halvings int
	// waits adds up the period's. Divided by its length, that is the mean length of the queue (Little's law).
	waits time.Duration
	since time.Time
}

// Waited counts a request's wait for a core.
func (r *Room) Waited(wait time.Duration, now time.Time) {
	r.waits += wait
	period := now.Sub(r.since)
	if period < roomPeriod {
		return
	}
	if r.waits/2 > period && r.Requests() > 1 {
		r.halvings++
	} else if r.waits < period/2 && r.halvings > 0 {
		r.halvings--
	}
	r.waits, r.since = 0, now
}

// Requests returns the room.
func (r *Room) Requests() int { return MaxRoom >> r.halvings }

// A Depth is how many lookups may be reading from the disk. It follows what the disk does in good time,
// so that a backlog forms in the queue, where it can be ordered and refused. The zero value has the most.
type Depth struct {
	// cut is the distance from maxReads. Only a read that began after cutAt says anything of the present depth.
	cut   int
	cutAt time.Time
	// idle is a moving average of the time that reads take when few are under way. A disk may be far away, and not busy.
	idle time.Duration
}

// Read takes the time that one lookup's reads took, and how many were under way.
func (d *Depth) Read(took time.Duration, underWay int, now time.Time) {
	if underWay <= minReads {
		d.idle += (took - d.idle) / 8
	}
	if took <= max(slowRead, d.idle*3/2) {
		d.cut = max(d.cut-1, 0)
	} else if now.Add(-took).After(d.cutAt) {
		d.cut, d.cutAt = maxReads-max(min(underWay, d.Slots())/2, minReads), now
	}
}

// Slots returns the depth.
func (d *Depth) Slots() int { return maxReads - d.cut }
