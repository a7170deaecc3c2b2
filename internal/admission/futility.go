package admission

import "time"

const (
	// Refusals are futile while under one job in futileBelow is timely, or one late job in futileRepeats has followed its reader's last refusal within atOnce.
	futileBelow, futileRepeats = 32, 4
	atOnce                     = Timely / 2
	// The first futile period has one in 1<<sparedAtFirst of the late jobs served after all. Each further one doubles that, up to every other job.
	sparedAtFirst = 6
)

// A futility keeps a process from spending all its time on a crowd's refusals. Each costs half an answer, so thousands of
// readers who ask again at once keep each other late for ever. A backlog that they are working off looks just the same
// until it ends, and serving that would prolong it. So the share that is served grows by degrees.
type futility struct {
	// The period since then has had so many timely jobs, and so many late ones of a crowd that is being refused. Some of those were repeats.
	since                 time.Time
	timely, late, repeats int
	// periods is how many more were futile than not, lately.
	periods int
}

// spares counts a late job of a crowd, which arrived so long after its reader's last refusal, and reports whether it is to be served.
func (f *futility) spares(afterRefusal time.Duration, now time.Time) bool {
	switch elapsed := now.Sub(f.since); {
	case elapsed > Patience+calm:
		*f = futility{since: now}
	case elapsed > Patience && (f.timely*futileBelow < f.late || f.repeats*futileRepeats > f.late):
		*f = futility{since: now, periods: min(f.periods+1, sparedAtFirst)}
	case elapsed > Patience:
		*f = futility{since: now, periods: max(f.periods-1, 0)}
	}
	if f.late++; afterRefusal >= 0 && afterRefusal < atOnce {
		f.repeats++
	}
	return f.periods > 0 && f.late%(2<<(sparedAtFirst-f.periods)) == 0
}
