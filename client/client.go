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
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/records"
	"github.com/hushdex/hushdex/internal/route"
	"github.com/hushdex/hushdex/internal/seal"
	"github.com/hushdex/hushdex/internal/stream"
)

// The defaults of Options.
const (
	DefaultCandidates = 16
	// DefaultMaxPrefixBits still leaves 14 candidates in an index of 60 billion hashes.
	DefaultMaxPrefixBits = 32
	DefaultTimeout       = 5 * time.Second
)

// GatewayRecordsBytes is the Options.RecordsBytes of `hushdex gateway` with 2 GiB of memory. It has room for about 1.8 million contexts.
const GatewayRecordsBytes = 256 << 20

// MaxCandidates bounds Options.Candidates.
const MaxCandidates = 4096

// MaxPending is how many lookups a Client has under way at most. More fail with ErrClientBusy.
const MaxPending = 1 << 17

// These bound the connections that carry a request for each batch. A stream takes one more for each node.
const (
	maxIdle        = 1536
	maxIdlePerHost = 32
	// maxPerHost also counts dials, which go on after their request has found another connection or ended.
	// Without it a slow host is sent hundreds of handshakes, and they slow it further.
	maxPerHost = 64
)

// Options adjusts a Client. The zero value gives the defaults.
type Options struct {
	// Relay is the URL of an Oblivious HTTP relay, which hides from the index who asks.
	// The client then connects to nothing else, and needs no find URL.
	Relay string
	// Relays are more of them, for the same index. Each lookup takes one at random, and leaves out those that are down.
	Relays []string
	// AllowPlainHTTP allows a relay's URL of plain HTTP that is not on loopback. Whoever sees both of its hops then knows who asked.
	// It also allows a Token to be sent to such a find URL.
	AllowPlainHTTP bool
	// Pin is the index's key and prefix length, as `hushdex status` prints them. It keeps the index
	// from giving this reader a key or a length of its own. Without it, the relay or the index chooses them.
	Pin string
	// Expect is the index's name, as `hushdex status` prints it. A Pin that starts with hdx2 has it too. The client accepts no other
	// index's answers, and needs only one of its URLs to be up. Without it, the client takes the name that over half of its URLs give,
	// and all its lookups fail with ErrMixedIndexes once any gives another.
	Expect string
	// Token is a reader's key, from the index's operator. It goes to the given URLs and to the servers that those name as their index's,
	// or with OnlyGivenURLs to no others. It is never sent through a relay, since it would tell the index who asks.
	Token string
	// Candidates is about how many stored hashes a lookup hides among.
	Candidates int
	// MaxPrefixBits caps the prefix. The index says how large it is, and one that
	// overstates this gets longer prefixes, but never longer than the cap. With a Pin, the default is no cap.
	MaxPrefixBits int
	// Exact sends the whole key. That is cheaper, and hides the content only from
	// an index that does not know its hash.
	Exact bool
	// AllContexts asks for every context of a provider, instead of at most its newest 64 and the
	// newest for each set of protocols and extended providers. A large default answer keeps only the latter.
	AllContexts bool
	// RecordsBytes, if not 0, is how much memory the client may fill with a copy of the index's sealed records, which it
	// downloads and follows in the background. Answers are then a tenth of the size. It is worth it from some
	// hundred thousand lookups on. Through a relay all the records must fit. Lookups then wait for the first download,
	// and fail while the copy is over 10 s out of date, or if they need a record for which it has no room.
	RecordsBytes int
	// SharedRecordsBytes, if not 0, is how much memory the client may fill with its relays' copies of the records. After its first lookup
	// through a relay, it takes that one's copy if the relay's limit fits in what is left.
	// The index sees nothing of that, and lookups do not wait for it: their
	// answers become smaller once it has arrived. It has no effect without a relay, or with RecordsBytes.
	SharedRecordsBytes int
	// OnlyGivenURLs keeps the client from the other nodes that the index names.
	// It does so anyway if the given URLs are not nodes', as with a load balancer.
	OnlyGivenURLs bool
	// Timeout bounds a lookup, retries included. If it is 0, a lookup has DefaultTimeout, and up to
	// MaxDefaultTimeout while answers are seen to arrive slowly, as on a narrow link.
	Timeout time.Duration
	// Transport carries the requests. Set it for a private certificate authority, say. A busy client keeps a WebSocket to each
	// node, made with the DialContext, Proxy and TLSClientConfig of an *http.Transport. Any other kind gets a request for each batch.
	// Where an *http.Transport would use no proxy, the client uses that of HTTPS_PROXY, HTTP_PROXY or ALL_PROXY. Any other kind must do so itself.
	Transport http.RoundTripper
}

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
	knownSources        sync.Map
	usesCopy, usesIndex atomic.Bool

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
func New(urls []string, o Options) (*Client, error) {
	if o.Relay != "" {
		o.Relays = append([]string{o.Relay}, o.Relays...)
	}
	relayed := len(o.Relays) > 0
	switch {
	case len(urls) == 0 && !relayed:
		return nil, errors.New("neither a find URL nor a relay was given")
	case o.Candidates < 0 || o.Candidates > MaxCandidates:
		return nil, fmt.Errorf("the number of candidates must be from 1 to %d", MaxCandidates)
	case o.MaxPrefixBits < 0 || o.MaxPrefixBits > index.KeyBits:
		return nil, fmt.Errorf("the longest prefix must be from 1 to %d bits", index.KeyBits)
	case o.RecordsBytes < 0 || o.SharedRecordsBytes < 0:
		return nil, errors.New("the size of the copy of the records must not be negative")
	case o.Timeout < 0:
		return nil, errors.New("the timeout must be positive")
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
		// HTTP/1.1 costs both ends less than HTTP/2, and a large answer holds up no other request.
		c.ownPool = &http.Transport{
			DisableCompression: true, Protocols: new(http.Protocols),
			MaxIdleConns: maxIdle, MaxIdleConnsPerHost: maxIdlePerHost, MaxConnsPerHost: maxPerHost, IdleConnTimeout: time.Minute,
		}
		c.ownPool.Protocols.SetHTTP1(true)
		if relayed { // where every lookup may be a request
			c.ownPool.Protocols.SetHTTP2(true)
			c.ownPool.MaxIdleConnsPerHost, c.ownPool.MaxConnsPerHost = maxPosting, maxPosting*relayTries
		}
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
		var err error
		c.relays, err = newRelays(c, o.Relays)
		if err != nil {
			return nil, err
		}
		urls = nil
	}
	for _, raw := range urls {
		u, err := url.Parse(raw)
		if err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" || strings.ContainsAny(raw, "?#") {
			return nil, fmt.Errorf("find URL %q must look like https://host[:port][/path]", raw)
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
