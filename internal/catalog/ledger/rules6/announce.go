package rules6

import (
	"fmt"
	"slices"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/index"
)

// These go into the rules that this program proposes.
const (
	// MaxPublishers bounds the publishers that an open index follows beyond its allow list.
	MaxPublishers = 10_000
	// MaxCandidates bounds the announced addresses kept for one publisher.
	MaxCandidates = 32
	// MaxNameSize bounds a CID or a peer ID that comes unsigned. They usually have under 40 bytes.
	MaxNameSize = 256
)

// A Contact is what has been announced about a publisher. Announces are not
// signed, so it holds hints only, and a worker never needs a fence against it.
type Contact struct {
	// Position is that of the last announce, or of the last order that concerns the publisher.
	Position index.Position
	// Candidates are addresses to try, newest first.
	Candidates []string
	// Announced are advertisements, newest first.
	Announced []cid.Cid
	// Overflowed counts those that have left Announced before the chain had come to them, and the heads that were Sampled.
	Overflowed uint64
}

func (ct *Contact) code(c *coder) {
	number(c, &ct.Position)
	list(c, &ct.Candidates, text)
	list(c, &ct.Announced, (*coder).cid)
	if c.has(fifthEncoding) {
		number(c, &ct.Overflowed)
	}
}

// An Announce says that a publisher may have something new.
type Announce struct {
	Publisher peer.ID
	Ad        cid.Cid
	Addrs     []string
	// Open admits publishers that are not on the allow list.
	Open bool
	// Followed is a worker's word that the chain had been followed to Ad before the index was restored.
	Followed bool
	// Forked goes with it, and is the chain's Progress.Forked of that time.
	Forked time.Time
}

func (*Announce) kind() uint8 { return announceKind }

func (a *Announce) code(c *coder) {
	text(c, &a.Publisher)
	c.cid(&a.Ad)
	list(c, &a.Addrs, text)
	c.flag(&a.Open)
	if c.has(sixthEncoding) {
		if c.flag(&a.Followed); a.Followed {
			c.time(&a.Forked)
		}
	}
}

func (a *Announce) apply(x *tx) *Refusal {
	rules := x.rules()
	if a.Publisher == "" || !a.Ad.Defined() || uint64(max(len(a.Publisher), a.Ad.ByteLen())) > rules.NameSize {
		return refuse(Invalid, "an announce needs a publisher and an advertisement, each of at most %d bytes", rules.NameSize)
	}
	if rules.longText(a.Addrs...) {
		return refuse(Invalid, "an address may take %d bytes", rules.TextSize)
	}
	if a.Followed {
		return a.recall(x)
	}
	return a.take(x)
}

func (a *Announce) take(x *tx) *Refusal {
	rules := x.rules()
	if reason := x.barred(a.Publisher, a.Open); reason != "" {
		return refuse(Forbidden, "%s", reason)
	}
	contact, known := x.contact(a.Publisher)
	if !known {
		if reason := x.noRoom(a.Publisher, x.global.Contacts); reason != "" {
			return refuse(OverLimit, "%s", reason)
		}
		x.global.Contacts++
		ch := x.editChain(a.Publisher)
		// A chain that returns from silence keeps its place, and its home: whoever announces first may be a stranger.
		old := ch.Progress
		if ch.Progress = (Progress{}); ch.Cursor.Defined() {
			ch.Progress = Progress{Addrs: old.Addrs, Copies: old.Copies, ManyAddrs: old.ManyAddrs, Head: old.Head, Forked: old.Forked, Provisional: old.Provisional, Gap: old.Gap}
		}
		if ch.Epoch == 0 && !ch.Cursor.Defined() {
			ch.Epoch = uint64(x.at) // voids any mark that is left of a chain which was dropped
		}
	}
	contact.Candidates, _ = newestFirst(a.Addrs, contact.Candidates, rules.Candidates)
	var dropped []cid.Cid
	contact.Announced, dropped = newestFirst([]cid.Cid{a.Ad}, contact.Announced, rules.Announced)
	x.keepOverflow(a.Publisher, &contact, dropped)
	x.unmarkAnnounced(a.Publisher, dropped)
	x.markOpen(a.Ad, a.Publisher, mark{Kind: markAnnounced})
	x.reviewLeftOut(a.Publisher, true)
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
func (x *tx) unspent(publisher peer.ID, contact Contact) Contact {
	var ch Chain
	if len(contact.Announced) == 0 || !x.live.load(key(chainSpace, string(publisher)), &ch) {
		return contact
	}
	if ch.Served >= contact.Position && !ch.restarting() && ch.Unfollowed == "" && ch.Waiting == "" && contact.Announced[0] != ch.Head {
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
func (x *tx) notice(publisher peer.ID, contact Contact) {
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
