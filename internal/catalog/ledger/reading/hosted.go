package reading

import (
	"fmt"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/history"
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/proto/version"
	"github.com/hushdex/hushdex/internal/seal"
)

// An advertisement's signature covers neither its context ID nor who is on its list of extended providers. Only the head's signature
// does, and that proves nothing if the publisher may only serve. Such a publisher could add a peer to a list, or use an old signature
// again for another context, which makes a fork. A provider may mean either, so the reading waits until the operator has asked it.

// checkHosted refuses an op that its publisher may have made up from the provider's signatures.
func checkHosted(x *rows.Tx, r Reading, op *wire.Op) *wire.Refusal {
	b, ad := r.subject(), &op.Ad
	if !x.Under(version.Eighth) || !op.Action.Changes() && op.Action != wire.Defer || op.Continues || policy.SignsFor(x.State, b.publisher, ad.Provider) {
		return nil
	}
	ch := b.ownChain()
	if ch.Accepted.Ad == ad.CID || ch.CatchUp.Accepted == ad.CID { // This doubt comes before any other, so the operator has seen it.
		return nil
	}
	doubt := r.doubtHosted(op)
	if doubt == "" {
		return nil
	}
	return wire.Refuse(wire.Unvouched, "%s, and its publisher may only serve, so nothing shows that provider %s meant that; if the provider confirms advertisement %s, "+
		"run `hushdex provider accept %s`; otherwise `hushdex provider skip %[4]s` leaves it out", doubt, ad.Provider, ad.CID, b.publisher)
}

// doubtHosted is for the extended providers. An advertisement that only awaits its turn on a list has those judged then.
func (b *base) doubtHosted(op *wire.Op) string {
	ad := &op.Ad
	if op.Action == wire.Defer {
		return ""
	}
	p := b.Provider(ad.Provider)
	listed := slices.Concat(p.Extended, b.Context(p.Number, ad.ContextID).Extension.Providers)
	isListed := func(id peer.ID) bool {
		return slices.ContainsFunc(listed, func(e seal.Extended) bool { return e.ID == id })
	}
	for i, e := range ad.Extension.Providers {
		if !policy.SignsFor(b.State, ad.ExtendedSigners[i], ad.Provider) && !isListed(e.ID) && b.Policy(e.ID).Standing != operator.Denied {
			return fmt.Sprintf("it makes %s an extended provider", e.ID)
		}
	}
	return ""
}

// doubtHosted trusts what the live chain has applied.
func (d *draftChain) doubtHosted(op *wire.Op) string {
	if _, applied := history.Applied(d.Live, op.Ad.CID); applied {
		return ""
	}
	return d.walk.doubtHosted(op)
}

func (l *liveChain) doubtHosted(op *wire.Op) string {
	if l.Provider(op.Ad.Provider).Number != 0 && !l.ownChain().AcceptedHead.Defined() && l.goesBack(op) {
		return "it does not follow the provider's last advertisement"
	}
	return l.walk.doubtHosted(op)
}

// goesBack reports whether an op goes on from a place that its provider has left, on this chain or another.
func (l *liveChain) goesBack(op *wire.Op) bool {
	ch := l.ownChain()
	previous, found := history.Applied(l.State, op.Ad.Previous)
	if !found {
		return l.branches(op) && (ch.Cursor.Defined() || ch.Restarting())
	}
	ownEnd := previous.Publisher == l.publisher && !l.branches(op)
	return !ownEnd && l.Provider(op.Ad.Provider).FurthestOn(previous.Publisher).Sequence > previous.Sequence
}
