package load

import (
	"bufio"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/lab/check"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/seal"
	"github.com/hushdex/hushdex/internal/synth"
)

const (
	// StandardApps is how many connections of apps the standard workload has.
	StandardApps = 10_000
	// dialers bounds the handshakes under way. Real apps do not all arrive at once either.
	dialers = 16
	// A server may close a connection that has been idle for stale. As in a browser, the lookup then goes on a new one.
	stale       = 20 * time.Second
	maxResponse = 2 * lookup.MaxFrameSize
)

// ErrDisconnected marks a lookup whose connection broke.
var ErrDisconnected = errors.New("the connection broke")

// Apps are many small readers. Each keeps one connection to one address, sends one
// lookup a request by protocol 1, and holds neither a shard map nor records. They take turns.
type Apps struct {
	urls       []*url.URL
	find       string // describes the index
	relayed    bool
	browsers   bool
	redials    bool
	key        ohttp.KeyConfig // set by Ready if relayed
	candidates int
	// keys is the index's estimate of its size. The apps share it, to spare the index 10,000 requests for its layout.
	keys atomic.Uint64

	pool    appPool
	dialing chan struct{}
	life    context.Context
	end     context.CancelFunc
	count   int
	// connected counts the apps that have a connection, and lastErr says why one has none.
	connected atomic.Int64
	lastErr   atomic.Pointer[error]

	// providers spares only the work of opening the same bytes with the same secret again. Every answer still brings its records.
	providers seal.Memo[seal.Provider]

	// buckets and found count the answers and their distinct keys.
	buckets, found atomic.Int64
}

type appLookup struct {
	hash     [synth.MultihashSize]byte
	deadline time.Time
	done     func(check.Answer, error)
}

// NewApps returns apps that are not yet connected. They spread evenly over the URLs, as the
// addresses behind one name would spread them, and move to the next when theirs is gone.
// With a relay, each lookup is sealed on its own and all connections go there.
func NewApps(o ReaderOptions) (*Apps, error) {
	if len(o.AppFind) > 0 {
		o.Find = o.AppFind
	}
	a := &Apps{
		find: o.Find[0], browsers: o.Browsers, redials: o.Redial, relayed: o.Relay != "", candidates: cmp.Or(o.Candidates, client.DefaultCandidates), count: cmp.Or(o.Apps, StandardApps),
		pool: appPool{jobs: make(chan appJob)}, dialing: make(chan struct{}, dialers),
	}
	if a.relayed {
		o.Find = []string{o.Relay}
	}
	urls, err := parseURLs(o.Find)
	if err != nil {
		return nil, err
	}
	a.urls = urls
	a.life, a.end = context.WithCancel(context.Background())
	return a, nil
}

// Ready learns the index's size and key, connects every app and waits for that. Call it once.
func (a *Apps) Ready(ctx context.Context) error {
	layout, err := FetchLayout(ctx, a.find)
	if err != nil {
		return err
	}
	a.keys.Store(layout.Keys)
	if a.relayed {
		pin, _, err := ohttp.FetchPin(ctx, http.DefaultTransport, a.find+ohttp.GatewayPath)
		if err != nil {
			return err
		}
		a.key = pin.Key
	}
	for i := range a.count {
		a.pool.running.Go(func() { a.pool.join(&app{Apps: a, turn: i}) })
	}
	for a.connected.Load() < int64(a.count) {
		select {
		case <-ctx.Done():
			return fmt.Errorf("%d of %d apps are connected: %w", a.connected.Load(), a.count, *cmp.Or(a.lastErr.Load(), new(ctx.Err())))
		case <-time.After(20 * time.Millisecond):
		}
	}
	return nil
}

// Find gives the lookup to the app that has been idle longest. If all are busy, it waits for one.
func (a *Apps) Find(hash []byte, done func(check.Answer, error)) {
	a.pool.start(appLookup{[synth.MultihashSize]byte(hash), time.Now().Add(timeout), done})
}

// Candidates returns the mean number of distinct keys in the answers so far.
func (a *Apps) Candidates() float64 { return float64(a.found.Load()) / float64(a.buckets.Load()) }

// Close drops the connections.
func (a *Apps) Close() {
	a.end()
	a.pool.close()
}

// An app is one connection, which one goroutine at a time uses.
type app struct {
	*Apps
	turn   int // picks the URL
	conn   net.Conn
	poster poster
	used   time.Time
	// counted is set while it is among the connected.
	counted bool
}

// stayConnected tries one address after another if the app has no connection. It returns false once the apps are closed.
func (p *app) stayConnected() bool {
	if p.conn != nil {
		return true
	}
	if p.counted {
		p.connected.Add(-1)
	}
	for p.counted = false; p.life.Err() == nil; p.turn++ {
		err := p.arrive()
		if err == nil {
			p.counted = true
			p.connected.Add(1)
			return true
		}
		p.lastErr.Store(&err)
		time.Sleep(100 * time.Millisecond)
	}
	return false
}

// arrive connects and makes a first lookup, which does not count. Servers soon close a connection that never had one.
func (p *app) arrive() error {
	if err := p.connect(); err != nil {
		return err
	}
	l := appLookup{deadline: time.Now().Add(timeout)}
	binary.BigEndian.PutUint64(l.hash[:], rand.Uint64())
	if _, err := p.lookUp(l); p.conn == nil {
		return cmp.Or(err, ErrDisconnected)
	}
	return nil
}

func (p *app) connect() (err error) {
	p.dialing <- struct{}{}
	defer func() { <-p.dialing }()
	u := p.urls[p.turn%len(p.urls)]
	path, contentType := lookup.LookupPath, lookup.ContentType
	if p.relayed {
		path, contentType = "", ohttp.RequestType
	}
	p.conn, err = dialer{http2: p.browsers}.dial(p.life, u)
	if err != nil {
		return err
	}
	if p.used = time.Now(); p.browsers {
		p.poster = newHTTP2(p.conn, u, path, contentType)
	} else {
		p.poster = &http1{p.conn, bufio.NewReaderSize(p.conn, 1024), requestHead(u, path, contentType)}
	}
	return nil
}

// reconnect connects again or, if the apps redial and that fails, to the next address.
func (p *app) reconnect() error {
	if err := p.connect(); err == nil || !p.redials {
		return err
	}
	p.turn++
	return p.connect()
}

func (p *app) disconnect() {
	if p.conn != nil {
		p.conn.Close()
		p.conn = nil
	}
}

// An exchange is the reusable memory of one request. Few are in use at a time, so they stay in the CPU's caches.
type exchange struct {
	query, request, body []byte
	response             fasthttp.Response
	parser               lookup.Parser
}

var exchanges = sync.Pool{New: func() any { return new(exchange) }}

func (p *app) lookUp(l appLookup) (check.Answer, error) {
	if time.Now().After(l.deadline) {
		return check.Answer{}, errors.New("every app was busy for too long")
	}
	x := exchanges.Get().(*exchange)
	defer exchanges.Put(x)
	hash := seal.ContentHash(l.hash[:])
	key := hash.Second().Key()
	x.query = lookup.AppendRequest(x.query[:0], []lookup.Query{{Key: key, Bits: prefixBits(p.keys.Load(), p.candidates)}})
	ask := p.ask
	if p.relayed {
		ask = p.askRelay
	}
	response, err := ask(x, x.query, l.deadline)
	if err != nil {
		return check.Answer{}, err
	}
	entries, err := p.bucket(&x.parser, response)
	if err != nil {
		return check.Answer{}, err
	}
	return p.open(x.parser.Format, hash, key, entries)
}

func (p *app) askRelay(x *exchange, query []byte, deadline time.Time) (ohttp.Response, error) {
	sealed, opener, err := p.key.Seal(ohttp.Request{Method: http.MethodPost, Path: lookup.LookupPath, Body: query})
	if err != nil {
		return ohttp.Response{}, err
	}
	outer, err := p.ask(x, sealed, deadline)
	if err != nil || outer.ContentType != ohttp.ResponseType {
		return outer, err
	}
	inner, err := opener.OpenResponse(outer.Body)
	if err != nil {
		return inner, fmt.Errorf("%w: %w", ErrWrong, err)
	}
	return inner, nil
}

// ask posts a body. The response lasts until x is used again.
func (p *app) ask(x *exchange, body []byte, deadline time.Time) (ohttp.Response, error) {
	idle := time.Since(p.used)
	response, err := p.roundTrip(x, body, deadline)
	if (errors.Is(err, errGoneAway) || errors.Is(err, ErrDisconnected) && (idle > stale || p.redials)) && p.reconnect() == nil {
		response, err = p.roundTrip(x, body, deadline)
	}
	p.used = time.Now()
	return response, err
}

func (p *app) roundTrip(x *exchange, body []byte, deadline time.Time) (response ohttp.Response, err error) {
	var last bool
	if err = p.conn.SetDeadline(deadline); err == nil {
		response, last, err = p.poster.post(x, body)
	}
	if err != nil || last {
		p.disconnect()
	}
	if err != nil && time.Now().Before(deadline) && isBroken(err) {
		err = fmt.Errorf("%w: %w", ErrDisconnected, err)
	}
	return response, err
}

// A poster makes one request at a time on its connection.
type poster interface {
	// post says with last that the connection takes no more.
	post(x *exchange, body []byte) (response ohttp.Response, last bool, err error)
}

type http1 struct {
	conn net.Conn
	in   *bufio.Reader
	head []byte // of every request, up to the body's length
}

func (h *http1) post(x *exchange, body []byte) (_ ohttp.Response, last bool, err error) {
	x.request = appendRequest(x.request[:0], h.head, body)
	if _, err = h.conn.Write(x.request); err == nil {
		err = x.response.ReadLimitBody(h.in, maxResponse)
	}
	r := &x.response
	return ohttp.Response{Status: r.StatusCode(), ContentType: string(r.Header.ContentType()), Body: r.Body()}, r.ConnectionClose(), err
}

var appRefusals = map[lookup.Status]error{
	lookup.Overloaded:  refusal{client.ErrOverloaded},
	lookup.Unavailable: refusal{client.ErrUnavailable},
	lookup.TooLarge:    client.ErrTooLarge,
}

// bucket returns the entries of a response's one answer.
func (a *Apps) bucket(parser *lookup.Parser, response ohttp.Response) ([]lookup.Entry, error) {
	if status := response.Status; response.ContentType != lookup.ContentType {
		if status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable {
			return nil, fmt.Errorf("%w: status %d", ErrRefused, status)
		}
		return nil, fmt.Errorf("status %d: %.200q", status, response.Body)
	}
	parser.Reset(response.Body)
	answer, ok := parser.Next()
	if !ok || answer.ID != 0 {
		return nil, fmt.Errorf("%w: the response is not one frame with the answer", ErrWrong)
	}
	if keys := parser.Keys; keys != 0 && keys != a.keys.Load() {
		a.keys.Store(keys)
	}
	if answer.Status != lookup.OK {
		return nil, appRefusals[answer.Status]
	}
	distinct := int64(0)
	for i := range answer.Entries {
		if i == 0 || answer.Entries[i].Key != answer.Entries[i-1].Key {
			distinct++
		}
	}
	a.buckets.Add(1)
	a.found.Add(distinct)
	return answer.Entries, nil
}

// open opens the entries that have the key. The workload has no extended providers.
func (a *Apps) open(format index.Format, hash seal.ContentHash, key index.Key, entries []lookup.Entry) (answer check.Answer, err error) {
	for i := range entries {
		if e := &entries[i]; e.Key == key {
			record, err := a.openEntry(format, hash, e)
			if err != nil {
				return answer, fmt.Errorf("%w: %w", ErrWrong, err)
			}
			answer.Records = append(answer.Records, record)
		}
	}
	return answer, nil
}

func (a *Apps) openEntry(format index.Format, hash seal.ContentHash, e *lookup.Entry) (check.Record, error) {
	contextSecret, err := seal.OpenValue(nil, format, hash, e.Value, e.Context)
	if err != nil {
		return check.Record{}, err
	}
	c, providerSecret, err := contextSecret.Open(e.Context)
	if err != nil {
		return check.Record{}, err
	}
	p, err := a.providers.Open(e.Provider, providerSecret, func() (seal.Provider, error) { return providerSecret.Open(e.Provider) })
	return check.Record{Provider: p.ID, ContextID: c.ID, Metadata: c.Metadata, Addrs: p.Addrs, More: e.More}, err
}
