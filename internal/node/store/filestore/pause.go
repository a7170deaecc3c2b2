package filestore

import (
	"time"

	"github.com/hushdex/hushdex/internal/platform/yield"
)

const (
	// chunkRests is how many times its own length a chunk of a merge is followed by in rest. It is half of the rest that an ordinary merge gets in all.
	chunkRests = 4
	// maxChunkRest keeps a stall of the disk or the process from being multiplied.
	maxChunkRest = 50 * time.Millisecond
)

// mergePause returns what a merge calls between its chunks. One that only yielded would take a third of a busy core
// for a third of a second, and longer in a large store. Lookups have no such room, so an ordinary merge spreads its work.
func (s *fileStore) mergePause(rules policy) func() {
	if !rules.unhurried || s.HasLookups == nil {
		return yield.ToNetwork
	}
	resumed := time.Now()
	return func() {
		if now := time.Now(); s.HasLookups() && !s.Pressure().Merge {
			time.Sleep(min(chunkRests*now.Sub(resumed), maxChunkRest))
			s.rested.Add(int64(time.Since(now)))
		}
		resumed = time.Now()
		yield.ToNetwork()
	}
}
