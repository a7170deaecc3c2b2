package client

import (
	"context"
	"fmt"
	"slices"
	"sync"
)

var errUnsureOfRelays = fmt.Errorf("%w: too few of the relays have answered to show that they lead to one index: with a pin, one relay is enough", ErrUnavailable)

// relayClusters remembers which cluster each relay's pins have come from, for a reader without a pin of its own. One index would deny what another holds.
type relayClusters struct {
	mu sync.Mutex
	// all is in the order of the relays.
	all []*sighting
	// changed is closed and replaced whenever a request for a pin ends.
	changed chan struct{}
}

// A sighting is what is known of one relay.
type sighting struct {
	url string
	// cluster came with the last pin, if known is set. It is empty if the relay names none.
	cluster string
	known   bool
	// current is unset from when a request fails, or is still unanswered at the next.
	current bool
	// asking is set until the newest request ends, and requests counts them all.
	asking   bool
	requests int
}

// ask notes a request for a pin. The caller passes on how it ends.
func (rc *relayClusters) ask(s *sighting) (ended func(cluster string, err error)) {
	rc.mu.Lock()
	defer rc.mu.Unlock()
	s.current = s.current && !s.asking
	s.asking, s.requests = true, s.requests+1
	number := s.requests
	return func(cluster string, err error) {
		rc.mu.Lock()
		defer rc.mu.Unlock()
		if s.asking, s.current = s.asking && number != s.requests, err == nil; err == nil {
			s.cluster, s.known = cluster, true
		}
		close(rc.changed)
		rc.changed = make(chan struct{})
	}
}

// compare returns the relays that are known to lead to one index, or ErrMixedIndexes. One that has stopped
// answering keeps its cluster, until over half of all now give another, as after a reindex. It needs mu.
func (rc *relayClusters) compare() (agreeing []*sighting, _ error) {
	agreeing = slices.DeleteFunc(slices.Clone(rc.all), func(s *sighting) bool { return !s.current })
	if 2*len(agreeing) <= len(rc.all) {
		agreeing = slices.DeleteFunc(slices.Clone(rc.all), func(s *sighting) bool { return !s.known })
	}
	var first sighting
	for _, s := range agreeing {
		if first.cluster == "" {
			first = *s
		} else if s.cluster != "" && s.cluster != first.cluster {
			return nil, fmt.Errorf("%w: those behind the relays %s and %s", ErrMixedIndexes, first.url, s.url)
		}
	}
	return slices.DeleteFunc(slices.Clone(rc.all), func(s *sighting) bool { return !s.known || s.cluster != "" && s.cluster != first.cluster }), nil
}

// await returns once compare's relays are enough, or no answer is to come, or ctx ends. It sends nothing.
func (rc *relayClusters) await(ctx context.Context, enough func(agreeing []*sighting) bool) (agreeing []*sighting, err error) {
	for {
		rc.mu.Lock()
		agreeing, err = rc.compare()
		over := err == nil && enough(agreeing) || !slices.ContainsFunc(rc.all, func(s *sighting) bool { return s.asking })
		changed := rc.changed
		rc.mu.Unlock()
		if over {
			return agreeing, err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return agreeing, err
		}
	}
}

// admit returns nil if over half of the relays are known to lead to one index, and so is an answer's source, unless that is nil.
func (rc *relayClusters) admit(ctx context.Context, source *sighting) error {
	if len(rc.all) == 1 {
		return nil
	}
	sure := func(agreeing []*sighting) bool {
		return 2*len(agreeing) > len(rc.all) && (source == nil || slices.Contains(agreeing, source))
	}
	agreeing, err := rc.await(ctx, func(agreeing []*sighting) bool {
		return sure(agreeing) && (source == nil || !source.asking) // its next pin may be another index's
	})
	if err == nil && !sure(agreeing) {
		return errUnsureOfRelays
	}
	return err
}
