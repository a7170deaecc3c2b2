package worker

import (
	"context"
	"encoding/json"
	"net/http"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

const (
	// samplePath asks for the start of the list that readers fetch. A worker of release ab2859b0 sends all of it.
	samplePath = "/providers?sample"
	// sampleBytes is more than any one packet.
	sampleBytes = 64 << 10
)

// A providerSample lets workers try each other's URLs with a reader's request, at a cost that does not grow with the index.
type providerSample struct {
	list func(context.Context) ([]wire.ProviderStatus, error)
	// turn covers the rest. Requests wait for it, since a prompt refusal would make a worker that hangs look sound.
	turn      *semaphore.Weighted
	providers []json.RawMessage
	// until is when to fetch the list again: before the next try if it is short, and a second later for each sampleBytes of it.
	until time.Time
}

func newProviderSample(list func(context.Context) ([]wire.ProviderStatus, error)) *providerSample {
	return &providerSample{list: list, turn: semaphore.NewWeighted(1)}
}

// sampleOr passes a request for the sample to one endpoint, and any other to the next.
func sampleOr(sample, whole endpoint) endpoint {
	return func(r *http.Request) (any, error) {
		if r.URL.Query().Has("sample") {
			return sample(r)
		}
		return whole(r)
	}
}

func (s *providerSample) get(r *http.Request) (any, error) {
	if err := s.turn.Acquire(r.Context(), 1); err != nil {
		return nil, err
	}
	defer s.turn.Release(1)
	if time.Now().Before(s.until) {
		return s.providers, nil
	}
	all, err := s.list(r.Context())
	if err != nil {
		return nil, err
	}
	first, size := []json.RawMessage{}, 0
	for _, p := range all {
		described, err := json.Marshal(describeProvider(p))
		if err != nil {
			return nil, err
		}
		if size < sampleBytes {
			first = append(first, described)
		}
		size += len(described)
	}
	s.providers, s.until = first, time.Now().Add(runningTriedEvery/2+time.Duration(size/sampleBytes)*time.Second)
	return first, nil
}
