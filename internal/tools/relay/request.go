package relay

import (
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/web"
)

// maxTries bounds how often a stream's request is sent.
const maxTries = 4

// A request is one encapsulated request, from its reader's turn until its answer. The index must not see a reader hang up, which
// would let it learn who waits for a response that it holds back. So nothing that the reader does ends a request.
type request struct {
	relay        *Relay
	from         reader
	conn         *web.Conn
	to           recipient
	encapsulated []byte
	// repeatable is set if the relay retries in its reader's place, as it does on every stream. See ohttp.AcceptRetries.
	repeatable bool

	mu    sync.Mutex
	timer *time.Timer
	// waited is the time that has passed when the timer fires.
	waited          time.Duration
	tries, underWay int
	// last is the gateway of the last try that may have arrived.
	last *gateway
	done bool
}

// admit passes a request on with the next batch, if its reader may have one more under way.
func (r *Relay) admit(q *request) {
	if q.repeatable && r.taken.SeenBytes(q.encapsulated) {
		r.turnAway(q, taken)
		return
	} else if !r.gate.enter(q.from) {
		r.turnAway(q, tooMany)
		return
	}
	q.mu.Lock()
	q.relay, q.tries, q.underWay, q.waited = r, 1, 1, ohttp.HedgeAfter
	q.timer = time.AfterFunc(ohttp.HedgeAfter, q.late)
	q.mu.Unlock()
	if q.repeatable && r.outage.found.Load() {
		q.fail(unreachable)
		return
	}
	r.mixer.add(q)
}

func (r *Relay) turnAway(q *request, why outcome) {
	r.count(q.to.answer(why))
	q.to.Flush()
}

// late is called for each second without a response.
func (q *request) late() {
	q.mu.Lock()
	// A reader may have another relay that reaches the index.
	unsent, expired := q.repeatable && q.last == nil, q.waited >= requestTimeout
	if !q.done && !unsent && !expired {
		q.waited += ohttp.HedgeAfter
		q.timer.Reset(ohttp.HedgeAfter)
		q.repeat()
	}
	q.mu.Unlock()
	if unsent || expired {
		q.finish(lost)
		q.to.Flush()
	}
}

// repeat starts another try, if there may be one. It needs mu.
func (q *request) repeat() {
	if q.repeatable && q.tries < maxTries {
		q.relay.watchForOutage()
		q.tries++
		q.underWay++
		q.relay.repeated.Inc()
		go q.relay.dispatchAvoiding([]*request{q}, q.last)
	}
}

// sending says that a try is about to leave, and reports whether it is still wanted.
func (q *request) sending(to *gateway) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.last = to
	return !q.done
}

// replayed says that a try has come to a server which had the request already. There may be no other.
func (q *request) replayed() {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.tries = maxTries
}

// settle ends one try. A Flush of the recipient must follow.
func (q *request) settle(o outcome) {
	q.mu.Lock()
	if q.underWay--; o.passing && q.underWay == 0 && !q.done {
		q.repeat()
	}
	// Beside another try, only a proper answer ends the request.
	waits := q.underWay > 0 && (o.passing || o.encapsulated == nil)
	q.mu.Unlock()
	if !waits {
		q.finish(o)
	}
}

// fail is settle with its Flush.
func (q *request) fail(o outcome) {
	q.settle(o)
	q.to.Flush()
}

func (q *request) finish(o outcome) {
	q.mu.Lock()
	first := !q.done
	q.done, o.unsent = true, q.last == nil
	q.timer.Stop()
	q.mu.Unlock()
	if first {
		q.relay.gate.leave(q.from)
		q.relay.count(q.to.answer(o))
	}
}
