// Package budget divides a worker's memory and descriptors among the kinds of its work.
//
// Each kind has a share of its own: advertisements in hand, advertisements read ahead, entries, answers from publishers, connections and
// listings. So one kind never starves another, and work that waits for one share can hold nothing of it.
package budget

import "github.com/hushdex/hushdex/internal/platform/capacity"

const (
	// The shares and each chain's own state fill about half of the memory. The collector needs the rest.
	sharesInMemory = 16
	// A share of mostShare keeps any catalog busy.
	leastShare, mostShare = 32 << 20, 256 << 20
	// connectionMemory is about what a request takes, with its goroutine and the buffers of TLS.
	connectionMemory = 32 << 10
	leastConnections = 8
)

// A Budget is what one worker may use.
type Budget struct {
	// Share is the bytes of one kind of work.
	Share int
	// Connections is how many requests to publishers may be under way. As many connections may be idle.
	Connections int
}

// For returns the Budget of a process with so many bytes and descriptors.
func For(memory, files uint64) Budget {
	share := min(max(memory/sharesInMemory, leastShare), mostShare)
	return Budget{Share: int(share), Connections: int(max(min(files/4, share/connectionMemory), leastConnections))}
}

// OfProcess returns this process's. If its memory is unknown, the shares are the least.
func OfProcess() Budget {
	memory, _ := capacity.Memory()
	return For(memory, capacity.Files())
}
