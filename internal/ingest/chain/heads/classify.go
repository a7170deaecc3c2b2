package heads

import (
	"slices"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/chain/walk"
)

// A Class says how a head stands to the chain.
type Class uint8

const (
	// Nothing means that the head leads to nothing that would change the index.
	Nothing Class = iota
	// Repeat means that the address in use serves a head that the chain has gone past.
	Repeat
	// Replay means that it may lead to advertisements that are older than some which are applied.
	Replay
	// Extends means that it adds to the backlog.
	Extends
	// Continues means that it goes on from the cursor, or from what another publisher's chain has applied.
	Continues
	// Fork means that it leaves the branch that has been applied.
	Fork
	// Restart is a fork by a publisher that has lost its state, and started again with the same advertisements.
	Restart
)

// A Standing is where a chain stands when a head is classified.
type Standing struct {
	Cursor, BacklogHead cid.Cid
	// InUse is whether the head comes from the address in use.
	InUse bool
	// RepeatedStart is whether that address has served the chain's first advertisement as its head again.
	RepeatedStart bool
}

// Classify returns the class of the head of a finished walk.
func Classify(w *walk.Findings, at Standing) Class {
	forks := w.Forks(at.Cursor, at.BacklogHead)
	switch {
	case w.Ads == 0 && forks && at.InUse:
		return Repeat
	case w.Ads == 0:
		return Nothing
	case w.EndsAt(at.BacklogHead):
		return Extends
	case mayBeReplay(w):
		return Replay
	case !forks:
		return Continues
	case !w.News:
		return Nothing
	case at.InUse && at.RepeatedStart && w.Next.Defined() && !w.Unique:
		return Restart
	}
	return Fork
}

func mayBeReplay(w *walk.Findings) bool {
	return w.Age == wire.Old || w.Age != wire.Latest && slices.ContainsFunc(w.MustEndAt, func(end cid.Cid) bool { return end != w.Next })
}
