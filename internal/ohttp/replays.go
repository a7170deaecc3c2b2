package ohttp

import (
	"hash/maphash"
	"slices"
	"sync"
)

const (
	// A request is forgotten once replayWays later ones have fallen into its set. That takes 4 million
	// requests on average, and under a million in 5 cases of a million. The sets fill 16 MiB.
	replaySets = 1 << 18
	replayWays = 16
)

// Replays remembers the requests that a process has opened. A relay that could have one answered
// again and again would find its group and its bucket's size from the work that it causes.
// Requests carry no date to forget them by, since a reader's clock would tag it.
// The zero value is ready, and takes no memory until it is used.
type Replays struct {
	mu sync.Mutex
	// seed is secret, so that nobody can aim requests at the set of one that they want forgotten.
	seed maphash.Seed
	// Each set holds marks, the newest first. No mark is 0.
	sets *[replaySets][replayWays]uint32
}

// Seen remembers a request that has opened, and reports whether it had before. It is wrong about one new
// request in 130 million, which its reader then encapsulates anew. The ephemeral key identifies a request,
// because HPKE binds its exact bytes: with another encoding of the same point, the request does not open.
func (r *Replays) Seen(x Exchange) bool { return r.SeenBytes(x.enc[:]) }

// SeenBytes is Seen for a relay, which takes the whole of an encapsulated request.
func (r *Replays) SeenBytes(request []byte) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.sets == nil {
		r.seed, r.sets = maphash.MakeSeed(), new([replaySets][replayWays]uint32)
	}
	hash := maphash.Bytes(r.seed, request)
	set, mark := r.sets[hash%replaySets][:], uint32(hash>>32)|1
	if slices.Contains(set, mark) {
		return true
	}
	copy(set[1:], set)
	set[0] = mark
	return false
}
