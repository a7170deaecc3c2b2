package walk

import (
	"cmp"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/chain/backlog"
	"github.com/hushdex/hushdex/internal/ingest/chain/limits"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
	"github.com/hushdex/hushdex/internal/ingest/chain/steps"
	"github.com/hushdex/hushdex/internal/ingest/delay"
)

// State is what a Walker leaves to that of the next round. It must be cleared in the end.
type State struct {
	// current is a walk that is under way, or that a failed fetch has interrupted.
	current *Walk
	// aside is an interrupted walk from another address's head, which must not hold up the address in use.
	aside *Walk
	// firstStretch is how many advertisements a walk reads before it first asks the ledger, if that is over one.
	firstStretch int
	// grows is whether the last walk ended at the cursor.
	grows bool
	// overAnnounced is the last head whose walk passed an announced one, and that one.
	overAnnounced [2]cid.Cid
}

// Clear drops the unfinished walks.
func (s *State) Clear() {
	s.current.drop()
	s.aside.drop()
	s.current, s.aside, s.firstStretch, s.grows = nil, nil, 0, false
}

// A Walker makes the walks of one round, one at a time.
type Walker struct {
	state   *State
	round   *round.Round
	steps   *steps.Sender
	backlog *backlog.Backlog
	found   bool
}

// NewWalker returns a Walker whose walks end at, or add to, a backlog.
func NewWalker(state *State, r *round.Round, sender *steps.Sender, b *backlog.Backlog) *Walker {
	return &Walker{state: state, round: r, steps: sender, backlog: b}
}

// FoundAny reports whether the round has found an advertisement.
func (k *Walker) FoundAny() bool { return k.found }

// Known reports whether a walk can end at id without asking the ledger.
func (k *Walker) Known(id cid.Cid) bool {
	return !id.Defined() || id == k.round.Chain.Cursor || id == k.backlog.Head()
}

// Passed reports whether the last walk that came to an announced head was from head, and came to that one.
func (k *Walker) Passed(head, announced cid.Cid) bool {
	return k.state.overAnnounced == [2]cid.Cid{head, announced}
}

// Current returns the walk that has begun and has not been dropped, or nil.
func (k *Walker) Current() *Walk { return k.state.current }

// Begin makes a walk from head the current one. There must be none.
func (k *Walker) Begin(head cid.Cid) *Walk {
	k.state.current = &Walk{
		findings: Findings{Head: head, Next: head}, found: k.backlog.Beside(head),
		overtaken: map[peer.ID]bool{}, appliers: map[peer.ID]bool{},
	}
	return k.state.current
}

// Drop drops the current walk, if there is one.
func (k *Walker) Drop() {
	k.state.current.drop()
	k.state.current = nil
}

// SetAside keeps the current walk if it has got somewhere, unless the one that is kept already still does. Otherwise it drops it.
func (k *Walker) SetAside() {
	if s := k.state; s.current != nil && s.current.found.Len() > 0 && (s.aside == nil || s.aside.tries > mostTries) {
		s.aside, s.current = s.current, s.aside
	}
	k.Drop()
}

// IsAside reports whether the walk that is kept is from head.
func (k *Walker) IsAside(head cid.Cid) bool {
	return k.state.aside != nil && k.state.aside.findings.Head == head
}

// ResumeAside makes that walk, if there is one, the current one for a call of finish. What is left of it is set aside again.
func (k *Walker) ResumeAside(finish func()) {
	w := k.state.aside
	if w == nil {
		return
	}
	before := w.found.Len()
	k.state.current, k.state.aside = w, nil
	finish()
	if w.tries++; w.found.Len() != before {
		w.tries = 0
	}
	k.SetAside()
}

// DropAside drops that walk.
func (k *Walker) DropAside() {
	k.state.aside.drop()
	k.state.aside = nil
}

// ExpectLike sizes the next walk's first stretch by a finished one.
// The next walk of a chain that just grows will end at its cursor too, so it need not feel its way.
func (k *Walker) ExpectLike(f *Findings) {
	k.state.grows = f.Next == k.round.Chain.Cursor
	if k.state.firstStretch = 0; f.EndsAt(k.round.Chain.Cursor) && f.Ads > 1 {
		k.state.firstStretch = 4 * int(min(f.Ads, backlog.SegmentAds))
	}
}

// Adopt ends the current walk, which is finished. What it has found is added to a backlog that it extends, or else replaces that.
func (k *Walker) Adopt() error {
	w := k.state.current
	defer k.Drop()
	long := w.found.Len() > backlog.SegmentAds
	if !w.findings.EndsAt(k.backlog.Head()) {
		k.ReplaceBacklog()
	} else {
		w.found.Reverse()
		if err := k.backlog.Extend(w.found); err != nil {
			k.backlog.Clear()
			return round.Blockedf(cid.Undef, "%w", err)
		}
	}
	if long {
		k.backlog.WriteManifest(backlog.Basis{Open: k.round.Open, Head: k.steps.Progress().Head})
	}
	return nil
}

// ReplaceBacklog ends the current walk, and makes what it has found the backlog.
func (k *Walker) ReplaceBacklog() {
	k.state.current.found.Reverse()
	k.backlog.Replace(k.state.current.found)
	k.Drop()
}

// Finish takes the current walk to its end. After an error it can go on where it was.
func (k *Walker) Finish() error {
	r, w := k.round, k.state.current
	rd := newReader(r, k.Known, max(k.state.firstStretch, k.announcedStretch()))
	defer rd.close()
	var unsettled []*stretch
	// settleAllBut reports whether the walk goes on.
	settleAllBut := func(keep int) (bool, error) {
		for ; len(unsettled) > keep; unsettled = unsettled[1:] {
			err := k.settle(w, unsettled[0])
			if delay.Found(r.Ctx, w.found.Len()); err != nil || w.findings.End != Unfinished {
				return false, err
			}
			rd.release(unsettled[0])
		}
		return true, nil
	}
	for next := w.findings.Next; ; {
		s := &stretch{}
		if !rd.tryCharge(s, rd.nextCharge()) {
			if goesOn, err := settleAllBut(0); !goesOn {
				return err
			}
			w.found.Unload()
			if err := rd.awaitCharge(s); err != nil {
				return cmp.Or(k.steps.Await(), err)
			}
		}
		s, err := rd.read(s, next)
		if err != nil {
			return err
		}
		next, unsettled = s.previous, append(unsettled, s)
		// Short stretches are settled at once: a walk that ends soon should not run past its end.
		ahead := checksInFlight
		if !s.long || s.slow || s.fetchErr != nil || k.Known(next) || r.TimeIsUp() {
			ahead = 0
		}
		if goesOn, err := settleAllBut(ahead); !goesOn {
			return err
		}
		if s.fetchErr != nil {
			return k.endOrWait(w, s.fetchErr)
		}
		if len(unsettled) == 0 && r.TimeIsUp() {
			return cmp.Or(k.steps.Await(), round.ErrPaused)
		}
	}
}

// announcedStretch is the first stretch of a live chain that has announced several advertisements since it last moved, or else 0.
func (k *Walker) announcedStretch() int {
	if n := len(k.round.Chain.Contact.Announced); n > 1 && k.state.grows {
		return 2 * n
	}
	return 0
}

// endOrWait is for a walk whose next advertisement cannot be fetched. It need not be, if it is applied.
func (k *Walker) endOrWait(w *Walk, cause error) error {
	f := &w.findings
	v, err := k.round.VerdictOn(f.Next)
	if err != nil {
		return err
	}
	f.Meet(v.Age)
	if f.End = endAt(&v); f.End != Unfinished {
		return nil
	}
	return round.Blockedf(f.Next, "fetching advertisement %s: %w", f.Next, cause)
}

// settle spools what is new in a stretch, and marks it as queued.
func (k *Walker) settle(w *Walk, s *stretch) error {
	s.checked()
	if s.checkErr != nil {
		return s.checkErr
	}
	f, chain := &w.findings, &k.round.Chain
	ads, next, end := s.ads, s.previous, Unfinished
	if i := slices.IndexFunc(s.verdicts, func(v wire.Verdict) bool { return v.Done }); i >= 0 {
		f.Verdict, f.AtStart, f.Unique = s.verdicts[i], !ads[i].Previous.Defined(), s.unique[i]
		ads, next, end = ads[:i], ads[i].CID, endAt(&s.verdicts[i])
	} else if k.Known(next) {
		end = OnThisChain
	}
	for _, v := range s.verdicts[:min(len(ads)+1, len(s.verdicts))] {
		f.Meet(v.Age)
	}
	if w.found.Len() == 0 && len(ads) > 0 {
		k.noteHeadInGap(ads[0].CID, &s.verdicts[0])
	}
	queue := &steps.Step{Advance: wire.Advance{Distance: w.found.Len(), Waypoint: s.long}, Work: limits.WalkWork * limits.Work(len(ads))}
	var removals []backlog.ContextKey
	for i := range ads {
		if w.note(&ads[i], &s.verdicts[i]) {
			removals = append(removals, backlog.KeyOf(&ads[i]))
		}
		k.recognize(f, ads[i].CID)
		if s.verdicts[i].Action != wire.Pass && !s.marked {
			queue.Queued = append(queue.Queued, ads[i].CID)
		}
	}
	if k.round.Ledger.Scope == (wire.Scope{}) {
		k.round.Judged.Keep(k.round.Now(), ads, s.verdicts)
	}
	if err := w.Add(ads, removals, next); err != nil {
		return round.Blockedf(f.Next, "%w", err)
	}
	f.End, k.found = end, k.found || len(ads) > 0
	k.steps.SetLag(max(k.steps.Progress().Lag, k.backlog.Len()+w.found.Len()))
	// On a chain that has started again, the mark of an announce may have been used up.
	announced := !chain.Restart.Head.Defined() && !slices.ContainsFunc(ads, func(ad wire.Ad) bool { return !slices.Contains(chain.Contact.Announced, ad.CID) })
	switch {
	case len(queue.Queued) == 0, announced && len(ads) == 1:
		return nil // an earlier walk or an announce has marked them
	case announced && next == chain.Cursor && k.backlog.Len() == 0 && w.found.Len() == uint64(len(queue.Queued)):
		k.steps.MarkIfLeft(queue.Queued)
		return nil
	}
	return k.steps.Send(queue)
}

// recognize notes whether a walk has found one of the advertisements that the chain's record names.
func (k *Walker) recognize(f *Findings, ad cid.Cid) {
	chain, progress := &k.round.Chain, k.steps.Progress()
	f.Accepted = f.Accepted || ad == chain.AcceptedHead
	if ad == progress.Head {
		f.Followed = ad
	}
	if ad == round.LastAnnounced(chain) {
		k.state.overAnnounced = [2]cid.Cid{f.Head, ad}
	}
	if ad == progress.Blocked {
		k.steps.Resume()
	}
}

// noteHeadInGap keeps the gap open if a walk starts from a stale head. A new head that does not lead to the gap's end is a fork, which ends the gap.
func (k *Walker) noteHeadInGap(head cid.Cid, v *wire.Verdict) {
	if p := k.steps.Progress(); p.Gap.End != 0 && v.Queued && head != p.Head {
		k.steps.SetGap(wire.Gap{End: p.Gap.End, EndUnseen: true})
	}
}
