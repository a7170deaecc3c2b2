// Package contacts keeps the announces of the publishers that are followed, and the list of notices that wakes their workers.
package contacts

import (
	"fmt"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/history"
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// Check refuses an announce that is incomplete or too long.
func Check(x *rows.Tx, a *wire.Announce) *wire.Refusal {
	rules := x.Rules()
	if a.Publisher == "" || !a.Ad.Defined() || uint64(max(len(a.Publisher), a.Ad.ByteLen())) > rules.NameSize {
		return wire.Refuse(wire.Invalid, "an announce needs a publisher and an advertisement, each of at most %d bytes", rules.NameSize)
	}
	if rules.LongText(a.Addrs...) {
		return wire.Refuse(wire.Invalid, "an address may take %d bytes", rules.TextSize)
	}
	return nil
}

// Announce has a publisher followed, if the policy admits it, and wakes its worker. If it refuses, it has changed nothing.
func Announce(x *rows.Tx, a *wire.Announce) *wire.Refusal {
	if refusal := Check(x, a); refusal != nil {
		return refusal
	}
	rules := x.Rules()
	if reason := policy.Barred(x.State, a.Publisher, a.Open); reason != "" {
		return wire.Refuse(wire.Forbidden, "%s", reason)
	}
	contact, known := x.Contact(a.Publisher)
	if !known {
		if reason := NoRoom(x.State, a.Publisher, x.Global.Contacts); reason != "" {
			return wire.Refuse(wire.OverLimit, "%s", reason)
		}
		x.Global.Contacts++
		history.Revive(x, a.Publisher)
	}
	contact.Candidates, _ = NewestFirst(a.Addrs, contact.Candidates, rules.Candidates)
	var dropped []cid.Cid
	contact.Announced, dropped = NewestFirst([]cid.Cid{a.Ad}, contact.Announced, rules.Announced)
	keepOverflow(x, a.Publisher, &contact, dropped)
	history.UnmarkAnnounced(x, a.Publisher, dropped)
	history.MarkOpen(x, a.Ad, a.Publisher, history.Mark{Kind: history.Announced})
	notice(x, a.Publisher, contact)
	return nil
}

// Wake makes the chain's worker start a round. After a restore or an upgrade, all do anyway.
func Wake(x *rows.Tx, publisher peer.ID) {
	if contact, found := x.Contact(publisher); found && x.At != rows.RestoredAt {
		notice(x, publisher, unspent(x, publisher, contact))
	}
}

// Fence makes every step fail that was planned before now, and wakes the chain's worker.
func Fence(x *rows.Tx, publisher peer.ID) {
	history.Fence(x, &x.EditChain(publisher).Reading)
	Wake(x, publisher)
}

// NoRoom says why a new publisher cannot be followed beside so many others, or returns "".
func NoRoom(s *rows.State, publisher peer.ID, contacts uint64) string {
	if limit := s.Rules().Publishers; contacts >= limit && policy.Barred(s, publisher, false) != "" {
		return fmt.Sprintf("this index follows its limit of %d publishers, and takes more only from its allow list", limit)
	}
	return ""
}

// NewestFirst puts recent before earlier, drops repeats, and splits the result at limit.
func NewestFirst[T comparable](recent, earlier []T, limit uint64) (kept, dropped []T) {
	for _, v := range slices.Concat(recent, earlier) {
		switch {
		case slices.Contains(kept, v):
		case uint64(len(kept)) < limit:
			kept = append(kept, v)
		default:
			dropped = append(dropped, v)
		}
	}
	return kept, dropped
}

// unspent returns contact without its announces, if the chain had moved on without them before this step.
// Once the chain is disturbed, its worker could not tell them from new ones.
func unspent(x *rows.Tx, publisher peer.ID, contact wire.Contact) wire.Contact {
	var ch wire.Chain
	if len(contact.Announced) == 0 || !x.Live.Load(rows.Key(rows.ChainSpace, string(publisher)), &ch) {
		return contact
	}
	if ch.Served >= contact.Position && !ch.Restarting() && ch.Unfollowed == "" && ch.Waiting == "" && contact.Announced[0] != ch.Head {
		history.UnmarkAnnounced(x, publisher, contact.Announced)
		contact.Announced = nil
	}
	return contact
}

// DropSpentAnnounces drops the announces that a chain had moved on without.
func DropSpentAnnounces(x *rows.Tx, publisher peer.ID) {
	if contact, found := x.Contact(publisher); found {
		contact = unspent(x, publisher, contact)
		x.Set(rows.Key(rows.ContactSpace, string(publisher)), &contact)
	}
}

// WithdrawAnnounces drops the announces of some advertisements.
func WithdrawAnnounces(x *rows.Tx, publisher peer.ID, ads []cid.Cid) {
	if contact, found := x.Contact(publisher); found && len(ads) > 0 {
		contact.Announced = slices.DeleteFunc(contact.Announced, func(ad cid.Cid) bool { return slices.Contains(ads, ad) })
		history.UnmarkAnnounced(x, publisher, ads)
		notice(x, publisher, contact)
	}
}

// notice stores contact, and moves its publisher to the end of the list that workers watch.
func notice(x *rows.Tx, publisher peer.ID, contact wire.Contact) {
	x.Delete(rows.Key(rows.NoticeSpace, rows.Ordered(contact.Position), string(publisher)))
	contact.Position = x.At
	x.Set(rows.Key(rows.NoticeSpace, rows.Ordered(contact.Position), string(publisher)))
	x.Set(rows.Key(rows.ContactSpace, string(publisher)), &contact)
}

// Forget stops a publisher from being followed, until it is announced again.
func Forget(x *rows.Tx, publisher peer.ID) {
	if contact, found := x.Contact(publisher); found {
		history.UnmarkAnnounced(x, publisher, contact.Announced)
		x.Delete(rows.Key(rows.NoticeSpace, rows.Ordered(contact.Position), string(publisher)))
		x.Delete(rows.Key(rows.NoticeSpace, rows.Ordered(x.At), string(publisher))) // if this same step fenced it
		x.Delete(rows.Key(rows.ContactSpace, string(publisher)))
		dropOverflow(x, publisher, &contact)
		x.Global.Contacts--
		x.NoteRows(1)
	}
}

// AddAddrs gives a followed publisher more addresses to try, without announcing anything.
func AddAddrs(x *rows.Tx, publisher peer.ID, addrs []string) {
	contact, _ := x.Contact(publisher)
	contact.Candidates, _ = NewestFirst(addrs, contact.Candidates, x.Rules().Candidates)
	notice(x, publisher, unspent(x, publisher, contact))
}

// Follow has a publisher followed at some addresses, unless it is already. It is for a restore, and heeds neither policy nor limit.
func Follow(x *rows.Tx, publisher peer.ID, addrs []string) {
	if !x.Followed(publisher) {
		x.Global.Contacts++
		notice(x, publisher, wire.Contact{Candidates: addrs})
	}
}

// Reindexed drops the announces that the chains had moved on from.
func Reindexed(x *rows.Tx) {
	x.Scan(rows.Key(rows.ChainSpace), "", func(publisher string, _ []byte) bool {
		DropSpentAnnounces(x, peer.ID(publisher))
		return true
	})
}
