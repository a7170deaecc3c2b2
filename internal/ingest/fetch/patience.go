package fetch

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"time"
)

// maxPatience makes the longest wait 27 time-outs, which is 270 s.
// storetheindex has needed 180 s for a provider with a long list of entries.
const maxPatience = 26

// A patience is how many extra time-outs one address gets to start an answer.
// Some publishers build all of an advertisement's entries when the first chunk
// is asked for, so a fixed short wait would never ingest them, and a fixed long
// one would make every dead address cost minutes. It grows with each time-out.
type patience struct{ extra atomic.Int64 }

// note takes the outcome of a request that was given this many extra time-outs.
func (p *patience) note(given int64, err error) {
	if e, ok := errors.AsType[net.Error](err); ok && e.Timeout() {
		p.extra.CompareAndSwap(given, min(3*given+2, maxPatience))
	}
}

// extraWaitKey passes a request's extra wait through http.Client to the transport.
type extraWaitKey struct{}

func extraWait(ctx context.Context) time.Duration {
	wait, _ := ctx.Value(extraWaitKey{}).(time.Duration)
	return wait
}
