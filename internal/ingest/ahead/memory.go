package ahead

import "sync/atomic"

const (
	// chainMemory is what one chain may hold: about 15,000 advertisements.
	chainMemory = 32 << 20
	// LinkOverhead is the Cost of a Link apart from its block, and usualCost that of a whole one.
	LinkOverhead, usualCost = 1000, 2200
	// sharedFetches is how many the Readers that are fetching share equally, though each may have leastFetches.
	sharedFetches, leastFetches = 1024, 2
)

// Cost is about the memory that an advertisement takes, as a block and decoded.
func (l Link) Cost() int { return LinkOverhead + 2*l.Size }

// Room is what a walk has set aside for its next advertisements. That much may be fetched for it even if the Memory is full.
type Room struct{ Ads, Bytes int }

// Memory counts what the Readers of a process hold, and what they expect of the fetches that are under way.
type Memory struct {
	// Limit is in bytes.
	Limit int
	used  atomic.Int64
	// fetching counts the Readers that have fetches under way.
	fetching atomic.Int64
}

// fetchesEach returns how many fetches one Reader may have under way.
func (m *Memory) fetchesEach() int {
	return max(sharedFetches/int(max(m.fetching.Load(), 1)), leastFetches)
}

// Used returns how much of Limit is in use.
func (m *Memory) Used() int { return int(m.used.Load()) }

// An allowance is one Reader's part of the Memory.
type allowance struct {
	shared *Memory
	held   int
}

func (a *allowance) add(n int) {
	a.held += n
	a.shared.used.Add(int64(n))
}

// limit is the chain's. It is no more than is free, so that some is left for the next chain.
func (a *allowance) limit() int { return min(chainMemory, a.shared.Limit-a.shared.Used()) }

// left returns the unused bytes of that, and shareLeft their share.
func (a *allowance) left() int { return a.limit() - a.held }

func (a *allowance) shareLeft() float64 {
	limit := a.limit()
	return float64(limit-a.held) / float64(max(limit, 1))
}
