package records

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// pollEvery is how old a copy gets. An older one is as right, and only makes more records come whole.
	pollEvery = time.Second
	// A copy starts again after this many refusals in a row. One server may have just
	// restarted, or be behind for a while, and another may well continue where it cannot.
	maxUnknown = 3
	maxAhead   = 30
)

// ErrCannotContinue means that a server could not bring the copy up to date. Another may, and after a few the copy starts again.
var ErrCannotContinue = errors.New("the server cannot continue from this copy of the records")

var errShrinks = errors.New("an update of the records holds less than the copy")

// A Fetch posts a request to Path on some find URL, and returns the body of a 200, of MaxResponseSize at most.
// It should turn to another server from time to time. The Copy does not keep the body.
type Fetch func(ctx context.Context, request []byte) ([]byte, error)

// A Copy follows the records, from the oldest on, up to a size. What it holds and
// fetches depends on the index and that size alone, never on a lookup.
type Copy struct {
	maxSize  int
	versions atomic.Pointer[Recent]
	refusals int
	relayed  bool
	// firstDownload closes downloaded.
	firstDownload sync.Once
	downloaded    chan struct{}
}

// NewCopy returns an empty copy that will take about maxSize bytes at most.
func NewCopy(maxSize int) *Copy { return &Copy{maxSize: max(maxSize, 0)} }

// Current returns the newest version, which is nil at first. Any goroutine may call it.
func (c *Copy) Current() *Version {
	if r := c.Recent(); len(r) > 0 {
		return r[0]
	}
	return nil
}

// Follow keeps the copy up to date until ctx ends, and passes each failure to report. It waits a second before trying again.
func (c *Copy) Follow(ctx context.Context, fetch Fetch, report func(error)) {
	for ctx.Err() == nil {
		response, err := fetch(ctx, c.Request())
		more := false
		if err == nil {
			more, err = c.Update(response)
		}
		if err != nil && ctx.Err() == nil {
			report(err)
		}
		if !more {
			select {
			case <-ctx.Done():
			case <-time.After(c.pause()):
			}
		}
	}
}

// Request returns the next request. It and Update are the steps of Follow, and are for one goroutine.
func (c *Copy) Request() []byte {
	v := c.Current()
	held := v.Held()
	return request{held, held.Contexts[0].End, uint64(c.maxSize - v.Size())}.append(nil)
}

// Reset empties the copy.
func (c *Copy) Reset() {
	c.refusals = 0
	c.versions.Store(nil)
}

// Update takes the response to the last request, and reports whether the next request should follow at once.
func (c *Copy) Update(response []byte) (more bool, err error) {
	u, err := parseUpdate(response)
	if err != nil {
		return false, fmt.Errorf("read an update of the records: %w", err)
	}
	if u.status != updated {
		c.refusals++
		if c.refusals >= maxAhead || u.status != readerAhead && c.refusals >= maxUnknown {
			c.Reset()
		}
		return false, ErrCannotContinue
	}
	old := c.Current()
	before := old.Held()
	if !u.covers(&before) {
		return false, errShrinks
	}
	next := old.after(&u, c.maxSize)
	c.refusals, more = 0, !next.complete && (next.size > old.Size() || len(response) > pageSize)
	if c.relayed {
		c.versions.Store(new(c.Recent().with(next)))
		if !more {
			c.firstDownload.Do(func() { close(c.downloaded) })
		}
	} else {
		c.versions.Store(&Recent{next})
	}
	return more, nil
}
