package ohttp

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"
)

// fetchTimeout bounds a fetch, which outlives the caller that began it since others may wait for it too.
const fetchTimeout = 5 * time.Second

// A PinCache keeps a fetched pin until it expires. Callers that find it expired share one fetch.
type PinCache struct {
	// Fetch returns the present pin, and how long it may be kept.
	Fetch func(context.Context) (Pin, time.Duration, error)

	held    atomic.Pointer[heldPin]
	fetches singleflight.Group
}

type heldPin struct {
	pin     Pin
	expires time.Time
}

// Get returns the pin and when it expires.
func (c *PinCache) Get(ctx context.Context) (Pin, time.Time, error) {
	if held := c.fresh(); held != nil {
		return held.pin, held.expires, nil
	}
	select {
	case result := <-c.fetches.DoChan("", c.refresh):
		if result.Err != nil {
			return Pin{}, time.Time{}, result.Err
		}
		held := result.Val.(*heldPin)
		return held.pin, held.expires, nil
	case <-ctx.Done():
		return Pin{}, time.Time{}, ctx.Err()
	}
}

func (c *PinCache) fresh() *heldPin {
	if held := c.held.Load(); held != nil && time.Now().Before(held.expires) {
		return held
	}
	return nil
}

func (c *PinCache) refresh() (any, error) {
	if held := c.fresh(); held != nil {
		return held, nil
	}
	ctx, cancel := context.WithTimeout(context.Background(), fetchTimeout)
	defer cancel()
	// The first fetch to end decides. Others start beside one that is silent, since its connection may be dead.
	type result struct {
		held *heldPin
		err  error
	}
	for results := make(chan result, 1); ; {
		go func() {
			asked := time.Now()
			pin, lifetime, err := c.Fetch(ctx)
			select {
			case results <- result{&heldPin{pin, asked.Add(lifetime)}, err}:
			default:
			}
		}()
		select {
		case got := <-results:
			if got.err == nil {
				c.held.Store(got.held)
			}
			return got.held, got.err
		case <-time.After(HedgeAfter):
		}
	}
}
