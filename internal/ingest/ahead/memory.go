package ahead

import "sync/atomic"

const (
	// SharedMemory is what all of a worker's chains may hold, and chainMemory what one may: about 15,000 advertisements.
	SharedMemory = 128 << 20
	chainMemory  = 32 << 20
	// usualCost is that of an advertisement of 600 bytes.
	usualCost = 2200
)

// cost is about what an advertisement takes, as a block and decoded.
func cost(link Link) int { return 1000 + 2*link.Size }

// Memory counts what the Readers of a process hold. The zero value is ready for use.
type Memory struct{ used atomic.Int64 }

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

// limit lets a chain hold no more than is free, so that some is left for the next.
func (a *allowance) limit() int { return min(chainMemory, SharedMemory-a.shared.Used()) }

// hasRoom keeps half of the limit for the stretches that are due. The others free nothing until the next round.
func (a *allowance) hasRoom(due bool) bool {
	if due {
		return a.held < a.limit()
	}
	return a.held < a.limit()/2
}

// fitting returns how many stretches of a length fit in that half.
func (a *allowance) fitting(length float64) int {
	return max(int(float64(a.limit()/2)/(usualCost*max(length, 1))), 1)
}
