// Package reading takes a publisher's advertisements in order. It tells workers what to do with each (a verdict), and applies the
// ops that they then send. It owns no rows: it calls the packages that do.
package reading

import (
	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/content"
	"github.com/hushdex/hushdex/internal/catalog/ledger/history"
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// A Reading is one way through a publisher's advertisements: its live chain, one of its lists, or its chain in a rebuild's draft.
// All three judge and apply an advertisement with the code in op.go, which calls these methods wherever they differ.
type Reading interface {
	subject() *base
	// edit returns how far the reading has come, for the step to change, or nil if it is over.
	edit(x *rows.Tx) *wire.Reading
	// advance applies a step whose token fits.
	advance(x *rows.Tx, a *wire.Advance) *wire.Refusal
	// describe returns the publisher as this reading's worker sees it.
	describe(open bool, acknowledged index.Position) *wire.Publisher
	// skip gives up the advertisement that it waits at, on the operator's word.
	skip(x *rows.Tx, dropEarlier bool) *wire.Refusal
	// acceptAbandoned takes the operator's word that the chain has not forked away from ad, and reports whether that was the doubt.
	acceptAbandoned(ad cid.Cid) bool

	judge
	applier
}

// A judge says what a reading is to do with an advertisement. It changes nothing.
type judge interface {
	// decide returns the action if the advertisement's entries can be had, and the reason for a Reject.
	decide(ad *wire.Ad, open bool) (wire.Action, rejection)
	// verdict adds to that all that a worker needs to plan its walk.
	verdict(ad *wire.Ad, open bool) *wire.Verdict
	// mayPostpone reports whether it may go on without the entries, and maySkip whether it may without the advertisement.
	mayPostpone(ad *wire.Ad) bool
	maySkip(ad *wire.Ad) bool
	// mayDefer reports whether it may put an advertisement on a list that has closed since the verdict.
	mayDefer() bool
	// mayBeReplayed reports whether an op goes on from a place that its provider has left, on this chain or another.
	mayBeReplayed(op *wire.Op) bool
	// sequenceOf returns the Sequence that an advertisement gets if it is applied now.
	sequenceOf(ad cid.Cid) uint64
}

// An applier has a reading's part in each op, in the order of the calls.
type applier interface {
	// refetch applies a Refetch op, which is no advertisement.
	refetch(x *rows.Tx, a *wire.Advance, op *wire.Op) *wire.Refusal
	// admit refuses an op that this reading cannot have.
	admit(x *rows.Tx, op *wire.Op) *wire.Refusal
	// comeTo notes where an op shows the reading to be, and refuses it if it could undo later advertisements.
	comeTo(x *rows.Tx, op *wire.Op) *wire.Refusal

	// One of these five follows. pass is for an advertisement that some chain has applied.
	pass(x *rows.Tx, ad *wire.Ad)
	giveUp(x *rows.Tx, ad cid.Cid, reason string)
	reject(x *rows.Tx, ad *wire.Ad, why rejection)
	// notePiece is for a piece other than the last, with lag advertisements still to come.
	notePiece(x *rows.Tx, ad *wire.Ad, lag uint64)
	// place gives the row of an applied advertisement its place in the chain, and returns when the chain first came to it.
	place(x *rows.Tx, ad *wire.Ad, row *history.Row) index.Position

	// moveCursor ends every op but a piece.
	moveCursor(x *rows.Tx, ad cid.Cid)
}

// Of returns the reading of a publisher that a scope names. s must be the state as that scope sees it.
func Of(s *rows.State, scope wire.Scope, publisher peer.ID) Reading {
	switch b := (base{s, publisher}); {
	case scope.Rebuild != 0:
		return &draftChain{walk{b}}
	case scope.List != "":
		return &list{b, scope.List}
	default:
		return &liveChain{walk{b}}
	}
}

// A base is what all readings have in common. It has the methods that only one of them needs to replace.
type base struct {
	*rows.State
	publisher peer.ID
}

func (b *base) subject() *base { return b }

// ownChain returns the publisher's chain.
func (b *base) ownChain() *wire.Chain { return b.Chain(b.publisher) }

func (b *base) mayPostpone(ad *wire.Ad) bool {
	return policy.SkipsMissing(b.State, b.publisher, ad.Provider)
}

func (*base) maySkip(*wire.Ad) bool { return false }

func (*base) mayDefer() bool { return false }

func (*base) acceptAbandoned(cid.Cid) bool { return false }

func (*base) refetch(*rows.Tx, *wire.Advance, *wire.Op) *wire.Refusal { return incompleteOp() }

// Advance moves a reading on by one step, if the step was planned on its present state.
func Advance(x *rows.Tx, r Reading, a *wire.Advance) *wire.Refusal {
	if a.Sealing != wire.Fingerprint(x.Sealer) {
		return wire.Refuse(wire.Outdated, "the step was sealed for another cluster, or for this one before it was restored")
	}
	if a.Open != policy.IsOpen(x.State, a.Open) {
		return wire.Refuse(wire.Outdated, "the step was planned before the operator changed who may publish")
	}
	if refusal := a.CheckSizes(x.Rules()); refusal != nil {
		return refusal
	}
	x.Fingerprint, x.Visible, x.Acknowledged = a.Sealing, a.Visible, a.Acknowledged
	if at := r.edit(x); at == nil || at.Token != a.From {
		return wire.Refuse(wire.Outdated, "the chain has been moved by another worker or by the operator")
	}
	return r.advance(x, a)
}

// Reads lists the keys of the contexts and advertisements that a step is about.
func Reads(s *rows.State, a *wire.Advance) (keys [][]byte) {
	for i := range a.Ops {
		switch op := &a.Ops[i]; {
		case op.Action == wire.Pass:
			keys = append(keys, s.AdKey(op.Ad.CID).In(rows.AppliedSpace))
		case op.Action.Changes() || op.Action == wire.Refetch:
			keys = append(keys, rows.ContextKey(s.Provider(op.Ad.Provider).Number, op.Ad.ContextID))
		}
		if s.Rebuild != nil { // which looks at the live provider too
			keys = append(keys, s.AdKey(a.Ops[i].Ad.CID).In(rows.AppliedSpace))
		}
	}
	return keys
}

// Describe returns all that the ledger knows of a publisher, as the worker of one of its readings needs it.
func Describe(r Reading, open bool, acknowledged index.Position) *wire.Publisher {
	b, p := r.subject(), r.describe(open, acknowledged)
	if !history.Resumable(b.State, p.Partial) || p.Partial.Resume == nil {
		p.Partial = wire.Partial{}
	}
	p.MostAds, p.SmallLimit = policy.QuotaUnder(b.State, p.ID, b.Globals()).Ads, content.SmallLimit(b.State, new(b.Globals()))
	return p
}
