package steps

import (
	"slices"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
)

// The methods in this file are the only ways to change the progress that the next step will carry.

// Progress returns the chain's, as it will be once all steps are committed. The caller may not change it.
func (s *Sender) Progress() *wire.Progress { return &s.progress }

// SetLag says how many advertisements have been found, and are not yet in a step.
func (s *Sender) SetLag(ads uint64) { s.progress.Lag = ads }

// FinishOne counts one of those as done.
func (s *Sender) FinishOne() { s.progress.Lag-- }

// JumpTo records the link of an advertisement that may not follow the cursor.
func (s *Sender) JumpTo(ad *wire.Ad) { s.progress.Jump = wire.Link{Ad: ad.CID, Previous: ad.Previous} }

// SetGap says which gap the chain is in.
func (s *Sender) SetGap(gap wire.Gap) { s.progress.Gap = gap }

// SetSilence says for how long the publisher has served no head, and what follows from that.
func (s *Sender) SetSilence(silence time.Duration, presence wire.Presence) {
	s.progress.Silence, s.progress.Presence = silence, presence
}

// SetRefetchFailure says why the publisher has not given entries that are to be fetched again, or "".
func (s *Sender) SetRefetchFailure(why string) { s.progress.RefetchWaiting = why }

// SetRepeat says which old head the publisher serves.
func (s *Sender) SetRepeat(repeat wire.Repeat) { s.progress.Repeat = repeat }

// ConfirmBranch notes that an address which may replace the chain has served its head.
func (s *Sender) ConfirmBranch() { s.progress.Provisional = false }

// SetHead names the head that the reading is at, or on its way to.
func (s *Sender) SetHead(head cid.Cid) { s.progress.Head, s.settled = head, false }

// Follow is SetHead for a new head of the live chain, which ends what was recorded against earlier ones.
func (s *Sender) Follow(head cid.Cid, forks bool) {
	p := &s.progress
	p.Head, p.Repeat, p.Unfollowed, p.Unconfirmed = head, wire.Repeat{}, "", cid.Undef
	if forks {
		p.Forked = s.round.Now()
	}
}

// SetUnfollowed says why a head has had no effect, or "", and which head the operator could accept.
func (s *Sender) SetUnfollowed(why string, unconfirmed cid.Cid) {
	if p := &s.progress; p.Unfollowed != why || p.Unconfirmed != unconfirmed {
		p.Unfollowed, p.Unconfirmed, s.settled = why, unconfirmed, false
	}
}

// Wait says why the chain waits. walking is whether a walk has come to the advertisement that it waits at.
func (s *Sender) Wait(why *round.BlockedError, walking bool) {
	p := &s.progress
	if p.Waiting == "" || p.Blocked != why.Ad {
		p.WaitingSince = s.round.Now()
	}
	p.Waiting, p.Blocked, p.Doubt, p.Unconfirmed = round.Reason(why), why.Ad, why.Doubt(), why.Unconfirmed
	p.Walking, p.Pruned = walking, why.Pruned
}

// Resume ends the wait.
func (s *Sender) Resume() {
	p := &s.progress
	p.Waiting, p.WaitingSince, p.Blocked, p.Doubt = "", time.Time{}, cid.Undef, wire.NoDoubt
}

// ResumeUnlessBlocked ends a wait that is not at an advertisement.
func (s *Sender) ResumeUnlessBlocked() {
	if !s.progress.Blocked.Defined() {
		s.Resume()
	}
}

// ReachHead notes that everything announced before the round began is dealt with. The next step must say AtHead.
func (s *Sender) ReachHead() {
	s.Resume()
	p := &s.progress
	p.Lag, p.Served = 0, s.round.Chain.Contact.Position
	p.Gap.EndUnseen = p.Gap.End != 0
	s.Settle()
}

// Settle notes that the round needs no further step to report how it has ended, unless it comes to wait.
func (s *Sender) Settle() { s.settled = true }

// Settled reports whether that is still so.
func (s *Sender) Settled() bool { return s.settled }

// KeepProgress makes the present progress the reported one, for a round that has put it on the record or found it there.
func (s *Sender) KeepProgress() { s.state.reported = s.progress }

// observed returns the progress, with what the publisher's client and the prefetcher have seen.
func (s *Sender) observed(atHead bool) wire.Progress {
	p, r := s.progress, s.round
	p.Addrs, p.Copies = r.Source.Addrs()
	p.ManyAddrs = r.Source.ManyAddrs()
	p.Unwalked, p.FallsBehind = r.Ahead.Lag(atHead)
	return p
}

// MarkIfLeft takes a whole backlog, newest first, whose announces show it as queued. It usually takes one step, so marking it first would
// double the steps. Those marks have no distance from the head, so Report marks whatever a round leaves.
func (s *Sender) MarkIfLeft(ads []cid.Cid) { s.state.unmarked = ads }

// passUnmarked drops one of those that the chain has come to, and the ones before it.
func (s *Sender) passUnmarked(ad cid.Cid) {
	if i := slices.Index(s.state.unmarked, ad); i >= 0 {
		s.state.unmarked = s.state.unmarked[:i]
	}
}

// Report commits the progress, if the ledger does not have it yet. With forget, it has the ledger forget the publisher.
func (s *Sender) Report(atHead, forget bool) error {
	if atHead {
		s.ReachHead()
	}
	p, old := s.observed(atHead), &s.round.Chain
	if s.passUnmarked(old.Cursor); atHead {
		s.state.unmarked = nil
	}
	if !forget && !old.Reopens && s.token == old.Token && len(s.state.unmarked) == 0 && tellsNothingNew(&p, &old.Progress) {
		return nil
	}
	err := s.Commit(wire.Advance{AtHead: atHead, Forget: forget, Queued: s.state.unmarked})
	if err == nil {
		s.state.unmarked = nil
	}
	return err
}

// tellsNothingNew compares the fields that are worth a step of their own.
func tellsNothingNew(p, old *wire.Progress) bool {
	return slices.Equal(p.Addrs, old.Addrs) && slices.Equal(p.Copies, old.Copies) && p.ManyAddrs == old.ManyAddrs &&
		p.Head == old.Head && p.Unconfirmed == old.Unconfirmed && p.Unfollowed == old.Unfollowed && p.Repeat == old.Repeat &&
		p.Waiting == old.Waiting && p.Blocked == old.Blocked && p.Pruned == old.Pruned &&
		p.Lag == old.Lag && p.Unwalked == old.Unwalked && p.FallsBehind == old.FallsBehind &&
		p.Served == old.Served && p.Presence == old.Presence && p.Silence == old.Silence
}
