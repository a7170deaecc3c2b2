package ahead

import "sync/atomic"

const (
	// SharedMemory is what all of a worker's chains may hold, and chainMemory what one may: about 15,000 advertisements.
	SharedMemory = 128 << 20
	chainMemory  = 32 << 20
	// sharedFetches is how many the Readers that are fetching share equally, though each may have leastFetches.
	sharedFetches, leastFetches = 1024, 2
)

// cost is about what an advertisement takes, as a block and decoded.
func cost(link Link) int { return 1000 + 2*link.Size }

// Memory counts what the Readers of a process hold. The zero value is ready for use.
type Memory struct {
	used atomic.Int64
	// fetching counts the Readers that have fetches under way.
	fetching atomic.Int64
}

// fetchesEach returns how many fetches one Reader may have under way.
func (m *Memory) fetchesEach() int {
	return max(sharedFetches/int(max(m.fetching.Load(), 1)), leastFetches)
}

// Used returns how much of SharedMemory is in use.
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

// shareLeft returns the unused share of the chain's limit. That is no more than is free, so that some is left for the next chain.
func (a *allowance) shareLeft() float64 {
	limit := min(chainMemory, SharedMemory-a.shared.Used())
	return float64(limit-a.held) / float64(max(limit, 1))
}
