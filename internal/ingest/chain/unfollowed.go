package chain

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// lastAnnounced returns the head last announced, or cid.Undef.
func lastAnnounced(chain *wire.Publisher) cid.Cid {
	if len(chain.Contact.Announced) == 0 {
		return cid.Undef
	}
	return chain.Contact.Announced[0]
}

// noteRepeat is for a walk that has found the head of the address in use to be an old one.
func (r *round) noteRepeat(w *walk) {
	// A publisher that has moved may have left a stale copy behind, but does not announce that.
	undone := w.end.Undone && w.found.head == lastAnnounced(&r.chain)
	r.progress.Repeat = wire.Repeat{Head: w.found.head, Undone: undone, FromStart: w.atStart || r.progress.Repeat.FromStart}
	r.unfollowed = fmt.Sprintf("the signed head %s is an old one, which is not applied again; the chain is at %s", w.found.head, r.chain.Cursor)
	if undone {
		r.unfollowed += ", and has since undone it; if the publisher has really started again, run `hushdex provider reset --forget`"
	}
}

// restart has the next round read the whole chain of a publisher that has started again with the same advertisements.
func (r *round) restart(head cid.Cid) error {
	r.backlog.clear()
	return cmp.Or(r.commit(&step{Advance: wire.Advance{Restart: head}}), errReplan)
}

// checkFollowed puts on the record why a head that was served or announced has had no effect.
// It is for a chain that has committed all that it found.
func (r *round) checkFollowed() error {
	if r.head.Defined() && r.head != r.progress.Repeat.Head {
		r.progress.Repeat = wire.Repeat{}
	}
	announced := lastAnnounced(&r.chain)
	// Anyone can announce anything, so an announce stops counting once the chain has moved on without it.
	counts := r.chain.Served < r.chain.Contact.Position || r.chain.Unfollowed != "" && r.progress.Head == r.chain.Head
	if counts && announced.Defined() && announced != r.head {
		verdicts, err := r.Ledger.Verdicts(r.ctx, r.Publisher, r.Open, wire.Ads{{CID: announced}})
		if err != nil {
			return err
		}
		// An announce can come before the head that it names, or before a cache lets go of the old one.
		r.awaitsAnnounced = !verdicts[0].Done
	}
	var unconfirmed cid.Cid
	switch {
	case r.awaitsAnnounced && slices.Contains(r.unvouched, announced):
		unconfirmed, r.unfollowed = announced, r.declineFork(announced).Error()
	case r.headDeclined && slices.Contains(r.unvouched, r.head):
		unconfirmed, r.unfollowed = r.head, r.declineFork(r.head).Error()
	case !r.head.Defined() && r.chain.CatchUp.IsBehind():
		r.unfollowed = "the publisher says that its chain is empty, and it had one before the restore"
	case !r.awaitsAnnounced:
	case announced == r.oldHead:
		r.unfollowed = r.declineOld(announced).Error()
	case r.unfollowed != "":
	case !r.head.Defined():
		r.unfollowed = fmt.Sprintf("%s was announced, but the publisher says that its chain is empty", announced)
	default:
		r.unfollowed = fmt.Sprintf("%s was announced, but is not under the signed head %s", announced, r.head)
	}
	// A round that has applied a backlog may have left that head behind.
	if r.unfollowed == "" && r.head.Defined() && !r.headDeclined && !r.applied && r.progress.Head == r.chain.Head && r.chain.Head != r.head {
		r.progress.Head, r.settled = r.head, false // another publisher's chain has applied it
	}
	if r.progress.Unfollowed != r.unfollowed || r.progress.Unconfirmed != unconfirmed {
		r.progress.Unfollowed, r.progress.Unconfirmed, r.settled = r.unfollowed, unconfirmed, false
	}
	return nil
}
