package admission

import "time"

const (
	// Lookups that wait over pressing for a core have little time left, since a cold one waits two or three times.
	pressing = Timely / 5
	// Spare work always has one part in 1<<maxHalvings of the cores, and large work one in 1<<largeHalvings.
	maxHalvings, largeHalvings = 5, 4
	// maxRest keeps one costly job from holding up all others for longer than they may wait.
	maxRest = timelyIfLarge / 2
)

// A rest holds spare work to a part of the cores. That is halved quickly while lookups wait for a core, and doubled slowly once they
// do not. Going last would not be enough: work that takes every idle moment makes lookups wait in the kernel and in Go's scheduler.
type rest struct {
	// wait is a moving average of the lookups', as of heardAt.
	wait               time.Duration
	halvings           int
	heardAt, changedAt time.Time
	// The work so far is paid for at paidAt. From owedAt, it has had less than its least part.
	paidAt, owedAt time.Time
}

// waited counts a lookup's wait for a core.
func (r *rest) waited(wait time.Duration, now time.Time) {
	r.wait, r.heardAt = r.wait+(min(wait, Timely)-r.wait)/8, now
	if since := now.Sub(r.changedAt); r.wait > pressing && since > pressing {
		r.halvings, r.changedAt = min(r.halvings+1, maxHalvings), now
	} else if since > calm {
		r.halvings, r.changedAt = max(r.halvings-int(min(since/calm, maxHalvings)), 0), now
	}
}

// needed reports whether the process has had lookups lately. In one that has none, no work is spare.
func (r *rest) needed(now time.Time) bool { return now.Sub(r.heardAt) < calm }

// over reports whether spare work may go on, before other work if that is waiting.
func (r *rest) over(othersWait bool, now time.Time) bool {
	return !now.Before(r.owedAt) || !othersWait && (!now.Before(r.paidAt) || !r.needed(now))
}

// spend takes the time of all cores that some spare work costs.
func (r *rest) spend(cost time.Duration, now time.Time) {
	after := func(at time.Time, d time.Duration) time.Time { // only a sweep may notice that a rest has ended
		return now.Add(min(max(at.Sub(now), -SweepEvery)+d, maxRest))
	}
	r.paidAt, r.owedAt = after(r.paidAt, cost<<r.halvings-cost), after(r.owedAt, cost<<maxHalvings)
}
