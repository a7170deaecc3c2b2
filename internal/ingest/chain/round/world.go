package round

import (
	"context"
	"sync"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/ahead"
	"github.com/hushdex/hushdex/internal/ingest/chain/limits"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/seal"
)

// A World is all that a round knows of the network, time and other chains.
type World struct {
	Publisher peer.ID
	// Session names the steps of one reading of the chain.
	Session uint64
	// Open admits providers that are not on the allow list.
	Open    bool
	Sealer  seal.Sealer
	Ledger  wire.Client
	Source  Source
	Runtime Runtime
	// These three may be nil.
	Shortcuts Shortcuts
	Turns     *limits.Turns
	Throttle  *limits.Throttle
}

// A Source is one publisher. Its errors wrap those of package fetch.
// Tasks call it at the same time.
type Source interface {
	// Addrs returns the addresses in use, and others that have served the head. Offer takes those back from the record, and adds announced ones to try.
	Addrs() (inUse, copies []string)
	Offer(recorded *wire.Progress, announced []string)
	// Walk and Follow name the head that the next blocks are under. Follow's has been accepted, in this round if isNew.
	Walk(head cid.Cid)
	Follow(head cid.Cid, isNew bool)
	// MayFork reports whether a head comes from an address that may replace the chain.
	// announced is whether it is the head last announced, or adds to that.
	MayFork(ctx context.Context, head cid.Cid, announced bool) bool
	// ManyAddrs reports whether more than one address has ever served a head.
	ManyAddrs() bool
	// FromStranger reports whether a head is served only at addresses that anyone could have set up.
	FromStranger(head cid.Cid) bool
	// AllHeard reports whether no address that has served the chain has only just stopped answering.
	AllHeard() bool
	// Head returns the head that the publisher signed, or cid.Undef if its chain is empty.
	// Any answer but the expected head, which may be undefined, is asked for again past caches.
	Head(ctx context.Context, expected cid.Cid) (cid.Cid, error)
	// Uncached returns why a head that was served may have come from a cache, or nil.
	Uncached(head cid.Cid) error
	// OtherHeads returns the signed heads at the addresses that are not in use.
	OtherHeads(ctx context.Context, expected cid.Cid) []cid.Cid
	Advertisement(ctx context.Context, id cid.Cid) (ahead.Link, error)
	Entries(root cid.Cid, effort fetch.Effort) ReadEntries
}

// Shortcuts are quicker ways to a Source's blocks. No decision rests on them: what they do not give is asked of the Source.
type Shortcuts interface {
	ahead.Publisher
	SendsEntryBatches() bool
	// PeekEntries returns the first piece under some of roots.
	PeekEntries(ctx context.Context, roots []cid.Cid) map[cid.Cid]fetch.Piece
}

// ReadEntries returns the piece at a cursor, and the same one every time. Calls do not overlap.
type ReadEntries func(ctx context.Context, at fetch.Cursor) (fetch.Piece, error)

// A Runtime is a follower's clock and its only way to do two things at once.
type Runtime interface {
	Now() time.Time
	// Start runs a task, which may block. It may do so before it returns.
	// Wait may be called any number of times, also by other tasks.
	Start(task func()) (wait func())
}

// Goroutines is the Runtime of a real process.
type Goroutines struct{}

// Now implements Runtime.
func (Goroutines) Now() time.Time { return time.Now() }

// Start implements Runtime.
func (Goroutines) Start(task func()) (wait func()) {
	var done sync.WaitGroup
	done.Go(task)
	return done.Wait
}
