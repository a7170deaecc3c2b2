package chain

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// A rebuild reads the chain from its start up to a goal, into a draft that no lookup sees. The goal is the live cursor,
// if any served head leads through that. Otherwise the publisher has gone back or started again, and the goal is its head.

// errMisled means that the publisher has left what a rebuild has read, so that the rebuild must start again.
var errMisled = errors.New("the chain no longer leads through what the rebuild has read")

func (r *round) rebuilds() bool { return r.Ledger.Scope.Rebuild != 0 }

// readForRebuild takes the draft toward its goal. live is the round of the live chain, which waits meanwhile.
func (r *round) readForRebuild(live *round) error {
	if r.chain.ChecksHeads {
		return r.checkHeads(live)
	}
	if err := r.checkGoal(live); err != nil {
		return err
	}
	if r.chain.Barred != "" {
		return blockedAt(cid.Undef, "%s", r.chain.Barred)
	}
	if !r.progress.Blocked.Defined() {
		r.resume()
	}
	goal := r.chain.Goal
	if goal.Replaces {
		r.Source.Walk(goal.Head)
	}
	// What is found comes first, or walking a busy chain could take every turn. But a later removal may free a backlog that is stuck.
	hasWork := r.backlog.ads > 0 && r.chain.Waiting == "" && !goal.Replaces
	if r.unfinished == nil && !r.known(goal.Head) && !hasWork {
		r.unfinished = r.newWalk(goal.Head)
	}
	if w := r.unfinished; w != nil {
		if err := r.walk(w); err != nil {
			return err
		}
		extends := w.next.Defined() && w.next == r.backlog.head
		if w.forks && !extends && r.chain.Cursor.Defined() && w.next != r.chain.Cursor {
			return errMisled
		}
		r.progress.Head = w.found.head
		err := r.adopt(w, extends)
		if r.dropWalk(); err != nil {
			return err
		}
	}
	if err := r.applyBacklog(true); err != nil {
		return err
	}
	if r.nearGoal = true; r.progress.Head == goal.Head {
		return nil
	}
	return cmp.Or(r.awaitSteps(0), errPaused) // the goal has moved on during the walk
}

// checkGoal chooses the rebuild's goal. One that replaces the chain is chosen again if another head is served when it is stuck, or has been read.
func (r *round) checkGoal(live *round) error {
	old := r.chain.Goal
	if old.Chosen && (!old.Replaces || r.progress.Waiting == "" && !r.chain.ChecksHeads) { // or a busy chain would never be read
		return nil
	}
	head, err := live.servedHead()
	if old.Chosen && (err != nil || head == old.Head) {
		return nil
	} else if err != nil {
		return blockedAt(cid.Undef, "fetching the head: %w", err)
	}
	goal, err := r.chooseGoal(live, head)
	switch {
	case err != nil:
		return err
	case old.Chosen && !goal.Replaces, old.Chosen && !goal.Head.Defined():
		return errMisled
	case old.Chosen && goal.Head == old.Head:
		return nil
	case old.Chosen && goal.Head != r.chain.Cursor:
		if v, err := r.verdictOn(goal.Head); err != nil || v.Own { // it has gone further back
			return cmp.Or(err, errMisled)
		}
	}
	return r.commitGoal(goal)
}

func (r *round) commitGoal(goal wire.Goal) error {
	r.resume()
	return cmp.Or(r.commit(&step{Advance: wire.Advance{Goal: goal}}), errReplan)
}

// servedHead returns what the address in use serves. A chain that is barred has not asked.
func (r *round) servedHead() (cid.Cid, error) {
	if r.chain.Barred != "" {
		return r.askHead(r.ctx, &r.chain)
	}
	return r.head, r.headErr
}

// hasLeft reports whether the address in use has changed its head since a goal was chosen, other than by adding to that goal.
func (r *round) hasLeft(goal wire.Goal) bool {
	head, _ := r.servedHead() // which is undefined with any error
	if !head.Defined() || head == goal.InUse {
		return false
	}
	adds, err := r.leadsThrough(r, head, goal.Head)
	return err == nil && !adds
}

func (r *round) chooseGoal(live *round, inUse cid.Cid) (wire.Goal, error) {
	goal, announced := wire.Goal{Chosen: true, Cursor: r.chain.Goal.Cursor, InUse: inUse}, lastAnnounced(&live.chain)
	if live.progress.Doubt == wire.MayBeOlder && r.chain.Goal.Head != goal.Cursor { // The rebuild reads a waiting chain to its head.
		goal.Replaces, goal.Head = true, live.progress.Head
		return goal, nil
	}
	if inUse == goal.Cursor {
		return goal, nil
	}
	heads := append([]cid.Cid{inUse}, r.Source.OtherHeads(r.ctx, cid.Undef)...)
	for _, head := range heads {
		through, err := r.leadsThrough(live, head, goal.Cursor)
		if through && (!inUse.Defined() || inUse != live.rebuildTo) || err != nil && (head == inUse || !isBlocking(err) || !r.Source.FromStranger(head)) {
			return goal, err
		}
	}
	if !r.Source.AllHeard() {
		return goal, blockedAt(cid.Undef, "no head that is served leads through the last advertisement applied, but an address that has served the chain has just stopped answering")
	}
	if r.chain.MustPass {
		return goal, blockedAt(cid.Undef, "no head that is served leads through the last advertisement that was applied before an earlier release dropped the content; "+
			"if the provider confirms that it serves its newest, run `hushdex provider reset --forget`")
	}
	// The head last announced comes first, since the publisher may have left the address in use behind.
	if i := slices.Index(heads, announced); i > 0 {
		heads[0], heads[i] = heads[i], heads[0]
	}
	var declined error
	for _, head := range heads {
		err := r.checkReplacement(live, head)
		if !isBlocking(err) {
			goal.Replaces, goal.Head = true, head
			return goal, err
		}
		declined = cmp.Or(declined, err)
	}
	return goal, declined
}

// checkReplacement returns nil if a rebuild may put a head, or an empty chain, in the place of the live chain.
func (r *round) checkReplacement(live *round, head cid.Cid) error {
	if accepted := cmp.Or(r.chain.AcceptedHead, live.chain.AcceptedHead); accepted.Defined() {
		if through, err := r.leadsThrough(live, head, accepted); through || err != nil {
			return err
		}
	}
	announced := head.Defined() && head == lastAnnounced(&live.chain)
	if head.Defined() {
		r.Source.Walk(head)
		_, _ = r.Source.Advertisement(r.ctx, head) // which may confirm the address
	}
	trusted, cached := r.Source.MayFork(r.ctx, head, announced), r.Source.Uncached(head)
	switch {
	case !trusted && head.Defined():
		return r.declineFork(head)
	case !trusted:
		return blockedAt(cid.Undef, "an address says that the chain is empty, and the publisher's key has not confirmed that address")
	case cached != nil && !head.Defined():
		return blockedByCache(cached)
	case errors.Is(cached, fetch.ErrUnreachable):
		return r.awaitAcceptance(head, fmt.Errorf("%w; the head is read once that works", blockedByCache(cached)))
	case !head.Defined(), cached == nil && (announced || head == r.chain.Goal.Head):
		return nil
	}
	// Some caches ignore the query, and do not say so. Only an announce tells their old head from one that the publisher has gone back to.
	if old, err := r.mayBeOld(live, head); err != nil || !old {
		return err
	}
	return r.awaitAcceptance(head, fmt.Errorf("the head %s may be an old one from a cache; it is read once it is announced again and is served with the query ?fresh= too", head))
}

// mayBeOld reports whether a head that does not lead through the live cursor is one that was applied, or may be one that the ledger has forgotten.
func (r *round) mayBeOld(live *round, head cid.Cid) (bool, error) {
	end, err := r.followBack(live, probe{head, r.chain.Goal.Cursor, appliedByAny})
	if err != nil {
		return false, err
	}
	verdicts, err := live.Ledger.Verdicts(r.ctx, r.Publisher, r.Open, wire.Ads{{CID: head}, {CID: end}})
	return err == nil && (end == head || verdicts[0].LeftOut || end.Defined() && verdicts[1].Age == wire.Old), err
}

// swapRebuilds makes the step with which the ledger swaps in a rebuild that is ready. The live chain has not moved since the rebuild caught up with it.
func (r *round) swapRebuilds(chain *wire.Publisher, stale bool) (err error) {
	if stale && len(chain.Rebuilds) > 0 {
		if *chain, err = r.Ledger.Publisher(r.ctx, r.Publisher, r.Open); err != nil {
			return err
		}
	}
	if !slices.ContainsFunc(chain.Rebuilds, func(task wire.RebuildTask) bool { return task.Ready }) {
		return nil
	}
	return cmp.Or(r.commit(&step{}), errPaused)
}
