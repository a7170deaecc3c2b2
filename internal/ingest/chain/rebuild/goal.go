package rebuild

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/chain/heads"
	"github.com/hushdex/hushdex/internal/ingest/chain/inherited"
	"github.com/hushdex/hushdex/internal/ingest/chain/reading"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
	"github.com/hushdex/hushdex/internal/ingest/chain/walk"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// A goalFinder chooses and checks a rebuild's goal in one round.
type goalFinder struct {
	draft *reading.Round
	live  *Live
}

// trace follows a head back toward the live cursor, up to anything that some chain has applied.
func (g goalFinder) trace(head cid.Cid) (cid.Cid, error) {
	return g.draft.Tracer.Follow(g.draft.Round, g.live.round.Round, walk.Trace{Head: head, Cursor: g.draft.Chain.Goal.Cursor, Seeks: walk.AppliedByAny})
}

func (g goalFinder) leadsThrough(head, ad cid.Cid) (bool, error) {
	return g.draft.Tracer.LeadsThrough(g.draft.Round, g.live.round.Round, head, ad)
}

// check chooses the rebuild's goal. One that replaces the chain is chosen again if another head is served when it is stuck, or has been read.
func (g goalFinder) check() error {
	r := g.draft
	old := r.Chain.Goal
	if old.Chosen && (!old.Replaces || r.Steps.Progress().Waiting == "" && !r.Chain.ChecksHeads) { // or a busy chain would never be read
		return nil
	}
	head, err := g.live.servedHead()
	if old.Chosen && (err != nil || head == old.Head) {
		return nil
	} else if err != nil {
		return round.Blockedf(cid.Undef, "fetching the head: %w", err)
	}
	goal, err := g.choose(head)
	switch {
	case err != nil:
		return err
	case old.Chosen && !goal.Replaces, old.Chosen && !goal.Head.Defined():
		return ErrMisled
	case old.Chosen && goal.Head == old.Head:
		return nil
	case old.Chosen && goal.Head != r.Chain.Cursor:
		if v, err := r.VerdictOn(goal.Head); err != nil || v.Own { // it has gone further back
			return cmp.Or(err, ErrMisled)
		}
	}
	return g.commit(goal)
}

func (g goalFinder) commit(goal wire.Goal) error {
	g.draft.Steps.Resume()
	return cmp.Or(g.draft.Steps.Commit(wire.Advance{Goal: goal}), round.ErrReplan)
}

// choose returns the goal, given the head of the address in use.
func (g goalFinder) choose(inUse cid.Cid) (wire.Goal, error) {
	r, live := g.draft, g.live.round
	goal := wire.Goal{Chosen: true, Cursor: r.Chain.Goal.Cursor, InUse: inUse}
	if p := live.Steps.Progress(); p.Doubt == wire.MayBeOlder && r.Chain.Goal.Head != goal.Cursor { // The rebuild reads a waiting chain to its head.
		goal.Replaces, goal.Head = true, p.Head
		return goal, nil
	}
	if inUse == goal.Cursor {
		return goal, nil
	}
	served := append([]cid.Cid{inUse}, r.Source.OtherHeads(r.Ctx, cid.Undef)...)
	for _, head := range served {
		through, err := g.leadsThrough(head, goal.Cursor)
		if through && (!inUse.Defined() || inUse != g.live.mustReadTo) || err != nil && !g.mayIgnore(head, inUse, err) {
			return goal, err
		}
	}
	if !r.Source.AllHeard() {
		return goal, round.Blockedf(cid.Undef, "no head that is served leads through the last advertisement applied, but an address that has served the chain has just stopped answering")
	}
	if err := inherited.CheckReplaceable(&r.Chain); err != nil {
		return goal, err
	}
	// The head last announced comes first, since the publisher may have left the address in use behind.
	if i := slices.Index(served, round.LastAnnounced(&live.Chain)); i > 0 {
		served[0], served[i] = served[i], served[0]
	}
	var declined error
	for _, head := range served {
		err := g.checkReplacement(head)
		if !round.IsBlocked(err) {
			goal.Replaces, goal.Head = true, head
			return goal, err
		}
		declined = cmp.Or(declined, err)
	}
	return goal, declined
}

// mayIgnore reports whether a failure to follow a head back is no reason to wait, since anyone could have set up its address.
func (g goalFinder) mayIgnore(head, inUse cid.Cid, err error) bool {
	return head != inUse && round.IsBlocked(err) && g.draft.Source.FromStranger(head)
}

// checkReplacement returns nil if a rebuild may put a head, or an empty chain, in the place of the live chain.
func (g goalFinder) checkReplacement(head cid.Cid) error {
	r, live := g.draft, g.live.round
	if accepted := cmp.Or(r.Chain.AcceptedHead, live.Chain.AcceptedHead); accepted.Defined() {
		if through, err := g.leadsThrough(head, accepted); through || err != nil {
			return err
		}
	}
	announced := head.Defined() && head == round.LastAnnounced(&live.Chain)
	if head.Defined() {
		r.Source.Walk(head)
		_, _ = r.Source.Advertisement(r.Ctx, head) // which may authenticate the address
	}
	trusted, cached := r.Source.MayFork(r.Ctx, head, announced), r.Source.Uncached(head)
	switch {
	case !trusted && head.Defined():
		return heads.DeclineFork(r.Publisher, head)
	case !trusted:
		return round.Blockedf(cid.Undef, "an address says that the chain is empty, and the publisher's key has not confirmed that address")
	case cached != nil && !head.Defined():
		return heads.BlockedByCache(cached)
	case errors.Is(cached, fetch.ErrUnreachable):
		return heads.AwaitAcceptance(r.Publisher, head, fmt.Errorf("%w; the head is read once that works", heads.BlockedByCache(cached)))
	case !head.Defined(), cached == nil && (announced || head == r.Chain.Goal.Head):
		return nil
	}
	// Some caches ignore the query, and do not say so. Only an announce tells their old head from one that the publisher has gone back to.
	if old, err := g.mayBeOld(head); err != nil || !old {
		return err
	}
	why := fmt.Errorf("the head %s may be an old one from a cache; it is read once it is announced again and is served with the query ?fresh= too", head)
	return heads.AwaitAcceptance(r.Publisher, head, why)
}

// mayBeOld reports whether a head that does not lead through the live cursor is one that was applied, or may be one that the ledger has forgotten.
func (g goalFinder) mayBeOld(head cid.Cid) (bool, error) {
	end, err := g.trace(head)
	if err != nil {
		return false, err
	}
	verdicts, err := g.live.round.Verdicts(wire.Ads{{CID: head}, {CID: end}})
	return err == nil && (end == head || verdicts[0].LeftOut || end.Defined() && verdicts[1].Age == wire.Old), err
}
