// Package recovery keeps a restored index from showing what its providers have since removed. It tracks whether each chain has
// caught up with where it was before the restore, and holds providers out of answers until then.
package recovery

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/proto/version"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/contacts"
	"github.com/hushdex/hushdex/internal/catalog/ledger/history"
	"github.com/hushdex/hushdex/internal/catalog/ledger/lists"
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
)

// Unreached returns an advertisement that a chain had gone past before the restore, and has not again, or cid.Undef.
func Unreached(s *rows.State, publisher peer.ID) cid.Cid {
	u := &s.Chain(publisher).CatchUp
	for _, ad := range append([]cid.Cid{u.Expected}, u.Recalled...) {
		if !history.Passed(s, ad, publisher) {
			return ad
		}
	}
	return cid.Undef
}

// expect adds to the advertisements that a chain must pass again.
func expect(x *rows.Tx, publisher peer.ID, ads ...cid.Cid) {
	ads = slices.DeleteFunc(slices.Clone(ads), func(ad cid.Cid) bool { return history.Passed(x.State, ad, publisher) })
	if len(ads) > 0 {
		u := &x.EditChain(publisher).CatchUp
		fallBehind(u)
		u.Recalled, _ = contacts.NewestFirst(ads, u.Recalled, x.Rules().Announced)
	}
}

// StopExpecting ends the wait for an applied advertisement, given by its key, whose row is being dropped. A mirror may never have come to it.
func StopExpecting(x *rows.Tx, provider peer.ID, key rows.AdKey) {
	is := func(other cid.Cid) bool { return history.IsAd(x.State, key, other) }
	for _, publisher := range policy.EverSpeakers(x.State, provider) {
		u := &x.Chain(publisher).CatchUp
		if !is(u.Expected) && !slices.ContainsFunc(u.Recalled, is) {
			continue
		}
		x.EditChain(publisher)
		u.Recalled = slices.DeleteFunc(u.Recalled, is)
		if is(u.Expected) {
			u.Expected = cid.Undef
		}
	}
}

// Recall takes a worker's note. The chain must come that far again, even if it may not be followed now.
func Recall(x *rows.Tx, a *wire.Announce) *wire.Refusal {
	if refusal := a.Check(x.Rules()); refusal != nil {
		return refusal
	}
	sum := sha256.Sum256(coding.EncodeAs(coding.Sixth, a)) // in one encoding, so that an upgrade makes no note new
	u, told := &x.EditChain(a.Publisher).CatchUp, binary.BigEndian.Uint64(sum[:])
	if slices.Contains(u.Told, told) { // The operator may have accepted its loss since.
		return nil
	}
	u.Told, _ = contacts.NewestFirst([]uint64{told}, u.Told, x.Rules().Announced)
	forked := !a.Forked.IsZero() && !a.Forked.Equal(x.Chain(a.Publisher).Forked)
	if forked {
		u.Doubt = forkedSinceBackup
	}
	if x.Followed(a.Publisher) && history.Passed(x.State, a.Ad, a.Publisher) { // An announce would say that the head has gone back.
		contacts.AddAddrs(x, a.Publisher, a.Addrs)
	} else {
		if contacts.Announce(x, a) == nil {
			Announced(x, a.Publisher)
		}
		expect(x, a.Publisher, a.Ad)
	}
	if forked || !history.Passed(x.State, a.Ad, a.Publisher) {
		if x.Under(version.Eighth) && x.Followed(a.Publisher) {
			history.Answered(x.EditChain(a.Publisher))
		}
		holdLate(x, a.Publisher)
	}
	return nil
}

// NoteNarrowed marks the chains of a provider whose policy has lost something since the backup.
func NoteNarrowed(x *rows.Tx, id peer.ID, old, now *wire.Policy) {
	revoked := slices.ContainsFunc(now.Revoked, func(publisher peer.ID) bool { return !slices.Contains(old.Revoked, publisher) })
	// The commands of earlier releases have no counts.
	if old.Narrowings != now.Narrowings || revoked || old.Standing == operator.Allowed && now.Standing == operator.Unlisted {
		for _, publisher := range policy.EverSpeakers(x.State, id) {
			x.EditChain(publisher).CatchUp.Narrowed = true
		}
	}
}

// NoteNarrowedNow marks those of some chains that have yet to catch up, when a command makes the policy stricter.
func NoteNarrowedNow(x *rows.Tx, publishers []peer.ID) {
	for _, publisher := range publishers {
		if x.Chain(publisher).CatchUp.IsBehind() {
			x.EditChain(publisher).CatchUp.Narrowed = true
		}
	}
}

// NoteCatchingUp notes an op whose outcome may differ from the one that it had after the backup.
func NoteCatchingUp(x *rows.Tx, publisher peer.ID, op *wire.Op, reason string) {
	u, ad := &x.Chain(publisher).CatchUp, &op.Ad
	if ad.CID == u.Expected {
		u.Expected = cid.Undef
	}
	u.Recalled = slices.DeleteFunc(u.Recalled, ad.CID.Equals)
	if op.Action == wire.Reject && u.UnderWay() && u.Narrowed && ad.Invalid == "" && x.Policy(ad.Provider).Standing != operator.Denied {
		u.Rejected = wire.Finding{Text: "advertisement " + ad.CID.String() + " may have been applied before the policy changed, and is now rejected: " + reason}
	}
}

// fallBehind is for a chain that is known to have been read before the restore.
func fallBehind(u *wire.CatchUp) {
	u.WasUnheard = u.WasUnheard || u.Phase == wire.MayBeBehind
	u.Phase = max(u.Phase, wire.Behind)
}

// ReachedHead ends a chain's catching up, unless its publisher serves a head that it does not follow.
func ReachedHead(x *rows.Tx, ch *wire.Chain) {
	if u := &ch.CatchUp; u.UnderWay() && ch.Unfollowed == "" {
		u.Phase, u.WasUnheard, u.Narrowed, u.At = wire.CaughtUp, false, false, x.At
	}
}

// Skipped records a finding if a chain gives up an advertisement while it is catching up. onlyEntries is whether nothing but its entries is
// lost by that.
func Skipped(ch *wire.Chain, ad cid.Cid, onlyEntries bool) {
	switch u := &ch.CatchUp; {
	case !u.UnderWay():
	case onlyEntries:
		u.Lost = wire.Finding{Text: "advertisement " + ad.String() + " is now skipped, and may have been applied after the backup"}
	default:
		u.Doubt = wire.Finding{Text: "advertisement " + ad.String() + " is now skipped, and it or others before it may have been applied after the backup"}
	}
}

// NoRejections ends the finding about a chain's rejections, since it has none left.
func NoRejections(ch *wire.Chain) { ch.CatchUp.Rejected = wire.Finding{} }

// Replaced stops expecting advertisements of a chain that a rebuild has moved to another branch.
func Replaced(ch *wire.Chain) { ch.CatchUp.Expected, ch.CatchUp.Recalled = cid.Undef, nil }

// LostRebuild records that a reindex has interrupted a chain's rebuild.
func LostRebuild(ch *wire.Chain) { ch.CatchUp.Lost = wire.UndoneRebuild }

// Reindexed has every chain catch up, and keeps the index closed until the operator opens it.
func Reindexed(x *rows.Tx) {
	x.Scan(rows.Key(rows.ChainSpace), "", func(publisher string, _ []byte) bool {
		ch := x.EditChain(peer.ID(publisher))
		ch.CatchUp.Told = nil
		if ch.Known() || len(ch.Addrs) > 0 {
			fallBehind(&ch.CatchUp)
		}
		return true
	})
	AwaitUnheard(x)
	LoseOrder(x)
	x.Global.AwaitsOpening = true
}

// Behind reports whether a chain has yet to be read to its head, and would be: its workers do not find it barred, and it is not hidden for silence.
func Behind(s *rows.State, publisher peer.ID) bool {
	ch, bar := s.Chain(publisher), policy.ChainBar(s, publisher, false)
	// A restore by release 92966d8 leaves a chain nothing but the addresses that have served it.
	unread := ch.CatchUp.IsBehind() || ch.CatchUp.Phase == wire.MayBeBehind && ch.Known() || ch.Restarting() ||
		len(lists.AllOpened(s, publisher)) > 0 || len(ch.Addrs) > 0 && (ch.Drained == 0 || !ch.Known())
	// Only the worker may know whether it is open to unlisted publishers, so the bar counts once the worker has met it.
	return unread && ch.Presence != wire.Silent && (bar == wire.NoBar || ch.Waiting == "" || ch.CatchUp.Bar != bar)
}

// NoteBar is for a step of a live chain, whose worker is open or not.
func NoteBar(x *rows.Tx, publisher peer.ID, open bool) {
	ch := x.Chain(publisher)
	if ch.CatchUp.Bar = wire.NoBar; ch.Waiting != "" {
		ch.CatchUp.Bar = policy.ChainBar(x.State, publisher, open)
	}
}

// ShowsAny reports whether a publisher speaks for a provider that is not denied.
func ShowsAny(s *rows.State, publisher peer.ID) bool {
	return slices.ContainsFunc(policy.SpokenFor(s, publisher), func(id peer.ID) bool { return s.Policy(id).Standing != operator.Denied })
}

// DoubtLists records a finding on the chains of a provider whose policy has both widened and narrowed since a backup. What stays on its lists
// may have been applied in between.
func DoubtLists(x *rows.Tx, id peer.ID) {
	for _, publisher := range policy.EverSpeakers(x.State, id) {
		if lists.LacksPermission(x.State, publisher, id) && x.Policy(id).Standing != operator.Denied {
			text := "advertisements of " + id.String() + " may have been applied before the policy changed, and are now rejected"
			x.EditChain(publisher).CatchUp.Rejected = wire.Finding{Text: text}
		}
	}
}
