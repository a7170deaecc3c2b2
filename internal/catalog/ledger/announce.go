package ledger

import (
	"fmt"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// contacts_Check refuses an announce that is incomplete or too long.
func (x *tx) contacts_Check(a *wire.Announce) *wire.Refusal {
	rules := x.rules()
	if a.Publisher == "" || !a.Ad.Defined() || uint64(max(len(a.Publisher), a.Ad.ByteLen())) > rules.NameSize {
		return wire.Refuse(wire.Invalid, "an announce needs a publisher and an advertisement, each of at most %d bytes", rules.NameSize)
	}
	if rules.LongText(a.Addrs...) {
		return wire.Refuse(wire.Invalid, "an address may take %d bytes", rules.TextSize)
	}
	return nil
}

// takeAnnounce has a publisher followed, if the policy admits it, and wakes its worker. If it refuses, it has changed nothing.
func takeAnnounce(x *tx, a *wire.Announce) *wire.Refusal {
	if refusal := x.contacts_Check(a); refusal != nil {
		return refusal
	}
	rules := x.rules()
	if reason := x.barred(a.Publisher, a.Open); reason != "" {
		return wire.Refuse(wire.Forbidden, "%s", reason)
	}
	contact, known := x.contact(a.Publisher)
	if !known {
		if reason := x.noRoom(a.Publisher, x.global.Contacts); reason != "" {
			return wire.Refuse(wire.OverLimit, "%s", reason)
		}
		x.global.Contacts++
		x.history_Revive(a.Publisher)
	}
	contact.Candidates, _ = newestFirst(a.Addrs, contact.Candidates, rules.Candidates)
	var dropped []cid.Cid
	contact.Announced, dropped = newestFirst([]cid.Cid{a.Ad}, contact.Announced, rules.Announced)
	x.keepOverflow(a.Publisher, &contact, dropped)
	x.unmarkAnnounced(a.Publisher, dropped)
	x.markOpen(a.Ad, a.Publisher, mark{Kind: markAnnounced})
	x.notice(a.Publisher, contact)
	return nil
}

// noRoom says why a new publisher cannot be followed beside so many others, or returns "".
func (s *state) noRoom(publisher peer.ID, contacts uint64) string {
	if limit := s.rules().Publishers; contacts >= limit && s.barred(publisher, false) != "" {
		return fmt.Sprintf("this index follows its limit of %d publishers, and takes more only from its allow list", limit)
	}
	return ""
}

// newestFirst puts recent before earlier, drops repeats, and splits the result at limit.
func newestFirst[T comparable](recent, earlier []T, limit uint64) (kept, dropped []T) {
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
func (x *tx) unspent(publisher peer.ID, contact wire.Contact) wire.Contact {
	var ch wire.Chain
	if len(contact.Announced) == 0 || !x.live.load(key(chainSpace, string(publisher)), &ch) {
		return contact
	}
	if ch.Served >= contact.Position && !ch.Restarting() && ch.Unfollowed == "" && ch.Waiting == "" && contact.Announced[0] != ch.Head {
		x.unmarkAnnounced(publisher, contact.Announced)
		contact.Announced = nil
	}
	return contact
}

func (x *tx) dropSpentAnnounces(publisher peer.ID) {
	if contact, found := x.contact(publisher); found {
		contact = x.unspent(publisher, contact)
		x.set(key(contactSpace, string(publisher)), &contact)
	}
}

func (x *tx) withdrawAnnounces(publisher peer.ID, ads []cid.Cid) {
	if contact, found := x.contact(publisher); found && len(ads) > 0 {
		contact.Announced = slices.DeleteFunc(contact.Announced, func(ad cid.Cid) bool { return slices.Contains(ads, ad) })
		x.unmarkAnnounced(publisher, ads)
		x.notice(publisher, contact)
	}
}

func (x *tx) unmarkAnnounced(publisher peer.ID, ads []cid.Cid) {
	for _, ad := range ads {
		var m mark
		if k := markKey(ad, publisher); x.load(k, &m) && m.Kind == markAnnounced {
			x.delete(k)
		}
	}
}

// notice stores contact, and moves its publisher to the end of the list that workers watch.
func (x *tx) notice(publisher peer.ID, contact wire.Contact) {
	x.delete(key(noticeSpace, ordered(contact.Position), string(publisher)))
	contact.Position = x.at
	x.set(key(noticeSpace, ordered(contact.Position), string(publisher)))
	x.set(key(contactSpace, string(publisher)), &contact)
}

func (x *tx) forget(publisher peer.ID) {
	if contact, found := x.contact(publisher); found {
		x.unmarkAnnounced(publisher, contact.Announced)
		x.delete(key(noticeSpace, ordered(contact.Position), string(publisher)))
		x.delete(key(noticeSpace, ordered(x.at), string(publisher))) // if this same step fenced it
		x.delete(key(contactSpace, string(publisher)))
		x.dropOverflow(publisher, &contact)
		x.global.Contacts--
		x.noteRows(1)
	}
}

// contacts_AddAddrs gives a followed publisher more addresses to try, without announcing anything.
func (x *tx) contacts_AddAddrs(publisher peer.ID, addrs []string) {
	contact, _ := x.contact(publisher)
	contact.Candidates, _ = newestFirst(addrs, contact.Candidates, x.rules().Candidates)
	x.notice(publisher, x.unspent(publisher, contact))
}

// contacts_Follow has a publisher followed at some addresses, unless it is already. It is for a restore, and heeds neither policy nor limit.
func (x *tx) contacts_Follow(publisher peer.ID, addrs []string) {
	if !x.followed(publisher) {
		x.global.Contacts++
		x.notice(publisher, wire.Contact{Candidates: addrs})
	}
}

// contacts_Reindexed drops the announces that the chains had moved on from.
func (x *tx) contacts_Reindexed() {
	x.scan(key(chainSpace), "", func(publisher string, _ []byte) bool {
		x.dropSpentAnnounces(peer.ID(publisher))
		return true
	})
}
