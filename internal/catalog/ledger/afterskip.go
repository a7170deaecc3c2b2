package ledger

import (
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// A chain that skips a missing advertisement never sees those before it, since only that one links to them. A lagging
// mirror or a stale head may lead to them later. They look new, and would undo what the chain has applied since.
// So once a provider has had an advertisement after such a skip, a chain may change the provider only if it is known
// to be past the skip: it has come through an advertisement of that provider which was applied afterwards.

// afterSkip says which publishers are past the last missing advertisement that a provider's chains have skipped.
type afterSkip struct {
	// Position and Sequence are those of the provider's first row after the skip. They are 0 if there was none.
	Position index.Position
	Sequence uint64
	Past     []peer.ID
	// Separate are the publishers that the operator has accepted. Their chains are taken to be their own, so the skips of others do not stop them.
	Separate []peer.ID
}

func (a *afterSkip) Code(c *coding.Coder) {
	coding.Number(c, &a.Position)
	coding.Number(c, &a.Sequence)
	coding.List(c, &a.Past, coding.Text)
	coding.List(c, &a.Separate, coding.Text)
}

// covers reports whether a row was written after the skip.
func (a *afterSkip) covers(row *applied) bool {
	return row.Position > a.Position || row.Position == a.Position && row.Sequence >= a.Sequence
}

func (a *afterSkip) admits(publisher peer.ID) bool {
	return a.Position == 0 || slices.Contains(a.Past, publisher) || slices.Contains(a.Separate, publisher)
}

func (a *afterSkip) drop(publisher peer.ID) {
	same := func(id peer.ID) bool { return id == publisher }
	a.Past, a.Separate = slices.DeleteFunc(a.Past, same), slices.DeleteFunc(a.Separate, same)
}

// trackPlace notes whether an op shows that its chain is past its providers' skips, or may go on all the same.
func (x *tx) trackPlace(publisher peer.ID, op *wire.Op) {
	ad := &op.Ad
	if op.Action == wire.Pass && x.provider(ad.Provider).AfterSkip.Position != 0 {
		x.comeThrough(publisher, ad.CID)
	}
	if x.chain(publisher).Accepted == (wire.Acceptance{Ad: ad.CID, Doubt: wire.MayPrecedeSkip}) {
		for _, id := range x.spokenFor(publisher) {
			if !x.provider(id).AfterSkip.admits(publisher) {
				skip := &x.editProvider(id).AfterSkip
				skip.Separate = append(skip.Separate, publisher)
			}
		}
	}
}

// placeAfter notes which skips a chain is still past, when it goes on from another advertisement than its cursor.
func (x *tx) placeAfter(publisher peer.ID, previous cid.Cid) {
	from, _ := x.applied(previous)
	for _, id := range x.spokenFor(publisher) {
		if !x.provider(id).AfterSkip.covers(&from) {
			x.editProvider(id).AfterSkip.drop(publisher)
		}
	}
	x.comeThrough(publisher, previous)
}

// comeThrough notes that a publisher's chain has an advertisement, which may be one that another chain has applied.
func (x *tx) comeThrough(publisher peer.ID, ad cid.Cid) {
	row, found := x.applied(ad)
	if !found {
		return
	}
	skip := &x.provider(row.Provider).AfterSkip
	ownChain := row.Publisher == publisher && slices.Contains(skip.Separate, publisher)
	if skip.Position != 0 && skip.covers(&row) && !ownChain && !slices.Contains(skip.Past, publisher) {
		x.editProvider(row.Provider)
		skip.drop(publisher)
		skip.Past = append(skip.Past, publisher)
	}
}

// checkAfterSkip is for an advertisement that is about to have its effect.
func (x *tx) checkAfterSkip(publisher peer.ID, ad *wire.Ad) *wire.Refusal {
	ch, skip := x.chain(publisher), &x.provider(ad.Provider).AfterSkip
	if !skip.admits(publisher) {
		x.comeThrough(publisher, ad.Previous) // which it may have passed under an earlier release
	}
	if !skip.admits(publisher) {
		return wire.Refuse(wire.InDoubt, "it may be from before a missing advertisement that was skipped, and so undo later ones of provider %s; "+
			"the chain goes on once its head leads through one of those, or, if it is really newer, after `hushdex provider accept %s`", ad.Provider, publisher)
	}
	if ch.MissedAt > skip.Position || ch.MissedAt != 0 && ch.MissedAt == skip.Position && ch.Blind > skip.Sequence {
		x.editProvider(ad.Provider)
		skip.Position, skip.Sequence, skip.Past = x.at, ch.Sequence+1, []peer.ID{publisher}
	}
	return nil
}
