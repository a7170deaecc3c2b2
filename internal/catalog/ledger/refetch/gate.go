package refetch

import (
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/contacts"
	"github.com/hushdex/hushdex/internal/catalog/ledger/content"
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

func end(x *rows.Tx, id peer.ID) {
	p := x.EditProvider(id)
	p.Refetch.WholeAt = x.At
	content.Touch(x, p)
	if p.Postponed > 0 { // which are wanted again from now on
		for _, publisher := range policy.Speakers(x.State, id) {
			contacts.Wake(x, publisher)
		}
	}
}

// GiveUp lets a provider into answers with what it has. Its debts can still be paid.
func GiveUp(x *rows.Tx, id peer.ID) {
	r := &x.EditProvider(id).Refetch
	r.Gate = rows.GateOf(r.Gate.Behind(), true)
	end(x, id)
}

// SkipDebts is the operator's command to wait no longer for what publisher cannot give again.
func SkipDebts(x *rows.Tx, publisher peer.ID) *wire.Refusal {
	refusal := wire.Refuse(wire.Invalid, "the chain of publisher %s is not waiting for entries that are to be fetched again", publisher)
	ch := x.Chain(publisher)
	for _, d := range Debtors(x.State, publisher) {
		switch held := x.Provider(d.Provider).Refetch.Gate == rows.HeldForChains; {
		case held && refusal != nil:
			refusal = wire.Refuse(wire.Invalid, "provider %s is out of answers until its chains have caught up, or until `hushdex provider accept-rollback %[1]s`", d.Provider)
		case !held && !d.Preparing && !d.Optional && (ch.Waiting != "" || ch.RefetchWaiting != "" || ch.Unfollowed != ""):
			GiveUp(x, d.Provider)
			refusal = nil
		}
	}
	return refusal
}

// excusable reports whether publisher may lack a provider's entries: under a setting, once its chain has left a branch, or after a long silence.
func excusable(s *rows.State, publisher, id peer.ID) bool {
	return policy.SkipsMissing(s, publisher, id) || !s.Chain(publisher).Forked.IsZero() || s.Provider(id).Refetch.Absence == rows.Returned
}

// NoteLacking notes that publisher has none of what a provider is owed. The refetch is given up once that is so, and excusable, for all its publishers.
func NoteLacking(x *rows.Tx, publisher, id peer.ID) {
	r := &x.Provider(id).Refetch
	if !r.Pending() && AwaitsPayments(x.State, publisher, id) {
		x.EditProvider(id).Refetch.Asked = append(r.Asked, publisher)
	}
	if !r.Pending() || r.Emptied() || r.Gate.Behind() || !excusable(x.State, publisher, id) {
		return
	}
	if !slices.Contains(r.Lacking, publisher) {
		x.EditProvider(id).Refetch.Lacking = append(r.Lacking, publisher)
	}
	mayHave := func(source peer.ID) bool {
		ch := x.Chain(source)
		return !slices.Contains(r.Lacking, source) && (r.Absence != rows.Returned || ch.Presence == wire.Present && ch.Silence == 0)
	}
	if !slices.ContainsFunc(Served(x.State, id), mayHave) {
		GiveUp(x, id)
	}
}

// Hold keeps a provider out of answers until its chains have caught up, whatever was given up or accepted before.
func Hold(x *rows.Tx, id peer.ID) { x.EditProvider(id).Refetch.Gate = rows.HeldForChains }

// CaughtUp ends that wait.
func CaughtUp(x *rows.Tx, id peer.ID) {
	r := &x.EditProvider(id).Refetch
	r.Gate = rows.GateOf(false, r.Gate.GivenUp())
	end(x, id)
}

// NoteJudged records that the opening of the index has shown or held a provider.
func NoteJudged(x *rows.Tx, id peer.ID) { x.EditProvider(id).Refetch.Judged = true }
