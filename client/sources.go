package client

import (
	"context"
	"net/http"
	"slices"
	"sync"

	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// Sources says what a client's URLs have turned out to lead to. One is set by the end of the first direct lookup that succeeds.
type Sources struct {
	// LocalCopy is set for a URL that `hushdex copy` serves, and Index for one of the index's own.
	LocalCopy, Index bool
}

// Sources returns what is known so far.
func (c *Client) Sources() Sources { return Sources{c.usesCopy.Load(), c.usesIndex.Load()} }

// AskSources asks each given URL that has not yet said what it is. It makes no lookup.
func (c *Client) AskSources(ctx context.Context) {
	var asking sync.WaitGroup
	for _, url := range c.given {
		if _, known := c.knownSources.Load(url); known {
			continue
		}
		asking.Go(func() {
			if response, err := c.roundTrip(ctx, http.MethodGet, url, lookup.LayoutPath, lookup.ContentType, nil); err == nil {
				c.noteSource(url, response)
				response.Body.Close()
			}
		})
	}
	asking.Wait()
}

// noteSource takes a response to a request for the layout.
func (c *Client) noteSource(url string, response *http.Response) {
	switch {
	case response.Header.Get(lookup.CopyHeader) != "":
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
