package lookup

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"
)

// CompareWait is the longest that a silent URL holds up the others. It allows for a first request to another continent.
const CompareWait = time.Second

// ErrMixedIndexes reports URLs that lead to more than one index.
var ErrMixedIndexes = errors.New("the find URLs lead to different indexes, so ask each by itself")

// CompareURLs returns ErrMixedIndexes if a URL leads to another cluster than that of the layout, which source gave. Otherwise it
// reports whether over half are known to lead to that one. Until then the others may be of an index that has what this one lacks.
//
// clusters has the cluster that each URL was last seen to lead to, or "", and is brought up to date. Only the URLs
// that the layout does not name, and that have not agreed before, are asked. The layout vouches for its own that are down.
func CompareURLs(urls, clusters []string, layout Layout, source string, ask func(url string) (cluster string, _ error)) (sure bool, _ error) {
	named := slices.Concat(layout.Groups...)
	var asking sync.WaitGroup
	for i, url := range urls {
		if url == source || clusters[i] == "" && slices.Contains(named, url) {
			clusters[i] = layout.Cluster
		} else if clusters[i] != layout.Cluster {
			asking.Go(func() {
				var err error
				clusters[i], err = ask(url)
				if err != nil && (slices.Contains(named, url) || slices.Contains(layout.Away, URLDigest(url))) {
					clusters[i] = layout.Cluster
				}
			})
		}
	}
	asking.Wait()
	agreeing := 0
	for i, cluster := range clusters {
		if cluster == layout.Cluster {
			agreeing++
		} else if cluster != "" {
			return false, fmt.Errorf("%w: %s and %s", ErrMixedIndexes, source, urls[i])
		}
	}
	return 2*agreeing > len(clusters), nil
}
