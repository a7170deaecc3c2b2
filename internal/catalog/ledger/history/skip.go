package history

import (
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// A chain that skips a missing advertisement never sees those before it, since only that one links to them. A lagging
// mirror or a stale head may lead to them later. They look new, and would undo what the chain has applied since.
// So once a provider has had an advertisement after such a skip, a chain may change the provider only if it is known
// to be past the skip: it has come through an advertisement of that provider which was applied afterwards.

// PlaceAfter notes which skips a chain is still past, when it goes on from another advertisement than its cursor.
func PlaceAfter(x *rows.Tx, publisher peer.ID, previous cid.Cid) {
	from, _ := Applied(x.State, previous)
	for _, id := range policy.SpokenFor(x.State, publisher) {
		if !covers(&x.Provider(id).AfterSkip, &from) {
			dropPublisher(&x.EditProvider(id).AfterSkip, publisher)
		}
	}
	comeThrough(x, publisher, previous)
}

// comeThrough notes that a publisher's chain has an advertisement, which may be one that another chain has applied.
func comeThrough(x *rows.Tx, publisher peer.ID, ad cid.Cid) {
	row, found := Applied(x.State, ad)
	if !found {
		return
	}
	skip := &x.Provider(row.Provider).AfterSkip
	ownChain := row.Publisher == publisher && slices.Contains(skip.Separate, publisher)
	if skip.Position != 0 && covers(skip, &row) && !ownChain && !slices.Contains(skip.Past, publisher) {
		x.EditProvider(row.Provider)
		dropPublisher(skip, publisher)
		skip.Past = append(skip.Past, publisher)
	}
}

// CheckAfterSkip refuses an advertisement that may be older than one that was skipped as missing. Otherwise it notes if this is the provider's
// first since such a skip.
func CheckAfterSkip(x *rows.Tx, publisher peer.ID, ad *wire.Ad) *wire.Refusal {
	ch, skip := x.Chain(publisher), &x.Provider(ad.Provider).AfterSkip
	if !admits(skip, publisher) {
		comeThrough(x, publisher, ad.Previous) // which it may have passed under an earlier release
	}
	if !admits(skip, publisher) {
		return wire.Refuse(wire.InDoubt, "it may be from before a missing advertisement that was skipped, and so undo later ones of provider %s; "+
			"the chain goes on once its head leads through one of those, or, if it is really newer, after `hushdex provider accept %s`", ad.Provider, publisher)
	}
	if ch.MissedAt > skip.Position || ch.MissedAt != 0 && ch.MissedAt == skip.Position && ch.Blind > skip.Sequence {
		x.EditProvider(ad.Provider)
		skip.Position, skip.Sequence, skip.Past = x.At, ch.Sequence+1, []peer.ID{publisher}
	}
	return nil
}

// covers reports whether a row was written after the skip.
func covers(a *rows.AfterSkip, row *Row) bool {
	return row.Position > a.Position || row.Position == a.Position && row.Sequence >= a.Sequence
}

func admits(a *rows.AfterSkip, publisher peer.ID) bool {
	return a.Position == 0 || slices.Contains(a.Past, publisher) || slices.Contains(a.Separate, publisher)
}

func dropPublisher(a *rows.AfterSkip, publisher peer.ID) {
	same := func(id peer.ID) bool { return id == publisher }
	a.Past, a.Separate = slices.DeleteFunc(a.Past, same), slices.DeleteFunc(a.Separate, same)
}

// TrackSkips notes whether an op shows that its chain is past its providers' skips, or may go on all the same.
func TrackSkips(x *rows.Tx, publisher peer.ID, op *wire.Op) {
	ad := &op.Ad
	if op.Action == wire.Pass && x.Provider(ad.Provider).AfterSkip.Position != 0 {
		comeThrough(x, publisher, ad.CID)
	}
	if x.Chain(publisher).Accepted == (wire.Acceptance{Ad: ad.CID, Doubt: wire.MayPrecedeSkip}) {
		for _, id := range policy.SpokenFor(x.State, publisher) {
			if !admits(&x.Provider(id).AfterSkip, publisher) {
				skip := &x.EditProvider(id).AfterSkip
				skip.Separate = append(skip.Separate, publisher)
			}
		}
	}
}
