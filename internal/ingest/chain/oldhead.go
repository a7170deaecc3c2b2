package chain

import (
	"errors"
	"slices"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// errOldHead means that a head may lie before advertisements that were applied. Anyone can replay such a head.
var errOldHead = errors.New("it could bring back removed content")

func (r *round) declineOld(head cid.Cid) error {
	why, cure := "it does not lead through the newest advertisements that were applied", "if the publisher has really gone back"
	if r.chain.TipUnknown() {
		why = "release 92966d8 made this chain start again and kept no record of its removals, and anyone can replay an old head"
		cure = "if the provider confirms that this is its newest"
	}
	return blockedAt(cid.Undef, "head %s is not followed: %s, so %w; %s, run `hushdex provider reset --forget`", head, why, errOldHead, cure)
}

// mayBeReplay reports whether a finished walk may have found advertisements that are older than some which are applied.
func (w *walk) mayBeReplay() bool {
	return w.age == wire.Old || w.age != wire.Latest && slices.ContainsFunc(w.mustEndAt, func(end cid.Cid) bool { return end != w.next })
}

// lookForLeftOut is for a walk that has ended on what may be an abandoned branch. If a rebuild has left
// out some of that, the chain may not go on from there: nothing would bring those advertisements back.
func (r *round) lookForLeftOut(w *walk) error {
	end, err := r.followBack(r, probe{head: w.next, cursor: r.chain.Cursor, seeks: leftOutOrKept})
	if errors.Is(err, fetch.ErrMissing) {
		return nil // the publisher has pruned its chain, and no rebuild could read more
	} else if err != nil {
		return err
	}
	v, err := r.verdictOn(end)
	if r.probes = nil; v.LeftOut {
		w.age = wire.Old
	}
	return err
}

// meet notes the age of an advertisement that the walk has come to.
func (w *walk) meet(age wire.Age) {
	if w.age == wire.Unseen || age == wire.Latest {
		w.age = age
	}
}
