package chain

import (
	"cmp"
	"errors"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// A walk ends at what a mirror has applied, so the live cursor may be short of what the publisher serves and lookups show.
// If the mirror may have left that stretch, a rebuild that has come to the cursor moves it on, and reads further.

// errHeadsUnchecked means that a rebuild has read the chain, and has yet to do that.
var errHeadsUnchecked = errors.New("a rebuild has yet to check the publisher's heads")

// checkHeads tells the ledger once the draft has all that lookups show under the heads which the publisher serves.
func (r *round) checkHeads(live *round) error {
	inUse, err := live.servedHead()
	if err != nil {
		return blockedAt(cid.Undef, "fetching the head: %w", err)
	}
	if r.chain.Goal.Replaces {
		err = r.checkGoal(live) // which moves it to a newer head
	} else {
		err = r.checkAgainstCursor(live, inUse)
	}
	if err != nil {
		return err
	}
	r.resume()
	return r.commit(&step{Advance: wire.Advance{HeadsChecked: true}})
}

func (r *round) checkAgainstCursor(live *round, inUse cid.Cid) error {
	for _, head := range append([]cid.Cid{inUse}, r.Source.OtherHeads(r.ctx, cid.Undef)...) {
		shown, err := r.followBack(live, probe{head: head, cursor: r.chain.Goal.Cursor, seeks: appliedByAny})
		if err != nil && head != inUse && isBlocking(err) && r.Source.FromStranger(head) {
			continue
		} else if err != nil {
			return err
		}
		if err := r.checkHead(live, head, shown, inUse); err != nil {
			return err
		}
	}
	if inUse != live.progress.Head && !r.Source.AllHeard() {
		return blockedAt(cid.Undef, "an address that has served the chain has just stopped answering")
	}
	return nil
}

// checkHead returns nil if the rebuild need read no more of a head. shown is the newest advertisement under it that is known to be applied.
func (r *round) checkHead(live *round, head, shown, inUse cid.Cid) error {
	v, err := live.verdictOn(shown)
	if err != nil {
		return err
	}
	// The ledger may have forgotten later ones, and the live chain does not follow such a head.
	old := head == inUse && head.Defined() && (head == live.oldHead || head != shown && v.Age == wire.Old)
	if old {
		shown = head
	} else if !shown.Defined() || v.Own {
		return nil
	}
	if drafted, err := r.verdictOn(shown); err != nil || drafted.InDraft {
		return err
	}
	cursor, follows := r.chain.Goal.Cursor, !old
	if follows && cursor.Defined() {
		follows, err = r.leadsThrough(live, shown, cursor)
	}
	switch {
	case err != nil:
		return err
	case follows && v.Done:
		live.borrowGap(v)
		pass := wire.Op{Action: wire.Pass, Ad: wire.Ad{CID: shown, Previous: cursor}}
		return cmp.Or(live.commit(&step{Advance: wire.Advance{Ops: []wire.Op{pass}}}), errReplan)
	case follows, !r.chain.AllRead:
		return blockedAt(cid.Undef, "another publisher may have applied %s, and this one's chain has yet to come to that: %s", shown, cmp.Or(live.progress.Waiting, "it is on its way"))
	case old:
		live.rebuildTo = head
	}
	return r.chooseGoalAgain(live, inUse)
}

// chooseGoalAgain is for a head that the live cursor cannot get to. It returns nil if another head leads through the cursor.
func (r *round) chooseGoalAgain(live *round, inUse cid.Cid) error {
	goal, err := r.chooseGoal(live, inUse)
	switch {
	case err != nil || !goal.Replaces:
		return err
	case r.chain.Goal.Chosen:
		return errMisled
	}
	return r.commitGoal(goal)
}
