package client

import (
	"io"
	"net/http"
	"sync"

	"github.com/hushdex/hushdex/internal/ohttp"
)

// largeResponse is the size past which a relayed response counts toward maxUnopened. Below it, maxRelayed is the bound.
const largeResponse = 32 << 10

// A claim is what one relayed lookup's responses hold of maxUnopened. A nil claim is not bounded.
//
// The index can use that budget up. So a response without room is still read to its end, and is never asked for again.
type claim struct {
	client *Client

	mu    sync.Mutex
	bytes int64
	ended bool
}

// take comes before the bytes are read. It fails for a try that has outlasted its lookup.
func (c *claim) take(bytes int64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.ended || !c.client.takeUnopened(bytes) {
		return false
	}
	c.bytes += bytes
	return true
}

// admits takes room for a response of a known size, if that needs any.
func (c *claim) admits(size int64) bool { return c == nil || size <= largeResponse || c.take(size) }

func (c *claim) isLarge() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.bytes > 0
}

func (c *claim) end() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.ended = true
	c.client.unopened.Add(-c.bytes)
}

// cover makes a POST's body take its room, and fail with errUnopened if there is none.
func (c *claim) cover(response *http.Response) {
	if c != nil && response.StatusCode == http.StatusOK {
		response.Body = &claimedBody{ReadCloser: response.Body, claim: c, announced: min(response.ContentLength, ohttp.MaxResponseSize)}
	}
}

type claimedBody struct {
	io.ReadCloser
	claim *claim
	// announced is -1 if the size is not known. The body then takes twice what has come, whenever it needs more.
	announced, read, taken int64
}

func (b *claimedBody) Read(p []byte) (int, error) {
	if need := max(b.announced, b.read); need > max(b.taken, largeResponse) {
		if b.announced < 0 {
			need *= 2
		}
		if !b.claim.take(need - b.taken) {
			_, _ = io.CopyN(io.Discard, b.ReadCloser, ohttp.MaxResponseSize) // the lookup fails either way
			return 0, errUnopened
		}
		b.taken = need
	}
	n, err := b.ReadCloser.Read(p)
	b.read += int64(n)
	return n, err
}
