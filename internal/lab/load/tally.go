package load

import (
	"errors"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"
)

// An outcome is how a scheduled lookup ended.
type outcome int

const (
	timely outcome = iota // correct, within Limit
	slow                  // correct, but not within Limit
	refused
	failed
	wrong
	unsent
	excused // see Plan.Excuse
	outcomes
)

func classify(err error) outcome {
	switch {
	case err == nil:
		return timely
	case errors.Is(err, ErrWrong):
		return wrong
	case errors.Is(err, ErrRefused):
		return refused
	}
	return failed
}

// A histogram has 32 buckets for each power of two of microseconds, so a
// percentile is at most 3% too high. Whether a rate held never depends on it.
const (
	bucketBits = 5
	buckets    = (28 - bucketBits) << bucketBits // up to 134 s
)

func bucketOf(d time.Duration) int {
	us := uint64(d.Microseconds())
	shift := max(bits.Len64(us)-bucketBits-1, 0)
	return min(shift<<bucketBits+int(us>>shift), buckets-1)
}

// bucketEnd returns the first latency past bucket b.
func bucketEnd(b int) time.Duration {
	shift := max(b>>bucketBits-1, 0)
	return time.Duration(b-shift<<bucketBits+1) << shift * time.Microsecond
}

// A tally counts one lane's lookups of one second.
type tally struct {
	outcomes  [outcomes]atomic.Uint32
	offered   atomic.Uint32 // whether they have ended or not
	late      atomic.Uint32
	lagging   atomic.Uint32
	prompt    atomic.Uint32
	latencies [buckets]atomic.Uint32 // of those that were answered
}

func (t *tally) record(o outcome, latency time.Duration) {
	if o == timely && latency >= Limit {
		o = slow
	}
	t.outcomes[o].Add(1)
	if o == refused && latency < promptLimit {
		t.prompt.Add(1)
	}
	if o != refused && o != failed && o != excused {
		t.latencies[bucketOf(latency)].Add(1)
	}
}

// notes keeps the first error of each outcome.
type notes [outcomes]struct {
	once  sync.Once
	first error
}

func (n *notes) add(o outcome, err error) { n[o].once.Do(func() { n[o].first = err }) }
