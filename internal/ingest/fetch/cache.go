package fetch

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strconv"

	"github.com/ipfs/go-cid"
)

var errNotAskedAgain = fmt.Errorf("%w: it has yet to be asked", ErrUnreachable)

// headPastCaches repeats a request for the head with a URL that no cache has seen. If that fails, it returns the first outcome: some servers take no query.
// It tries only once, unless the answer is needed.
func (c *Client) headPastCaches(ctx context.Context, from *candidate, r request, needed bool, first cid.Cid, firstErr error) (cid.Cid, error) {
	if !needed {
		r.effort = Once
	}
	head, err := c.getHead(ctx, from, r.uncached())
	if status, ok := errors.AsType[*statusError](err); ok && status.code >= http.StatusInternalServerError {
		err = failure(ErrUnreachable, err)
	}
	switch empty := errors.Is(firstErr, errEmptyChain); {
	case err == nil, needed && hurried(ctx, r.effort, err):
		return head, err
	case empty && errors.Is(err, errEmptyChain):
		c.noteCache(from, nil)
	case empty || firstErr == nil:
		c.noteCache(from, err)
	}
	return first, firstErr
}

// checkAge returns an error if a cache says that it has kept an answer. One that only passes it on may count a second.
func checkAge(header http.Header) error {
	if age, _ := strconv.Atoi(header.Get("Age")); age > 1 {
		return fmt.Errorf("%w: a cache has kept the answer for %d s", ErrRefused, age)
	}
	return nil
}

func (c *Client) noteCache(a *candidate, why error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	a.cached = why
}

// Uncached returns why a head that was served, or an empty chain, may have come from a cache. It is nil if a request past caches gave it.
// The error wraps ErrUnreachable if another try may tell more.
func (c *Client) Uncached(head cid.Cid) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if a := c.origin(head); a != nil {
		return a.cached
	}
	return errNotAskedAgain
}
