// Package pace makes background work yield to lookups, based on their latency. That needs
// no guess at whether the processor, the disk or the network is the scarce thing.
package pace

import (
	"sync/atomic"
	"time"
)

const (
	// slowLookup is the time in a node from which a lookup counts as suffering: under
	// the 10 ms after which a client hedges. More than one in slowShare is too many.
	slowLookup = 5 * time.Millisecond
	slowShare  = 100
	// slowForIngestion is the time from which a lookup counts toward slowing ingestion. On busy cores
	// it has waited about as long before the node read it.
	slowForIngestion = 20 * time.Millisecond

	// The gap between pages is from next to nothing up to that of 32 MiB a second. A
	// node that is overloaded anyway still helps its group back to three copies.
	minGap = 100 * time.Microsecond
	maxGap = 16 * time.Millisecond
	// A degraded group may have one copy, whose lookups suffer until there is a second. Its pages slow only to 128 MiB a second.
	maxDegradedGap = maxGap / 4
	// Pages for exporters slow to 8 MiB a second while the node gives or takes others.
	maxExportGap = 4 * maxGap
	// A copy for the archive is in no hurry, and slows to 2 MiB a second. A group then copies 2 TB in four days.
	maxArchiveGap = 250 * time.Millisecond

	// MaxRestFactor is the floor: a merge is followed by at most this many times its length in rest.
	MaxRestFactor = 8

	idleAfter = 2 * time.Second
)

// A Pacer paces one node. Its methods run on the loop unless they say otherwise. The zero value is ready for use.
type Pacer struct {
	// Degraded is set while the node's group lacks a majority.
	Degraded bool

	times                     lookupTimes
	pages, archived, exported pagePacer
	merges                    restPacer
	// seen is the count of lookups that Idle last saw, and busyUntil when it will be true if that stays.
	seen      int64
	busyUntil time.Duration
	// unreported counts the lookups that the leader has yet to be told of.
	unreported struct{ lookups, slow atomic.Uint64 }
}

// lookupTimes counts all the lookups answered, and the slow ones among them.
type lookupTimes struct{ all, slow atomic.Int64 }

// Answered takes how long some lookups took since they arrived, and whether others are being refused. Those that
// are admitted then stay quick however large the overload is, so they all count as slow. Any goroutine may call it.
func (p *Pacer) Answered(lookups int, took time.Duration, shedding bool) {
	p.times.all.Add(int64(lookups))
	if took > slowLookup || shedding {
		p.times.slow.Add(int64(lookups))
	}
	p.unreported.lookups.Add(uint64(lookups))
	if took > slowForIngestion || shedding {
		p.unreported.slow.Add(uint64(lookups))
	}
}

// TakeCounts returns how many lookups were answered since the last call, and how many of them call for slower ingestion.
func (p *Pacer) TakeCounts() (lookups, slow uint64) {
	return p.unreported.lookups.Swap(0), p.unreported.slow.Swap(0)
}

// Idle reports whether no lookup has come for a while.
func (p *Pacer) Idle(now time.Duration) bool {
	if all := p.times.all.Load(); all != p.seen {
		p.seen, p.busyUntil = all, now+idleAfter
	}
	return now >= p.busyUntil
}

// PageWait returns how long the next page that the node gives or takes has to wait.
func (p *Pacer) PageWait(now time.Duration) time.Duration {
	if p.Degraded {
		return p.pages.turn(&p.times, now, maxDegradedGap)
	}
	return p.pages.turn(&p.times, now, maxGap)
}

// ExportWait returns how long the next page for an exporter has to wait. It takes no turn from PageWait.
func (p *Pacer) ExportWait(now time.Duration) time.Duration {
	if p.pages.nextAt > 0 && now < p.pages.nextAt+idleAfter {
		return p.exported.turn(&p.times, now, maxExportGap)
	}
	return p.exported.turn(&p.times, now, maxGap)
}

// ArchiveWait returns how long the next page for the archive has to wait.
func (p *Pacer) ArchiveWait(now time.Duration) time.Duration {
	return p.archived.turn(&p.times, now, maxArchiveGap)
}

// MergeRest returns how long to rest after a merge that took so long.
func (p *Pacer) MergeRest(took time.Duration) time.Duration { return p.merges.rest(&p.times, took) }

// A watch is the counts as one pacer last saw them.
type watch struct{ all, slow int64 }

// suffered reports whether too many lookups were slow since the last call.
func (w *watch) suffered(t *lookupTimes) bool {
	last := *w
	*w = watch{t.all.Load(), t.slow.Load()}
	return (w.slow-last.slow)*slowShare > w.all-last.all
}

// A restPacer puts rests between pieces of work. It backs off within three pieces, and recovers over about twenty.
type restPacer struct {
	watch
	factor float64
}

// rest returns how long to wait after a piece that took so long.
func (p *restPacer) rest(t *lookupTimes, took time.Duration) time.Duration {
	if p.suffered(t) {
		p.factor = min(2*p.factor+2, MaxRestFactor)
	} else {
		p.factor = max(p.factor*0.9-0.1, 0)
	}
	return time.Duration(p.factor * float64(took))
}

// A pagePacer spaces the pages that a node gives and takes.
type pagePacer struct {
	watch
	gap, nextAt time.Duration
}

// turn returns how long the next page has to wait.
func (p *pagePacer) turn(t *lookupTimes, now, maxGap time.Duration) time.Duration {
	if p.suffered(t) {
		p.gap = min(2*p.gap+time.Millisecond, maxGap)
	} else {
		p.gap -= p.gap / 8
	}
	wait := max(p.nextAt-now, 0)
	p.nextAt = now + wait + max(p.gap, minGap)
	return wait
}
