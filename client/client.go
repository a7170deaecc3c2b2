// Package client finds who holds a piece of content in a Hushdex index, without
// sending the content's hash.
package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/seal"
	"github.com/hushdex/hushdex/internal/wire"
)

// Options adjusts a Client. The zero value gives the defaults.
type Options struct {
	// Candidates is about how many stored hashes a lookup hides among. For now every lookup is exact.
	Candidates int
	// Exact sends the whole key, which is cheaper and hides the hash only from those who do not know it.
	Exact bool
	// AllContexts asks for every context of a provider, instead of its newest 64.
	AllContexts bool
	// Timeout bounds a lookup, retries included. The default is 5 seconds.
	Timeout time.Duration
	// Transport carries the requests. Set it for a proxy or a private certificate authority.
	Transport *http.Transport
}

// DefaultTimeout is the default of Options.Timeout.
const DefaultTimeout = 5 * time.Second

// maxPending bounds the lookups that FindAsync has under way.
const maxPending = 4096

// A Client looks up content. It is safe for concurrent use, and one is enough for a process.
type Client struct {
	options Options
	urls    []string
	turn    atomic.Uint32
	opener  opener
	pending chan struct{}
	tasks   sync.WaitGroup
}

// New returns a client for the index at one or more find URLs. It makes no request yet.
func New(urls []string, options Options) (*Client, error) {
	if len(urls) == 0 {
		return nil, errors.New("no find URL was given")
	}
	c := &Client{options: options, pending: make(chan struct{}, maxPending)}
	for _, raw := range urls {
		if u, err := url.Parse(raw); err != nil || u.Host == "" || u.Scheme != "http" && u.Scheme != "https" {
			return nil, fmt.Errorf("find URL %q must start with http:// or https://", raw)
		}
		c.urls = append(c.urls, strings.TrimRight(raw, "/"))
	}
	c.options.Timeout = cmp.Or(options.Timeout, DefaultTimeout)
	c.options.Transport = cmp.Or(options.Transport, &http.Transport{MaxIdleConnsPerHost: maxPending})
	return c, nil
}

// Find returns every record for a multihash. No records and no error means that nobody has the content.
func (c *Client) Find(ctx context.Context, hash multihash.Multihash) (records []Record, err error) {
	ctx, cancel := context.WithTimeout(ctx, c.options.Timeout)
	defer cancel()
	first := int(c.turn.Add(1))
	for i := range c.urls {
		records, err = c.ask(ctx, c.urls[(first+i)%len(c.urls)]+wire.LookupPath, seal.ContentHash(hash))
		if !errors.Is(err, ErrUnavailable) {
			break
		}
	}
	return records, err
}

// FindAsync is Find for callers with very many lookups. It never blocks, and
// calls done exactly once, on any goroutine and perhaps before it returns. Done
// should be quick. The caller may reuse hash at once.
func (c *Client) FindAsync(hash multihash.Multihash, done func([]Record, error)) {
	select {
	case c.pending <- struct{}{}:
	default:
		done(nil, ErrOverloaded)
		return
	}
	hash = bytes.Clone(hash)
	c.tasks.Go(func() {
		done(c.Find(context.Background(), hash))
		<-c.pending
	})
}

// Close waits for the lookups under way and releases the client's connections.
func (c *Client) Close() {
	c.tasks.Wait()
	c.options.Transport.CloseIdleConnections()
}

func (c *Client) ask(ctx context.Context, url string, h seal.ContentHash) ([]Record, error) {
	query := wire.Query{Key: h.Second().Key(), Bits: index.KeyBits, All: c.options.AllContexts}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(wire.AppendRequest(nil, []wire.Query{query})))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", wire.ContentType)
	response, err := c.options.Transport.RoundTrip(request)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, statusError(url, response.StatusCode)
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, 2*wire.MaxFrameSize))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnavailable, err)
	}
	var frame wire.Parser
	frame.Reset(body)
	answer, ok := frame.Next()
	if !ok {
		return nil, ErrBadAnswer
	}
	if answer.Status != wire.OK {
		return nil, refusals[answer.Status]
	}
	return c.opener.open(frame.Format, h, query.Key, answer.Entries)
}
