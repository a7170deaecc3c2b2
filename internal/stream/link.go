// Package stream is the asking end of lookup protocol 3. It carries a router's requests
// to each target on one kept WebSocket, which it opens when that is first needed.
package stream

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/route"
)

const (
	// Requests wait for a stream during the first dialPatience of opening it, which goes on for dialTimeout.
	dialPatience = time.Second
	// At a target that was silent when last tried, they wait only as long as it takes one that is back.
	shortPatience = 50 * time.Millisecond
	dialTimeout   = 3 * time.Second
	// redialAfter spaces the tries at a target that is down. With a fallback, that is quadrupled up to maxRedialAfter
	// for each try that connects and never brings a frame, as where something in between takes no streams.
	redialAfter    = 20 * time.Millisecond
	maxRedialAfter = time.Minute
	// maxUnreadyTries stops that at about a second for a target that is not ready, which may soon be.
	maxUnreadyTries = 3
)

var errNoStream = fmt.Errorf("%w: no connection", route.ErrUnavailable)

// A User is what differs between the askers. K is what it keeps with a request, such as the records that the request said it holds.
type User[Q comparable, K any] interface {
	// Encode appends a request.
	Encode(dst []byte, queries []Q, deadline time.Time) ([]byte, K)
	// Receive takes a frame's answers, to the last. An error ends the stream.
	Receive(*Frame[Q, K]) error
	// Forget is told when a request is over.
	Forget(K)
	// Unsent takes a request for which there is no stream, and must end it.
	Unsent(*route.Request[Q], error)
}

// Config describes a Pool.
type Config[Q comparable, K any] struct {
	User   User[Q, K]
	Router *route.Router[Q]
	// Dial, Proxy and TLS are as in an http.Transport.
	Dial  func(ctx context.Context, network, addr string) (net.Conn, error)
	Proxy func(*http.Request) (*url.URL, error)
	TLS   *tls.Config
	// Authorization is as in a Dialer.
	Authorization string
	// Silence is how long a target may send nothing while it is awaited, before its connection is taken for dead.
	Silence time.Duration
	// Fallback is set if the User has another way for what is unsent. Requests then wait only for a stream that is likely to work.
	Fallback bool
	// Admit, if set, is asked before each frame whether a stream that was opened with this identity may go on.
	Admit func(url string, from lookup.Identity) error
	// Opened, if set, is told that of each new stream.
	Opened func(url string, from lookup.Identity)
	// Watermark, if set, is told of each frame and reply.
	Watermark *lookup.Watermark
	// LastStatus is the highest that targets may send.
	LastStatus lookup.Status
	// Contain, if set, is deferred around each write and around the reading, to end the stream in place of a panic.
	Contain func(stream interface{ Abort() })
}

// A Pool holds a router's streams. Each target's Addr is its URL.
type Pool[Q comparable, K any] struct {
	config Config[Q, K]
	life   context.Context
	end    context.CancelFunc
	// used is set by each request, and connectingAhead while ConnectAhead has a goroutine.
	used, connectingAhead atomic.Bool
	// mu keeps goroutines from starting once life has ended.
	mu      sync.Mutex
	running sync.WaitGroup
}

// NewPool returns a pool without connections.
func NewPool[Q comparable, K any](c Config[Q, K]) *Pool[Q, K] {
	p := &Pool[Q, K]{config: c}
	p.life, p.end = context.WithCancel(context.Background())
	return p
}

// NewTarget returns a target of the pool's router that can be sent to.
func (p *Pool[Q, K]) NewTarget(url string) *route.Target[Q] {
	t := p.config.Router.NewTarget(url)
	t.Link = &link[Q, K]{pool: p, target: t}
	return t
}

// NewFresh returns a target for route.Table.Fresh. Its stream is closed as soon as it is idle.
func (p *Pool[Q, K]) NewFresh(url string) *route.Target[Q] {
	t := p.NewTarget(url)
	t.Link.(*link[Q, K]).brief = true
	return t
}

// Send is a route.Config's Send.
func (p *Pool[Q, K]) Send(r *route.Request[Q]) {
	if !p.used.Load() {
		p.used.Store(true)
	}
	r.To.Link.(*link[Q, K]).send(r)
}

// Ask sends a target a request without queries, whose frame goes to the User like any other.
func (p *Pool[Q, K]) Ask(t *route.Target[Q]) { t.Link.(*link[Q, K]).send(nil) }

// Close ends every stream and its requests. Later ones are unsent.
func (p *Pool[Q, K]) Close() {
	p.mu.Lock()
	p.end()
	p.mu.Unlock()
	p.running.Wait()
}

// Go runs f on a goroutine that Close waits for, or returns false after Close.
func (p *Pool[Q, K]) Go(f func()) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.life.Err() != nil {
		return false
	}
	p.running.Go(f)
	return true
}

// A link is the way to one target.
type link[Q comparable, K any] struct {
	pool   *Pool[Q, K]
	target *route.Target[Q]
	brief  bool

	mu   sync.Mutex
	open *conn[Q, K] // or nil
	// While a stream is being opened, requests wait in queued if patient is set.
	dialing, patient bool
	queued           []*route.Request[Q]
	// failure is why the last try failed. No other begins before redialAt.
	failure  error
	redialAt time.Time
	// fruitless counts the tries in a row that connected and brought no frame.
	fruitless int
	// silent is set if the last try ended for want of a word. Only the goroutine of a try uses it.
	silent bool
}

// send takes nil for a request without queries.
func (l *link[Q, K]) send(r *route.Request[Q]) {
	l.mu.Lock()
	if l.open == nil && !l.dialing && time.Now().After(l.redialAt) && l.pool.Go(l.run) {
		l.dialing, l.patient = true, l.fruitless == 0 || !l.pool.config.Fallback
	}
	sent, failure := l.open != nil || l.patient, l.failure
	if l.open != nil {
		l.open.write(r)
	} else if l.patient {
		l.queued = append(l.queued, r)
	}
	l.mu.Unlock()
	if !sent {
		l.unsent(failure, r)
		l.pool.config.Router.Flush()
	}
}

func (l *link[Q, K]) unsent(why error, requests ...*route.Request[Q]) {
	if why == nil {
		why = errNoStream
	}
	for _, r := range requests {
		if r != nil {
			l.pool.config.User.Unsent(r, why)
		}
	}
}

// run opens a stream, and reads it until it ends.
func (l *link[Q, K]) run() {
	patience := dialPatience
	if l.silent {
		patience = shortPatience
	}
	impatient := time.AfterFunc(patience, func() { l.stopWaiting(nil) })
	c, err := l.dial()
	impatient.Stop()
	if err != nil {
		l.noteEnd(c)
		l.stopWaiting(err)
		return
	}
	l.mu.Lock()
	for _, r := range l.queued {
		c.write(r)
	}
	if l.brief {
		c.beginWatching()
	}
	l.open, l.queued, l.dialing, l.patient, l.failure = c, nil, false, false, nil
	l.mu.Unlock()

	stop := context.AfterFunc(l.pool.life, c.socket.Abort)
	err = c.read()
	stop()
	c.socket.Abort()
	l.noteEnd(c)
	c.endAll(err)
}

// noteEnd decides when a try may follow one that has failed, or a stream that has ended.
func (l *link[Q, K]) noteEnd(c *conn[Q, K]) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.open, l.silent = nil, c.timedOut; c.fruitful {
		l.fruitless = 0
		return
	}
	if c.socket != nil && l.pool.config.Fallback {
		l.fruitless++
	}
	if c.unready {
		l.fruitless = min(l.fruitless, maxUnreadyTries)
	}
	l.redialAt = time.Now().Add(min(redialAfter<<min(2*l.fruitless, 16), maxRedialAfter))
}

// stopWaiting gives up the requests that wait for a stream. err is why opening it has failed, or nil if that goes on.
func (l *link[Q, K]) stopWaiting(err error) {
	l.mu.Lock()
	queued := l.queued
	l.queued, l.patient = nil, false
	if err != nil {
		l.dialing, l.failure = false, l.unreachable(err)
	}
	failure := l.failure
	l.mu.Unlock()
	l.unsent(failure, queued...)
	l.pool.config.Router.Flush()
}

// unreachable hides the cause from errors.Is: a timeout here is not the caller's context ending.
func (l *link[Q, K]) unreachable(cause error) error {
	return fmt.Errorf("%w: %s: %s", route.ErrUnavailable, l.target.Addr, cause.Error())
}

// dial returns a conn also with an error.
func (l *link[Q, K]) dial() (*conn[Q, K], error) {
	config := &l.pool.config
	c := &conn[Q, K]{link: l, flights: map[int]flight[Q, K]{}}
	deadline := time.Now().Add(dialTimeout)
	ctx, cancel := context.WithDeadline(l.pool.life, deadline)
	defer cancel()
	o, stop, err := Dialer{config.Dial, config.Proxy, config.TLS, config.Authorization}.open(ctx, l.target.Addr+lookup.StreamPath, c, 1<<10)
	c.socket, c.unready = o.socket, o.status == http.StatusServiceUnavailable
	if err == nil {
		o.ws.SetReadLimit(lookup.MaxFrameSize + 2*lookup.StreamOverhead)
		c.ws, c.identity = o.ws, lookup.IdentityIn(o.header)
		if config.Opened != nil {
			config.Opened(l.target.Addr, c.identity)
		}
		err = c.probe()
	}
	if c.timedOut = err != nil && time.Until(deadline) <= 0; !stop() {
		return c, ctx.Err()
	}
	return c, err
}

// probe has a stream bring a frame before it gets any lookups, if the last one brought none.
func (c *conn[Q, K]) probe() (err error) {
	c.link.mu.Lock()
	doubted := c.link.fruitless > 0
	if doubted {
		c.write(nil)
	}
	c.link.mu.Unlock()
	if doubted {
		if _, _, err = c.ws.ReadMessage(); err != nil {
			c.socket.Abort()
		}
	}
	return err
}
