package ledger

import (
	"slices"
	"strconv"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// Each announce is a place from which a worker can fetch a chain, beside its walk. A Contact has room for only a few.
// Those that it drops before the chain has come to them go into a ring of rows, where a worker that takes over finds them too.
// A near chain that keeps up writes none.
const overflowRows = 4096

// An overflow is an announce in that ring.
type overflow struct {
	Ad cid.Cid
	// Position is that at which it was put there.
	Position index.Position
}

func (o *overflow) Code(c *coding.Coder) {
	c.CID(&o.Ad)
	coding.Number(c, &o.Position)
}

func overflowKey(publisher peer.ID, n uint64) []byte {
	return key(overflowSpace, string(publisher), ordered(n%overflowRows))
}

// isAhead reports whether a chain has yet to come to an advertisement that was announced.
func (s *state) isAhead(publisher peer.ID, ad cid.Cid) bool {
	m, marked := s.markOf(ad, publisher)
	if !marked || m.Kind > markQueued || !m.holds(s.chain(publisher)) {
		return false
	}
	_, applied := s.applied(ad)
	return !applied
}

func (x *tx) keepOverflow(publisher peer.ID, contact *wire.Contact, dropped []cid.Cid) {
	for _, ad := range dropped {
		if x.chain(publisher).Presence != wire.Unheard && x.isAhead(publisher, ad) {
			x.addOverflow(publisher, contact, ad)
		}
	}
}

func applySampled(x *tx, s *wire.Sampled) *wire.Refusal {
	contact, known := x.contact(s.Publisher)
	if r := x.rules(); !known || r.LongLink(s.Heads...) || uint64(len(s.Heads)) > r.Announced {
		return wire.Refuse(wire.Invalid, "this takes a known publisher, and up to %d heads of %d bytes", r.Announced, r.NameSize)
	}
	for _, head := range s.Heads {
		x.addOverflow(s.Publisher, &contact, head)
	}
	x.set(key(contactSpace, string(s.Publisher)), &contact)
	return nil
}

func (x *tx) addOverflow(publisher peer.ID, contact *wire.Contact, ad cid.Cid) {
	x.set(overflowKey(publisher, contact.Overflowed), &overflow{ad, x.at})
	contact.Overflowed++
}

func (x *tx) dropOverflow(publisher peer.ID, contact *wire.Contact) {
	if contact.Overflowed > 0 { // only if needed: range deletions slow reads
		x.deleteAll(key(overflowSpace, string(publisher)))
	}
}

// listAnnounces takes a bookmark, which is an earlier Contact.Overflowed.
func listAnnounces(s *state, p *wire.Page, publisher peer.ID, bookmark string) {
	contact, _ := s.contact(publisher)
	listed, _ := strconv.ParseUint(bookmark, 10, 64) // the empty one gives 0
	ads := slices.Clone(contact.Announced)
	for n := contact.Overflowed; n > listed && contact.Overflowed-n < overflowRows; n-- {
		var row overflow
		if !s.load(overflowKey(publisher, n-1), &row) || row.Position <= s.chain(publisher).Served {
			break
		}
		ads = append(ads, row.Ad)
	}
	for _, ad := range slices.Backward(ads) {
		if _, applied := s.applied(ad); !applied && (!slices.Contains(contact.Announced, ad) || s.isAhead(publisher, ad)) {
			p.Add(&wire.Waypoint{Ad: ad})
		}
	}
	p.Next = strconv.FormatUint(contact.Overflowed, 10)
}
