package load

import (
	"context"
	"errors"
	"math"
	"time"
)

// ErrNothingHeld means that a search found no rate that the index held.
var ErrNothingHeld = errors.New("no rate was held")

// A Trial offers a plan and reports whether its rate was held. An error ends the search.
type Trial func(ctx context.Context, plan Plan) (held bool, err error)

// A Search looks for the highest rate that is held.
type Search struct {
	From      float64       // the first rate to try
	Probe     time.Duration // the length of the runs that narrow the range
	Confirm   time.Duration // the length of the run that counts
	Precision float64       // the probes stop once the range is within this share
	// Climb, if the first run of full length holds, tries higher ones until one does not.
	// It keeps a probe that met a burst of ingestion from capping the result.
	Climb bool
}

// lowestRate ends a search: below it, a window has too few lookups for a 99th percentile.
const lowestRate = 50

// Highest doubles or halves the rate until one probe holds and another does not, and
// bisects between them. It returns the first rate that a run of full length then
// holds, stepping down further after each that does not.
func (s Search) Highest(ctx context.Context, try Trial) (float64, error) {
	low, high := 0.0, math.Inf(1)
	for rate := s.From; high > low*(1+s.Precision); {
		if rate < lowestRate {
			return 0, ErrNothingHeld
		}
		held, err := try(ctx, Plan{rate, s.Probe})
		if err == nil && !held && low == 0 {
			// Nothing has held yet, so this may be cold caches and new connections.
			held, err = try(ctx, Plan{rate, s.Probe})
		}
		switch {
		case err != nil:
			return 0, err
		case held:
			low = rate
		default:
			high = rate
		}
		rate = min(math.Sqrt(low*high), 2*low)
		if low == 0 {
			rate = high / 2
		}
	}
	for rate, step := low, s.Precision; rate >= lowestRate; rate, step = rate*(1-step), min(1.5*step, 0.5) {
		switch held, err := try(ctx, Plan{rate, s.Confirm}); {
		case held && s.Climb && rate == low:
			return s.climb(ctx, try, rate)
		case held || err != nil:
			return rate, err
		}
	}
	return 0, ErrNothingHeld
}

func (s Search) climb(ctx context.Context, try Trial, rate float64) (float64, error) {
	for step := s.Precision; ; rate, step = rate*(1+step), 1.5*step {
		if held, err := try(ctx, Plan{rate * (1 + step), s.Confirm}); !held || err != nil {
			return rate, err
		}
	}
}
