package history

import (
	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// Resumable reports whether the generation that took p's pieces still lives.
func Resumable(s *rows.State, p wire.Partial) bool {
	return p.Ad.Defined() && s.Context(s.Provider(p.Provider).Number, p.ContextID).Generation == p.Generation
}

// Fence makes every step of a reading fail that was planned before now.
func Fence(x *rows.Tx, r *wire.Reading) { r.Token = wire.Token{Step: uint64(x.At)} }

// BeginOps takes from a step what the rows of its ops need.
func BeginOps(r *wire.Reading, a *wire.Advance) { r.Gap = a.Progress.Gap }

// EndOps takes the rest of what a step reports, and its token.
func EndOps(r *wire.Reading, a *wire.Advance) { r.Token, r.Progress = a.To, a.Progress }

// MoveCursor takes a reading of a chain past an advertisement.
func MoveCursor(ch *wire.Chain, r *wire.Reading, ad cid.Cid) {
	r.Cursor, r.Partial = ad, (wire.Partial{})
	if ad == ch.Restart.Head {
		ch.Restart = wire.Restart{}
	}
}

// Count counts an advertisement that a step has taken the chain past.
func Count(ch *wire.Chain) { ch.Walked, ch.Ads = true, ch.Ads+1 }

// TakePlace gives the next Sequence to an advertisement that goes on a list.
func TakePlace(ch *wire.Chain) uint64 {
	ch.Sequence++
	return ch.Sequence
}

// NotePiece records where an advertisement goes on after a piece. It returns how many hashes its pieces have so far.
func NotePiece(r *wire.Reading, op *wire.Op, generation index.Generation) (hashes uint64) {
	hashes = op.Hashes
	if op.Continues {
		hashes += r.Partial.Hashes
	}
	r.Partial = wire.Partial{Ad: op.Ad.CID, Resume: op.Resume, Provider: op.Ad.Provider, ContextID: op.Ad.ContextID, Generation: generation, Hashes: hashes}
	return hashes
}

// NoteBranch notes that a chain goes on from somewhere other than where it was.
func NoteBranch(ch *wire.Chain) { ch.Branched = ch.Sequence }

// NotePassed clears the tip of a chain that passes an advertisement with which another chain has gone on from that tip.
func NotePassed(x *rows.Tx, publisher peer.ID, ad *wire.Ad, row *Row) {
	if ch := x.Chain(publisher); ad.Previous.Defined() && ad.Previous == ch.Tip && row.Publisher != publisher {
		ch.Tip = cid.Undef
	}
}

// NoteSkipped marks an advertisement as given up, at its Sequence.
func NoteSkipped(x *rows.Tx, publisher peer.ID, ad cid.Cid, sequence uint64, reason string) {
	x.Chain(publisher).Skips++
	SetMarkAt(x, ad, publisher, sequence, Mark{Kind: Skipped, Reason: reason})
}

// NoteMissed records that a chain has skipped an advertisement that it could not read. All between that one and the cursor are lost with it.
func NoteMissed(x *rows.Tx, ch *wire.Chain, ad cid.Cid) {
	ch.Blind, ch.BlindStart, ch.MissedAt, ch.Missed = ch.Sequence+1, ch.BlindStart || !ch.Cursor.Defined(), x.At, ad
}

// EndWait clears what a reading was waiting for, since the operator has let it go on.
func EndWait(r *wire.Reading) { r.Blocked, r.Waiting, r.Doubt = cid.Undef, "", wire.NoDoubt }

// Accept lets a chain apply an advertisement in spite of a doubt.
func Accept(ch *wire.Chain, ad cid.Cid, doubt wire.Doubt) {
	ch.Accepted = wire.Acceptance{Ad: ad, Doubt: doubt}
}

// AcceptHead lets a head replace the chain, although the reading has found no proof for it.
func AcceptHead(ch *wire.Chain, r *wire.Reading, head cid.Cid) {
	ch.AcceptedHead, r.Unconfirmed = head, cid.Undef
}

// SpendAcceptedHead ends that leave, since the live cursor has moved.
func SpendAcceptedHead(ch *wire.Chain) { ch.AcceptedHead = cid.Undef }

// EndWalk drops what a chain has kept of its way to the head.
func EndWalk(x *rows.Tx, publisher peer.ID) {
	// Only a walk that has marked something has waypoints, and looking for them seeks in every level of the table.
	if ch := x.Chain(publisher); ch.Marked > 0 {
		DropWaypoints(x, publisher)
		ch.Marked = 0
	}
}

// ReachedHead is EndWalk for a live chain.
func ReachedHead(x *rows.Tx, publisher peer.ID) {
	EndWalk(x, publisher)
	ch := x.Chain(publisher)
	ch.Drained = x.At
	if ch.Cursor.Defined() {
		ch.Restart = wire.Restart{}
	}
}

// Revive prepares the chain of a publisher that is announced for the first time, or again after it was forgotten.
// A chain that returns keeps its place and its addresses, since whoever announces first may be a stranger.
func Revive(x *rows.Tx, publisher peer.ID) {
	ch := x.EditChain(publisher)
	old := ch.Progress
	ch.Progress = (wire.Progress{})
	if ch.Cursor.Defined() {
		ch.Progress = wire.Progress{
			Addrs: old.Addrs, Copies: old.Copies, ManyAddrs: old.ManyAddrs,
			Head: old.Head, Forked: old.Forked, Provisional: old.Provisional, Gap: old.Gap,
		}
	}
	if ch.Epoch == 0 && !ch.Cursor.Defined() {
		ch.Epoch = uint64(x.At) // This voids any mark that is left of a chain which was dropped.
	}
}
