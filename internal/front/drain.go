package front

import (
	"context"
	"sync/atomic"
	"time"
)

// stockPause is about the longest that IPNI's own reader leaves between the requests of one lookup.
const stockPause = time.Second

// A stockDrain lets that reader finish its lookups before the process stops. It reports the failure
// of a lookup's first request, and leaves out each provider for which a later one fails.
type stockDrain struct {
	stopping atomic.Bool
	// lastAt is when the last request was admitted, and answeredAt when the last was answered, in Unix nanoseconds.
	lastAt, answeredAt atomic.Int64
}

// mayFollowAnswer reports whether a request that arrives now may be part of a lookup that began here.
func (d *stockDrain) mayFollowAnswer(now time.Time) bool {
	return now.UnixNano()-d.answeredAt.Load() < int64(5*stockPause)
}

func (d *stockDrain) admit(followsUp bool, now time.Time) bool {
	if !followsUp && d.stopping.Load() {
		return false
	}
	d.lastAt.Store(now.UnixNano())
	return true
}

// Drain refuses new lookups of IPNI's own reader, and returns once those under way have ended, or ctx has.
func (s *Server) Drain(ctx context.Context) {
	d := &s.stockDrain
	d.stopping.Store(true)
	for {
		wait := stockPause - time.Since(time.Unix(0, d.lastAt.Load()))
		if wait <= 0 {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(wait):
		}
	}
}
