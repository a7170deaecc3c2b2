package stream

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/ohttp"
)

const (
	// busyLoad is the load of every stream from which another is opened. Behind a balancer, that may reach another server.
	busyLoad = 128
	// A server that has no streams is asked again after declinedFor or up to twice that. Any other failure is retried after failedFor.
	declinedFor = time.Minute
	failedFor   = 250 * time.Millisecond
)

// EncapsulatedConfig describes an EncapsulatedPool.
type EncapsulatedConfig struct {
	Dialer
	// URL is the WebSocket's, with the scheme http or https.
	URL string
	// Streams bounds those in use.
	Streams int
	// Spacing is the least time between two messages that are not full.
	Spacing time.Duration
	// Admit, if set, says whether a stream that has just opened may be used.
	Admit func(*Encapsulated) bool
	// SlowBodies lets a response take longer than abandonAfter, for as long as it keeps arriving.
	SlowBodies bool
}

// An EncapsulatedPool keeps streams of encapsulated requests to one URL, and opens them as they are needed.
type EncapsulatedPool struct {
	EncapsulatedConfig
	life    context.Context
	end     context.CancelFunc
	running sync.WaitGroup

	mu   sync.Mutex
	open []*Encapsulated
	// dialing is set from the start of a dial until the next may start. opened is closed when the dial has ended or is overdue.
	dialing bool
	opened  chan struct{}
	// declined is set while the server is known to have no streams.
	declined bool
}

// NewEncapsulatedPool returns a pool without connections. It must be closed.
func NewEncapsulatedPool(c EncapsulatedConfig) *EncapsulatedPool {
	p := &EncapsulatedPool{EncapsulatedConfig: c}
	p.life, p.end = context.WithCancel(context.Background())
	return p
}

// Get returns the stream with the least load, and that load. If there is none, and one is likely to open within a second,
// it returns a channel that is closed when it is time to ask again.
func (p *EncapsulatedPool) Get() (best *Encapsulated, load int64, opened <-chan struct{}) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range p.open {
		if own := s.load.Load(); best == nil || own < load {
			best, load = s, own
		}
	}
	if (best == nil || load >= busyLoad) && len(p.open) < p.Streams && !p.dialing && p.life.Err() == nil {
		if p.dialing = true; !p.declined {
			p.opened = make(chan struct{})
		}
		p.running.Go(p.run)
	}
	if best != nil {
		return best, load, nil
	}
	return nil, 0, p.opened
}

// Check has each stream show a sign of life, as if a request had been sent. It is for when some will soon be.
func (p *EncapsulatedPool) Check() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, s := range p.open {
		s.mu.Lock()
		s.beginWatching()
		s.mu.Unlock()
	}
}

// run opens a stream, and reads it until it ends.
func (p *EncapsulatedPool) run() {
	stopWaiting := sync.OnceFunc(func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		if p.opened != nil {
			close(p.opened)
			p.opened = nil
		}
	})
	if p.declined { // a proxy may show this dial to the index, so it is not made together with a lookup
		p.sleep(declinedFor + rand.N(declinedFor))
	}
	overdue := time.AfterFunc(dialPatience, stopWaiting)
	s, declined := p.dial()
	overdue.Stop()
	p.mu.Lock()
	if p.declined = s == nil && (declined || p.declined); s != nil {
		p.open = append(p.open, s)
	}
	p.mu.Unlock()
	if stopWaiting(); s == nil {
		p.sleep(failedFor)
	}
	p.mu.Lock()
	p.dialing = false
	p.mu.Unlock()
	if s != nil {
		defer context.AfterFunc(p.life, s.Abort)()
		s.run()
	}
}

func (p *EncapsulatedPool) sleep(d time.Duration) {
	select {
	case <-time.After(d):
	case <-p.life.Done():
	}
}

// dial returns nil if it fails, and then says whether the server has no streams.
func (p *EncapsulatedPool) dial() (_ *Encapsulated, declined bool) {
	ctx, cancel := context.WithTimeout(p.life, dialTimeout)
	defer cancel()
	asked, s := time.Now(), &Encapsulated{pool: p, sinks: map[uint64]Sink{}}
	s.spacer.Gap, s.spacer.Send = p.Spacing, s.flushNow
	o, keep, err := p.Dialer.open(ctx, p.URL, s, 32<<10, ohttp.StreamProtocol)
	if !keep() || err != nil {
		passing := o.status == 0 || o.status == http.StatusTooManyRequests || o.status >= http.StatusBadGateway
		return nil, !passing
	}
	s.opening, s.patience = o, silentLooks+int(time.Since(asked)/lookEvery)
	if o.ws.Subprotocol() != ohttp.StreamProtocol || p.Admit != nil && !p.Admit(s) {
		s.Abort()
		return nil, true
	}
	return s, false
}

func (p *EncapsulatedPool) remove(s *Encapsulated) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.open = slices.DeleteFunc(p.open, func(other *Encapsulated) bool { return other == s })
}

// Close ends every stream and its requests.
func (p *EncapsulatedPool) Close() {
	p.mu.Lock()
	p.end()
	p.mu.Unlock()
	p.running.Wait()
}
