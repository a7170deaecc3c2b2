package ledger

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// An advertisement whose entries are missing can be applied without them. They are then postponed: a debt that hides nothing,
// and that lasts until it is paid or its context is removed. Until then the advertisement is not acknowledged.
// Unlike a refill's, these entries were never admitted, so their payment faces the policy and the quotas.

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

func postponedKey(p *provider, bookmark string) []byte {
	return key(postponedSpace, ordered(p.Number), bookmark[1:])
}

// postpone records the debt of an op that has had the rest of its effect. Its first pieces may be in.
func (x *tx) postpone(p *provider, ad *wire.Ad, partial wire.Partial) {
	c := x.context(p.Number, ad.ContextID)
	d := &postponement{debt{ContextID: ad.ContextID}, ad.CID, ad.Entries, ad.Signer, c.life()}
	if partial.Ad == ad.CID {
		d.Generation, d.Resume, d.Back = partial.Generation, partial.Resume, partial.Hashes
	}
	x.set(postponedKey(p, wire.PostponedSince(x.now)+ordered(x.at)+ad.CID.KeyString()), d)
	c.Postponed, p.Postponed, p.PostponedAt = c.Postponed+1, p.Postponed+1, x.now
}

// takesPayments reports whether a provider's postponed entries are wanted now. A rebuild reads them for
// itself. If they were paid meanwhile, its swap could take back an advertisement that has been acknowledged.
func (s *state) takesPayments(id peer.ID, open bool) bool {
	p := s.provider(id)
	return p.Postponed > 0 && p.Rebuild == 0 && !p.Refill.pending() && s.bars(id, open) == ""
}

// payable reports whether a debt's context still lives, and its signer still has the right. Any of the provider's publishers may serve it.
func (s *state) payable(id peer.ID, d *postponement) bool {
	return s.context(s.provider(id).Number, d.ContextID).life() == d.Life && s.signsFor(d.Signer, id) && s.standing(d.Signer) != wire.Denied
}

// payPostponed applies a Refill op that names such a debt. It must be the only op of its step. One with a Reason only records that.
func payPostponed(x *tx, a *wire.Advance, op *wire.Op) *wire.Refusal {
	id := op.Ad.Provider
	p, c, d := x.editProvider(id), x.editContext(id, op.Ad.ContextID), &postponement{}
	k := postponedKey(p, op.Debt)
	found := x.load(k, d) && d.Entries == op.Ad.Entries && bytes.Equal(d.ContextID, op.Ad.ContextID)
	from, back := d.from(c)
	if !found || len(a.Ops) > 1 || !x.takesPayments(id, a.Open) || !x.payable(id, d) || op.Reason == "" && !bytes.Equal(from, op.From) {
		return wire.Refuse(wire.Outdated, "entries %s are no longer wanted", op.Ad.Entries)
	}
	if op.Reason != "" {
		x.editUnpaid(d, func(row *applied) { row.Superseded = op.Reason })
		return nil
	}
	before, admitted := usageOf(p), *op
	admitted.Action = wire.Apply
	if !x.hasIngested(&op.Ad) { // or a repeat would count toward the quotas again
		if refusal := cmp.Or(x.takeEntries(p, c, &admitted, op.Resume == nil), x.checkQuota(id, before)); refusal != nil {
			return refusal
		}
	}
	if op.Resume != nil {
		d.Generation, d.Resume, d.Back = c.Generation, op.Resume, back+op.Hashes
		x.notePieces(&op.Ad, c, d.Back)
		x.set(k, d)
		return nil
	}
	x.delete(k)
	c.Postponed, p.Postponed = c.Postponed-1, p.Postponed-1
	return x.notePaid(p, d)
}

// editUnpaid changes the row of a debt's advertisement, unless a restarted chain has applied that anew.
func (x *tx) editUnpaid(d *postponement, edit func(*applied)) (row applied, edited bool) {
	row, _ = x.applied(d.Ad)
	if edited = row.Superseded != "" && row.Generation == d.Life; edited {
		edit(&row)
		x.set(key(appliedSpace, d.Ad.KeyString()), &row)
	}
	return row, edited
}

// notePaid lets a debt's advertisement be acknowledged.
func (x *tx) notePaid(p *provider, d *postponement) *wire.Refusal {
	row, edited := x.editUnpaid(d, func(row *applied) { row.Superseded, row.PaidAt, row.Time = "", x.at, x.now })
	last, _ := x.applied(p.milestoneAt(x.at).Ad)
	if !edited || cmp.Or(cmp.Compare(last.Position, row.Position), cmp.Compare(last.Sequence, row.Sequence)) > 0 {
		return nil
	}
	return x.noteLast(p, d.Ad)
}

// withoutEntries returns the state of an applied advertisement whose entries lookups lack, and why.
func (s *state) withoutEntries(row *applied) (wire.State, string) {
	why := cmp.Or(row.Superseded, "its entries have come late, and lookups do not show them yet")
	switch {
	case !row.Postponed:
		return wire.Superseded, why
	case s.context(row.Number, row.ContextID).life() != row.Generation:
		return wire.Superseded, "its context was removed before its entries came: " + why
	}
	return wire.Skipped, why + "; they are still asked for"
}

// shownPostponed counts the debts, and at least one until lookups show that the last has ended.
func (p *provider) shownPostponed(acknowledged index.Position) uint64 {
	if p.SettledAt > acknowledged {
		return max(p.Postponed, 1)
	}
	return p.Postponed
}

// listPostponed adds the debts after a bookmark. One that cannot be paid has nothing but its bookmark.
func listPostponed(s *state, p *wire.Page, id peer.ID, bookmark string) {
	number := s.provider(id).Number
	s.scan(key(postponedSpace, ordered(number)), bookmark[1:], func(rest string, value []byte) bool {
		var d postponement
		mustDecode(value, &d)
		item := &wire.Debt{Bookmark: string(postponedSpace) + rest}
		if s.payable(id, &d) {
			item.ContextID, item.Entries = d.ContextID, d.Entries
			item.From, _ = d.from(s.context(number, d.ContextID))
		}
		p.Add(item)
		return len(p.Items) < debtsPerPage
	})
}

func (x *tx) sweepPostponed(rest string, value []byte) (dropped bool) {
	var d postponement
	mustDecode(value, &d)
	owner := index.ProviderNumber(binary.BigEndian.Uint64([]byte(rest)))
	if dropped = x.context(owner, d.ContextID).life() != d.Life; dropped {
		x.delete(key(postponedSpace, rest))
	}
	return dropped
}

// awaitsPayments reports whether a restored index has yet to ask a publisher for a provider's postponed entries. They may have come after the backup.
func (s *state) awaitsPayments(publisher, id peer.ID) bool {
	p := s.provider(id)
	return p.Postponed > 0 && s.globals().AwaitsOpening && !slices.Contains(p.Refill.Asked, publisher) &&
		s.speaksFor(publisher, id) && s.standing(publisher) != wire.Denied && s.chain(publisher).Presence < wire.Silent
}

func (s *state) postponers(publisher peer.ID, open bool) (all []wire.Postponer) {
	for _, id := range s.spokenFor(publisher) {
		if s.takesPayments(id, open) {
			all = append(all, wire.Postponer{Provider: id, Newest: s.provider(id).PostponedAt, Awaited: s.awaitsPayments(publisher, id)})
		}
	}
	return all
}

// refetch_Commit notes of each provider whether the step has left it fewer postponed entries.
func (x *tx) refetch_Commit() {
	for _, id := range x.editedProviders() {
		if p := x.provider(id); p.Postponed < x.providerBefore(id).Postponed {
			p.SettledAt = x.at
		}
	}
}
