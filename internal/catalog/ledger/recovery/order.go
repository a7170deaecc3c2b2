package recovery

import (
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/history"
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// Only the log says in which order two chains spoke for one provider, and a restore loses the end of the log. Nothing shows later whether
// a chain still has advertisements from before the restore, since an old address serves what looks like a whole chain. Nor does anything
// show which publishers the lost end had allowed. So after a restore, for good, a chain may change a provider only if it has applied, or come
// through, its latest advertisement. Any other waits for the operator. journal/order-after-a-restore.md has the designs that failed.

// current returns AfterRestore.Current, also if that has not been kept.
func current(p *rows.Provider) []rows.LastAd {
	if len(p.AfterRestore.Current) > 0 || p.Publisher == "" {
		return p.AfterRestore.Current
	}
	last := p.FurthestOn(p.Publisher)
	last.Publisher = p.Publisher
	return []rows.LastAd{last}
}

func hasSeveralPublishers(s *rows.State, id peer.ID) bool {
	return len(s.Policy(id).Publishers)+len(s.Policy(id).Revoked) > 0
}

// LoseOrder records that a restore has lost the order in which chains were read. It also takes back the operator's acceptances, which were
// about other advertisements than the lost ones.
func LoseOrder(x *rows.Tx) {
	x.Global.OrderLost = true
	x.Delete(rows.Key(rows.LostStepsSpace))
	x.Scan(rows.Key(rows.PolicySpace), "", func(id string, _ []byte) bool {
		for _, publisher := range policy.EverSpeakers(x.State, peer.ID(id)) {
			unaccept(x, publisher, peer.ID(id))
		}
		return true
	})
}

// unaccept takes back the operator's word that a publisher's chain is newer than a provider's others, also if the chain has yet to use it.
func unaccept(x *rows.Tx, publisher, id peer.ID) {
	if i := slices.Index(x.Provider(id).AfterRestore.Accepted, publisher); i >= 0 {
		a := &x.EditProvider(id).AfterRestore
		a.Accepted = slices.Delete(a.Accepted, i, i+1)
	}
	if x.Chain(publisher).CatchUp.Accepted.Defined() {
		x.EditChain(publisher).CatchUp.Accepted = cid.Undef
	}
}

// InOrder reports whether a publisher's chain is known to be no older than what a provider has, or the operator has said so.
func InOrder(s *rows.State, publisher, id peer.ID) bool {
	p := s.Provider(id)
	if !s.Globals().OrderLost || len(current(p)) == 0 || slices.Contains(p.AfterRestore.Accepted, publisher) {
		return true
	}
	latest, named := current(p)[0], s.Policy(id).Succession
	succeeds := p.FurthestOn(publisher).Publisher == "" && slices.Contains(named[:max(slices.Index(named, publisher), 0)], latest.Publisher)
	return succeeds || slices.ContainsFunc(current(p), func(l rows.LastAd) bool { return l.Publisher == publisher }) || history.Settled(s, latest.Ad, publisher)
}

// WaitsForOrder reports whether a reading of a publisher's chain waits for the operator's word, which it needs for this provider.
func WaitsForOrder(s *rows.State, r *wire.Reading, publisher, id peer.ID) bool {
	return r.Doubt == wire.MayBeOlder && !InOrder(s, publisher, id)
}

// follows reports whether an advertisement, which may have this row, is the provider's latest or is known to come after it.
func follows(p *rows.Provider, ad cid.Cid, row *history.Row) bool {
	return ad.Defined() && slices.ContainsFunc(current(p), func(l rows.LastAd) bool {
		return l.Ad == ad || l.Publisher == row.Publisher && l.Sequence != 0 && row.ListPlace() >= l.Sequence
	})
}

// placeAt notes that a publisher's chain has come to an advertisement, and so may have come through a provider's latest, or left it.
func placeAt(x *rows.Tx, publisher, id peer.ID, ad cid.Cid, row *history.Row) {
	if !hasSeveralPublishers(x.State, id) || !slices.Contains(policy.EverSpeakers(x.State, id), publisher) {
		return
	}
	current := slices.Clone(current(x.Provider(id)))
	switch i, follows := slices.IndexFunc(current, func(l rows.LastAd) bool { return l.Publisher == publisher }), follows(x.Provider(id), ad, row); {
	case i < 0 && follows:
		x.EditProvider(id).AfterRestore.Current = append(current, rows.LastAd{Publisher: publisher, Ad: current[0].Ad, Sequence: x.Chain(publisher).Sequence + 1})
	case i > 0 && !follows:
		x.EditProvider(id).AfterRestore.Current = slices.Delete(current, i, i+1)
	}
}

// PlaceAfter notes which providers' latest advertisements a chain has come through, when it goes on from another than its cursor.
func PlaceAfter(x *rows.Tx, publisher peer.ID, previous cid.Cid) {
	from, _ := history.Applied(x.State, previous)
	for _, id := range policy.SpokenFor(x.State, publisher) {
		placeAt(x, publisher, id, previous, &from)
	}
}

// NotePassed notes whether an advertisement that a chain goes past is its provider's latest.
func NotePassed(x *rows.Tx, publisher peer.ID, ad *wire.Ad) {
	if follows(x.Provider(ad.Provider), ad.CID, &history.Row{}) {
		placeAt(x, publisher, ad.Provider, ad.CID, &history.Row{})
	}
}

// AcceptOrder is the operator's word that a chain, from this advertisement on, is newer than its provider's others.
func AcceptOrder(ch *wire.Chain, ad cid.Cid) { ch.CatchUp.Accepted = ad }

// Swapped carries over to a rebuilt provider which of its chains may change it, and ends the finding that a restore has undone a rebuild.
func Swapped(x *rows.Tx, id peer.ID, old *rows.Provider, drafted *rows.State) {
	noteRebuiltAgain(x, id)
	p := x.Provider(id)
	p.AfterRestore = old.AfterRestore
	p.AfterRestore.Current = slices.DeleteFunc(slices.Clone(current(old)), func(l rows.LastAd) bool {
		_, kept := history.Applied(drafted, l.Ad) // Otherwise the draft's latest takes its place.
		return !kept
	})
	if old.Number == 0 && p.Number != 0 {
		HoldBack(x, id)
	}
}

// CheckOrder refuses an advertisement, which would get this Sequence, if it may be older than what another chain has applied.
func CheckOrder(x *rows.Tx, publisher peer.ID, ad *wire.Ad, sequence uint64) *wire.Refusal {
	if !hasSeveralPublishers(x.State, ad.Provider) {
		return nil
	}
	p, ch := x.EditProvider(ad.Provider), x.Chain(publisher)
	if !InOrder(x.State, publisher, ad.Provider) {
		previous, _ := history.Applied(x.State, ad.Previous)
		switch latest := current(p)[0]; {
		case ch.CatchUp.Accepted == ad.CID:
			for _, other := range policy.EverSpeakers(x.State, ad.Provider) { // What those have still to apply may be older than this.
				if other != publisher && (x.Chain(other).Lag > 0 || Behind(x.State, other) || Unreached(x.State, other).Defined()) {
					unaccept(x, other, ad.Provider)
				}
			}
			p.AfterRestore.Accepted = append(p.AfterRestore.Accepted, publisher)
		case ad.CID != latest.Ad && !follows(p, ad.Previous, &previous): // another chain may have begun this same advertisement
			return wire.Refuse(wire.Unordered, "this chain and that of %s have both advertised for provider %s, and since a restore their order is not known; "+
				"if this one is newer, run `hushdex provider accept %s`; if it is older, run `hushdex provider reset --forget %[2]s`", latest.Publisher, ad.Provider, publisher)
		}
	}
	p.AfterRestore.Current = []rows.LastAd{{Publisher: publisher, Ad: ad.CID, Sequence: sequence}}
	return nil
}
