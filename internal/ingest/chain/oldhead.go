package chain

import (
	"errors"
	"slices"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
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
	return w.age == ledger.Old || w.age != ledger.Latest && slices.ContainsFunc(w.mustEndAt, func(end cid.Cid) bool { return end != w.next })
}

// meet notes the age of an advertisement that the walk has come to.
func (w *walk) meet(age ledger.Age) {
	if w.age == ledger.Unseen || age == ledger.Latest {
		w.age = age
	}
}
