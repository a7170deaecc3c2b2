// Package refetch keeps track of entries that are still to be fetched, although their advertisements have been applied. Each such
// entries link is a debt. Links name their content, so any publisher can pay a debt.
//
// A refetch fetches a provider's entries again, and keeps all that was decided: its chains stay where they are, and its contexts
// keep their metadata and extended providers. After a reindex or a deletion for silence, nodes lack the entries, and the provider is
// out of answers until they are back. After a reset they still have them. Those debts are called resends, and nothing waits for
// them.
//
// Entries that were missing when their advertisement was applied are debts too: see postponed.go.
package refetch

import (
	"bytes"
	"cmp"
	"fmt"
	"strings"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/classes"
	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/content"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// A debt is an entries link that a context has ingested, and that is to be fetched again. If it has ingested only
// the first pieces, no list of links has it. Its debt then stays on record, paid, for when the context is next emptied.
type debt struct {
	ContextID []byte
	// Cut is how many hashes those pieces have, or 0 for the whole link.
	Cut uint64
	// The pieces before Resume, with Back hashes, are in this generation of the context.
	Generation index.Generation
	Resume     []byte
	Back       uint64
}

func (d *debt) Code(c *coding.Coder) {
	c.Bytes(&d.ContextID)
	coding.Number(c, &d.Cut)
	coding.Number(c, &d.Generation)
	c.Bytes(&d.Resume)
	coding.Number(c, &d.Back)
}

// from returns where the next piece starts, and how many hashes come before it.
func (d *debt) from(c *rows.Context) (resume []byte, back uint64) {
	if d.Generation != c.Generation {
		return nil, 0
	}
	return d.Resume, d.Back
}

func (d *debt) paid(c *rows.Context) bool {
	return d.Cut > 0 && c.Generation != 0 && d.Generation == c.Generation && len(d.Resume) == 0
}

// debtKey sorts a provider's debts, in DebtSpace or ResendSpace, by the age of their contexts.
func debtKey(space byte, number index.ProviderNumber, life index.Generation, link string) []byte {
	return rows.Key(space, rows.Ordered(number), rows.Ordered(life), link)
}

// writtenDebts holds what a step has written to DebtSpace and ResendSpace, and nil for what it has deleted.
type writtenDebts struct{ rows.Map[string, *debt] }

// debtAt returns the one under a key as this step has left it, or nil.
func debtAt(x *rows.Tx, k []byte) *debt {
	d, written := rows.Local[writtenDebts](x.State).Map[string(k)]
	if stored := new(debt); !written && x.Load(k, stored) {
		return stored
	}
	return d
}

// setDebt deletes it if d is nil.
func setDebt(x *rows.Tx, k []byte, d *debt) {
	rows.Local[writtenDebts](x.State).Set(string(k), d)
	if d == nil {
		x.Delete(k)
	} else {
		x.Set(k, d)
	}
}

// Owes reports whether a context is owed the whole of a link.
func Owes(s *rows.State, number index.ProviderNumber, c *rows.Context, link cid.Cid) bool {
	var d debt
	return c.Owed > 0 && s.Load(debtKey(rows.DebtSpace, number, c.Life(), link.KeyString()), &d) && d.Cut == 0
}

// HasDebt reports whether a context is owed a link, or has only its first pieces.
func HasDebt(s *rows.State, number index.ProviderNumber, c *rows.Context, link cid.Cid) bool {
	return c.Owed+c.Cuts > 0 && s.Has(debtKey(rows.DebtSpace, number, c.Life(), link.KeyString()))
}

// NotePieces records that a context has the first hashes of an advertisement, which may never get further.
func NotePieces(x *rows.Tx, ad *wire.Ad, c *rows.Context, hashes uint64) {
	k := debtKey(rows.DebtSpace, x.Provider(ad.Provider).Number, c.Life(), ad.Entries.KeyString())
	d := debtAt(x, k)
	if hashes == 0 || d != nil && (d.Cut == 0 || d.Cut > hashes) || content.HasIngested(x, ad) {
		return
	}
	if d == nil || !d.paid(c) {
		c.Cuts++
	}
	if d != nil && !d.paid(c) {
		release(x, ad.Provider, c, 1)
	}
	setDebt(x, k, &debt{ContextID: ad.ContextID, Cut: hashes, Generation: c.Generation})
}

// Apply applies an op that pays a debt, or a piece of one. It is no advertisement, so no policy or quota judges it.
func Apply(x *rows.Tx, a *wire.Advance, op *wire.Op) *wire.Refusal {
	if op.Debt != "" {
		return payPostponed(x, a, op)
	}
	ad := &op.Ad
	p, c := x.EditProvider(ad.Provider), x.EditContext(ad.Provider, ad.ContextID)
	k := debtKey(rows.DebtSpace, p.Number, c.Life(), ad.Entries.KeyString())
	d := debtAt(x, k)
	resend := d == nil
	if resend {
		k = debtKey(rows.ResendSpace, p.Number, c.Life(), ad.Entries.KeyString())
		d = debtAt(x, k)
	}
	from, back := cmp.Or(d, &debt{}).from(c)
	if p.Refetch.Emptied() || d == nil || d.paid(c) || !bytes.Equal(from, op.From) {
		return wire.Refuse(wire.Outdated, "entries %s were removed or fetched again meanwhile", ad.Entries)
	}
	refusal := takeEntries(x, p, c, op, op.Resume == nil && d.Cut == 0)
	switch {
	case op.Resume != nil || d.Cut > 0:
		setDebt(x, k, &debt{ad.ContextID, d.Cut, c.Generation, op.Resume, back + op.Hashes})
	case resend:
		setDebt(x, k, nil)
		c.Resends, p.Refetch.Resends = c.Resends-1, p.Refetch.Resends-1
	}
	if op.Resume == nil && d.Cut > 0 {
		c.Cuts++
		release(x, ad.Provider, c, 1)
	}
	if !resend {
		classes.Classify(x, p, c) // without room for a class, it is in every answer
	}
	return refusal
}

// takeEntries adds an op's entries to its context, and ends the debt for their link if they are whole.
func takeEntries(x *rows.Tx, p *rows.Provider, c *rows.Context, op *wire.Op, whole bool) *wire.Refusal {
	refusal := content.AddEntries(x, p, c, op, whole)
	if refusal == nil && whole {
		Pay(x, op.Ad.Provider, c, op.Ad.Entries)
	}
	return refusal
}

// Pay ends the debt for a link that a context has just ingested, if there is one.
func Pay(x *rows.Tx, id peer.ID, c *rows.Context, link cid.Cid) {
	if c.Owed+c.Cuts == 0 {
		return
	}
	k := debtKey(rows.DebtSpace, x.Provider(id).Number, c.Life(), link.KeyString())
	switch d := debtAt(x, k); {
	case d == nil:
		return
	case d.paid(c):
		c.Cuts--
	default:
		release(x, id, c, 1)
	}
	setDebt(x, k, nil)
}

// CancelDebts ends those of a context that is removed.
func CancelDebts(x *rows.Tx, id peer.ID, c *rows.Context) {
	if c.Owed+c.Cuts > 0 {
		x.DeleteAll(debtKey(rows.DebtSpace, x.Provider(id).Number, c.Life(), ""))
	}
	if c.Owed > 0 {
		release(x, id, c, c.Owed)
	}
	p := x.Provider(id)
	p.Postponed -= c.Postponed
	if c.PaidAt != 0 {
		x.Delete(paidKey(p.Number, c.Life()))
	}
	if c.Resends > 0 {
		x.DeleteAll(debtKey(rows.ResendSpace, p.Number, c.Life(), ""))
		p.Refetch.Resends -= c.Resends
	}
}

func release(x *rows.Tx, id peer.ID, c *rows.Context, debts uint64) {
	r := &x.Provider(id).Refetch
	c.Owed, r.Owed = c.Owed-debts, r.Owed-debts
	if r.Gate.GivenUp() {
		c.PaidAt = x.At
		x.Set(paidKey(x.Provider(id).Number, c.Life()), &wire.Count{N: uint64(x.At)})
	} else if r.Owed == 0 {
		end(x, id)
	}
}

func paidKey(number index.ProviderNumber, life index.Generation) []byte {
	return rows.Key(rows.PaidSpace, rows.Ordered(number), rows.Ordered(life))
}

// Lacks reports whether lookups at a position lack entries that a context has ingested, since its debts were given up.
// It needs only the context's life, but uses its ID if that is known.
func Lacks(s *rows.State, number index.ProviderNumber, life index.Generation, id []byte, acknowledged index.Position) bool {
	known := len(id) > 0
	s.Scan(debtKey(rows.DebtSpace, number, life, ""), "", func(_ string, value []byte) bool {
		var d debt
		rows.MustDecode(value, &d)
		id, known = d.ContextID, true
		return false
	})
	if known {
		c := s.Context(number, id)
		return c.Life() == life && (c.Owed > 0 || c.PaidAt > acknowledged)
	}
	var paid wire.Count
	return s.Load(paidKey(number, life), &paid) && index.Position(paid.N) > acknowledged
}

// debtsPerPage bounds one query, and what a worker has under way for a refetch.
const debtsPerPage = 1024

// ListDebts adds the debts whose entries nodes lack and then, once nothing waits for those, the resends. A bookmark starts with its space.
func ListDebts(s *rows.State, p *wire.Page, id peer.ID, bookmark string) {
	provider := s.Provider(id)
	if wire.IsPostponed(bookmark) {
		listPostponed(s, p, id, bookmark)
		return
	} else if provider.Refetch.Emptied() {
		return
	}
	for _, space := range []byte{rows.DebtSpace, rows.ResendSpace} {
		after, here := strings.CutPrefix(bookmark, string(space))
		if !here && bookmark != "" || len(p.Items) > 0 || space == rows.ResendSpace && provider.Refetch.Pending() {
			continue
		}
		bookmark = ""
		s.Scan(rows.Key(space, rows.Ordered(provider.Number)), after, func(rest string, value []byte) bool {
			var d debt
			rows.MustDecode(value, &d)
			link, err := cid.Cast([]byte(rest[rows.OrderedSize:]))
			if err != nil {
				panic(fmt.Sprint("the ledger holds a debt whose key is not a CID: ", err))
			}
			if c := s.Context(provider.Number, d.ContextID); !d.paid(c) {
				from, back := d.from(c)
				p.Add(&wire.Debt{ContextID: d.ContextID, Entries: link, From: from, Left: d.Cut - min(back, d.Cut), Bookmark: string(space) + rest})
			}
			return len(p.Items) < debtsPerPage
		})
	}
}
