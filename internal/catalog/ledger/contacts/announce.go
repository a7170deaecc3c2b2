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
	"github.com/hushdex/hushdex/internal/proto/version"
)

// Announce has a publisher followed, if the policy admits it, and wakes its worker. If it refuses, it has changed nothing.
func Announce(x *rows.Tx, a *wire.Announce) *wire.Refusal {
	if refusal := permit(x, a); refusal != nil {
		return refusal
	}
	return take(x, a)
}

// AnnounceAll is Announce for each of several. It returns their publishers. After a refusal, the step must fail.
func AnnounceAll(x *rows.Tx, all wire.Announces) (publishers []peer.ID, _ *wire.Refusal) {
	if len(all) > wire.MaxAnnounces || slices.ContainsFunc(all, func(a wire.Announce) bool { return a.Followed }) {
		return nil, wire.Refuse(wire.Invalid, "a step may have %d announces, and none from a worker's notes", wire.MaxAnnounces)
	}
	// A step does not see its own changes to a contact, so those of one publisher go together.
	byPublisher := make(map[peer.ID][]*wire.Announce, len(all))
	for i := range all {
		a := &all[i]
		if refusal := permit(x, a); refusal != nil {
			return nil, refusal
		}
		if byPublisher[a.Publisher] == nil {
			publishers = append(publishers, a.Publisher)
		}
		byPublisher[a.Publisher] = append(byPublisher[a.Publisher], a)
	}
	for _, id := range publishers {
		if refusal := take(x, byPublisher[id]...); refusal != nil {
			return nil, refusal
		}
	}
	return publishers, nil
}

func permit(x *rows.Tx, a *wire.Announce) *wire.Refusal {
	if refusal := a.Check(x.Rules()); refusal != nil {
		return refusal
	}
	if reason := policy.Barred(x.State, a.Publisher, a.Open); reason != "" {
		return wire.Refuse(wire.Forbidden, "%s", reason)
	}
	return nil
}

// take stores one publisher's announces, which are permitted and oldest first.
func take(x *rows.Tx, announces ...*wire.Announce) *wire.Refusal {
	rules, publisher := x.Rules(), announces[0].Publisher
	contact, known := x.Contact(publisher)
	if !known {
		if reason := NoRoom(x.State, publisher, x.Global.Contacts); reason != "" {
			return wire.Refuse(wire.OverLimit, "%s", reason)
		}
		x.Global.Contacts++
		history.Revive(x, publisher)
	}
	if areSpent(&contact, x.Chain(publisher)) {
		unmarkSpent(x, publisher, contact.Announced...)
		contact.Announced = nil
	}
	clearOverflow(x, publisher, &contact, len(announces))
	var ads, dropped []cid.Cid
	for _, a := range announces {
		var last []cid.Cid
		contact.Candidates, _ = NewestFirst(a.Addrs, contact.Candidates, rules.Candidates)
		contact.Announced, last = NewestFirst([]cid.Cid{a.Ad}, contact.Announced, rules.Announced)
		ads, dropped = append(ads, a.Ad), append(dropped, last...)
	}
	dropped = slices.DeleteFunc(dropped, func(ad cid.Cid) bool { return slices.Contains(contact.Announced, ad) })
	keepOverflow(x, publisher, &contact, dropped, ads)
	for _, ad := range contact.Announced {
		if slices.Contains(ads, ad) {
			history.MarkOpen(x, ad, publisher, history.Mark{Kind: history.Announced})
		}
	}
	notice(x, publisher, contact)
	return nil
}

// areSpent reports whether a chain has come to its head since the last of a contact's announces, with nothing amiss.
func areSpent(contact *wire.Contact, ch *wire.Chain) bool {
	return ch.Served >= contact.Position && !ch.Restarting() && ch.Unfollowed == "" && ch.Waiting == ""
}

// unmarkSpent drops the marks of announces that the chain has looked into and not found. Anyone can make those up faster than
// the sweep would drop them, so a mark goes with its place in the contact or the ring. Earlier rules leave it to the sweep.
func unmarkSpent(x *rows.Tx, publisher peer.ID, ads ...cid.Cid) {
	ch := x.Chain(publisher)
	for _, ad := range ads {
		if !x.Under(version.Eighth) || ad == ch.Cursor { // so a chain that keeps up costs no read
			continue
		}
		if m, marked := history.MarkOf(x.State, ad, publisher); marked && m.Kind == history.Announced && !m.Holds(ch) {
			x.Delete(history.MarkKey(ad, publisher))
		}
	}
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
	if areSpent(&contact, &ch) && contact.Announced[0] != ch.Head {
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
