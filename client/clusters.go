package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// compareWait is the longest that a silent URL holds up the others. It allows for a first request to another continent.
const compareWait = time.Second

// checkSameIndex returns ErrMixedIndexes if a given URL leads to another cluster than the layout's. It asks only those that the layout
// does not name and that have not agreed before. One that does not answer is asked again with the next layout, since a
// client must start while a URL is down. Only the goroutine that fetches the layout may call it.
func (c *Client) checkSameIndex(source string, layout lookup.Layout) error {
	if layout.Cluster == "" {
		return nil
	}
	ctx, cancel := context.WithTimeout(c.life, min(compareWait, c.options.Timeout/4))
	defer cancel()
	named := append(slices.Concat(layout.Groups...), source)
	var asking sync.WaitGroup
	for i, url := range c.given {
		if len(c.given) == 1 || slices.Contains(named, url) {
			c.clusters[i] = layout.Cluster
		} else if c.clusters[i] != layout.Cluster {
			asking.Go(func() {
				theirs, _ := c.fetchLayout(ctx, url) // a failure names no cluster
				c.clusters[i] = theirs.Cluster
			})
		}
	}
	asking.Wait()
	for i, cluster := range c.clusters {
		if cluster != "" && cluster != layout.Cluster {
			return fmt.Errorf("%w: %s and %s", ErrMixedIndexes, source, c.given[i])
		}
	}
	return nil
}
