// Package client finds who holds a piece of content in a Hushdex index, without
// sending the content's hash.
//
// A lookup sends only a prefix of a second hash of that hash. The index returns
// the whole bucket, about 16 candidates, all sealed, and the client opens the
// one that it wanted. Nothing that it sends, first or later, depends on which
// one that was.
//
// A lookup gives every provider or an error, never a part. No records and no
// error means that nobody has the content.
//
// Use one Client for a whole process: it puts concurrent lookups into shared
// requests, sends them straight to a replica, and turns to another when that
// one is slow or gone.
package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/platform/redact"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/records"
	"github.com/hushdex/hushdex/internal/route"
	"github.com/hushdex/hushdex/internal/seal"
	"github.com/hushdex/hushdex/internal/stream"
)

// MaxPending is how many lookups a Client has under way at most. More fail with ErrClientBusy.
const MaxPending = 1 << 17

// A Client looks up content. It is safe for concurrent use.
type Client struct {
	options Options
	given   []string // URLs
	// authorization is empty without a Token, and with a relay.
	authorization string
	opener        opener
	pin           *ohttp.Pin    // or nil
	relays        *relays       // or nil
	records       *records.Copy // or nil
	// providers is for direct lookups without records.
	providers records.ProviderCopy
	// largeOpeners has a place for each large answer that may be opened at once, and unopened counts the bytes of those that are not done.
	largeOpeners chan struct{}
	unopened     atomic.Int64

	// lag puts off timeouts, up to maxTimeout, and hedges.
	lag        route.Lag
	maxTimeout time.Duration

	// router has no table until the index has described itself. keys is set before it, and routed after.
	router *route.Router[lookup.Query]
	keys   atomic.Uint64
	routed atomic.Bool
	// streams carry the router's requests once it has made streamsFrom, which requests counts down.
	streams  *stream.Pool[lookup.Query, holding]
	requests atomic.Int64
	// gathering counts the calls of Gather that are yet to flush.
	gathering atomic.Int32

	// refreshed is when the last fetch of the layout ended, in Unix nanoseconds, and mapVersion that of the last layout.
	refreshed  atomic.Int64
	mapVersion atomic.Uint64
	// knownSources has the given URLs that have said what they are.
	knownSources                       sync.Map
	usesCopy, usesIndex, usesKeyedCopy atomic.Bool
	// listedSources has the given URLs that a layout has named as the index's own.
	listedSources sync.Map

	// tally knows the index. cluster is set before the router's first table, and watermark is the newest position that it is known to have published.
	tally     *lookup.Tally
	cluster   atomic.Pointer[cluster]
	watermark lookup.Watermark

	mu       sync.Mutex
	parked   []*call // waiting for the first layout
	fetching bool
	// direct is set once the client follows the layout.
	direct bool
	// zone has the URLs of the given URLs' zones, if the index wants readers to keep to their own.
	zone map[string]bool

	life      context.Context
	end       context.CancelFunc
	pending   atomic.Int64  // lookups
	drained   chan struct{} // gets a value when the last lookup of a closed client ends
	ownPool   *http.Transport
	following sync.WaitGroup
}

// New returns a client for the index at one or more find URLs. It makes no request yet, unless it is to keep records.
func New(urls []string, o Options) (_ *Client, err error) {
	defer func() { err = redact.Error(err) }()
	if o.Relay != "" {
		o.Relays = append([]string{o.Relay}, o.Relays...)
	}
	relayed := len(o.Relays) > 0
	if len(urls) == 0 && !relayed {
		return nil, errors.New("neither a find URL nor a relay was given")
	}
	if err := o.checkRanges(); err != nil {
		return nil, err
	}
	o.Candidates = cmp.Or(o.Candidates, DefaultCandidates)
	if o.Pin != "" {
		o.MaxPrefixBits = cmp.Or(o.MaxPrefixBits, index.KeyBits)
	}
	o.MaxPrefixBits = cmp.Or(o.MaxPrefixBits, DefaultMaxPrefixBits)
	maxTimeout := cmp.Or(o.Timeout, MaxDefaultTimeout)
	o.Timeout = cmp.Or(o.Timeout, DefaultTimeout)
	c := &Client{options: o, maxTimeout: maxTimeout, drained: make(chan struct{}, 1), largeOpeners: make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1))}
	if o.Transport == nil {
		c.ownPool = newPool(relayed)
		c.options.Transport = c.ownPool
	}
	if err := c.useProxy(); err != nil {
		return nil, err
	}
	if o.Pin != "" {
		pin, err := ohttp.ParsePin(o.Pin)
		if err != nil {
			return nil, err
		}
		if c.pin = &pin; pin.Name != "" && cmp.Or(o.Expect, pin.Name) != pin.Name {
			return nil, fmt.Errorf("the pin is of the index %s, and %q is expected", pin.Name, o.Expect)
		}
		o.Expect = cmp.Or(o.Expect, pin.Name)
	}
	if err := lookup.CheckName(o.Expect); o.Expect != "" && err != nil {
		return nil, err
	}
	if relayed {
		if err := checkBesideRelay(urls); err != nil {
			return nil, err
		}
		c.relays, err = newRelays(c, o.Relays)
		if err != nil {
			return nil, err
		}
		urls = nil
	}
	for _, raw := range urls {
		u, err := url.Parse(raw)
		if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" || strings.ContainsAny(raw, "?#") {
			return nil, fmt.Errorf("find URL %q must look like https://host[:port][/path]", redact.Malformed(raw))
		}
		c.given = append(c.given, strings.TrimRight(raw, "/"))
	}
	if err := c.useToken(); err != nil {
		return nil, err
	}
	switch {
	case !relayed:
		c.tally = lookup.NewTally(c.given, o.Expect)
	case c.pin == nil:
		c.tally = lookup.NewTally(o.Relays, o.Expect)
	default:
		c.tally = lookup.NewTally([]string{anyRelay}, o.Expect)
	}
	c.connect()
	c.life, c.end = context.WithCancel(context.Background())
	if o.RecordsBytes > 0 && relayed {
		c.records = records.NewRelayedCopy(o.RecordsBytes)
		c.following.Go(func() { c.records.Follow(c.life, c.relays.fetchRecords, func(error) {}) })
	} else if o.RecordsBytes > 0 {
		c.records = records.NewCopy(o.RecordsBytes)
		c.following.Go(c.followRecords)
	} else if o.SharedRecordsBytes > 0 && relayed {
		c.relays.followSharedRecords(o.SharedRecordsBytes)
	}
	return c, nil
}

// Find returns every record for a multihash, which for a CID is its Hash().
// No records and no error means that nobody has the content.
func (c *Client) Find(ctx context.Context, hash multihash.Multihash) ([]Record, error) {
	return c.find(ctx, hash, c.options.AllContexts)
}

// FindAllContexts is Find as if Options.AllContexts were set.
func (c *Client) FindAllContexts(ctx context.Context, hash multihash.Multihash) ([]Record, error) {
	return c.find(ctx, hash, true)
}

func (c *Client) find(ctx context.Context, hash multihash.Multihash, all bool) ([]Record, error) {
	type result struct {
		records []Record
		err     error
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	done := make(chan result, 1)
	c.begin(newLookup(c, hash, all, func(records []Record, err error) { done <- result{records, err} }))
	select {
	case r := <-done:
		return r.records, r.err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// FindAsync is Find for callers with very many lookups. It never blocks, and
// calls done exactly once, on any goroutine and perhaps before it returns. Other
// lookups wait while done runs. The caller may reuse hash at once.
func (c *Client) FindAsync(hash multihash.Multihash, done func([]Record, error)) {
	c.begin(newLookup(c, hash, c.options.AllContexts, done))
}

// FindAllContextsAsync is FindAsync as if Options.AllContexts were set.
func (c *Client) FindAllContextsAsync(hash multihash.Multihash, done func([]Record, error)) {
	c.begin(newLookup(c, hash, true, done))
}

// ProbeAsync is for health checks. It looks up a random hash as FindAsync does. Through a relay it also
// fails if the copy of the records lacks any that another hash could need. See Options.RecordsBytes.
func (c *Client) ProbeAsync(done func(error)) {
	hash, _ := multihash.Sum([]byte(rand.Text()), multihash.SHA2_256, -1) // that function is always there
	l := newLookup(c, hash, c.options.AllContexts, func(_ []Record, err error) { done(err) })
	l.probe = true
	c.begin(l)
}

// Gather holds lookups back until flush is called, so that they share requests. It is for
// a caller that is about to start several with FindAsync, and flush must follow at once.
func (c *Client) Gather() (flush func()) {
	c.gathering.Add(1)
	return func() {
		c.gathering.Add(-1)
		c.router.Flush()
	}
}

func (c *Client) begin(l *call) {
	invalid := seal.CheckMultihash(l.hash)
	l.mayBeDigest = errors.Is(invalid, seal.ErrBareDigest)
	switch pending := c.pending.Add(1); {
	case invalid != nil && !l.mayBeDigest:
		l.finish(nil, invalid)
	case c.life.Err() != nil:
		l.finish(nil, ErrClosed)
	case pending > MaxPending:
		l.finish(nil, ErrClientBusy)
	case c.relays != nil:
		go l.viaRelay()
	case c.stopped() != nil:
		l.finish(nil, c.stopped())
	case c.routed.Load() || !c.park(l):
		l.start(l.begun)
	}
}

// Close ends the lookups under way with ErrClosed, waits for their callbacks,
// and drops the client's connections. A callback must not call it.
func (c *Client) Close() {
	c.end()
	c.streams.Close()
	for c.pending.Load() > 0 {
		<-c.drained
	}
	c.signalDrained() // for another Close
	c.following.Wait()
	if c.ownPool != nil {
		c.ownPool.CloseIdleConnections()
	}
	if c.relays != nil {
		c.relays.close()
	}
}

func (c *Client) signalDrained() {
	select {
	case c.drained <- struct{}{}:
	default:
	}
}
