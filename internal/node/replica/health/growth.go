package health

import "time"

const (
	// Growth is measured over one to two growthWindows, which evens out a day's pattern. Less than minGrowthTime says nothing.
	growthWindow  = 24 * time.Hour
	minGrowthTime = time.Minute
)

// Growth measures how fast ingestion fills a store. It is kept in memory, so a restart begins it again.
type Growth struct {
	// slots is how many the store has held throughout, or 0 before the first observation.
	slots        int
	older, newer lowPoint
}

// A lowPoint is the least that the store has held since a time. Counting from there leaves out what merges have freed.
type lowPoint struct {
	since time.Duration
	bytes uint64
}

// Observe takes the store's size, and returns what it has gained and in what time, or zeros if that is not known yet.
// It starts again when slots come or go, since a move is no growth. While some are being copied, slots must be 0.
func (g *Growth) Observe(stored uint64, slots int, now time.Duration) (gained uint64, in time.Duration) {
	if slots != g.slots || slots == 0 {
		g.slots, g.older, g.newer = slots, lowPoint{now, stored}, lowPoint{now, stored}
	} else if now-g.newer.since >= growthWindow {
		g.older, g.newer = g.newer, lowPoint{now, stored}
	}
	g.older.bytes, g.newer.bytes = min(g.older.bytes, stored), min(g.newer.bytes, stored)
	if now-g.older.since < minGrowthTime {
		return 0, 0
	}
	return stored - g.older.bytes, now - g.older.since
}
