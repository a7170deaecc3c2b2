package front

import (
	"bytes"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/platform/poll"
)

const (
	// loopSlice is how long a loop starts lookups before it looks for answers and new requests again.
	loopSlice = 500 * time.Microsecond
	// A loop with many connections and steady work makes a round every roundEvery, and nothing wakes it in between.
	// A wake-up costs about as much as a lookup. Fewer connections may each be waiting for their answer, and would only be slowed.
	roundEvery      = time.Millisecond
	manyConnections = 128
	// sweepEvery is how often a loop looks for connections that have been silent too long.
	sweepEvery = 2 * time.Second
	// maxReads bounds the pieces in which a loop takes one request. Under TLS each is a record.
	maxReads = 4
)

// An eventLoop serves parked connections: those of apps, which are many, and bring one lookup at a time. With a goroutine
// each, a lookup would wake a cold stack twice, and the collector would scan them all. A loop never waits for a
// reader, a node or the disk. A connection that needs that, or sends anything else, gets its goroutine back.
type eventLoop struct {
	server *HTTPServer
	poller *poll.Poller[*connection]
	// queue has the connections whose requests are still to be read.
	queue admission.Queue[*connection]
	// collected is when no request was last known to wait in the kernel.
	collected time.Time
	codec     loneCodec
	in        [maxHeader]byte
	out       []byte
	spare     []*connection
	stopped   atomic.Bool

	mu sync.Mutex
	// woken has the connections that are arriving, or whose lookups have a result.
	woken []*connection
}

// parking is a connection's part in a loop. While it is parked, only that loop uses it.
type parking struct {
	loop  *eventLoop
	state parkedState
	// leaving is set if something happened that the loop leaves to a goroutine, once the request under way has its answer.
	leaving    bool
	unparkable bool
	parkedAt   time.Time
	// next is who the request that is queued is from.
	next     asker
	exchange *exchange
	// work is what the last lookup cost, which the next is taken to cost too.
	work admission.Cost
}

type parkedState uint8

const (
	arriving parkedState = iota
	idle
	queued
	answering
)

// wake implements waker. Any goroutine may call it.
func (c *connection) wake() {
	l := c.loop
	l.mu.Lock()
	l.woken = append(l.woken, c)
	first := len(l.woken) == 1
	l.mu.Unlock()
	if first {
		l.poller.Wake()
	}
}

func (l *eventLoop) run() {
	defer l.poller.Close()
	l.collected = time.Now()
	sweepAt := l.collected.Add(sweepEvery)
	// away is how long other goroutines kept a loop with a backlog from running. It may then take as long itself.
	var away time.Duration
	for !l.stopped.Load() {
		began := time.Now()
		done := l.resume() + l.collect()
		for until := time.Now().Add(max(loopSlice, away)); !l.queue.Empty() && time.Now().Before(until); {
			c, _ := l.queue.Pop()
			l.begin(c)
		}
		now := time.Now()
		if now.After(sweepAt) {
			l.sweep(now)
			sweepAt = now.Add(sweepEvery)
		}
		away = 0
		switch rest := roundEvery - now.Sub(began); {
		case !l.queue.Empty() || rest <= 0:
			l.poller.Yield()
			away = time.Since(now)
		case done > 0 && l.poller.Len() >= manyConnections:
			time.Sleep(rest)
		default:
			l.poller.Wait(sweepAt)
			l.collected = time.Now()
		}
	}
}

// resume deals with the connections that were woken, and returns their number.
func (l *eventLoop) resume() int {
	l.mu.Lock()
	woken := l.woken
	l.woken = l.spare[:0]
	l.mu.Unlock()
	for _, c := range woken {
		if c.state == answering {
			l.proceed(c)
		} else if err := l.poller.Add(&c.socket, c); err != nil {
			c.unparkable = true
			l.release(c)
		} else {
			c.state, c.leaving = idle, false
		}
	}
	clear(woken)
	l.spare = woken
	return len(woken)
}

// collect queues the connections that have a request, and returns their number.
func (l *eventLoop) collect() int {
	ready := l.spare[:0]
	for c, ended := range l.poller.Ready {
		switch {
		case c.state != idle:
			c.leaving = c.leaving || ended || c.state == answering
		case ended:
			l.release(c)
		default:
			c.state, ready = queued, append(ready, c)
		}
	}
	// The kernel lists them in order of arrival, and asking it when each came would cost a system call.
	s, since, now := l.server.server, l.collected, time.Now()
	for i, c := range ready {
		arrived := since.Add(now.Sub(since) * time.Duration(i+1) / time.Duration(len(ready)+1))
		c.requests.Add(1)
		reader := s.shareOf(c.reader(now))
		rank := s.shares.Charge(reader, admission.RequestCost, now)
		c.next = asker{Reader: reader, conn: c, arrived: arrived, limit: rank.Limit}
		l.queue.Push(rank, admission.RequestCost+c.work, arrived, c)
	}
	clear(ready)
	l.spare, l.collected = ready, now
	return len(ready)
}

// begin reads a request, and sets it going if it is a lone lookup.
func (l *eventLoop) begin(c *connection) {
	s, resumed := l.server.server, len(c.unread) > 0
	in, drained := l.read(c)
	if drained && l.server.parks(c, c.next.arrived) {
		request, partial := l.codec.parse(in)
		if request != nil && s.isLone(request) {
			c.state, c.exchange = answering, s.nativeExchange(c.next, request)
			c.exchange.lone = true // whatever the estimate of the index's size has done since
			l.proceed(c)
			return
		}
		// Some clients send the body apart from the header.
		c.leaving = c.leaving || !partial || resumed
	} else {
		c.leaving = true
	}
	c.unread = bytes.Clone(in)
	l.end(c)
}

// read returns the bytes that c has, which last until the next call, and whether that is all of them.
func (l *eventLoop) read(c *connection) (in []byte, drained bool) {
	n := copy(l.in[:], c.unread)
	c.unread = nil
	for reads := 0; reads <= maxReads && n < len(l.in); reads++ {
		more, err := c.Conn.Read(l.in[n:])
		n += more
		if err != nil {
			return l.in[:n], errors.Is(err, poll.ErrNotReady)
		}
	}
	return l.in[:n], false
}

// proceed takes c's lookup as far as it goes without a wait.
func (l *eventLoop) proceed(c *connection) {
	x := c.exchange
	if x.poll(c) {
		return
	}
	if x.done() {
		c.exchange, c.work = nil, x.uncharged
		out := x.respond()
		l.out = append(append(l.out[:0], l.codec.head(&out)...), out.body...)
		out.close()
		_, err := c.Write(l.out)
		c.leaving = c.leaving || err != nil
	}
	l.end(c)
}

// end ends the loop's work on a request.
func (l *eventLoop) end(c *connection) {
	c.endRequest()
	c.state = idle
	if c.leaving || c.exchange != nil || c.socket.Unsent() > 0 {
		l.release(c)
	}
}

func (l *eventLoop) release(c *connection) {
	x := c.exchange
	c.exchange = nil
	l.poller.Remove(&c.socket)
	l.server.unpark(c, x, false)
}

// sweep closes the connections that have been idle too long, and leaves those that stopped within a request to fasthttp's timeout.
func (l *eventLoop) sweep(now time.Time) {
	for c := range l.poller.All() {
		switch silent := now.Sub(time.Unix(0, c.used.Load())); {
		case c.state != idle:
		case silent > idleTimeout:
			l.poller.Remove(&c.socket)
			l.server.unpark(c, nil, true)
		case silent > sweepEvery && len(c.unread) > 0:
			l.release(c)
		}
	}
}
