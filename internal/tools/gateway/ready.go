package gateway

import (
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/hushdex/hushdex/client"
)

const (
	// readyFor is how long a verdict is kept, so that those who ask cannot load the index.
	readyFor = 2 * time.Second
	// A gateway is ready if any of readyTries lookups is answered. One group that is down must not take a whole fleet out of service.
	readyTries = 8
	// The next is made when one has failed, or has been silent for nextTryAfter.
	nextTryAfter = 500 * time.Millisecond
)

// readiness serves /ready. It looks up random hashes, so it fails for every cause that would fail a reader's lookups.
type readiness struct {
	probe func(done func(error))

	// mu is held through a check, which all who ask meanwhile share.
	mu        sync.Mutex
	checkedAt time.Time
	verdict   error
}

func (r *readiness) ServeHTTP(w http.ResponseWriter, _ *http.Request) {
	r.mu.Lock()
	if time.Since(r.checkedAt) >= readyFor {
		r.verdict = r.check()
		r.checkedAt = time.Now()
	}
	verdict := r.verdict
	r.mu.Unlock()
	w.Header().Set("Cache-Control", "no-store")
	if verdict != nil {
		http.Error(w, verdict.Error(), http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ready")
}

func (r *readiness) check() error {
	results := make(chan error, readyTries)
	var failure error
	for started, ended := 0, 0; ended < readyTries; {
		if started < readyTries {
			started++
			r.probe(func(err error) { results <- err })
		}
		select {
		case failure = <-results:
			// An index that is overloaded is within reach, and no other gateway would do better.
			if ended++; failure == nil || errors.Is(failure, client.ErrOverloaded) && !errors.Is(failure, client.ErrClientBusy) {
				return nil
			} else if errors.Is(failure, client.ErrMixedIndexes) { // which lasts, so further tries would mark this gateway for good
				return failure
			}
		case <-time.After(nextTryAfter):
		}
	}
	return failure
}
