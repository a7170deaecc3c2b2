package refetch

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/content"
	"github.com/hushdex/hushdex/internal/catalog/ledger/history"
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
)

// An advertisement whose entries are missing can be applied without them. They are then postponed: a debt that hides nothing,
// and that lasts until it is paid or its context is removed. Until then the advertisement is not acknowledged.
// Unlike a refetch's, these entries were never admitted, so their payment faces the policy and the quotas.

// A postponement is one advertisement's debt. Its key sorts a provider's by time, since young ones are asked for more often.
// So a removal cannot find those of its context, and leaves them to the sweep.
type postponement struct {
	debt
	Ad, Entries cid.Cid
	Signer      peer.ID
	// Life is that of its context.
	Life index.Generation
}

func (d *postponement) Code(c *coding.Coder) {
	d.debt.Code(c)
	c.CID(&d.Ad)
	c.CID(&d.Entries)
	coding.Text(c, &d.Signer)
	coding.Number(c, &d.Life)
}

func postponedKey(p *rows.Provider, bookmark string) []byte {
	return rows.Key(rows.PostponedSpace, rows.Ordered(p.Number), bookmark[1:])
}

// Postpone records the debt of an op that has had the rest of its effect. Its first pieces may be in.
func Postpone(x *rows.Tx, p *rows.Provider, ad *wire.Ad, partial wire.Partial) {
	c := x.Context(p.Number, ad.ContextID)
	d := &postponement{debt{ContextID: ad.ContextID}, ad.CID, ad.Entries, ad.Signer, c.Life()}
	if partial.Ad == ad.CID {
		d.Generation, d.Resume, d.Back = partial.Generation, partial.Resume, partial.Hashes
	}
	x.Set(postponedKey(p, wire.PostponedSince(x.Now)+rows.Ordered(x.At)+ad.CID.KeyString()), d)
	c.Postponed, p.Postponed, p.PostponedAt = c.Postponed+1, p.Postponed+1, x.Now
}

// takesPayments reports whether a provider's postponed entries are wanted now. A rebuild reads them for
// itself. If they were paid meanwhile, its swap could take back an advertisement that has been acknowledged.
func takesPayments(s *rows.State, id peer.ID, open bool) bool {
	p := s.Provider(id)
	return p.Postponed > 0 && p.Rebuild == 0 && !p.Refetch.Pending() && policy.Bars(s, id, open) == ""
}

// payable reports whether a debt's context still lives, and its signer still has permission. Any of the provider's publishers may serve it.
func payable(s *rows.State, id peer.ID, d *postponement) bool {
	return s.Context(s.Provider(id).Number, d.ContextID).Life() == d.Life && policy.SignsFor(s, d.Signer, id) && policy.Standing(s, d.Signer) != operator.Denied
}

// payPostponed applies a Refetch op that names such a debt. It must be the only op of its step. One with a Reason only records that.
func payPostponed(x *rows.Tx, a *wire.Advance, op *wire.Op) *wire.Refusal {
	id := op.Ad.Provider
	p, c, d := x.EditProvider(id), x.EditContext(id, op.Ad.ContextID), &postponement{}
	k := postponedKey(p, op.Debt)
	found := x.Load(k, d) && d.Entries == op.Ad.Entries && bytes.Equal(d.ContextID, op.Ad.ContextID)
	from, back := d.from(c)
	if !found || len(a.Ops) > 1 || !takesPayments(x.State, id, a.Open) || !payable(x.State, id, d) || op.Reason == "" && !bytes.Equal(from, op.From) {
		return wire.Refuse(wire.Outdated, "entries %s are no longer wanted", op.Ad.Entries)
	}
	if op.Reason != "" {
		history.NoteStillMissing(x, d.Ad, d.Life, op.Reason)
		return nil
	}
	before, admitted := content.UsageOf(p), *op
	admitted.Action = wire.Apply
	if !content.HasIngested(x, &op.Ad) { // or a repeat would count toward the quotas again
		if refusal := cmp.Or(takeEntries(x, p, c, &admitted, op.Resume == nil), content.CheckQuota(x, id, before)); refusal != nil {
			return refusal
		}
	}
	if op.Resume != nil {
		d.Generation, d.Resume, d.Back = c.Generation, op.Resume, back+op.Hashes
		NotePieces(x, &op.Ad, c, d.Back)
		x.Set(k, d)
		return nil
	}
	x.Delete(k)
	c.Postponed, p.Postponed = c.Postponed-1, p.Postponed-1
	return notePaid(x, p, d)
}

// notePaid lets a debt's advertisement be acknowledged.
func notePaid(x *rows.Tx, p *rows.Provider, d *postponement) *wire.Refusal {
	row, edited := history.NotePaid(x, d.Ad, d.Life)
	last, _ := history.Applied(x.State, p.MilestoneAt(x.At).Ad)
	if !edited || cmp.Or(cmp.Compare(last.Position, row.Position), cmp.Compare(last.Sequence, row.Sequence)) > 0 {
		return nil
	}
	return content.NoteLast(x, p, d.Ad)
}

// listPostponed adds the debts after a bookmark. One that cannot be paid has nothing but its bookmark.
func listPostponed(s *rows.State, p *wire.Page, id peer.ID, bookmark string) {
	number := s.Provider(id).Number
	s.Scan(rows.Key(rows.PostponedSpace, rows.Ordered(number)), bookmark[1:], func(rest string, value []byte) bool {
		var d postponement
		rows.MustDecode(value, &d)
		item := &wire.Debt{Bookmark: string(rows.PostponedSpace) + rest}
		if payable(s, id, &d) {
			item.ContextID, item.Entries = d.ContextID, d.Entries
			item.From, _ = d.from(s.Context(number, d.ContextID))
		}
		p.Add(item)
		return len(p.Items) < debtsPerPage
	})
}

// SweepPostponed drops postponed entries whose context has been removed.
func SweepPostponed(x *rows.Tx, rest string, value []byte) (dropped bool) {
	var d postponement
	rows.MustDecode(value, &d)
	owner := index.ProviderNumber(binary.BigEndian.Uint64([]byte(rest)))
	dropped = x.Context(owner, d.ContextID).Life() != d.Life
	if dropped {
		x.Delete(rows.Key(rows.PostponedSpace, rest))
	}
	return dropped
}

// AwaitsPayments reports whether a restored index has yet to ask a publisher for a provider's postponed entries. They may have come after the backup.
func AwaitsPayments(s *rows.State, publisher, id peer.ID) bool {
	p := s.Provider(id)
	return p.Postponed > 0 && s.Globals().AwaitsOpening && !slices.Contains(p.Refetch.Asked, publisher) &&
		policy.SpeaksFor(s, publisher, id) && policy.Standing(s, publisher) != operator.Denied && s.Chain(publisher).Presence < wire.Silent
}

// Postponers returns the providers whose postponed entries a publisher should be asked for.
func Postponers(s *rows.State, publisher peer.ID, open bool) (all []wire.Postponer) {
	for _, id := range policy.SpokenFor(s, publisher) {
		if takesPayments(s, id, open) {
			all = append(all, wire.Postponer{Provider: id, Newest: s.Provider(id).PostponedAt, Awaited: AwaitsPayments(s, publisher, id)})
		}
	}
	return all
}

// Commit notes of each provider whether the step has left it fewer postponed entries.
func Commit(x *rows.Tx) {
	for _, id := range x.EditedProviders() {
		if p := x.Provider(id); p.Postponed < x.ProviderBefore(id).Postponed {
			p.SettledAt = x.At
		}
	}
}
