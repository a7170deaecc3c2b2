package route

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// While a target has not spoken since its last request, lookups gather for silentHold. Each further request doubles
	// that, up to maxDoublings times. A stall then takes a few connections, not one for every request.
	silentHold   = 2 * time.Millisecond
	maxDoublings = 9

	// maxRequests bounds the requests under way to one target. Among the first fewRequests, a full one never waits.
	maxRequests = 256
	fewRequests = 16
	// With manyRequests under way, a target gets another only if it has spoken since its last.
	manyRequests = 1024

	// A queue stands once every request has waited queuedAfter more than the quickest ever did, for standsAfter.
	// With under longQueue lookups at the target, the wait is not of their making, and refusing them would not help.
	queuedAfter = 5 * time.Millisecond
	standsAfter = 200 * time.Millisecond
	longQueue   = 128

	// A target that is passed over is probed each probeEvery, or each probeSilentEvery if it has not spoken since the last.
	probeEvery       = 100 * time.Millisecond
	probeSilentEvery = 500 * time.Millisecond
	// DownAfter is the silence after which a target is down.
	DownAfter = 500 * time.Millisecond
)

// A Target is a node, a front or a load balancer, with what one router knows of it.
type Target[Q comparable] struct {
	// Addr means something only to Config.Send.
	Addr   string
	router *Router[Q]

	// suspected is when a request failed, or the target fell silent or said that it is not well. It is 0 once it answers well again.
	suspected atomic.Int64
	down      atomic.Bool
	// load counts the lookups that are queued or unanswered.
	load     atomic.Int64
	throttle throttle
	// usual is a moving average of the nanoseconds to a first word. Changing it needs mu.
	usual atomic.Int64
	// standing is the wait in the target's standing queue, or 0.
	standing atomic.Int64
	// probeAt is the earliest time for the next probe. Changing it needs mu.
	probeAt atomic.Int64

	mu       sync.Mutex
	active   bool          // the ticker visits it
	queue    []*Request[Q] // only the last can have room
	underWay []*Request[Q]
	lastSize int
	// unheard counts the requests sent since the target last spoke, and awaited is when the first of them was.
	unheard           int
	awaited, launched time.Duration
	// quickest is the least time to a first word, and unqueued is when one last came about as quickly.
	quickest, unqueued time.Duration
}

// NewTarget returns a target for this router's tables.
func (r *Router[Q]) NewTarget(addr string) *Target[Q] {
	return &Target[Q]{Addr: addr, router: r, launched: -time.Hour, quickest: time.Hour}
}

// Load returns how many lookups are queued for the target or await its answer.
func (t *Target[Q]) Load() int64 { return t.load.Load() }

// Delay returns how long the target usually takes over its first word.
func (t *Target[Q]) Delay() time.Duration { return time.Duration(t.usual.Load()) }

// farSlowerThan reports whether a lookup had better wait out a pause of the other target than go to t.
func (t *Target[Q]) farSlowerThan(other *Target[Q]) bool {
	return t.Delay() > other.Delay()+usualPause
}

func (t *Target[Q]) sound() bool { return t.suspected.Load() == 0 }

func (t *Target[Q]) suspect() { t.suspected.CompareAndSwap(0, max(int64(t.router.now()), 1)) }

// hopeful reports whether the target may be only slow, as every process of a busy machine is now and then.
func (t *Target[Q]) hopeful() bool {
	since := t.suspected.Load()
	return since == 0 || t.router.now()-time.Duration(since) < freeHedgeAfter
}

// stalled reports whether the target has ignored so many requests that another would fare no better.
func (t *Target[Q]) stalled() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.unheard > 2
}

func (t *Target[Q]) enqueue(c *Call[Q], urgent bool) {
	t.load.Add(1)
	now := t.router.now()
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.queue) == 0 || t.queue[len(t.queue)-1].full() {
		size := min(t.lastSize+t.lastSize/2+1, MaxBatch)
		r := t.newRequest(now)
		r.calls, r.Queries = make([]*Call[Q], 0, size), make([]Q, 0, size)
		t.queue = append(t.queue, r)
		t.activate()
		if t.unheard > 0 && !urgent {
			t.router.overlapped(now)
		}
	}
	r := t.queue[len(t.queue)-1]
	r.add(c)
	hurries := urgent && !r.urgent
	r.urgent = r.urgent || urgent
	if len(r.calls) == 1 || r.full() || hurries {
		t.flush(now)
	}
}

func (t *Target[Q]) newRequest(now time.Duration) *Request[Q] {
	hedgeAfter := usualPause + 2*t.Delay() // which leaves room for a second try within 40 ms
	return &Request[Q]{To: t, begun: now, hedgeAfter: hedgeAfter, watchAt: now + hedgeAfter}
}

// activate needs mu.
func (t *Target[Q]) activate() {
	if !t.active {
		t.active = true
		t.router.activate(t)
	}
}

// flush sends the requests that need not wait. It needs mu.
func (t *Target[Q]) flush(now time.Duration) {
	for len(t.queue) > 0 && len(t.underWay) < maxRequests && (t.unheard == 0 || t.router.requests.Load() < manyRequests) {
		r := t.queue[0]
		if now < t.due(r) {
			return
		}
		t.queue = slices.Delete(t.queue, 0, 1)
		t.lastSize, t.launched = len(r.calls), now
		t.launch(r, now)
	}
}

// due returns when r stops gathering lookups. A target may have one request for each beat, so a lone lookup never waits. It needs mu.
func (t *Target[Q]) due(r *Request[Q]) time.Duration {
	due := r.begun
	if !r.full() && !r.urgent && t.router.paced.Load() && int64(t.launched) >= t.router.beat.Load() {
		due = t.router.nextBeat()
	}
	if len(t.underWay) >= fewRequests || t.unheard > 0 && !r.full() {
		due = max(due, t.launched+silentHold<<min(max(t.unheard-1, 0), maxDoublings))
	}
	return due
}

// launch needs mu.
func (t *Target[Q]) launch(r *Request[Q], now time.Duration) {
	if t.unheard == 0 {
		t.awaited = now
	}
	t.unheard++
	r.sentAt, r.watchAt, r.load = time.Now(), now+r.hedgeAfter, t.load.Load()
	t.underWay = append(t.underWay, r)
	t.router.requests.Add(1)
	t.router.config.Send(r)
}

// probe sends a request without lookups, unless one was sent lately or many requests are under way.
func (t *Target[Q]) probe() {
	now := t.router.now()
	if int64(now) < t.probeAt.Load() || t.router.requests.Load() >= manyRequests/2 {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	overdue := now - time.Duration(t.probeAt.Load())
	if overdue < 0 {
		return
	}
	if t.down.Load() && overdue > DownAfter { // silence proves nothing while nobody asks
		t.down.Store(false)
		t.unheard = 0
	}
	t.probeAt.Store(int64(now + probeSilentEvery))
	t.activate()
	t.launch(t.newRequest(now), now)
}

func (t *Target[Q]) hear(r *Request[Q], well bool) {
	now := t.router.now()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.unheard = 0
	t.down.Store(false)
	if well {
		t.suspected.Store(0)
	} else {
		t.suspect()
	}
	if !r.heard {
		r.heard = true
		// A thaw ends requests that are seconds old. Each may raise the average only so far.
		t.measure(min(time.Since(r.sentAt), r.hedgeAfter), now)
		t.probeAt.Store(min(t.probeAt.Load(), int64(now+probeEvery)))
	}
	t.flush(now)
}

// measure takes the time to a first word. It needs mu.
func (t *Target[Q]) measure(took, now time.Duration) {
	t.usual.Add(int64(took-t.Delay()) / 8)
	t.quickest = min(t.quickest, took)
	t.router.adjustPace(took, t.quickest)
	if took-t.quickest < queuedAfter || t.Load() < longQueue {
		t.unqueued = now
	}
	if now-t.unqueued < standsAfter {
		t.standing.Store(0)
	} else {
		t.standing.Store(int64(t.Delay() - t.quickest))
	}
}

func (t *Target[Q]) standingQueue() time.Duration {
	if t.Load() < longQueue {
		return 0
	}
	return time.Duration(t.standing.Load())
}

func (t *Target[Q]) end(r *Request[Q]) {
	now := t.router.now()
	t.mu.Lock()
	defer t.mu.Unlock()
	at := slices.Index(t.underWay, r)
	t.underWay = slices.Delete(t.underWay, at, at+1)
	t.router.requests.Add(-1)
	if !r.heard && t.unheard > 0 {
		t.suspect()
	}
	if len(t.underWay) == 0 {
		t.unheard = 0
		t.down.Store(false)
	}
	t.flush(now)
}

// onTick sends what is due, and appends to late the requests that need watching. It reports
// whether lookups were being held for the pace alone, and whether the target needs further ticks.
func (t *Target[Q]) onTick(now time.Duration, late *[]lateRequest[Q]) (held, active bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	held = len(t.queue) > 0 && t.unheard == 0
	t.flush(now)
	for _, requests := range [...][]*Request[Q]{t.underWay, t.queue} {
		for _, r := range requests {
			if now >= r.watchAt {
				// A router that waits long for many must not spend its time looking.
				r.watchAt = now + min(max(r.hedgeAfter/2, (now-r.begun)/8), 50*time.Millisecond)
				*late = append(*late, lateRequest[Q]{r, r.calls})
			}
		}
	}
	t.active = len(t.queue)+len(t.underWay) > 0
	return held, t.active
}

// judge reports whether the target has been silent for too long, which makes it suspect, and whether it has begun to answer r.
func (t *Target[Q]) judge(r *Request[Q], now time.Duration) (mute, heard bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	silence := now - t.awaited
	if t.unheard == 0 || silence < r.hedgeAfter {
		return false, r.heard
	}
	t.suspect()
	t.down.Store(silence >= DownAfter)
	return true, r.heard
}
