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

// checkHosted refuses an op that its publisher may have made up from the provider's signatures. why is that of a rejection.
func checkHosted(x *rows.Tx, r Reading, op *wire.Op, why rejection) *wire.Refusal {
	b, ad := r.subject(), &op.Ad
	listed := op.Action == wire.Defer || op.Action == wire.Reject && why.kind == forbidden && policy.SpeaksFor(x.State, b.publisher, ad.Provider)
	if !x.Under(version.Eighth) || !op.Action.Changes() && !listed || op.Continues || policy.SignsFor(x.State, b.publisher, ad.Provider) {
		return nil
	}
	ch := b.ownChain()
	if ch.Accepted.Ad == ad.CID || ch.CatchUp.Accepted == ad.CID { // This doubt comes before any other, so the operator has seen it.
		if x.Rebuild == nil {
			for _, e := range ad.Extension.Providers {
				x.Set(vouchedKey(ad.Provider, e.ID))
			}
		}
		return nil
	}
	var doubt string
	if r.mayBeReplayed(op) {
		doubt = "it does not follow the provider's last advertisement"
	} else if id := b.newExtended(ad); id != "" && !listed { // One that goes on a list is judged when it comes off.
		doubt = fmt.Sprintf("it makes %s an extended provider", id)
	} else {
		return nil
	}
	return wire.Refuse(wire.Unvouched, "%s, and its publisher may only serve, so nothing shows that provider %s meant that; if the provider confirms advertisement %s, "+
		"run `hushdex provider accept %s`; otherwise `hushdex provider skip %[4]s` leaves it out", doubt, ad.Provider, ad.CID, b.publisher)
}

func vouchedKey(provider, extended peer.ID) []byte {
	return rows.Key(rows.VouchedSpace, string(provider), string(extended))
}

// newExtended returns one of an advertisement's extended providers that nobody has vouched for, or "".
func (b *base) newExtended(ad *wire.Ad) peer.ID {
	if len(ad.Extension.Providers) == 0 {
		return ""
	} else if _, applied := history.Applied(b.Live, ad.CID); applied { // and is being rebuilt
		return ""
	}
	p := b.Provider(ad.Provider)
	listed := slices.Concat(p.Extended, b.Context(p.Number, ad.ContextID).Extension.Providers)
	for i, e := range ad.Extension.Providers {
		known := slices.ContainsFunc(listed, func(other seal.Extended) bool { return other.ID == e.ID }) || b.Live.Has(vouchedKey(ad.Provider, e.ID))
		if !known && !policy.SignsFor(b.State, ad.ExtendedSigners[i], ad.Provider) && b.Policy(e.ID).Standing != operator.Denied {
			return e.ID
		}
	}
	return ""
}

// mayBeReplayed goes by the live chain, since a draft reads only one branch.
func (d *draftChain) mayBeReplayed(op *wire.Op) bool {
	live, ad := d.Live.Chain(d.publisher), op.Ad.CID
	if _, applied := history.Applied(d.Live, ad); applied {
		return false
	}
	return live.Blocked == ad && live.Doubt == wire.MayBeMadeUp || !live.Forked.IsZero() && history.MarkFor(d.Live, ad, d.publisher).Kind == history.Skipped
}

// mayBeReplayed is for what was rejected while the publisher had no permission at all.
func (l *list) mayBeReplayed(op *wire.Op) bool {
	previous, found := history.Applied(l.State, op.Ad.Previous)
	return op.Action.Changes() && (found && l.hasLeft(&op.Ad, &previous) || l.beginsAgain(&op.Ad))
}

func (l *liveChain) mayBeReplayed(op *wire.Op) bool {
	ch := l.ownChain()
	if l.Provider(op.Ad.Provider).Number == 0 || ch.AcceptedHead.Defined() {
		return false
	}
	previous, found := history.Applied(l.State, op.Ad.Previous)
	if !found {
		return l.branches(op) && (ch.Cursor.Defined() || ch.Restarting() || l.beginsAgain(&op.Ad))
	}
	ownEnd := previous.Publisher == l.publisher && !l.branches(op)
	return !ownEnd && l.hasLeft(&op.Ad, &previous)
}

// hasLeft reports whether an advertisement's provider has gone on from the one before it.
func (b *base) hasLeft(ad *wire.Ad, previous *history.Row) bool {
	return b.Provider(ad.Provider).FurthestOn(previous.Publisher).Sequence > previous.Sequence
}

// beginsAgain reports whether an advertisement starts a chain, for a provider that has had another. The operator may have named them both.
func (b *base) beginsAgain(ad *wire.Ad) bool {
	return !ad.Previous.Defined() && !slices.Contains(b.Policy(ad.Provider).Succession, b.publisher) &&
		slices.ContainsFunc(b.Provider(ad.Provider).Furthest, func(l rows.LastAd) bool { return l.Publisher != b.publisher })
}
