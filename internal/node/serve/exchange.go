package serve

import (
	"slices"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

const (
	// answerTimeout outlasts a catalog election, and ends before a client's default timeout.
	answerTimeout = 3 * time.Second
	// linger is how long finished answers wait for the rest of their request:
	// about one round trip to a peer or the catalog.
	linger = 2 * time.Millisecond
	// fullFrame is the size at which a frame takes no more answers.
	fullFrame = 1 << 20
	// maxHeld bounds the full frames that wait for slow readers, over all requests.
	maxHeld = 128 << 20
	// maxOpen bounds the lookups under way.
	maxOpen = 1 << 17
)

// A kind is what a lookup asks for.
type kind uint8

const (
	newestContexts kind = iota // a range's entries, under the limit of lookup.MaxContexts
	allContexts                // a range's entries
	byAlias                    // one context's record, as an entry with nothing else
	sample                     // a range's first sampleKeys keys, as entries with nothing else
	kinds
)

type query struct {
	kind kind
	index.Range
	alias []byte
}

// An origin is who started an exchange.
type origin uint8

const (
	// fromReader is a reader's request.
	fromReader origin = iota
	// fromPeer is a forwarded request. It is never forwarded again, so there are no loops.
	fromPeer
	// fromSelf is a request that this server needs answered.
	fromSelf
)

// An exchange is the lookups of one request on their way to being answered.
// Any goroutine may answer one; a single consumer takes the frames and closes it.
type exchange struct {
	server  *Server
	origin  origin
	lookups []query // a lookup's ID is its place here
	arrived time.Time
	behind  bool // this replica had no lease, or was still copying its shards

	mu       sync.Mutex
	progress []progress
	open     int // lookups without an answer
	counts   [lookup.TooLarge + 1]int
	builder  *lookup.Builder // nil once closed
	full     [][]byte
	taken    int           // the size of the full frame that the consumer is sending
	wake     chan struct{} // set while the consumer waits for open to fall to wakeAt
	wakeAt   int
}

type progress struct {
	answered bool
	// asking counts the peers that may still answer, and overloaded is set once one has said so.
	asking     uint8
	overloaded bool
}

var builders = sync.Pool{New: func() any { return new(lookup.Builder) }}

// start answers what the replica can answer at once, and sets the rest going.
func (s *Server) start(origin origin, lookups []query, arrived time.Time) *exchange {
	x := &exchange{
		server: s, origin: origin, lookups: lookups, arrived: arrived,
		progress: make([]progress, len(lookups)), open: len(lookups), builder: builders.Get().(*lookup.Builder),
	}
	ids := make([]int, len(lookups))
	for id := range ids {
		ids[id] = id
	}
	if origin == fromReader {
		arrived = arrived.Add(-s.forwarder.backlog())
	}
	if open := s.open.Add(int64(len(ids))); x.sheddable() && (open > maxOpen || !s.gate.admit(len(ids), arrived, time.Now())) {
		x.refuse(ids, lookup.Overloaded)
	} else if s.shardMap() == nil {
		x.refuse(ids, lookup.Unavailable)
	} else if v, err := s.source.begin(); err != nil {
		x.behind = s.shardMap().GroupOf(s.name) != 0
		s.relay(x, ids)
	} else {
		x.behind = v.Sparse()
		s.read(x, ids, v, true)
	}
	return x
}

// sheddable is false for the census, and for a stock reader's follow-up: that reader would take a refusal for a removal.
func (l *query) sheddable() bool { return l.kind <= allContexts }

// sheddable is false for parts of what was admitted already.
func (x *exchange) sheddable() bool {
	return x.origin != fromSelf && len(x.lookups) > 0 && x.lookups[0].sheddable()
}

// ask waits for the answers to lookups, and returns them in order.
func (s *Server) ask(origin origin, lookups []query, arrived time.Time) []lookup.Answer {
	x := s.start(origin, lookups, arrived)
	defer x.close()
	answers := make([]lookup.Answer, len(lookups))
	var p lookup.Parser
	for more := true; more; {
		var frame []byte
		frame, more = x.next(nil)
		p.Reset(frame)
		for a, ok := p.Next(); ok; a, ok = p.Next() {
			a.Entries = slices.Clone(a.Entries)
			answers[a.ID] = a
		}
	}
	return answers
}

// answer settles a lookup, unless it is settled already. It copies the entries.
func (x *exchange) answer(a lookup.Answer) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.add(a)
}

func (x *exchange) refuse(ids []int, why lookup.Status) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for _, id := range ids {
		x.add(lookup.Answer{ID: id, Status: why})
	}
}

// add needs mu.
func (x *exchange) add(a lookup.Answer) {
	if x.builder == nil || x.progress[a.ID].answered {
		return
	}
	if large := len(x.full)+x.taken > 0 || len(a.Entries) >= crowdedAt; large && x.server.held.Load() > maxHeld {
		a = lookup.Answer{ID: a.ID, Status: lookup.Overloaded}
	}
	if !x.builder.Add(a) {
		a = lookup.Answer{ID: a.ID, Status: lookup.TooLarge}
		x.builder.Add(a)
	}
	if x.builder.Len() >= fullFrame {
		frame := x.builder.AppendFrame(nil, x.server.header())
		x.server.held.Add(int64(len(frame)))
		x.full = append(x.full, frame)
	}
	x.progress[a.ID].answered = true
	x.counts[a.Status]++
	x.open--
	if x.wake != nil && x.open <= x.wakeAt {
		close(x.wake)
		x.wake = nil
	}
}

// awaits reports whether a lookup still needs an answer.
func (x *exchange) awaits(id int) bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.builder != nil && !x.progress[id].answered
}

// next waits for a frame, appends it to dst, and reports whether another follows.
func (x *exchange) next(dst []byte) (frame []byte, more bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.server.held.Add(-int64(x.taken))
	x.taken = 0
	if x.open > 0 && len(x.full) == 0 {
		if x.builder.Len() == 0 {
			x.wait(x.open-1, answerTimeout-time.Since(x.arrived))
		}
		x.wait(0, linger)
		if time.Since(x.arrived) > answerTimeout {
			for id := range x.lookups {
				x.add(lookup.Answer{ID: id, Status: lookup.Unavailable})
			}
		}
	}
	if x.origin == fromReader && x.counts[lookup.TooLarge] > 0 {
		// The reader's prefix may be too short because the index has grown: tell it the size now.
		x.mu.Unlock()
		x.server.awaitCensus(x.arrived)
		x.mu.Lock()
	}
	if len(x.full) > 0 {
		frame = append(dst, x.full[0]...)
		x.taken = len(x.full[0])
		x.full = slices.Delete(x.full, 0, 1)
	} else {
		frame = x.builder.AppendFrame(dst, x.server.header())
	}
	return frame, x.open > 0 || len(x.full) > 0 || x.builder.Len() > 0
}

// wait gives up mu until at most so many lookups are open, or d has passed.
func (x *exchange) wait(open int, d time.Duration) {
	if x.open <= open {
		return
	}
	wake := make(chan struct{})
	x.wake, x.wakeAt = wake, open
	x.mu.Unlock()
	select {
	case <-wake:
	case <-time.After(d):
	}
	x.mu.Lock()
}

// refusal returns the status that every lookup got, if that is not OK.
func (x *exchange) refusal() lookup.Status {
	x.mu.Lock()
	defer x.mu.Unlock()
	return lookup.Status(max(slices.Index(x.counts[:], len(x.lookups)), 0))
}

func (x *exchange) close() {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.builder.Reset()
	builders.Put(x.builder)
	x.builder = nil
	for _, frame := range x.full {
		x.server.held.Add(-int64(len(frame)))
	}
	x.server.held.Add(-int64(x.taken))
	x.server.open.Add(-int64(len(x.lookups)))
	x.server.metrics.observe(x)
}
