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
	"github.com/hushdex/hushdex/internal/records"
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

// Apps are many small readers, which do as the TypeScript client does. Each keeps one connection to one address, and sends one
// lookup a request. It holds no shard map, and without a relay it comes to hold the providers' records. They take turns.
type Apps struct {
	urls       []*url.URL
	find       string // describes the index
	relayed    bool
	browsers   bool
	redials    bool
	key        ohttp.KeyConfig // set by Ready if relayed
	candidates int
	addresses  int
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

	// providers spares only the work of opening the same bytes with the same secret again. Every app still gets its own records.
	providers seal.Memo[seal.Provider]
	versions  interned
	seasonFor time.Duration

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
// With a relay, each lookup is encapsulated on its own and all connections go there.
func NewApps(o ReaderOptions) (*Apps, error) {
	if len(o.AppFind) > 0 {
		o.Find = o.AppFind
	}
	a := &Apps{
		find: o.Find[0], browsers: o.Browsers, redials: o.Redial, relayed: o.Relay != "", candidates: cmp.Or(o.Candidates, client.DefaultCandidates), count: cmp.Or(o.Apps, StandardApps),
		pool: appPool{jobs: make(chan appJob)}, dialing: make(chan struct{}, dialers), seasonFor: o.SeasonFor, addresses: o.AppAddresses,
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
		a.pool.running.Go(func() {
			a.pool.join(&app{Apps: a, turn: i, from: a.addressOf(i), held: records.ProviderCopy{Intern: a.versions.intern}})
		})
	}
	for a.connected.Load() < int64(a.count) {
		select {
		case <-ctx.Done():
			return fmt.Errorf("%d of %d apps are connected: %w", a.connected.Load(), a.count, *cmp.Or(a.lastErr.Load(), new(ctx.Err())))
		case <-time.After(20 * time.Millisecond):
		}
	}
	return a.season(ctx)
}

// addressOf returns where an app connects from, or nil for the system's choice.
func (a *Apps) addressOf(app int) net.Addr {
	if a.addresses == 0 {
		return nil
	}
	n := app / len(a.urls) % a.addresses // so that each server sees them all
	return &net.TCPAddr{IP: net.IPv4(127, 2, byte(n/255), byte(n%255+1))}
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
	turn   int      // picks the URL
	from   net.Addr // or nil
	conn   net.Conn
	poster poster
	used   time.Time
	// counted is set while it is among the connected.
	counted bool
	held    records.ProviderCopy
	// wanted is nil, or a request for the providers' records that is to follow the lookup.
	wanted []byte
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
	p.conn, err = dialer{http2: p.browsers, from: p.from}.dial(p.life, u)
	if err != nil {
		return err
	}
	if p.used = time.Now(); p.browsers {
		p.poster = newHTTP2(p.conn, u, path, contentType)
	} else {
		p.poster = &http1{p.conn, bufio.NewReaderSize(p.conn, 1024), u, requestHead(u, path, contentType)}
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
	// path is empty for a lookup.
	path     string
	response fasthttp.Response
	parser   lookup.Parser
	replies  lookup.Replies
	entries  []lookup.Entry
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
	request := lookup.Request{Protocol: lookup.Protocol1, Queries: []lookup.Query{{Key: key, Bits: prefixBits(p.keys.Load(), p.candidates)}}}
	ask, holding := p.askRelay, records.Holding{}
	if !p.relayed {
		ask = p.ask
		holding, p.wanted = p.held.Ask(time.Now(), 1)
	}
	for {
		if request.Protocol, request.Claim = lookup.Protocol1, holding.Claim; holding.Holds() {
			request.Protocol = lookup.Protocol6
		}
		x.query = request.Append(x.query[:0])
		response, err := ask(x, x.query, l.deadline)
		if err != nil {
			return check.Answer{}, err
		}
		b, err := p.bucket(x, response, holding)
		if holding.Holds() && (errors.Is(err, records.ErrOutOfStep) || response.Status == http.StatusBadRequest) {
			p.held.Drop()
			holding = records.Holding{}
			continue
		} else if err != nil {
			return check.Answer{}, err
		}
		return p.open(b, hash, key)
	}
}

// serve makes a lookup, and then the download that a real app would have begun in the background.
func (p *app) serve(l appLookup) {
	l.done(p.lookUp(l))
	if request := p.wanted; request != nil {
		p.wanted = nil
		p.download(request)
	}
}

func (p *app) askRelay(x *exchange, query []byte, deadline time.Time) (ohttp.Response, error) {
	encapsulated, opener, err := p.key.Encapsulate(ohttp.Request{Method: http.MethodPost, Path: lookup.LookupPath, Body: query})
	if err != nil {
		return ohttp.Response{}, err
	}
	outer, err := p.ask(x, encapsulated, deadline)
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
	url  *url.URL
	head []byte // of every lookup, up to the body's length
}

func (h *http1) post(x *exchange, body []byte) (_ ohttp.Response, last bool, err error) {
	head := h.head
	if x.path != "" {
		head = requestHead(h.url, x.path, records.ContentType)
	}
	x.request = appendRequest(x.request[:0], head, body)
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

// An appBucket is the entries of one answer, with the version that has the providers that they name.
type appBucket struct {
	lookup.Header
	entries []lookup.Entry
	held    *records.Version
}

// bucket returns a response's one answer.
func (p *app) bucket(x *exchange, response ohttp.Response, holding records.Holding) (b appBucket, err error) {
	if status := response.Status; response.ContentType != lookup.ContentType {
		if status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable {
			return b, fmt.Errorf("%w: status %d", ErrRefused, status)
		}
		return b, fmt.Errorf("status %d: %.200q", status, response.Body)
	}
	var reply lookup.Reply
	var ok bool
	if holding.Holds() {
		x.replies.Reset(response.Body)
		reply, ok = x.replies.Next()
		b.Header = x.replies.Header
	} else {
		var answer lookup.Answer
		x.parser.Reset(response.Body)
		answer, ok = x.parser.Next()
		b.Header, b.entries, reply = x.parser.Header, answer.Entries, lookup.Reply{ID: answer.ID, Status: answer.Status}
	}
	if !ok || reply.ID != 0 {
		return b, fmt.Errorf("%w: the response is not one frame with the answer", ErrWrong)
	}
	if b.Keys != 0 && b.Keys != p.keys.Load() {
		p.keys.Store(b.Keys)
	}
	if reply.Status != lookup.OK {
		return b, appRefusals[reply.Status]
	}
	if holding.Holds() {
		if reply.Bucket, b.held, err = p.held.Read(holding, reply.Bucket, time.Now()); err == nil {
			x.entries, err = reply.Bucket.AppendEntries(x.entries[:0])
		}
		if b.entries = x.entries; err != nil {
			return b, fmt.Errorf("%w: %w", ErrWrong, err)
		}
	}
	distinct := int64(0)
	for i := range b.entries {
		if i == 0 || b.entries[i].Key != b.entries[i-1].Key {
			distinct++
		}
	}
	p.buckets.Add(1)
	p.found.Add(distinct)
	return b, nil
}

// open opens the entries that have the key. The workload has no extended providers.
func (a *Apps) open(b appBucket, hash seal.ContentHash, key index.Key) (answer check.Answer, err error) {
	for i := range b.entries {
		if e := &b.entries[i]; e.Key == key {
			var record check.Record
			if err = b.held.Resolve(b.entries[i : i+1]); err == nil {
				record, err = a.openEntry(b.Format, hash, e)
			}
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
