package front

import (
	"bytes"
	"cmp"
	"slices"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/node/serve"
	"github.com/hushdex/hushdex/internal/platform/yield"
	"github.com/hushdex/hushdex/internal/proto/forward"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

const (
	// answerTimeout outlasts a catalog election, and ends before a client's default timeout.
	answerTimeout = 3 * time.Second
	// linger is how long finished answers wait for the rest of their request: about the longest that a router holds a lookup.
	linger = 6 * time.Millisecond
	// overdueAfter is how long lookups keep the rest of their request from starting. They may be waiting for the catalog, or a frozen group.
	overdueAfter = 2 * linger
	// fullFrame is the size at which a frame takes no more answers.
	fullFrame = 256 << 10
	// usualAnswer is the size assumed of an answer on a new connection, and usualKeys the keys in one.
	usualAnswer = 8 << 10
	usualKeys   = 32
	// querySize is the memory of a forward.Query.
	querySize = 48
	// maxForwarded bounds the lookups that wait for nodes. Those that wait for their own readers count as memory instead.
	maxForwarded = 1 << 17
)

// An asker is who a request is from.
type asker struct {
	admission.Reader
	conn *connection
	// arrived is when the kernel got the request.
	arrived time.Time
	// limit is the reader's, as of then.
	limit time.Duration
	// sealed is set inside Oblivious HTTP.
	sealed bool
}

// An exchange is the lookups of one request on their way to being answered. It does work only
// while its consumer asks for a frame, and about one frame's worth. So a reader that does not
// read costs nothing more, here or at the nodes. All but post belongs to the consumer's goroutine.
type exchange struct {
	server *Server
	asker  asker
	// inner is set if the lookups are parts of another exchange's lookup.
	inner bool
	// lone is set if it is one lookup of the usual size.
	lone bool
	// unproven is set if the reader had yet to show that it reads when it asked.
	unproven bool
	place    *placement
	batch    serve.Batch
	held     lookup.Held
	out      output

	// The queries before started have been set going. Of those, waiting await a result, and of those, overdue have for long.
	started, waiting, overdue int
	// admitted is when the last of them started.
	admitted time.Time
	// large holds the lookups that must be asked again, which go last and one at a time.
	large        []int
	largeWaiting bool
	counts       [lookup.TooLarge + 1]int
	answered     int
	// largestBucket is among those so far, before their records were filled in.
	largestBucket int
	// behind is set if this replica had no lease, or was still copying its shards.
	behind bool
	// uncharged is the work since the reader was last charged, less what it was charged ahead.
	uncharged admission.Cost

	// shared is set once a queue for large lookups has seen the batch, which it may keep for a while.
	shared bool
	*reusable
}

// reusable is the part of an exchange that the next one takes over. With it, a usual request allocates nothing.
// While the collector runs, each of thousands of connections would otherwise stop to help it on its first allocation.
type reusable struct {
	mu     sync.Mutex
	inbox  []result
	closed bool
	wake   chan struct{}
	// waker, if set, is told of the next result in place of wake.
	waker waker

	queries []forward.Query
	// unused are made many at a time, since a router may keep one for a while after its answer.
	unused []forwarded
	frames frameOutput
}

// A waker is a consumer that has no goroutine of its own.
type waker interface{ wake() }

// A result is a reply that has come from another goroutine.
type result struct {
	lookup.Reply
	// local is set if the bucket is this replica's, made for the reader. Otherwise it was made for records, which may be nil.
	local   bool
	records *pin
	// large is set for the exchange's one large lookup. It may hold a turn until its answer is in a frame.
	large bool
	turn  *turn
}

func (r *result) release() {
	r.records.release()
	if r.turn != nil {
		r.turn.release()
	}
}

// newExchange returns an exchange with room for n queries, which the caller fills in.
// If out is nil, the answers go into its frames. It must be closed.
func (s *Server) newExchange(from asker, n int, held lookup.Held, out output) *exchange {
	x, ok := s.exchanges.Get().(*exchange)
	if !ok {
		x = &exchange{reusable: &reusable{wake: make(chan struct{}, 1)}}
	}
	*x = exchange{server: s, asker: from, place: s.place(), held: held, out: out, reusable: x.reusable}
	if out == nil {
		x.out, x.frames.limit = &x.frames, from.conn.frameSize()
		x.unproven = x.frames.limit == smallFrame
	}
	x.queries = slices.Grow(x.queries[:0], n)[:n]
	clear(x.queries)
	x.batch = serve.Batch{Queries: x.queries, Held: &x.held, Arrived: from.arrived, Limit: from.limit, Sink: x}
	s.open.Add(int64(n))
	return x
}

// memory estimates what the exchange takes between two frames, with the answers that arrive meanwhile.
func (x *exchange) memory() int {
	each := x.answerSize()
	if x.unproven {
		each = min(each, x.largestBucket)
	}
	return len(x.batch.Queries)*querySize + max(x.waiting*each, x.frames.limit/2)
}

func (x *exchange) done() bool { return x.answered == len(x.batch.Queries) }

// advance puts answers into the output until it has all, is full, or should not wait for more.
func (x *exchange) advance() {
	var lingering <-chan time.Time
	for had := x.answered; ; {
		x.takeResults()
		if x.done() && (x.started > 0 || x.place == nil || !x.place.grouped) || x.out.full() {
			return
		}
		switch {
		case x.startMore():
			continue
		case x.answered == had && x.waiting == 0:
			// Only large lookups are left, and no frame is on its way. So a slow reader never keeps a turn.
			x.startLarge()
		case x.waiting == 0:
			return
		case x.answered > had && lingering == nil:
			lingering = time.After(linger)
		}
		var overdue <-chan time.Time
		if x.started < len(x.batch.Queries) {
			overdue = time.After(time.Until(x.admitted.Add(overdueAfter)))
		}
		x.out.idle()
		select {
		case <-x.wake:
		case <-overdue:
			x.overdue = x.waiting
		case <-lingering:
			return
		}
	}
}

// poll does all for a lone lookup that needs no wait. If it then awaits a result, it returns true, and w is woken once that has come.
// Otherwise the lookup is done, or has turned out large and needs advance.
func (x *exchange) poll(w waker) (awaits bool) {
	if x.started == 0 {
		x.startMore()
	}
	for x.waiting > 0 {
		x.mu.Lock()
		awaits = len(x.inbox) == 0
		if awaits {
			x.waker = w
		}
		x.mu.Unlock()
		if awaits {
			x.out.idle()
			return true
		}
		x.takeResults()
	}
	return false
}

// startMore sets some more lookups going if there is room, and reports whether it did.
func (x *exchange) startMore() bool {
	s, queries, keys := x.server, x.batch.Queries, x.server.keys()
	if len(queries) == 0 { // a probe, which learns whether this replica is behind
		_, x.behind = s.local.Read(&x.batch, 0, 0)
		x.started = 1
		return true
	}
	x.overdue = min(x.overdue, x.waiting)
	window, busy := max(x.window(), 2*x.overdue), x.waiting-x.overdue
	if x.started == len(queries) || busy > window/2 {
		return false
	}
	from, to, weight := x.started, x.started, 0
	for ; weight < window-busy && to < len(queries); to++ {
		weight += int(min(queries[to].ExpectedKeys(keys)/usualKeys, uint64(window))) + 1
	}
	switch {
	case x.place == nil:
		x.refuseRest(lookup.Unavailable)
	case !x.admit(to-from, weight):
		x.refuseRest(lookup.Overloaded)
	default:
		x.started = x.start(from, to, keys)
	}
	return true
}

// window returns how many usual lookups may be under way: about a frame of answers like the connection's last.
func (x *exchange) window() int {
	return min(max(fullFrame/x.answerSize(), 1), forward.MaxQueries)
}

func (x *exchange) answerSize() int { return int(cmp.Or(x.asker.conn.answerSize.Load(), usualAnswer)) }

// admit reports whether the reader may have some more lookups, which weigh as much as so many usual ones.
// It charges for them ahead, or a reader could set any amount of work going before it counted as busy.
func (x *exchange) admit(lookups, weight int) bool {
	s, lone := x.server, x.lone || weight == 1 && x.started == 0 // a lone lookup has been paced with its request
	if x.started > 0 {                                           // a long request lets others go first, and so learns how many wait
		x.batch.Arrived = time.Now()
		yield.ToNetwork()
	}
	work := admission.AnswerCost(lookups, weight*usualKeys, weight*x.answerSize())
	if !lone {
		x.pace(work)
	}
	now := time.Now()
	x.admitted = now
	admitted := !x.batch.Queries[x.started].Sheddable() ||
		!x.asker.conn.aborted() && s.forwarder.open.Load() <= maxForwarded && s.local.Gate.Admit(lookups, now.Sub(x.batch.Arrived), x.batch.Limit, now)
	if admitted && !lone {
		s.shares.Charge(x.asker.Reader, work, now)
		x.uncharged -= work
	}
	return admitted
}

// pace charges the reader for the work so far, and waits until more may begin.
func (x *exchange) pace(next admission.Cost) {
	done := max(x.uncharged, 0)
	x.uncharged -= done
	x.batch.Limit = x.server.pace(&x.asker, done+admission.RequestCost, next)
}

func (x *exchange) refuseRest(why lookup.Status) {
	for ; x.started < len(x.batch.Queries); x.started++ {
		x.settle(result{Reply: lookup.Reply{ID: x.started, Status: why}})
	}
}

// start sets the queries from one place going, up to another or until the output is full, and returns where it stopped.
func (x *exchange) start(from, to int, keys uint64) int {
	for from < to && !x.out.full() {
		// The replica takes a run of queries at once.
		end := from
		for end < to && x.place.grouped && x.batch.Queries[end].ExpectedKeys(keys) <= serve.LargeAt/2 {
			end++
		}
		if end > from {
			next, behind := x.server.local.Read(&x.batch, from, end)
			x.waiting += next - from
			from, x.behind = next, behind
			continue
		}
		switch expected := x.batch.Queries[from].ExpectedKeys(keys); {
		case expected > lookup.MaxCandidates*5/4: // with a margin for the estimate's error
			x.settle(result{Reply: lookup.Reply{ID: from, Status: lookup.TooLarge}})
		case expected > serve.LargeAt/2:
			x.large = append(x.large, from)
		default:
			x.waiting++
			x.forward(from, false, nil)
		}
		from++
	}
	return from
}

// Now implements serve.Sink.
func (x *exchange) Now(r lookup.Reply) bool {
	x.take(result{Reply: r, local: true})
	return !x.out.full()
}

// Later implements serve.Sink.
func (x *exchange) Later(r lookup.Reply, _ bool) {
	r.Bucket = bytes.Clone(r.Bucket)
	x.post(result{Reply: r, local: true})
}

// post hands the consumer a result. Any goroutine may call it.
func (x *exchange) post(r result) {
	box := x.reusable // x may be another request's as soon as r is in it
	box.mu.Lock()
	closed, waker := box.closed, box.waker
	box.waker = nil
	if !closed {
		box.inbox = append(box.inbox, r)
	}
	box.mu.Unlock()
	if closed {
		r.release()
		return
	}
	if waker != nil {
		waker.wake()
		return
	}
	select {
	case box.wake <- struct{}{}:
	default:
	}
}

func (x *exchange) takeResults() {
	for !x.out.full() {
		x.mu.Lock()
		if len(x.inbox) == 0 {
			x.mu.Unlock()
			return
		}
		last := len(x.inbox) - 1
		r := x.inbox[last]
		x.inbox[last], x.inbox = result{}, x.inbox[:last]
		x.mu.Unlock()
		x.take(r)
	}
}

// take deals with the result of a lookup that was waiting.
func (x *exchange) take(r result) {
	if r.local && r.Status == lookup.Unavailable {
		x.forward(r.ID, r.large, r.turn)
		return
	}
	if r.large {
		x.largeWaiting = false
	} else {
		x.waiting--
	}
	if r.turn != nil && r.turn.of == &x.server.greedyTurns {
		defer r.turn.restSince(time.Now(), greedyRest)
		r.turn = nil
	}
	x.settle(r)
	r.release()
}

// settle puts a result into the output, unless it turns out to be large and has had no turn.
func (x *exchange) settle(r result) {
	if r.Status == lookup.OK && r.large && x.server.connections.full() {
		r.Reply = lookup.Reply{ID: r.ID, Status: lookup.Overloaded}
	}
	x.largestBucket = max(x.largestBucket, len(r.Bucket))
	before := x.out.size()
	status, entries := x.out.add(x, r)
	size := x.out.size() - before
	x.uncharged += admission.AnswerCost(1, entries, size)
	if status == forward.Large {
		x.uncharged += admission.AnswerCost(0, serve.LargeAt, 0)
		x.large = append(x.large, r.ID)
		return
	}
	x.counts[status]++
	x.answered++
	if status == lookup.OK && !r.large && len(x.batch.Queries) > 1 {
		x.asker.conn.noteAnswer(size)
	}
}

// refusal returns the status that every lookup got, if that is not OK.
func (x *exchange) refusal() lookup.Status {
	for status, n := range x.counts {
		if n == len(x.batch.Queries) {
			return lookup.Status(status)
		}
	}
	return lookup.OK
}

func (x *exchange) close() {
	if x.done() && !x.shared {
		defer x.server.exchanges.Put(x)
	} else {
		x.mu.Lock()
		x.closed = true
		x.mu.Unlock()
		for _, r := range x.inbox {
			r.release()
		}
	}
	x.out.close()
	s, now := x.server, time.Now()
	s.open.Add(-int64(len(x.batch.Queries)))
	if x.uncharged > 0 {
		s.shares.Charge(x.asker.Reader, x.uncharged, now)
	}
	if x.inner || len(x.batch.Queries) == 0 {
		return
	}
	for status, n := range x.counts {
		if n > 0 {
			s.metrics.results[status].Add(float64(n))
		}
	}
	s.metrics.seconds.Observe(now.Sub(x.asker.arrived).Seconds())
}
