package load

import (
	"math"
	"time"
)

// A Party is who set the limit that a step met.
type Party string

const (
	// Servers failed to hold a rate that was offered as planned.
	Servers Party = "servers"
	// Generator did not offer the rate, or had no CPU left to read the answers.
	Generator Party = "generator"
	// Host took away cores of the virtual machine.
	Host Party = "host"
)

// A Step is one run of lookups in a search.
type Step struct {
	Rate float64
	// Full marks a step that was planned at full length. The others are probes.
	Full bool
	Held bool
	// VoidBy, if set, spoiled the step. It then says nothing of the servers, whether it held or not.
	VoidBy Party
}

const (
	// MaxRepeats is how often a void step is run again.
	MaxRepeats = 2
	// failuresNeeded is how often a rate must fail to end a search. One failure may be a stall.
	failuresNeeded = 2
	// probePrecision is about how far short runs at one rate disagree.
	probePrecision = 0.1
	// lowestRate ends a search: below it, a window has too few lookups for a 99th percentile.
	lowestRate = 50
)

// A Search looks for the highest rate that is held: first with short probes, and then with steps
// of full length. It keeps no state. All that it decides follows from the steps so far.
type Search struct {
	From      float64       // the first rate to try
	Probe     time.Duration // the length of a probe
	Full      time.Duration // the length of a step that counts
	Precision float64       // the search ends once the edge is known within this share
	// Near says that From is close to the edge, so that no probes are needed.
	Near bool
}

// A Finding is the result of a search.
type Finding struct {
	// Rate is the highest that held in a step of full length that was not void, or 0.
	Rate float64
	// LimitedBy is who kept the next rate from holding. Unless that is Servers, they may hold more than Rate.
	LimitedBy Party
	// Stalls counts the steps that the servers failed at Rate or below.
	Stalls int
}

// Next returns the step that follows those, with its Rate and Full set. It returns false once the search has ended.
func (s Search) Next(steps []Step) (Step, bool) {
	from := math.Round(s.From)
	if !s.Near {
		probes := seriesOf(steps, false)
		if rate := probes.next(from, 2, max(s.Precision, probePrecision)); rate > 0 {
			return Step{Rate: rate}, true
		}
		if from, _ = probes.bounds(); from == 0 {
			return Step{}, false
		}
	}
	rate := seriesOf(steps, true).next(from, 1+s.Precision, s.Precision)
	return Step{Rate: rate, Full: true}, rate > 0
}

// Plan returns what a step offers.
func (s Search) Plan(step Step) Plan {
	if step.Full {
		return Plan{Rate: step.Rate, Duration: s.Full, GiveUp: true}
	}
	return Plan{Rate: step.Rate, Duration: s.Probe, GiveUp: true}
}

// Found returns the result of a search that has ended with those steps.
func Found(steps []Step) Finding {
	last := seriesOf(steps, steps[len(steps)-1].Full) // probes, if none of them held
	low, high := last.bounds()
	found := Finding{Rate: low, LimitedBy: Servers}
	if at := last.at(high); at.givenUp() {
		found.LimitedBy = at.voidBy
	}
	for _, step := range steps {
		if step.VoidBy == "" && !step.Held && step.Rate <= low {
			found.Stalls++
		}
	}
	return found
}

// A series is the probes of a search, or its steps of full length.
type series []Step

func seriesOf(steps []Step, full bool) (s series) {
	for _, step := range steps {
		if step.Full == full {
			s = append(s, step)
		}
	}
	return s
}

// attempts sums up the steps at one rate.
type attempts struct {
	failures int
	// voids counts those since the last that was not void, and voidBy is who spoiled the last.
	voids  int
	voidBy Party
}

func (a attempts) givenUp() bool { return a.voids > MaxRepeats }

func (s series) at(rate float64) (a attempts) {
	for _, step := range s {
		switch {
		case step.Rate != rate:
		case step.VoidBy != "":
			a.voids, a.voidBy = a.voids+1, step.VoidBy
		case step.Held:
			a = attempts{}
		default:
			a = attempts{failures: a.failures + 1}
		}
	}
	return a
}

// bounds returns the highest rate that held, or 0, and the lowest above it that failed or stayed void, or infinity.
func (s series) bounds() (low, high float64) {
	for _, step := range s {
		if step.Held && step.VoidBy == "" {
			low = max(low, step.Rate)
		}
	}
	high = math.Inf(1)
	for _, step := range s {
		if at := s.at(step.Rate); step.Rate > low && (at.failures > 0 || at.givenUp()) {
			high = min(high, step.Rate)
		}
	}
	return low, high
}

// next returns the rate to try, or 0 at the end. It moves by a growing factor until one rate holds and another
// does not, and bisects until the two are within precision. The higher must then fail again, or the search goes on.
func (s series) next(from, factor, precision float64) float64 {
	if len(s) == 0 {
		return from
	}
	if last := s[len(s)-1]; last.VoidBy != "" && !s.at(last.Rate).givenUp() {
		return last.Rate
	}
	low, high := s.bounds()
	factor = min(math.Pow(factor, math.Exp2(float64(s.streak()-1))), 2)
	switch at := s.at(high); {
	case low == 0 && high/factor >= lowestRate:
		return math.Ceil(high / factor)
	case low > 0 && high > low*(1+precision)+1: // rates are whole numbers
		return math.Ceil(min(math.Sqrt(low*high), low*factor))
	case at.failures < failuresNeeded && !at.givenUp():
		return high
	}
	return 0
}

// streak returns how many of the last rates in a row all held, or all did not.
func (s series) streak() (n int) {
	held := func(step Step) bool { return step.Held && step.VoidBy == "" }
	for i := len(s) - 1; i >= 0; i-- {
		if i+1 < len(s) && s[i].Rate == s[i+1].Rate {
			continue // only the last attempt counts
		}
		if held(s[i]) != held(s[len(s)-1]) {
			break
		}
		n++
	}
	return n
}
