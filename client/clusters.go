package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/hushdex/hushdex/internal/proto/lookup"
)

var errUnsure = fmt.Errorf("%w: too few of the find URLs have answered to show that over half lead to one index", ErrUnavailable)

// An identity is the cluster that over half of a client's given URLs are known to lead to. It never changes.
type identity struct {
	cluster string
	// mark is the header lookup.ClusterHeader of its layout, which each of its answers has too.
	mark string
	// positions is set if it speaks protocol 4. number is then its name in a lookup.Mark.
	positions bool
	number    uint64
}

// admit returns an error for an answer of any other cluster than the client's, as from an address that has changed hands.
func (c *Client) admit(url, mark string) error {
	if mark == c.identity.Load().mark {
		return nil
	}
	c.mu.Lock()
	for i := range c.given {
		if c.given[i] == url && mark != "" {
			c.clusters[i] = mark
		}
	}
	c.mu.Unlock()
	if c.askGivenURLs(); mark == "" {
		return fmt.Errorf("%w: %s names no index, as when it is still starting", ErrUnavailable, url)
	}
	return fmt.Errorf("%w: %s answered for another index", ErrUnavailable, url)
}

// identify returns the layout's cluster, or ErrMixedIndexes if a given URL leads to another. It also fails unless
// over half are known to lead to this one, since the others may be those of the index that is meant.
// One that does not answer is asked again with the next layout. Only the goroutine that fetches the layout may call it.
func (c *Client) identify(layout fetchedLayout, begun time.Time) (*identity, error) {
	if layout.Cluster == "" {
		return &identity{mark: layout.mark}, nil
	}
	ctx, cancel := c.withDeadline(begun)
	defer cancel()
	c.mu.Lock()
	clusters := slices.Clone(c.clusters)
	c.mu.Unlock()
	wait := min(lookup.CompareWait, c.options.Timeout/4)
	sure, err := lookup.CompareURLs(ctx, wait, c.given, clusters, layout.Layout, layout.source, func(ctx context.Context, url string) (string, error) {
		for tries := 1; ; tries++ { // a balancer's next server may be up
			if theirs, err := c.fetchLayout(ctx, url); !errors.Is(err, ErrUnavailable) || tries == minLayoutTries {
				return cmp.Or(theirs.Cluster, layout.Cluster), err
			}
		}
	})
	c.mu.Lock()
	c.clusters = clusters
	c.mu.Unlock()
	switch before := c.identity.Load(); {
	case err != nil:
		return nil, err
	case !sure && before != nil && before.cluster != "" && before.cluster != layout.Cluster:
		return nil, fmt.Errorf("%w: %s leads to another than it did, and too few of the others answer", ErrMixedIndexes, layout.source)
	case !sure:
		return nil, errUnsure
	}
	number, err := strconv.ParseUint(layout.Cluster, 16, 64)
	return &identity{layout.Cluster, layout.mark, err == nil && layout.Protocol >= lookup.Protocol4, number}, nil
}
