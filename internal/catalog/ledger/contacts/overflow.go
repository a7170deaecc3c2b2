package contacts

import (
	"slices"
	"strconv"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/history"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/version"
)

// Each announce is a place from which a worker can fetch a chain, beside its walk. A Contact has room for only a few.
// Those that it drops before the chain has come to them go into a ring of rows, where a worker that takes over finds them too.
// A near chain that keeps up writes none. Later announces clear the rows that the chain has looked into.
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
	return rows.Key(rows.OverflowSpace, string(publisher), rows.Ordered(n%overflowRows))
}

// cleared counts, as Contact.Overflowed does, the rows that have left the ring. Its own row lies just past the ring's.
type cleared uint64

func (n *cleared) Code(c *coding.Coder) { coding.Number(c, n) }

func clearedKey(publisher peer.ID) []byte {
	return rows.Key(rows.OverflowSpace, string(publisher), rows.Ordered(uint64(overflowRows)))
}

// clearOverflow deletes the oldest rows that the chain has looked into, with their marks. It takes twice as many as the step
// may add, so the ring shrinks to what is still awaited. It must come before the step's other writes to the ring and to marks.
func clearOverflow(x *rows.Tx, publisher peer.ID, contact *wire.Contact, adding int) {
	if !x.Under(version.Eighth) || contact.Overflowed == 0 {
		return
	}
	var before cleared
	x.Load(clearedKey(publisher), &before)
	first := max(uint64(before), contact.Overflowed-min(contact.Overflowed, overflowRows))
	n, end := first, min(contact.Overflowed, first+2*uint64(adding))
	if x.Chain(publisher).Unconfirmed.Defined() { // The operator may accept any head that has a mark, so only the rows that must make room go.
		end = min(end, max(contact.Overflowed+uint64(adding), overflowRows)-overflowRows)
	}
	for ; n < end; n++ {
		var row overflow
		if x.Load(overflowKey(publisher, n), &row) {
			if row.Position > x.Chain(publisher).Served {
				break
			}
			unmarkSpent(x, publisher, row.Ad)
			x.Delete(overflowKey(publisher, n))
		}
	}
	if after := cleared(n); n > first {
		x.Set(clearedKey(publisher), &after)
	}
}

// isAhead reports whether a chain has yet to come to an advertisement that was announced.
func isAhead(s *rows.State, publisher peer.ID, ad cid.Cid) bool {
	m, marked := history.MarkOf(s, ad, publisher)
	if !marked || m.Kind > history.Queued || !m.Holds(s.Chain(publisher)) {
		return false
	}
	_, applied := history.Applied(s, ad)
	return !applied
}

// keepOverflow takes the announces that a step has dropped from a contact, and those that it has brought, which have no mark yet.
// One that the chain has yet to come to goes into the ring and keeps its mark, so it stays queued however far the chain lags.
func keepOverflow(x *rows.Tx, publisher peer.ID, contact *wire.Contact, dropped, brought []cid.Cid) {
	// A chain that is at none of the announces most likely lags behind them all. Reading each mark would then add to an overload.
	ch := x.Chain(publisher)
	lags := !slices.Contains(contact.Announced, ch.Cursor) && !slices.Contains(dropped, ch.Cursor)
	for _, ad := range dropped {
		fresh := slices.Contains(brought, ad)
		if ch.Presence == wire.Unheard || !fresh && !lags && !isAhead(x.State, publisher, ad) {
			history.UnmarkAnnounced(x, publisher, []cid.Cid{ad})
			continue
		}
		if addOverflow(x, publisher, contact, ad); fresh {
			history.MarkOpen(x, ad, publisher, history.Mark{Kind: history.Announced})
		}
	}
}

// addOverflow also unmarks the announce whose place it takes, unless that has been announced again since.
func addOverflow(x *rows.Tx, publisher peer.ID, contact *wire.Contact, ad cid.Cid) {
	var old overflow
	key := overflowKey(publisher, contact.Overflowed)
	if contact.Overflowed >= overflowRows && x.Load(key, &old) && old.Position > x.Chain(publisher).Served &&
		!slices.Contains(contact.Announced, old.Ad) && history.MarkFor(x.State, old.Ad, publisher).Position <= old.Position {
		history.UnmarkAnnounced(x, publisher, []cid.Cid{old.Ad})
	}
	x.Set(key, &overflow{ad, x.At})
	contact.Overflowed++
}

func dropOverflow(x *rows.Tx, publisher peer.ID, contact *wire.Contact) {
	if contact.Overflowed > 0 { // only if needed: range deletions slow reads
		x.DeleteAll(rows.Key(rows.OverflowSpace, string(publisher)))
	}
}

// ListAnnounces takes a bookmark, which is an earlier Contact.Overflowed.
func ListAnnounces(s *rows.State, p *wire.Page, publisher peer.ID, bookmark string) {
	contact, _ := s.Contact(publisher)
	listed, _ := strconv.ParseUint(bookmark, 10, 64) // the empty one gives 0
	ads := slices.Clone(contact.Announced)
	for n := contact.Overflowed; n > listed && contact.Overflowed-n < overflowRows; n-- {
		var row overflow
		if !s.Load(overflowKey(publisher, n-1), &row) || row.Position <= s.Chain(publisher).Served {
			break
		}
		ads = append(ads, row.Ad)
	}
	for _, ad := range slices.Backward(ads) {
		if _, applied := history.Applied(s, ad); !applied && (!slices.Contains(contact.Announced, ad) || isAhead(s, publisher, ad)) {
			p.Add(&wire.Waypoint{Ad: ad})
		}
	}
	p.Next = strconv.FormatUint(contact.Overflowed, 10)
}

// AddSampled keeps heads that a worker has seen, as places from which to fetch the chain.
func AddSampled(x *rows.Tx, s *wire.Sampled) *wire.Refusal {
	contact, known := x.Contact(s.Publisher)
	if r := x.Rules(); !known || r.LongLink(s.Heads...) || uint64(len(s.Heads)) > r.Announced {
		return wire.Refuse(wire.Invalid, "this takes a known publisher, and up to %d heads of %d bytes", r.Announced, r.NameSize)
	}
	clearOverflow(x, s.Publisher, &contact, len(s.Heads))
	for _, head := range s.Heads {
		addOverflow(x, s.Publisher, &contact, head)
	}
	x.Set(rows.Key(rows.ContactSpace, string(s.Publisher)), &contact)
	return nil
}
