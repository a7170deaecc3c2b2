package route

import "time"

// A busy target's delay passes, so the router forgets it and lets lookups return. A distant target's does not, and
// each lookup that returned would be late. So a target that has not answered quickly even once is left until a probe does.

const (
	// A target is distant if every answer took over distantAfter, in each of the last two periods in which it gave any.
	distantAfter   = 10 * time.Millisecond
	distancePeriod = 500 * time.Millisecond
	// A distant target gets a copy of a lookup every probeEvery, but no more than one lookup in probeShare is copied.
	probeEvery = time.Second
	probeShare = 100
	// otherRegion is more than a node's queue adds to all of its answers.
	otherRegion = 30 * time.Millisecond
	// otherZoneDelay is added to what is expected of a target outside the asker's zone, if the table tells them apart.
	otherZoneDelay = 5 * time.Millisecond
)

// A distance is the least time that a target's recent answers took.
type distance struct {
	// least is that of the period which began at since, and before that of the one before it, or 0.
	least, before, since time.Duration
}

func (d *distance) measure(took, now time.Duration) {
	if took = max(took, 1); now-d.since >= distancePeriod {
		*d = distance{took, d.least, now}
	}
	d.least = min(d.least, took)
}

// far returns the distance if that is great, and otherwise 0.
func (d *distance) far() time.Duration {
	if least := min(d.least, d.before); least > distantAfter {
		return min(least, lostAfter)
	}
	return 0
}

// wellBeyond reports whether t is in another region than a target at some distance. One that sheds load only seems so.
func (t *Target[Q]) wellBeyond(other, now time.Duration) bool {
	return t.distance.far() > 2*other+otherRegion && now-t.shedAt > 2*distancePeriod
}

func leastDistance[Q comparable](targets []*Target[Q]) time.Duration {
	least := lostAfter
	for _, t := range targets {
		least = min(least, t.distance.far())
	}
	return least
}

// probe also sends a lookup to a distant replica that has had none for a while, to learn whether it still is. It needs mu.
// That comes before the real try, since only a lookup's last try is hedged.
func (r *Router[Q]) probe(c *Call[Q], chosen *Target[Q], now time.Duration) {
	if r.sinceProbe++; r.sinceProbe < probeShare {
		return
	}
	r.sinceProbe = 0
	var stalest *Target[Q]
	for _, t := range r.table.Replicas(c.Slot) {
		if t != chosen && t.distance.far() > 0 && now-t.launchedAt >= probeEvery && (stalest == nil || t.launchedAt < stalest.launchedAt) {
			stalest = t
		}
	}
	if stalest != nil {
		stalest.enqueue(c, now)
	}
}
