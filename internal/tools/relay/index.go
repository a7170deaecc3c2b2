package relay

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

var (
	errUnsure     = errors.New("too few of the find URLs have answered to show that they lead to one index")
	errOtherIndex = errors.New("a find URL answered for another index")
)

// oneIndex keeps a relay of several URLs to the clients' rule. A relay cannot tell "nobody has it" from other
// answers, so it passes on none until most URLs are known to lead to one index, and then only that index's.
type oneIndex struct {
	urls        []string
	next        http.RoundTripper
	comparing   singleflight.Group
	alternation lookup.Alternation

	mu sync.Mutex
	// clusters is as in lookup.CompareURLs.
	clusters []string
	// agreed is set while mark is the lookup.ClusterHeader of the index. Otherwise failure, as of comparedAt, says why not.
	agreed     bool
	mark       string
	failure    error
	comparedAt time.Time
}

// check returns an error unless the URLs are known to lead to one index.
func (x *oneIndex) check() error {
	x.alternation.Check(x.probe)
	x.mu.Lock()
	agreed, failure, recent := x.agreed, x.failure, time.Since(x.comparedAt) < probeEvery
	x.mu.Unlock()
	switch {
	case agreed || len(x.urls) == 1:
		return nil
	case failure != nil && recent:
		return failure
	}
	_, err, _ := x.comparing.Do("", func() (any, error) { return nil, x.compare() })
	return err
}

func (x *oneIndex) probe(url string) (mark string) {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	return lookup.Probe(ctx, x.next, url+ohttp.GatewayPath)
}

func (x *oneIndex) compare() error {
	x.mu.Lock()
	clusters := slices.Clone(x.clusters)
	x.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	described := make(chan description, len(x.urls))
	for _, url := range x.urls {
		go func() { described <- x.describe(ctx, url) }()
	}
	var first description
	for range x.urls {
		if first = <-described; first.err == nil {
			break
		}
	}
	err := first.err
	if err == nil && first.Cluster != "" {
		soon, cancel := context.WithTimeout(context.Background(), lookup.CompareWait)
		defer cancel()
		var sure bool
		sure, err = lookup.CompareURLs(soon, lookup.CompareWait, x.urls, clusters, first.Layout, first.source, func(ctx context.Context, url string) (string, error) {
			theirs := x.describe(ctx, url)
			return theirs.Cluster, theirs.err
		})
		if err == nil && !sure {
			err = errUnsure
		}
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	x.clusters, x.agreed, x.mark, x.failure, x.comparedAt = clusters, err == nil, first.mark, err, time.Now()
	return err
}

// A description is what a URL says of its index.
type description struct {
	lookup.Layout
	source, mark string
	err          error
}

// describe takes the cluster from the key's response if a proxy hides the layout.
func (x *oneIndex) describe(ctx context.Context, url string) description {
	d := description{source: url}
	body, mark, err := x.get(ctx, url+lookup.LayoutPath)
	if d.mark = mark; err != nil || json.Unmarshal(body, &d.Layout) != nil {
		_, d.mark, d.err = x.get(ctx, url+ohttp.GatewayPath)
		d.Layout = lookup.Layout{Cluster: d.mark}
	}
	return d
}

func (x *oneIndex) get(ctx context.Context, url string) (body []byte, mark string, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, "", err
	}
	response, err := x.next.RoundTrip(request)
	if err != nil {
		return nil, "", err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, "", fmt.Errorf("%s answered %w", url, ohttp.StatusError(response.StatusCode))
	}
	body, err = io.ReadAll(io.LimitReader(response.Body, lookup.MaxLayoutSize))
	return body, response.Header.Get(lookup.ClusterHeader), err
}

// RoundTrip takes a request to a gateway, and fails if another index answers it. The URLs are then compared again.
func (x *oneIndex) RoundTrip(request *http.Request) (*http.Response, error) {
	asked := time.Now()
	response, err := x.next.RoundTrip(request)
	if err != nil {
		return response, err
	}
	// A reader believes an answer, and a refusal of its key. Other errors may be a proxy's.
	if response.StatusCode != http.StatusOK && !ohttp.IsType(response.Header.Get("Content-Type"), ohttp.ProblemType) {
		return response, nil
	}
	if err := x.admit(strings.TrimSuffix(request.URL.String(), ohttp.GatewayPath), response.Header.Get(lookup.ClusterHeader), asked); err != nil {
		response.Body.Close()
		return nil, err
	}
	return response, nil
}

func (x *oneIndex) admit(url, mark string, asked time.Time) error {
	unchecked := x.alternation.Note(url, mark, asked)
	x.mu.Lock()
	defer x.mu.Unlock()
	if len(x.urls) == 1 && !unchecked || x.agreed && mark == x.mark {
		return x.alternation.Err()
	}
	if i := slices.Index(x.urls, url); i >= 0 {
		x.clusters[i] = mark
	}
	x.agreed = false
	return cmp.Or(x.alternation.Err(), errOtherIndex)
}
