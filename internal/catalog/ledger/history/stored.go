package history

import (
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/index"
)

// A large table has about as many rows as contexts, so a row is kept short. Its key is an AdKey, its provider's number stands for
// both peers, and a generation for its context. journal/compact-rows.md has the sizes.

func (a *Row) Code(c *coding.Coder) {
	var (
		hasSource, opens, inGap = a.source != 0, a.Opening != 0, a.Gap != 0
		lacked                  = a.Superseded != "" || a.PaidAt != 0
		named                   = len(a.ContextID) > 0 && (lacked || a.Generation == 0)
	)
	c.Flags(&a.First, &hasSource, &a.Rebuilt, &opens, &inGap, &lacked, &named, &a.Retired, &a.Postponed, &a.Old, &a.spelled)
	coding.Number(c, &a.Number)
	coding.Number(c, &a.Position)
	c.Time(&a.Time)
	coding.Number(c, &a.Sequence)
	coding.Number(c, &a.Generation)
	if hasSource {
		coding.Number(c, &a.source)
	}
	if a.Rebuilt {
		coding.Number(c, &a.ShownAt)
		coding.Number(c, &a.Place)
	}
	if opens {
		coding.Number(c, &a.Opening)
	}
	if inGap {
		coding.Number(c, &a.Gap)
	}
	if lacked {
		coding.Text(c, &a.Superseded)
		coding.Number(c, &a.PaidAt)
	}
	if named {
		c.Bytes(&a.ContextID)
	}
	if a.Old {
		coding.Number(c, &a.Rank)
	}
	if a.spelled {
		coding.Text(c, &a.Publisher)
		coding.Text(c, &a.Provider)
	}
}

// Peers are those that the rows of one provider number name. They outlive the number, as rows do.
type Peers struct {
	Provider peer.ID
	// Publishers are the others, in the order of their first rows.
	Publishers []peer.ID
}

// mostPublishers bounds that list. The rows of any more name them in full.
const mostPublishers = 127

func (p *Peers) Code(c *coding.Coder) {
	coding.Text(c, &p.Provider)
	coding.List(c, &p.Publishers, coding.Text)
}

// knownPeers holds the Peers that a state has read, as its step has left them.
type knownPeers struct {
	rows.Map[index.ProviderNumber, *Peers]
}

func peersOf(s *rows.State, number index.ProviderNumber) *Peers {
	known := rows.Local[knownPeers](s.Live)
	if known.Map[number] == nil {
		known.Set(number, new(Peers))
		s.Load(rows.Key(rows.PeersSpace, rows.Ordered(number)), known.Map[number])
	}
	return known.Map[number]
}

// writeRow numbers a row's peers, and writes it.
func writeRow(x *rows.Tx, key rows.AdKey, row *Row) {
	peers := peersOf(x.State, row.Number)
	fits, isNew := peers.Provider == "" || peers.Provider == row.Provider, peers.Provider == ""
	if fits && row.Publisher != row.Provider && len(peers.Publishers) < mostPublishers && !slices.Contains(peers.Publishers, row.Publisher) {
		peers.Publishers, isNew = append(peers.Publishers, row.Publisher), true
	}
	if isNew {
		peers.Provider = row.Provider
		x.Set(rows.Key(rows.PeersSpace, rows.Ordered(row.Number)), peers)
	}
	row.source = uint64(slices.Index(peers.Publishers, row.Publisher) + 1)
	row.spelled = !fits || row.source == 0 && row.Publisher != row.Provider
	x.Set(key.In(rows.AppliedSpace), row)
}

func decodeRow(s *rows.State, data []byte) *Row {
	row := new(Row)
	if rows.MustDecode(data, row); row.spelled {
		return row
	}
	peers := peersOf(s, row.Number)
	row.Provider, row.Publisher = peers.Provider, peers.Provider
	if row.source > 0 {
		row.Publisher = peers.Publishers[row.source-1]
	}
	return row
}

// rowAt returns the row under a key, or nil.
func rowAt(s *rows.State, key rows.AdKey) *Row {
	if data, found := s.Table.Get(key.In(rows.AppliedSpace)); found {
		return decodeRow(s, data)
	}
	return nil
}

// lastRow is the one that was asked for last, since each op and verdict asks several times. row is nil if there is none.
type lastRow struct {
	ad  cid.Cid
	row *Row
}

// AnyRow returns an advertisement's row, even if a rebuild has voided it.
func AnyRow(s *rows.State, ad cid.Cid) (_ Row, found bool) {
	if !ad.Defined() {
		return Row{}, false
	}
	last := rows.Local[lastRow](s)
	if last.ad != ad {
		last.ad, last.row = ad, rowAt(s, s.AdKey(ad))
		if s.MayHaveOldRows() {
			if old := new(Row); s.Inherited.OldRow(s, ad, old, last.row != nil) {
				last.row = old
			}
		}
	}
	if last.row == nil {
		return Row{}, false
	}
	return *last.row, true
}

func hasRow(s *rows.State, ad cid.Cid) bool {
	_, found := AnyRow(s, ad)
	return found
}

// Store writes a row, which must have its ContextID, and sees to it that it is deleted in time.
func Store(x *rows.Tx, ad cid.Cid, row *Row) {
	key := x.AdKey(ad)
	writeRow(x, key, row)
	track(x, key, row)
	if x.MayHaveOldRows() {
		x.Inherited.DropOldRow(x, ad)
	}
}
