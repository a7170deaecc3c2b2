package admission

import "time"

const (
	// Lookups that wait over pressing for a core have little time left, since a cold one waits two or three times.
	pressing = Timely / 5
	// Spare work always has one part in 1<<maxHalvings of the cores, and large work one in 1<<largeHalvings.
	maxHalvings, largeHalvings = 5, 4
	// Work that lookups have earned has one part in 1<<earnedHalvings. At most maxEarned of all cores' time is kept for it,
	// which at that pace outlasts a distant client's way from its handshake to its first lookup.
	earnedHalvings, maxEarned = 1, 200 * time.Millisecond
	// maxDebt of it can be owed for connections that have closed. That covers all that a flood has open at once, and is forgotten within debtLasts.
	maxDebt, debtLasts = 50 * time.Millisecond, time.Second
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
	// earned is negative while it is owed, as of forfeitedAt.
	earned      time.Duration
	forfeitedAt time.Time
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
	earned := min(cost, max(r.earned, 0))
	r.earned -= earned
	stretched := func(halvings int) time.Duration {
		return earned<<min(halvings, earnedHalvings) + (cost-earned)<<halvings
	}
	r.paidAt, r.owedAt = after(r.paidAt, stretched(r.halvings)-cost), after(r.owedAt, stretched(maxHalvings))
}

// earn takes the time of all cores that a handshake cost, once it has led to a lookup. That pays for two more,
// so readers that have to reconnect get in ever faster, while a flood that asks nothing earns nothing.
func (r *rest) earn(cost time.Duration) { r.earned = min(r.earned+2*cost, maxEarned) }

// forfeit undoes earn when that connection closes. So only a growing number of readers earns anything, and a flood that asks once and leaves does not.
func (r *rest) forfeit(cost time.Duration, now time.Time) {
	if r.earned < 0 {
		r.earned = min(r.earned+min(now.Sub(r.forfeitedAt), debtLasts)/(debtLasts/maxDebt), 0)
	}
	r.earned, r.forfeitedAt = max(r.earned-2*cost, -maxDebt), now
}
