package load

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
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
	stale = 20 * time.Second
)

// ErrDisconnected marks a lookup whose connection broke.
var ErrDisconnected = errors.New("the connection broke")

// Apps are many small readers. Each keeps one HTTP/1.1 connection to one address, sends one
// lookup a request by protocol 1, and holds neither a shard map nor records. They take turns.
type Apps struct {
	urls       []*url.URL
	candidates int
	// keys is the index's estimate of its size. The apps share it, to spare the index 10,000 requests for its layout.
	keys atomic.Uint64

	queue   chan appLookup
	dialing chan struct{}
	life    context.Context
	end     context.CancelFunc
	count   int
	running sync.WaitGroup
	// connected counts the apps that have a connection, and lastErr says why one has none.
	connected atomic.Int64
	lastErr   atomic.Pointer[error]

	// buckets and found count the answers and their distinct keys.
	buckets, found atomic.Int64
}

type appLookup struct {
	hash     [synth.MultihashSize]byte
	deadline time.Time
	done     func(check.Answer, error)
}

// NewApps connects count apps in the background. They spread evenly over the URLs, as the
// addresses behind one name would spread them, and move to the next when theirs is gone.
func NewApps(urls []string, count, candidates int) (*Apps, error) {
	a := &Apps{
		candidates: cmp.Or(candidates, client.DefaultCandidates), count: count,
		queue: make(chan appLookup, maxInFlight), dialing: make(chan struct{}, dialers),
	}
	for _, raw := range urls {
		u, err := parseURL(raw)
		if err != nil {
			return nil, err
		}
		a.urls = append(a.urls, u)
	}
	a.life, a.end = context.WithCancel(context.Background())
	for i := range count {
		a.running.Go((&app{Apps: a, turn: i}).run)
	}
	return a, nil
}

// Ready waits until every app is connected, and learns the index's size.
func (a *Apps) Ready(ctx context.Context) error {
	for a.connected.Load() < int64(a.count) {
		select {
		case <-ctx.Done():
			return fmt.Errorf("%d of %d apps are connected: %w", a.connected.Load(), a.count, *cmp.Or(a.lastErr.Load(), new(ctx.Err())))
		case <-time.After(20 * time.Millisecond):
		}
	}
	layout, err := FetchLayout(ctx, a.urls[0].String())
	a.keys.Store(layout.Keys)
	return err
}

// FetchLayout returns the layout that a find URL serves.
func FetchLayout(ctx context.Context, find string) (layout lookup.Layout, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, find+lookup.LayoutPath, nil)
	if err != nil {
		return layout, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return layout, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return layout, fmt.Errorf("GET %s: %s", request.URL, response.Status)
	}
	return layout, json.NewDecoder(response.Body).Decode(&layout)
}

// Find gives the lookup to the app that has been idle longest. If all are busy, it waits for one.
func (a *Apps) Find(hash []byte, done func(check.Answer, error)) {
	a.queue <- appLookup{[synth.MultihashSize]byte(hash), time.Now().Add(timeout), done}
}

// Candidates returns the mean number of distinct keys in the answers so far.
func (a *Apps) Candidates() float64 { return float64(a.found.Load()) / float64(a.buckets.Load()) }

// Close drops the connections.
func (a *Apps) Close() {
	a.end()
	close(a.queue)
	a.running.Wait()
	for l := range a.queue {
		l.done(check.Answer{}, net.ErrClosed)
	}
}

// An app is one connection, and the goroutine that uses it.
type app struct {
	*Apps
	turn int // picks the URL
	conn net.Conn
	in   *bufio.Reader
	head []byte // of every request, up to the body's length
	used time.Time
}

func (p *app) run() {
	for p.life.Err() == nil {
		if err := p.connect(); err != nil {
			p.lastErr.Store(&err)
			p.turn++
			time.Sleep(100 * time.Millisecond)
			continue
		}
		p.connected.Add(1)
		for l := range p.queue {
			l.done(p.find(l))
			if p.conn == nil {
				break
			}
		}
		p.connected.Add(-1)
	}
	p.disconnect()
}

func (p *app) connect() (err error) {
	p.dialing <- struct{}{}
	defer func() { <-p.dialing }()
	u := p.urls[p.turn%len(p.urls)]
	p.conn, err = Dial(p.life, u)
	if err != nil {
		return err
	}
	p.in, p.head, p.used = bufio.NewReaderSize(p.conn, 1024), RequestHead(u), time.Now()
	return nil
}

func (p *app) disconnect() {
	if p.conn != nil {
		p.conn.Close()
		p.conn = nil
	}
}

// Dial opens a connection for HTTP/1.1 to a URL's host.
func Dial(ctx context.Context, u *url.URL) (net.Conn, error) {
	dialer := &net.Dialer{Timeout: timeout}
	if u.Scheme == "https" {
		return (&tls.Dialer{NetDialer: dialer}).DialContext(ctx, "tcp", fasthttp.AddMissingPort(u.Host, true))
	}
	return dialer.DialContext(ctx, "tcp", fasthttp.AddMissingPort(u.Host, false))
}

// RequestHead returns the start of every lookup's request to a find URL, for AppendRequest.
func RequestHead(find *url.URL) []byte {
	return fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: %s\r\nContent-Type: %s\r\nContent-Length: ",
		find.Path+lookup.LookupPath, find.Host, lookup.ContentType)
}

// AppendRequest appends a whole HTTP request.
func AppendRequest(dst, head []byte, queries ...lookup.Query) []byte {
	body := lookup.AppendRequest(make([]byte, 0, 16), queries)
	dst = fasthttp.AppendUint(append(dst, head...), len(body))
	return append(append(dst, "\r\n\r\n"...), body...)
}

// PrefixBits returns the length of prefix that the protocol advises for an index of that many keys.
func PrefixBits(keys uint64, candidates int) uint8 {
	return uint8(min(math.Round(math.Log2(max(float64(keys)/float64(candidates), 1))), client.DefaultMaxPrefixBits))
}

// An exchange is the reusable memory of one request. Few are in use at a time, so they stay in the CPU's caches.
type exchange struct {
	request  []byte
	response fasthttp.Response
	parser   lookup.Parser
}

var exchanges = sync.Pool{New: func() any { return new(exchange) }}

func (p *app) find(l appLookup) (check.Answer, error) {
	now := time.Now()
	if now.After(l.deadline) {
		return check.Answer{}, errors.New("every app was busy for too long")
	}
	x := exchanges.Get().(*exchange)
	defer exchanges.Put(x)
	hash := seal.ContentHash(l.hash[:])
	key := hash.Second().Key()
	query := lookup.Query{Key: key, Bits: PrefixBits(p.keys.Load(), p.candidates)}
	idle := now.Sub(p.used)
	err := p.roundTrip(x, query, l.deadline)
	if errors.Is(err, ErrDisconnected) && idle > stale && p.connect() == nil {
		err = p.roundTrip(x, query, l.deadline)
	}
	p.used = now
	if err != nil {
		return check.Answer{}, err
	}
	entries, err := p.bucket(x)
	if err != nil {
		return check.Answer{}, err
	}
	return open(x.parser.Format, hash, key, entries)
}

func (p *app) roundTrip(x *exchange, query lookup.Query, deadline time.Time) error {
	x.request = AppendRequest(x.request[:0], p.head, query)
	err := p.conn.SetDeadline(deadline)
	if err == nil {
		_, err = p.conn.Write(x.request)
	}
	if err == nil {
		err = x.response.ReadLimitBody(p.in, lookup.MaxFrameSize+4)
	}
	if err != nil || x.response.ConnectionClose() {
		p.disconnect()
	}
	if _, broke := errors.AsType[*net.OpError](err); time.Now().Before(deadline) && (broke || errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)) {
		return fmt.Errorf("%w: %w", ErrDisconnected, err)
	}
	return err
}

var appRefusals = map[lookup.Status]error{
	lookup.Overloaded:  refusal{client.ErrOverloaded},
	lookup.Unavailable: refusal{client.ErrUnavailable},
	lookup.TooLarge:    client.ErrTooLarge,
}

// bucket returns the entries of a response's one answer.
func (a *Apps) bucket(x *exchange) ([]lookup.Entry, error) {
	if status := x.response.StatusCode(); string(x.response.Header.ContentType()) != lookup.ContentType {
		if status == http.StatusTooManyRequests || status == http.StatusServiceUnavailable {
			return nil, fmt.Errorf("%w: status %d", ErrRefused, status)
		}
		return nil, fmt.Errorf("status %d: %.200q", status, x.response.Body())
	}
	x.parser.Reset(x.response.Body())
	answer, ok := x.parser.Next()
	if !ok || answer.ID != 0 {
		return nil, fmt.Errorf("%w: the response is not one frame with the answer", ErrWrong)
	}
	if keys := x.parser.Keys; keys != 0 && keys != a.keys.Load() {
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
func open(format index.Format, hash seal.ContentHash, key index.Key, entries []lookup.Entry) (answer check.Answer, err error) {
	for i := range entries {
		if e := &entries[i]; e.Key == key {
			record, err := openEntry(format, hash, e)
			if err != nil {
				return answer, fmt.Errorf("%w: %w", ErrWrong, err)
			}
			answer.Records, answer.Capped = append(answer.Records, record), answer.Capped || e.More
		}
	}
	return answer, nil
}

func openEntry(format index.Format, hash seal.ContentHash, e *lookup.Entry) (check.Record, error) {
	contextSecret, err := seal.OpenValue(nil, format, hash, e.Value, e.Context)
	if err != nil {
		return check.Record{}, err
	}
	c, providerSecret, err := contextSecret.Open(e.Context)
	if err != nil {
		return check.Record{}, err
	}
	p, err := providerSecret.Open(e.Provider)
	return check.Record{Provider: p.ID, ContextID: c.ID, Metadata: c.Metadata, Addrs: p.Addrs}, err
}
