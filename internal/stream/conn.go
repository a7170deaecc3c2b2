package stream

import (
	"bytes"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gorilla/websocket"

	"github.com/hushdex/hushdex/internal/platform/socket"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/route"
)

const (
	// Silence is counted in so many looks, so that a pause of this process is not blamed on the target.
	looks = 4
	// abandonAfter is how long past its deadline a request may go unanswered on a stream that is not silent.
	abandonAfter = time.Minute
)

// ErrMalformed ends the requests of a stream whose target has broken the protocol.
var ErrMalformed = errors.New("the index gave a damaged or forged answer")

// A conn is one open stream. Only the goroutine that reads it settles or ends its requests.
type conn[Q comparable, K any] struct {
	link   *link[Q, K]
	socket *socket.Conn
	ws     *websocket.Conn
	// identity is the one that the target gave when the stream was opened.
	identity lookup.Identity
	// arrived is when the last bytes came, and heard is set by any.
	arrived time.Time
	heard   atomic.Bool
	// frameBegan is when the frame that is being read began to arrive, or zero.
	frameBegan time.Time
	// fruitful is set by the first frame, and unready if the opening was refused with 503.
	fruitful, unready bool

	// The rest needs the link's mu. A query's ID is its request's key in flights, plus its place.
	flights  map[int]flight[Q, K]
	nextID   int
	watching bool
	// timedOut is set if the target's silence has ended the stream, or its opening.
	timedOut bool
}

type flight[Q comparable, K any] struct {
	*route.Request[Q]
	kept K
}

// Received implements socket.Owner.
func (c *conn[Q, K]) Received(arrived, _ time.Time, _ bool) {
	c.arrived = arrived
	c.heard.Store(true)
	if !c.frameBegan.IsZero() {
		c.link.target.Receiving(c.frameBegan)
	}
}

// Backlogged and Drained implement socket.Owner. route.MaxOpen bounds the backlog.
func (c *conn[Q, K]) Backlogged(int) {}
func (c *conn[Q, K]) Drained(int)    {}

var messages = sync.Pool{New: func() any { return new(bytes.Buffer) }}

// write needs the link's mu.
func (c *conn[Q, K]) write(r *route.Request[Q]) {
	if contain := c.link.pool.config.Contain; contain != nil {
		defer contain(c.socket)
	}
	user, buffer := c.link.pool.config.User, messages.Get().(*bytes.Buffer)
	defer messages.Put(buffer)
	buffer.Reset()
	buffer.Grow(lookup.MaxRequestSize)
	message := lookup.AppendStreamRequest(buffer.AvailableBuffer(), c.nextID)
	var kept K
	if r == nil {
		message, kept = user.Encode(message, nil, time.Now().Add(dialPatience))
		user.Forget(kept)
	} else {
		defer func() { // also after a panic, so that the stream's end is the request's
			c.flights[c.nextID], c.nextID = flight[Q, K]{r, kept}, (c.nextID+route.MaxBatch)%lookup.MaxFirstID
		}()
		message, kept = user.Encode(message, r.Queries, r.Deadline)
	}
	if c.ws.WriteMessage(websocket.BinaryMessage, message) != nil {
		c.socket.Abort()
	}
	if r != nil {
		c.beginWatching()
	}
}

// beginWatching needs the link's mu.
func (c *conn[Q, K]) beginWatching() {
	if !c.watching {
		c.watching = true
		c.watch(0)
	}
}

// watch closes a connection that stays silent while it is awaited. A middlebox may have dropped it without a word.
func (c *conn[Q, K]) watch(silentLooks int) {
	c.heard.Store(false)
	time.AfterFunc(c.link.pool.config.Silence/looks, func() {
		c.link.mu.Lock()
		defer c.link.mu.Unlock()
		if silentLooks++; c.heard.Load() {
			silentLooks = 0
		}
		abandoned := false
		for _, f := range c.flights {
			abandoned = abandoned || time.Since(f.Deadline) > abandonAfter
		}
		awaited := len(c.flights) > 0
		if c.watching = awaited || c.link.brief; awaited && (silentLooks == looks || abandoned) || c.link.brief && !awaited && silentLooks > 0 {
			c.timedOut = awaited
			c.socket.Abort()
		} else if c.watching {
			c.watch(silentLooks)
		}
	})
}

// read passes frames on until the stream ends, and returns why it did.
func (c *conn[Q, K]) read() (why error) {
	config := &c.link.pool.config
	if config.Contain != nil {
		why = errNoStream //nolint:wastedassign // It is the result after a panic.
		defer config.Contain(c.socket)
	}
	for frame := (&Frame[Q, K]{From: c.link.target, conn: c}); ; {
		_, message, err := c.ws.NextReader()
		if err != nil {
			return c.link.unreachable(err)
		}
		if config.Admit != nil {
			if err := config.Admit(c.link.target.Addr, c.identity); err != nil {
				return err
			}
		}
		buffer := messages.Get().(*bytes.Buffer)
		buffer.Reset()
		c.frameBegan = c.arrived
		_, err = buffer.ReadFrom(message)
		if c.frameBegan = (time.Time{}); err != nil {
			return c.link.unreachable(err)
		}
		frame.Grant, frame.Arrived = frame.replies.ResetStream(buffer.Bytes(), config.LastStatus), c.arrived
		if err = frame.replies.Err(); err == nil {
			frame.Header, c.fruitful = frame.replies.Header, true
			if config.Watermark != nil {
				config.Watermark.Raise(frame.Published)
			}
			frame.From.Hear(route.Word{Arrived: c.arrived, Room: int(frame.Room), Behind: frame.Behind})
			err = errors.Join(config.User.Receive(frame), frame.err, frame.replies.Err())
		}
		if err != nil {
			return fmt.Errorf("%w: %w", ErrMalformed, err)
		}
		if buffer.Cap() <= 1<<20 { // or every buffer would grow to the largest answer in turn
			messages.Put(buffer)
		}
		frame.replies = lookup.Replies{}
		config.Router.Flush()
	}
}

func (c *conn[Q, K]) endAll(why error) {
	c.link.mu.Lock()
	flights := c.flights
	c.flights = nil
	c.link.mu.Unlock()
	for _, f := range flights {
		f.End(why)
		c.link.pool.config.User.Forget(f.kept)
	}
	c.link.pool.config.Router.Flush()
}

// A Frame is one message from a target. It is only lent, with its buckets.
type Frame[Q comparable, K any] struct {
	lookup.Header
	lookup.Grant
	From    *route.Target[Q]
	Arrived time.Time

	conn    *conn[Q, K]
	replies lookup.Replies
	// last is the request of the last reply, and lastID its key.
	last   flight[Q, K]
	lastID int
	err    error
}

// Next returns the next reply that is neither a refusal nor a postponement, with an ID that is a place in its request.
// The caller must settle it with Request.Answered. At the frame's end, or on an error, the request is nil.
func (f *Frame[Q, K]) Next() (_ *route.Request[Q], kept K, _ lookup.Reply) {
	for {
		f.endIfDone()
		reply, ok := f.replies.Next()
		if !ok {
			return nil, kept, reply
		}
		if first := reply.ID / route.MaxBatch * route.MaxBatch; f.last.Request == nil || first != f.lastID {
			f.conn.link.mu.Lock()
			f.last, f.lastID = f.conn.flights[first], first
			f.conn.link.mu.Unlock()
		}
		reply.ID -= f.lastID
		r := f.last.Request
		if r == nil || !r.Awaits(reply.ID) {
			f.err = ErrUnasked
			return nil, kept, reply
		}
		if w := f.conn.link.pool.config.Watermark; w != nil {
			w.NoteReply(reply.Status, f.Published, f.Arrived)
		}
		if !Refuse(r, reply.ID, reply.Status) {
			return r, f.last.kept, reply
		}
	}
}

func (f *Frame[Q, K]) endIfDone() {
	if f.last.Request == nil || !f.last.Done() {
		return
	}
	l := f.conn.link
	l.mu.Lock()
	delete(f.conn.flights, f.lastID)
	l.mu.Unlock()
	f.last.Release()
	l.pool.config.User.Forget(f.last.kept)
	f.last = flight[Q, K]{}
}

// ErrUnasked reports a reply to no query that is awaited.
var ErrUnasked = errors.New("an answer that was not asked for")

// Settles reports whether a status is an answer, and neither a refusal nor a postponement.
func Settles(status lookup.Status) bool {
	return status != lookup.Overloaded && status != lookup.Unavailable && status != lookup.Later
}

// Refuse tells a request of a status that is a refusal or a postponement, and reports whether it was one.
func Refuse[Q comparable](r *route.Request[Q], id int, status lookup.Status) bool {
	switch status {
	case lookup.Overloaded:
		r.Refused(id, route.ErrOverloaded)
	case lookup.Unavailable:
		r.Refused(id, route.ErrRefused)
	case lookup.Later:
		r.Postponed(id)
	}
	return !Settles(status)
}
