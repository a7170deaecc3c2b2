package lookup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"
)

// CompareWait is the longest that a silent URL holds up the others, if they are enough. It allows for a first request to another continent.
const CompareWait = time.Second

// ErrMixedIndexes reports URLs that lead to more than one index.
var ErrMixedIndexes = errors.New("the find URLs lead to different indexes, so ask each by itself")

// CompareURLs returns ErrMixedIndexes if a URL leads to another cluster than that of the layout, which source gave. Otherwise it
// reports whether over half are known to lead to that one. Until then the others may be of an index that has what this one lacks.
//
// clusters has the cluster that each URL was last seen to lead to, or "", and is brought up to date. Only the URLs
// that the layout does not name, and that have not agreed before, are asked. The layout vouches for its own that are down.
// A silent URL is waited for until ctx ends if the result depends on it, and otherwise for wait.
func CompareURLs(
	ctx context.Context, wait time.Duration, urls, clusters []string, layout Layout, source string, ask func(_ context.Context, url string) (cluster string, _ error),
) (sure bool, err error) {
	type reply struct {
		place   int
		cluster string
		err     error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	named, replies, pending := slices.Concat(layout.Groups...), make(chan reply), 0
	for i, url := range urls {
		if url == source || clusters[i] == "" && slices.Contains(named, url) {
			clusters[i] = layout.Cluster
		} else if clusters[i] != layout.Cluster {
			if clusters[i] = ""; slices.Contains(named, url) || slices.Contains(layout.Away, URLDigest(url)) {
				clusters[i] = layout.Cluster // unless it says otherwise
			}
			pending++
			go func() {
				cluster, err := ask(ctx, url)
				replies <- reply{i, cluster, err}
			}()
		}
	}
	for waiting := time.After(wait); ; {
		if sure, err = agree(urls, clusters, layout.Cluster, source); pending == 0 {
			return sure, err
		} else if waiting == nil && (sure || err != nil) {
			cancel()
		}
		select {
		case r := <-replies:
			if pending--; r.err == nil {
				clusters[r.place] = r.cluster
			}
		case <-waiting:
			waiting = nil
		}
	}
}

func agree(urls, clusters []string, wanted, source string) (sure bool, _ error) {
	agreeing := 0
	for i, cluster := range clusters {
		if cluster == wanted {
			agreeing++
		} else if cluster != "" {
			return false, fmt.Errorf("%w: %s and %s", ErrMixedIndexes, source, urls[i])
		}
	}
	return 2*agreeing > len(clusters), nil
}
