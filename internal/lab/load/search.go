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
	Precision float64       // the search stops once the edge is known within this share
	// Climb goes on with runs of full length until the edge is found with those too. Otherwise
	// the first that holds is the result, and one unlucky probe can make that too low.
	Climb bool
	// Near says that From is close to the edge, so that no probes are needed.
	Near bool
}

// probePrecision is about how far short runs at one rate disagree.
const probePrecision = 0.1

// lowestRate ends a search: below it, a window has too few lookups for a 99th percentile.
const lowestRate = 50

// Highest finds the edge with short probes, and then with runs of full length, stepping
// further down after each that does not hold. It returns only a rate that one of those held.
func (s Search) Highest(ctx context.Context, try Trial) (float64, error) {
	probe := func(rate float64) (bool, error) { return try(ctx, Plan{Rate: rate, Duration: s.Probe, GiveUp: true}) }
	confirm := func(rate float64) (bool, error) { return try(ctx, Plan{Rate: rate, Duration: s.Confirm, GiveUp: true}) }
	rate := s.From
	if !s.Near {
		var err error
		rate, err = edge(probe, rate, 2, max(s.Precision, probePrecision), true)
		if err != nil {
			return 0, err
		}
	}
	if !s.Climb {
		return edge(confirm, rate, 1+s.Precision, 0, false)
	}
	return edge(confirm, rate, 1+2*s.Precision, s.Precision, true)
}

// edge moves from rate by a growing factor until one rate holds and another does not, and
// bisects until the two are within precision. Without climb, it never tries a higher rate.
func edge(holds func(rate float64) (bool, error), rate, factor, precision float64, climb bool) (float64, error) {
	for low, high := 0.0, math.Inf(1); rate >= lowestRate; factor = min(math.Pow(factor, 1.5), 2) {
		switch held, err := holds(rate); {
		case err != nil:
			return 0, err
		case held:
			low = rate
		default:
			high = rate
		}
		switch {
		case low == 0:
			rate = high / factor
		case !climb || high <= low*(1+precision):
			return low, nil
		default:
			rate = min(math.Sqrt(low*high), low*factor)
		}
	}
	return 0, ErrNothingHeld
}
