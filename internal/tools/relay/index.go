package relay

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// oneIndex keeps a relay to the clients' rule. A relay cannot tell "nobody has it" from other
// answers, so it passes on none until it knows its index, and then only that index's.
type oneIndex struct {
	tally    *lookup.Tally
	next     http.RoundTripper
	settling singleflight.Group
	// askedAt is when the URLs were last asked in vain, in Unix nanoseconds.
	askedAt atomic.Int64
	// foreign has the URLs that have answered for another index than the expected one, until they are seen to lead to that.
	foreign sync.Map
	// stopped, unless it is nil, is told once of lookup.ErrMixedIndexes.
	stopped  func(error)
	stopping sync.Once
}

// OnStop has f called when the relay first refuses a request because its URLs have led to two indexes. It must come before any request.
func (r *Relay) OnStop(f func(error)) { r.index.stopped = f }

// check returns an error unless it is known which index is meant.
func (x *oneIndex) check() error {
	_, err := x.tally.Name()
	if errors.Is(err, lookup.ErrUnsure) && time.Since(time.Unix(0, x.askedAt.Load())).Abs() >= probeEvery {
		_, err, _ = x.settling.Do("", func() (any, error) {
			defer func() { x.askedAt.Store(time.Now().UnixNano()) }()
			return nil, x.tally.Settle(context.Background(), x.ask)
		})
	}
	if errors.Is(err, lookup.ErrMixedIndexes) && x.stopped != nil {
		x.stopping.Do(func() { x.stopped(err) })
	}
	return err
}

// renamed returns a cluster's identity with the name that the relay keeps. The tally also admits another name for the same
// cluster, and by varying that the index could give the readers who start at each moment a name of their own.
func (x *oneIndex) renamed(from lookup.Identity) (lookup.Identity, error) {
	name, err := x.tally.Name()
	if from.Index = name; name == from.Cluster {
		from.Index = ""
	}
	return from, err
}

// ask tells the tally which index a URL leads to.
func (x *oneIndex) ask(url string) {
	if from, answered := x.identify(context.Background(), url); answered {
		x.tally.Note(url, from)
	}
}

// identify asks a URL which index it leads to. An empty index gives no key, and a proxy may hide the layout.
func (x *oneIndex) identify(ctx context.Context, url string) (from lookup.Identity, answered bool) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if from, answered = x.get(ctx, url+ohttp.GatewayPath); answered {
		return from, true
	}
	return x.get(ctx, url+lookup.LayoutPath)
}

// admit returns nil if a URL's response is of the relay's index.
func (x *oneIndex) admit(url string, from lookup.Identity) error {
	err := x.tally.Admit(url, from)
	if err != nil && from.Name() != "" && x.tally.Expects() {
		x.foreign.Store(url, true)
	}
	return err
}

// leadsElsewhere reports whether a URL has answered for another index, and does not show now that this has been mended.
func (x *oneIndex) leadsElsewhere(ctx context.Context, url string) bool {
	if _, foreign := x.foreign.Load(url); !foreign {
		return false
	} else if from, answered := x.identify(ctx, url); !answered || x.tally.Check(url, from) != nil {
		return true
	}
	x.foreign.Delete(url)
	return false
}

// get reports whether a GET has status 200, and whose that is.
func (x *oneIndex) get(ctx context.Context, url string) (_ lookup.Identity, answered bool) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return lookup.Identity{}, false
	}
	response, err := x.next.RoundTrip(request)
	if err != nil {
		return lookup.Identity{}, false
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, chunkSize) // so that the connection is kept
	return lookup.IdentityIn(response.Header), response.StatusCode == http.StatusOK
}

// RoundTrip takes a request to a gateway, and fails if another index answers it.
func (x *oneIndex) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := x.next.RoundTrip(request)
	if err != nil {
		return response, err
	}
	// A reader believes an answer, and a refusal of its key. Other errors may be a proxy's.
	if response.StatusCode != http.StatusOK && !ohttp.IsType(response.Header.Get("Content-Type"), ohttp.ProblemType) {
		return response, nil
	}
	if err := x.admit(strings.TrimSuffix(request.URL.String(), ohttp.GatewayPath), lookup.IdentityIn(response.Header)); err != nil {
		response.Body.Close()
		return nil, err
	}
	return response, nil
}
