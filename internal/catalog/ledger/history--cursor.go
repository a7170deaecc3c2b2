package ledger

import (
	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// history_Fence makes every step of a reading fail that was planned before now.
func (x *tx) history_Fence(r *wire.Reading) { r.Token = wire.Token{Step: uint64(x.at)} }

// history_BeginOps takes from a step what the rows of its ops need.
func history_BeginOps(r *wire.Reading, a *wire.Advance) { r.Gap = a.Progress.Gap }

// history_EndOps takes the rest of what a step reports, and its token.
func history_EndOps(r *wire.Reading, a *wire.Advance) { r.Token, r.Progress = a.To, a.Progress }

// history_MoveCursor takes a reading of a chain past an advertisement.
func history_MoveCursor(ch *wire.Chain, r *wire.Reading, ad cid.Cid) {
	if r.Cursor, r.Partial = ad, (wire.Partial{}); ad == ch.Restart.Head {
		ch.Restart = wire.Restart{}
	}
}

// history_Count counts an advertisement that a step has taken the chain past.
func history_Count(ch *wire.Chain) { ch.Walked, ch.Ads = true, ch.Ads+1 }

// history_TakePlace gives the next Sequence to an advertisement that goes on a list.
func history_TakePlace(ch *wire.Chain) uint64 {
	ch.Sequence++
	return ch.Sequence
}

// history_NotePiece records where an advertisement goes on after a piece. It returns how many hashes its pieces have so far.
func history_NotePiece(r *wire.Reading, op *wire.Op, generation index.Generation) (hashes uint64) {
	if hashes = op.Hashes; op.Continues {
		hashes += r.Partial.Hashes
	}
	r.Partial = wire.Partial{Ad: op.Ad.CID, Resume: op.Resume, Provider: op.Ad.Provider, ContextID: op.Ad.ContextID, Generation: generation, Hashes: hashes}
	return hashes
}

// history_NoteBranch notes that a chain goes on from somewhere other than where it was.
func history_NoteBranch(ch *wire.Chain) { ch.Branched = ch.Sequence }

// history_NotePassed is for a chain that goes past an advertisement with this row. If another chain has gone on from its tip, it has none any more.
func (x *tx) history_NotePassed(publisher peer.ID, ad *wire.Ad, row *applied) {
	if ch := x.chain(publisher); ad.Previous.Defined() && ad.Previous == ch.Tip && row.Publisher != publisher {
		ch.Tip = cid.Undef
	}
}

// history_NoteSkipped marks an advertisement as given up, at its Sequence.
func (x *tx) history_NoteSkipped(publisher peer.ID, ad cid.Cid, sequence uint64, reason string) {
	x.chain(publisher).Skips++
	x.markAt(ad, publisher, sequence, mark{Kind: markSkipped, Reason: reason})
}

// history_NoteMissed is for a skipped advertisement that could not be read. All between it and the cursor are lost with it.
func (x *tx) history_NoteMissed(ch *wire.Chain, ad cid.Cid) {
	ch.Blind, ch.BlindStart, ch.MissedAt, ch.Missed = ch.Sequence+1, ch.BlindStart || !ch.Cursor.Defined(), x.at, ad
}

// history_EndWait is for a reading that the operator has let go on.
func history_EndWait(r *wire.Reading) { r.Blocked, r.Waiting, r.Doubt = cid.Undef, "", wire.NoDoubt }

// history_Accept lets a chain apply an advertisement in spite of a doubt.
func history_Accept(ch *wire.Chain, ad cid.Cid, doubt wire.Doubt) {
	ch.Accepted = wire.Acceptance{Ad: ad, Doubt: doubt}
}

// history_AcceptHead lets a head replace the chain, although the reading has found no proof for it.
func history_AcceptHead(ch *wire.Chain, r *wire.Reading, head cid.Cid) {
	ch.AcceptedHead, r.Unconfirmed = head, cid.Undef
}

// history_SpendAcceptedHead ends that leave, since the live cursor has moved.
func history_SpendAcceptedHead(ch *wire.Chain) { ch.AcceptedHead = cid.Undef }

// history_EndWalk drops what a chain has kept of its way to the head.
func (x *tx) history_EndWalk(publisher peer.ID) {
	x.dropWaypoints(publisher)
	x.chain(publisher).Marked = 0
}

// history_ReachedHead is EndWalk for a live chain.
func (x *tx) history_ReachedHead(publisher peer.ID) {
	x.history_EndWalk(publisher)
	ch := x.chain(publisher)
	if ch.Drained = x.at; ch.Cursor.Defined() {
		ch.Restart = wire.Restart{}
	}
}

// history_Revive prepares the chain of a publisher that is announced for the first time, or again after it was forgotten.
// A chain that returns keeps its place and its addresses, since whoever announces first may be a stranger.
func (x *tx) history_Revive(publisher peer.ID) {
	ch := x.editChain(publisher)
	old := ch.Progress
	if ch.Progress = (wire.Progress{}); ch.Cursor.Defined() {
		ch.Progress = wire.Progress{Addrs: old.Addrs, Copies: old.Copies, ManyAddrs: old.ManyAddrs, Head: old.Head, Forked: old.Forked, Provisional: old.Provisional, Gap: old.Gap}
	}
	if ch.Epoch == 0 && !ch.Cursor.Defined() {
		ch.Epoch = uint64(x.at) // This voids any mark that is left of a chain which was dropped.
	}
}
