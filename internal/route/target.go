package route

import (
	"slices"
	"time"
)

const (
	// MaxBatch keeps a node's work on one request to about a millisecond.
	MaxBatch = 256
	// MaxOpen bounds the queries that await one target. It is a second's worth for the busiest asker.
	MaxOpen = 1 << 14
	// firstRoom is what a target is taken to grant until it has said.
	firstRoom = 2
	// nearby is the round trip for which room is granted. A target that is further has as much for each such time.
	nearby = 4 * time.Millisecond
	// gatherFor gives a busy front about ten lookups for each request to a node, for 3 ms on average. See journal/gathering.md.
	gatherFor = 6 * time.Millisecond
	// A target whose answers take queueingFrom longer than its quickest has a queue somewhere, perhaps in its network.
	queueingFrom = time.Millisecond
	// queryTime is about what a query that is under way delays the next. It spreads a burst before any answer has come.
	queryTime = 10 * time.Microsecond
	// A target that has failed, or is behind, is left for shunFor.
	shunFor = time.Second
	// What a target's delay exceeds the usual by is halved every fadeEvery without an answer. So lookups return to it, and no probes are needed.
	fadeEvery = 100 * time.Millisecond
)

// A Target is a node, a front or a load balancer, with what one router knows of it. Its times are the router's, and need its mu.
type Target[Q comparable] struct {
	// Addr and Link mean something only to Config.Send.
	Addr   string
	Link   any
	router *Router[Q]

	own, active, stirred bool
	// lookAt is when anything here can next be late.
	lookAt time.Duration
	// waiting holds the lookups that have not been sent, since waitingSince.
	waiting      []*Call[Q]
	waitingSince time.Duration
	waitingWatch watch
	// gap is how long after the last request all of those may wait for others. A timer is due to send them at sendAt, unless that has passed.
	gap, sendAt time.Duration
	heat        heat[Q]
	// underWay is in the order of sending, and open counts its unsettled queries.
	underWay []*Request[Q]
	open     int
	// awaitedSince is when the oldest request that should be answered by now was begun, or 0.
	awaitedSince time.Duration

	// The requests from heard up to launched have had no word, nor has any later one. They may number room.
	launched, heard, room int
	launchedAt, heardAt   time.Duration
	// delay is a moving average of the time to an answer, as of measuredAt, and quickest is the least.
	delay, measuredAt, quickest time.Duration
	shunnedUntil, shedAt        time.Duration
	distance                    distance
	// lag is Config.Lag for this target alone.
	lag Lag
}

// NewTarget returns a target for this router's tables.
func (r *Router[Q]) NewTarget(addr string) *Target[Q] {
	return &Target[Q]{Addr: addr, router: r, room: firstRoom}
}

// NewOwn returns a target for Call.Own. It always has room, and each of its requests is of one lookup.
func (r *Router[Q]) NewOwn() *Target[Q] { return &Target[Q]{router: r, own: true} }

// A Word is what each of a target's replies says of the target itself.
type Word struct {
	// Arrived is when the reply reached this machine.
	Arrived time.Time
	// Room is how many requests it wants unanswered at most, or 0 if it does not say.
	Room int
	// Behind says that other targets would do better.
	Behind bool
}

// Hear takes a word, before the answers that came with it.
func (t *Target[Q]) Hear(w Word) {
	t.router.mu.Lock()
	defer t.router.mu.Unlock()
	t.hear(w)
}

func (t *Target[Q]) hear(w Word) {
	t.heardAt = w.Arrived.Sub(t.router.epoch)
	if table := t.router.table; table != nil && t != table.Fresh {
		t.router.heardAt = max(t.router.heardAt, t.heardAt)
	}
	if w.Room > 0 {
		t.room = w.Room
	}
	if w.Behind {
		t.shunnedUntil = t.heardAt + shunFor
	}
}

// Expected returns how long a lookup would probably take at the target now.
func (t *Target[Q]) Expected() time.Duration {
	t.router.mu.Lock()
	defer t.router.mu.Unlock()
	return t.expected(t.router.now())
}

// expected counts the wait of what is unanswered, so that a target which stalls is left before anything is late.
func (t *Target[Q]) expected(now time.Duration) time.Duration {
	d := max(t.fadedDelay(now), t.distance.far())
	if t.awaitedSince != 0 {
		d = max(d, now-t.awaitedSince)
	}
	if now < t.shunnedUntil {
		d += shunFor
	}
	return d + time.Duration(t.open+len(t.waiting))*queryTime
}

// lost reports whether the target has been silent for long while it was awaited.
func (t *Target[Q]) lost(now time.Duration) bool {
	return t.awaitedSince != 0 && now-max(t.heardAt, t.awaitedSince) > lostAfter
}

// failedLast reports whether the target has said nothing since a request to it failed.
func (t *Target[Q]) failedLast() bool { return t.shunnedUntil > t.heardAt+shunFor }

func (t *Target[Q]) fadedDelay(now time.Duration) time.Duration {
	usual := t.router.usual
	return usual + (t.delay-usual)>>min(max(now-t.measuredAt, 0)/fadeEvery, 62)
}

// measure takes the time to an answer that has just been heard.
func (t *Target[Q]) measure(took time.Duration) {
	if !t.own { // which is in no table, and so would get no probe
		t.distance.measure(took, t.heardAt)
	}
	d := t.fadedDelay(t.heardAt)
	t.delay, t.measuredAt = d+(min(took, lostAfter)-d)/8, t.heardAt
}

func (t *Target[Q]) enqueue(c *Call[Q], now time.Duration) {
	c.tries[c.tried].target = t
	c.tried++
	c.open++
	if len(t.waiting) == 0 {
		t.waitingSince, t.waitingWatch, t.gap = now, watch{}, hotGap
	}
	t.gap = min(t.gap, t.gapFor(c, now))
	t.waitingWatch.include(c.Deadline.Sub(t.router.epoch))
	t.lookAt = min(t.lookAt, t.waitingWatch.deadline)
	t.waiting = append(t.waiting, c)
	if !t.active {
		t.active, t.router.active = true, append(t.router.active, t)
	}
	t.stir()
}

// gapFor returns how long after the last request a lookup may wait for others. A hot key's lookups share a query, which relieves
// a busy target. For most others the wait costs more than it saves: see journal/cold-rounds.md.
func (t *Target[Q]) gapFor(c *Call[Q], now time.Duration) time.Duration {
	switch hot := t.heat.note(c.Query, len(t.waiting)+t.open > 0, now); {
	case c.tried > 1:
		return 0
	case hot && !t.own && (t.room == 1 || t.delay > t.quickest+queueingFrom):
		t.router.hot.keep(c.Query, now)
		return hotGap
	case c.Gathers:
		return gatherFor
	}
	return 0
}

func (t *Target[Q]) stir() {
	if !t.stirred && len(t.waiting) > 0 {
		t.stirred, t.router.stirred = true, append(t.router.stirred, t)
	}
}

// maxRoomWait bounds the wait for room at a target that is responding. If it grew with the target's delay, a busy server's
// backlog would hide in its askers, and their lookups would be late before they left. With half of it, the requests cost too much.
const maxRoomWait = 8 * time.Millisecond

// An overloaded target says nothing of a request until it refuses it, so up to queuedFor is no silence.
const queuedFor = 50 * time.Millisecond

// hasRoom reports whether a request may leave. Otherwise lookups gather until a reply makes room.
func (t *Target[Q]) hasRoom(now time.Duration) bool {
	if len(t.waiting) == 0 || t.own || t.open >= MaxOpen {
		return len(t.waiting) > 0 && t.own
	}
	room := t.room
	if own := t.router.config.Room; own != nil {
		room = min(room, own())
	}
	silent := now - max(t.heardAt, t.awaitedSince)
	if now-t.shedAt < lostAfter {
		silent -= queuedFor
	}
	// A full request would gain nothing by waiting, and a backlog belongs in the server's queue, which can refuse it.
	// Requests that are all held up for reasons of their own must not stop the rest, so ever fewer others follow them.
	return t.launched-t.heard < room*int(max(t.quickest/nearby, 1)) || len(t.waiting) >= MaxBatch ||
		now-t.launchedAt >= max(maxRoomWait, silent/8*7)
}

// gathers reports whether the lookups that wait are to be joined by more first, and then sees to it that they leave.
func (t *Target[Q]) gathers(now time.Duration) bool {
	r, end := t.router, t.launchedAt+t.gap
	if t.gap == 0 || now >= end || len(t.waiting) >= MaxBatch {
		return false
	}
	t.waitingSince = end // since that wait says nothing of the target
	if t.sendAt != end {
		t.sendAt = end
		r.config.Clock.After(end-now, func() {
			defer r.Flush()
			r.mu.Lock()
			defer r.mu.Unlock()
			t.stir()
		})
	}
	return true
}

// launch makes a request of the lookups that wait, unless none of them is still wanted. Those for one bucket
// share a query, so a hot key costs a node one scan for each request. That is sound because none has been sent yet.
func (t *Target[Q]) launch(now time.Duration) *Request[Q] {
	from, to := 0, min(len(t.waiting), MaxBatch)
	if t.own {
		from, to = len(t.waiting)-1, len(t.waiting)
	}
	calls := t.waiting[from:to]
	r, found := t.router.spare.Get().(*Request[Q])
	if !found {
		r = new(Request[Q])
	}
	*r = Request[Q]{
		To: t, serial: t.launched + 1, begun: min(t.waitingSince, now), sent: now, watch: watch{deadline: t.waitingWatch.deadline},
		Queries: slices.Grow(r.Queries[:0], len(calls)), askers: slices.Grow(r.askers[:0], len(calls)),
	}
	var recent [256]uint8 // guesses a query's place from its slot
	for _, c := range calls {
		if c.finished {
			continue
		}
		hash := uint8(c.Slot>>8) ^ uint8(c.Slot)
		if guess := int(recent[hash]); guess >= len(r.Queries) || r.Queries[guess] != c.Query {
			recent[hash], r.Queries, r.askers = uint8(len(r.Queries)), append(r.Queries, c.Query), append(r.askers, askers[Q]{})
		}
		sharing := &r.askers[recent[hash]]
		c.tryAt(t).twin, sharing.first = sharing.first, c
		if c.Deadline.After(r.Deadline) {
			r.Deadline = c.Deadline
		}
	}
	t.waiting = slices.Delete(t.waiting, from, to)
	if len(r.Queries) == 0 {
		return nil
	}
	r.unsettled, r.awaited = len(r.Queries), len(r.Queries)
	t.underWay, t.open, t.launched, t.launchedAt = append(t.underWay, r), t.open+r.unsettled, r.serial, now
	if t.awaitedSince == 0 {
		t.awaitedSince = r.begun
	}
	return r
}
