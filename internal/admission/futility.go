package admission

import "time"

const (
	// Refusals are futile while under one job in futileBelow is timely, or one late job in futileRepeats has followed its reader's last refusal within atOnce.
	futileBelow, futileRepeats = 32, 4
	atOnce                     = Timely / 2
	// After a futile period, one in sparedAtFirst of the late jobs is served after all. Each one past backlogPeriods doubles that, mostDoublings times.
	sparedAtFirst, mostDoublings = 64, 5
	backlogPeriods               = int(30 * time.Second / Patience)
)

// A futility keeps a process from spending all its time on a crowd's refusals. Each costs half an answer, so thousands of
// readers who ask again at once keep each other late for ever. A backlog that they are working off looks just the same
// until it ends, and would never end if much of it were served. So the share that is served stays small for long.
type futility struct {
	// The period since then has had so many timely jobs, and so many late ones of a crowd that is being refused. Some of those were repeats.
	since                 time.Time
	timely, late, repeats int
	// periods counts those that were futile. Any other halves it.
	periods int
}

// spares counts a late job of a crowd, which arrived so long after its reader's last refusal, and reports whether it is to be served.
func (f *futility) spares(afterRefusal time.Duration, now time.Time) bool {
	switch elapsed := now.Sub(f.since); {
	case elapsed > Patience+calm:
		*f = futility{since: now}
	case elapsed > Patience && (f.timely*futileBelow < f.late || f.repeats*futileRepeats > f.late):
		*f = futility{since: now, periods: min(f.periods+1, backlogPeriods+mostDoublings)}
	case elapsed > Patience:
		*f = futility{since: now, periods: f.periods / 2}
	}
	if f.late++; afterRefusal >= 0 && afterRefusal < atOnce {
		f.repeats++
	}
	return f.periods > 0 && f.late%(sparedAtFirst>>max(f.periods-backlogPeriods, 0)) == 0
}
