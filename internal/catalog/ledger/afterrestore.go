package ledger

import (
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/table"
)

// Only the log says in which order two chains spoke for one provider, and a restore loses the end of the log. Nothing shows later whether
// a chain still has advertisements from before the restore, since an old address serves what looks like a whole chain. Nor does anything
// show which publishers the lost end had allowed. So after a restore, for good, a chain may change a provider only if it has applied, or come
// through, its latest advertisement. Any other waits for the operator. journal/order-after-a-restore.md has the designs that failed.

// afterRestore says which chains may change a provider.
type afterRestore struct {
	// Current has the provider's latest advertisement on the chain that applied it, and then on each that has come through it.
	// A chain's rows from that Sequence on follow it. It is kept once the provider has several publishers, ready for a restore.
	Current []lastAd
	// Accepted are the publishers whose chains the operator has taken for newer, since the last restore.
	Accepted []peer.ID
}

func (a *afterRestore) Code(c *coding.Coder) {
	coding.List(c, &a.Current, coding.Record)
	coding.List(c, &a.Accepted, coding.Text)
}

// current returns AfterRestore.Current, also if that has not been kept.
func (p *provider) current() []lastAd {
	if len(p.AfterRestore.Current) > 0 || p.Publisher == "" {
		return p.AfterRestore.Current
	}
	last := p.furthestOn(p.Publisher)
	last.Publisher = p.Publisher
	return []lastAd{last}
}

func (s *state) hasSeveralPublishers(id peer.ID) bool {
	return len(s.policy(id).Publishers)+len(s.policy(id).Revoked) > 0
}

// NoteLostSteps tells a restored table that its log had gone further. The first step of upkeep acts on
// that, and no outcome may depend on it: an archive that is replayed from an earlier copy lacks a restore's edits.
func NoteLostSteps(t table.Writer) { t.Set(key(lostStepsSpace), nil) }

// LostSteps implements control.Ledger.
func (Ledger) LostSteps(t table.Reader) bool {
	_, lost := t.Get(key(lostStepsSpace))
	return lost
}

// loseOrder is for a restore. The operator's acceptances were about other advertisements than those that it has lost.
func (x *tx) loseOrder() {
	x.global.OrderLost = true
	x.delete(key(lostStepsSpace))
	x.scan(key(policySpace), "", func(id string, _ []byte) bool {
		for _, publisher := range x.everSpeakers(peer.ID(id)) {
			x.unaccept(publisher, peer.ID(id))
		}
		return true
	})
}

// unaccept takes back the operator's word that a publisher's chain is newer than a provider's others, also if the chain has yet to use it.
func (x *tx) unaccept(publisher, id peer.ID) {
	if i := slices.Index(x.provider(id).AfterRestore.Accepted, publisher); i >= 0 {
		a := &x.editProvider(id).AfterRestore
		a.Accepted = slices.Delete(a.Accepted, i, i+1)
	}
	if x.chain(publisher).CatchUp.Accepted.Defined() {
		x.editChain(publisher).CatchUp.Accepted = cid.Undef
	}
}

// inOrder reports whether a publisher's chain is known to be no older than what a provider has, or the operator has said so.
func (s *state) inOrder(publisher, id peer.ID) bool {
	p := s.provider(id)
	if !s.globals().OrderLost || len(p.current()) == 0 || slices.Contains(p.AfterRestore.Accepted, publisher) {
		return true
	}
	latest, named := p.current()[0], s.policy(id).Succession
	succeeds := p.furthestOn(publisher).Publisher == "" && slices.Contains(named[:max(slices.Index(named, publisher), 0)], latest.Publisher)
	return succeeds || slices.ContainsFunc(p.current(), func(l lastAd) bool { return l.Publisher == publisher }) || s.settled(latest.Ad, publisher)
}

// waitsForOrder reports whether a reading of a publisher's chain waits for the operator's word, which it needs for this provider.
func (s *state) waitsForOrder(r *wire.Reading, publisher, id peer.ID) bool {
	return r.Doubt == wire.MayBeOlder && !s.inOrder(publisher, id)
}

// follows reports whether an advertisement, which may have this row, is the provider's latest or is known to come after it.
func (p *provider) follows(ad cid.Cid, row *applied) bool {
	return ad.Defined() && slices.ContainsFunc(p.current(), func(l lastAd) bool {
		return l.Ad == ad || l.Publisher == row.Publisher && l.Sequence != 0 && row.place() >= l.Sequence
	})
}

// placeAt notes that a publisher's chain has come to an advertisement, and so may have come through a provider's latest, or left it.
func (x *tx) placeAt(publisher, id peer.ID, ad cid.Cid, row *applied) {
	if !x.hasSeveralPublishers(id) || !slices.Contains(x.everSpeakers(id), publisher) {
		return
	}
	current := slices.Clone(x.provider(id).current())
	switch i, follows := slices.IndexFunc(current, func(l lastAd) bool { return l.Publisher == publisher }), x.provider(id).follows(ad, row); {
	case i < 0 && follows:
		x.editProvider(id).AfterRestore.Current = append(current, lastAd{Publisher: publisher, Ad: current[0].Ad, Sequence: x.chain(publisher).Sequence + 1})
	case i > 0 && !follows:
		x.editProvider(id).AfterRestore.Current = slices.Delete(current, i, i+1)
	}
}

// checkAfterRestore refuses an advertisement, which would get this Sequence, if it may be older than what another chain has applied.
func (x *tx) checkAfterRestore(publisher peer.ID, ad *wire.Ad, sequence uint64) *wire.Refusal {
	if !x.hasSeveralPublishers(ad.Provider) {
		return nil
	}
	p, ch := x.editProvider(ad.Provider), x.chain(publisher)
	if !x.inOrder(publisher, ad.Provider) {
		previous, _ := x.applied(ad.Previous)
		switch latest := p.current()[0]; {
		case ch.CatchUp.Accepted == ad.CID:
			for _, other := range x.everSpeakers(ad.Provider) { // What those have still to apply may be older than this.
				if other != publisher && (x.chain(other).Lag > 0 || x.behind(other) || x.unreached(other).Defined()) {
					x.unaccept(other, ad.Provider)
				}
			}
			p.AfterRestore.Accepted = append(p.AfterRestore.Accepted, publisher)
		case ad.CID != latest.Ad && !p.follows(ad.Previous, &previous): // another chain may have begun this same advertisement
			return wire.Refuse(wire.Unordered, "this chain and that of %s have both advertised for provider %s, and since a restore their order is not known; "+
				"if this one is newer, run `hushdex provider accept %s`; if it is older, run `hushdex provider reset --forget %[2]s`", latest.Publisher, ad.Provider, publisher)
		}
	}
	p.AfterRestore.Current = []lastAd{{Publisher: publisher, Ad: ad.CID, Sequence: sequence}}
	return nil
}

// putWaitingFirst is for the operator's order to rebuild. It takes the chains that wait for the older ones, and its swap needs acceptance.
func (x *tx) putWaitingFirst(r *rebuild) *rebuild {
	for i, p := range r.Parts {
		waits := func(id peer.ID) bool {
			l := x.openList(p.Publisher, id)
			return x.waitsForOrder(&x.chain(p.Publisher).Reading, p.Publisher, id) || l != nil && x.waitsForOrder(&l.Reading, p.Publisher, id)
		}
		if !p.Older && slices.ContainsFunc(r.Providers, waits) {
			p.Older, r.Accepted = true, false
			r.Parts = slices.Concat([]part{p}, r.Parts[:i], r.Parts[i+1:])
			return x.putWaitingFirst(x.restartRebuild(r))
		}
	}
	return r
}

// recovery_PlaceAfter notes which providers' latest advertisements a chain has come through, when it goes on from another than its cursor.
func (x *tx) recovery_PlaceAfter(publisher peer.ID, previous cid.Cid) {
	from, _ := x.applied(previous)
	for _, id := range x.spokenFor(publisher) {
		x.placeAt(publisher, id, previous, &from)
	}
}

// recovery_NotePassed notes whether an advertisement that a chain goes past is its provider's latest.
func (x *tx) recovery_NotePassed(publisher peer.ID, ad *wire.Ad) {
	if x.provider(ad.Provider).follows(ad.CID, &applied{}) {
		x.placeAt(publisher, ad.Provider, ad.CID, &applied{})
	}
}

// recovery_AcceptOrder is the operator's word that a chain, from this advertisement on, is newer than its provider's others.
func recovery_AcceptOrder(ch *wire.Chain, ad cid.Cid) { ch.CatchUp.Accepted = ad }

// recovery_Swapped carries over to a rebuilt provider which of its chains may change it, and ends the finding that a restore has undone a rebuild.
func (x *tx) recovery_Swapped(id peer.ID, old *provider, drafted *state) {
	x.noteRebuiltAgain(id)
	p := x.provider(id)
	p.AfterRestore = old.AfterRestore
	p.AfterRestore.Current = slices.DeleteFunc(slices.Clone(old.current()), func(l lastAd) bool {
		_, kept := drafted.applied(l.Ad) // Otherwise the draft's latest takes its place.
		return !kept
	})
	if old.Number == 0 && p.Number != 0 {
		x.holdBack(id)
	}
}
