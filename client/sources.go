package client

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/platform/redact"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// This file keeps a reader that was given a local copy from sending lookups to the index itself. js/src/sources.ts is its twin.

// If all URLs are on loopback, any may be a copy beside a tunnel to the index, or just a server that hangs.
// So each has localWait to answer before the first lookup, or half of a shorter timeout.
const localWait = time.Second

// Sources says what a client's URLs have turned out to lead to. One is set by the end of the first direct lookup that succeeds.
type Sources struct {
	// LocalCopy is set for a URL that `hushdex copy` serves, and Index for one of the index's own.
	LocalCopy, Index bool
	// Unsure is set while lookups wait for a URL to say which it is.
	Unsure bool
}

// Sources returns what is known so far.
func (c *Client) Sources() Sources {
	unsure := len(c.awaitedSources()) > 0 // first, since noteSource ends with that
	return Sources{c.usesCopy.Load(), c.usesIndex.Load(), unsure}
}

// UsesKeyedCopy reports whether a URL has led to a local copy that has a reader's key, whose answers are not for everyone.
// That is known by the end of the first lookup that succeeds.
func (c *Client) UsesKeyedCopy() bool { return c.usesKeyedCopy.Load() }

// AskSources asks each given URL that has not yet said what it is. It makes no lookup. It returns the
// ErrMixedIndexes that lookups get once the URLs have led to both a local copy and the index itself.
func (c *Client) AskSources(ctx context.Context) error { return c.askSources(ctx, c.unheardSources()) }

func (c *Client) askSources(ctx context.Context, urls []string) error {
	var asking sync.WaitGroup
	for _, url := range urls {
		asking.Go(func() {
			if response, err := c.roundTrip(ctx, http.MethodGet, url, lookup.LayoutPath, lookup.ContentType, nil); err == nil {
				c.noteSource(url, response)
				response.Body.Close()
			}
		})
	}
	asking.Wait()
	return c.mixedSources()
}

func (c *Client) mixedSources() error {
	if c.usesCopy.Load() && c.usesIndex.Load() {
		return mixedSourcesError{}
	}
	return nil
}

func (c *Client) unheardSources() []string {
	return slices.DeleteFunc(slices.Clone(c.given), func(url string) bool {
		_, known := c.knownSources.Load(url)
		return known
	})
}

func isRemote(url string) bool { return !ohttp.IsLoopback(url) }

func isPlain(url string) bool { return strings.HasPrefix(strings.ToLower(url), "http:") }

// hasCopysPort reports whether a URL is where a copy listens by default.
func hasCopysPort(url string) bool { return isPlain(url) && strings.HasSuffix(url, ":7380") }

// copyTraits are what sets a copy's URL apart from most of an index's: it is usually on loopback or on its own port, and a copy serves no HTTPS.
var copyTraits = []func(url string) bool{ohttp.IsLoopback, hasCopysPort, isPlain}

// checkBesideRelay refuses a find URL that may be a copy's. A relay would take its lookups to the index, and asking the URL could reach that too.
func checkBesideRelay(urls []string) error {
	for _, has := range copyTraits {
		if i := slices.IndexFunc(urls, has); i >= 0 {
			return fmt.Errorf("%s may be a local copy, and with a relay every lookup would go to the index instead: give only one of the two", redact.Malformed(urls[i]))
		}
	}
	return nil
}

// awaitedSources returns the URLs that must say what they are before any lookup is sent. A copy that is not running
// cannot. So beside a copy every URL is awaited, and otherwise any unlisted one that has a copy's trait which another lacks.
func (c *Client) awaitedSources() []string {
	unheard := c.unheardSources()
	if c.usesCopy.Load() {
		return unheard
	}
	return slices.DeleteFunc(unheard, func(url string) bool {
		_, listed := c.listedSources.Load(url)
		return listed || !slices.ContainsFunc(copyTraits, func(has func(string) bool) bool {
			return has(url) && slices.ContainsFunc(c.given, func(other string) bool { return !has(other) })
		})
	})
}

// settleSources follows a layout's arrival, and returns nil if lookups may be sent.
func (c *Client) settleSources(ctx context.Context) error {
	if !c.routed.Load() && !slices.ContainsFunc(c.given, isRemote) {
		ctx, cancel := context.WithTimeout(ctx, min(localWait, c.options.Timeout/2))
		defer cancel()
		_ = c.AskSources(ctx) // the mix is looked for below
	}
	_ = c.askSources(ctx, c.awaitedSources()) // A URL may answer another request meanwhile, so the mix is looked for last.
	awaited := c.awaitedSources()
	if err := c.mixedSources(); err != nil || len(awaited) == 0 {
		return err
	}
	return fmt.Errorf("%w: no lookup is sent until %s has said whether it is a local copy", ErrUnavailable, awaited[0])
}

// noteSource takes a response to a request for the layout.
func (c *Client) noteSource(url string, response *http.Response) {
	switch {
	case response.Header.Get(lookup.CopyHeader) != "":
		if response.Header.Get(lookup.KeyedHeader) != "" {
			c.usesKeyedCopy.Store(true)
		}
		c.usesCopy.Store(true)
	case response.StatusCode == http.StatusOK:
		c.usesIndex.Store(true)
	default:
		return
	}
	if slices.Contains(c.given, url) {
		c.knownSources.Store(url, nil)
	}
}

// noteListed takes a layout's word for which given URLs are the index's own, except where an index could guess a copy's.
func (c *Client) noteListed(layout lookup.Layout) {
	for _, url := range c.unheardSources() {
		if isRemote(url) && !hasCopysPort(url) &&
			(slices.Contains(slices.Concat(layout.Groups...), url) || slices.Contains(layout.Away, lookup.URLDigest(url))) {
			c.listedSources.Store(url, nil)
		}
	}
}
