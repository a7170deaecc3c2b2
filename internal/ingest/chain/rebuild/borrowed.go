package rebuild

import (
	"cmp"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
)

// A walk ends at what a mirror has applied, so the live cursor may be short of what the publisher serves and lookups show.
// If the mirror may have left that stretch, a rebuild that has come to the cursor moves it on, and reads further.

// checkHeads tells the ledger once the draft has all that lookups show under the heads which the publisher serves.
func (g goalFinder) checkHeads() error {
	inUse, err := g.live.servedHead()
	if err != nil {
		return round.Blockedf(cid.Undef, "fetching the head: %w", err)
	}
	if g.draft.Chain.Goal.Replaces {
		err = g.check() // which moves it to a newer head
	} else {
		err = g.checkAgainstCursor(inUse)
	}
	if err != nil {
		return err
	}
	g.draft.Steps.Resume()
	return g.draft.Steps.Commit(wire.Advance{HeadsChecked: true})
}

func (g goalFinder) checkAgainstCursor(inUse cid.Cid) error {
	r := g.draft
	for _, head := range append([]cid.Cid{inUse}, r.Source.OtherHeads(r.Ctx, cid.Undef)...) {
		shown, err := g.trace(head)
		if g.mayIgnore(head, inUse, err) {
			continue
		} else if err != nil {
			return err
		}
		if err := g.checkHead(head, shown, inUse); err != nil {
			return err
		}
	}
	if inUse != g.live.round.Steps.Progress().Head && !r.Source.AllHeard() {
		return round.Blockedf(cid.Undef, "an address that has served the chain has just stopped answering")
	}
	return nil
}

// checkHead returns nil if the rebuild need read no more of a head. shown is the newest advertisement under it that is known to be applied.
func (g goalFinder) checkHead(head, shown, inUse cid.Cid) error {
	r, live := g.draft, g.live.round
	v, err := live.VerdictOn(shown)
	if err != nil {
		return err
	}
	// The ledger may have forgotten later ones, and the live chain does not follow such a head.
	old := head == inUse && head.Defined() && (head == g.live.replay || head != shown && v.Age == wire.Old)
	if old {
		shown = head
	} else if !shown.Defined() || v.Own {
		return nil
	}
	if drafted, err := r.VerdictOn(shown); err != nil || drafted.InDraft {
		return err
	}
	cursor, follows := r.Chain.Goal.Cursor, !old
	if follows && cursor.Defined() {
		follows, err = g.leadsThrough(shown, cursor)
	}
	switch {
	case err != nil:
		return err
	case follows && v.Done:
		live.Applier.BorrowGap(&v)
		pass := wire.Op{Action: wire.Pass, Ad: wire.Ad{CID: shown, Previous: cursor}}
		return cmp.Or(live.Steps.Commit(wire.Advance{Ops: []wire.Op{pass}}), round.ErrReplan)
	case follows, !r.Chain.AllRead:
		return round.Blockedf(cid.Undef, "another publisher may have applied %s, and this one's chain has yet to come to that: %s",
			shown, cmp.Or(live.Steps.Progress().Waiting, "it is on its way"))
	case old:
		g.live.mustReadTo = head
	}
	return g.chooseAgain(inUse)
}

// chooseAgain is for a head that the live cursor cannot get to. It returns nil if another head leads through the cursor.
func (g goalFinder) chooseAgain(inUse cid.Cid) error {
	goal, err := g.choose(inUse)
	switch {
	case err != nil || !goal.Replaces:
		return err
	case g.draft.Chain.Goal.Chosen:
		return ErrMisled
	}
	return g.commit(goal)
}
