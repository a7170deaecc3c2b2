package ledger

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// A refill fetches a provider's entries again, and keeps all that was decided: its chains stay where they are, and its contexts
// keep their metadata and extended providers. Each entries link that a context has ingested becomes a debt. Links name their
// content, so any publisher can pay a debt, in any order and under any policy.
//
// After a reindex or a deletion for silence, nodes lack the entries, and the provider is out of answers until they are back.
// After a reset they still have them. Those debts are called resends, and nothing waits for them.
type refill struct {
	// Stage is the pass that must end first. It goes on at this Context, after this Link.
	Stage         stage
	Context, Link string
	// Restored is set if it was a reindex.
	Restored bool
	// Deleted is set from a deletion for silence until a publisher is back, and Returned from then on.
	Deleted, Returned bool
	// Unsent is set while the nodes of a restored cluster have yet to hear of the provider.
	Unsent bool
	// Owed counts the debts whose entries nodes lack, and Resends the others.
	Owed, Resends uint64
	// Behind is set for a provider that was hidden or new during a reindex, until its chain has caught up.
	Behind bool
	// Judged is set once opening the index has shown or held it, so that hiding it later holds it no more.
	Judged bool
	// Lacking are the publishers that have none of what is owed, and need not.
	Lacking []peer.ID
	// Asked are those that have been asked for its postponed entries since the reindex.
	Asked []peer.ID
	// GivenUp lets the provider into answers although something is owed.
	GivenUp bool
	// WholeAt is when the refill last ceased to be pending.
	WholeAt index.Position
}

func (r *refill) Code(c *coding.Coder) {
	coding.Number(c, &r.Stage)
	coding.Text(c, &r.Context)
	coding.Text(c, &r.Link)
	c.Flag(&r.Restored)
	c.Flag(&r.Deleted)
	c.Flag(&r.Returned)
	c.Flag(&r.Unsent)
	coding.Number(c, &r.Owed)
	coding.Number(c, &r.Resends)
	c.Flag(&r.Behind)
	c.Flag(&r.Judged)
	coding.List(c, &r.Lacking, coding.Text)
	c.Flag(&r.GivenUp)
	coding.Number(c, &r.WholeAt)
	if c.Has(coding.Seventh) {
		coding.List(c, &r.Asked, coding.Text)
	}
}

// emptied reports whether the provider's contexts may lack generations, so that nothing can be added to them.
func (r *refill) emptied() bool { return r.Stage.empties() || r.Deleted }

// pending reports whether the provider is out of every answer. Debts are paid in any order, so it would show states that its chain never had.
func (r *refill) pending() bool { return r.emptied() || (r.Owed > 0 || r.Behind) && !r.GivenUp }

// wants reports whether any entries are to be fetched again.
func (r *refill) wants() bool { return r.Stage != noStage || r.Owed+r.Resends > 0 }

// lacks reports whether lookups at a position lack entries that the context has ingested.
func (c *contextRecord) lacks(acknowledged index.Position) bool {
	return c.Owed > 0 || c.PaidAt > acknowledged
}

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
func (d *debt) from(c *contextRecord) (resume []byte, back uint64) {
	if d.Generation != c.Generation {
		return nil, 0
	}
	return d.Resume, d.Back
}

func (d *debt) paid(c *contextRecord) bool {
	return d.Cut > 0 && c.Generation != 0 && d.Generation == c.Generation && len(d.Resume) == 0
}

// debt returns the one under a key as this step has left it, or nil.
func (x *tx) debt(k []byte) *debt {
	d, written := x.debts[string(k)]
	if stored := new(debt); !written && x.load(k, stored) {
		return stored
	}
	return d
}

// setDebt deletes it if d is nil.
func (x *tx) setDebt(k []byte, d *debt) {
	if x.debts[string(k)] = d; d == nil {
		x.delete(k)
	} else {
		x.set(k, d)
	}
}

// notePieces records that a context has the first hashes of an advertisement, which may never get further.
func (x *tx) notePieces(ad *wire.Ad, c *contextRecord, hashes uint64) {
	k := debtKey(debtSpace, x.provider(ad.Provider).Number, c.life(), ad.Entries.KeyString())
	d := x.debt(k)
	if hashes == 0 || d != nil && (d.Cut == 0 || d.Cut > hashes) || x.hasIngested(ad) {
		return
	}
	if d == nil || !d.paid(c) {
		c.Cuts++
	}
	if d != nil && !d.paid(c) {
		x.release(ad.Provider, c, 1)
	}
	x.setDebt(k, &debt{ContextID: ad.ContextID, Cut: hashes, Generation: c.Generation})
}

// debtKey sorts a provider's debts, in debtSpace or resendSpace, by the age of their contexts.
func debtKey(space byte, number index.ProviderNumber, life index.Generation, link string) []byte {
	return key(space, ordered(number), ordered(life), link)
}

// owes reports whether a context is owed the whole of a link.
func (s *state) owes(number index.ProviderNumber, c *contextRecord, link cid.Cid) bool {
	var d debt
	return c.Owed > 0 && s.load(debtKey(debtSpace, number, c.life(), link.KeyString()), &d) && d.Cut == 0
}

// sources returns the publishers that may have a provider's entries. Some may repeat.
func (s *state) sources(id peer.ID) []peer.ID {
	return append(s.everSpeakers(id), cmp.Or(s.provider(id).Publisher, id))
}

// served returns those sources that are followed, and have served a head.
func (s *state) served(id peer.ID) []peer.ID {
	return slices.DeleteFunc(s.sources(id), func(publisher peer.ID) bool { return !s.followed(publisher) || !s.chain(publisher).Known() })
}

// refetch applies an op that pays a debt, or a piece of one. It is no advertisement, so no policy or quota judges it.
func refetch(a *wire.Advance, x *tx, op *wire.Op) *wire.Refusal {
	if op.Debt != "" {
		return payPostponed(a, x, op)
	}
	ad := &op.Ad
	p, c := x.editProvider(ad.Provider), x.editContext(ad.Provider, ad.ContextID)
	k := debtKey(debtSpace, p.Number, c.life(), ad.Entries.KeyString())
	d := x.debt(k)
	resend := d == nil
	if resend {
		k = debtKey(resendSpace, p.Number, c.life(), ad.Entries.KeyString())
		d = x.debt(k)
	}
	from, back := cmp.Or(d, &debt{}).from(c)
	if p.Refill.emptied() || d == nil || d.paid(c) || !bytes.Equal(from, op.From) {
		return wire.Refuse(wire.Outdated, "entries %s were removed or fetched again meanwhile", ad.Entries)
	}
	refusal := x.addEntries(p, c, op, op.Resume == nil && d.Cut == 0)
	switch {
	case op.Resume != nil || d.Cut > 0:
		x.setDebt(k, &debt{ad.ContextID, d.Cut, c.Generation, op.Resume, back + op.Hashes})
	case resend:
		x.setDebt(k, nil)
		c.Resends, p.Refill.Resends = c.Resends-1, p.Refill.Resends-1
	}
	if op.Resume == nil && d.Cut > 0 {
		c.Cuts++
		x.release(ad.Provider, c, 1)
	}
	if !resend {
		x.classify(p, c) // without room for a class, it is in every answer
	}
	return refusal
}

// pay ends the debt for a link that a context has just ingested, if there is one.
func (x *tx) pay(id peer.ID, c *contextRecord, link cid.Cid) {
	if c.Owed+c.Cuts == 0 {
		return
	}
	k := debtKey(debtSpace, x.provider(id).Number, c.life(), link.KeyString())
	switch d := x.debt(k); {
	case d == nil:
		return
	case d.paid(c):
		c.Cuts--
	default:
		x.release(id, c, 1)
	}
	x.setDebt(k, nil)
}

// cancelDebts ends those of a context that is removed.
func (x *tx) cancelDebts(id peer.ID, c *contextRecord) {
	if c.Owed+c.Cuts > 0 {
		x.deleteAll(debtKey(debtSpace, x.provider(id).Number, c.life(), ""))
	}
	if c.Owed > 0 {
		x.release(id, c, c.Owed)
	}
	if p := x.provider(id); c.Resends > 0 {
		x.deleteAll(debtKey(resendSpace, p.Number, c.life(), ""))
		p.Refill.Resends -= c.Resends
	}
}

func (x *tx) release(id peer.ID, c *contextRecord, debts uint64) {
	r := &x.provider(id).Refill
	c.Owed, r.Owed = c.Owed-debts, r.Owed-debts
	if r.GivenUp {
		c.PaidAt = x.at
	} else if r.Owed == 0 {
		x.endRefill(id)
	}
}

func (x *tx) endRefill(id peer.ID) {
	p := x.editProvider(id)
	p.Refill.WholeAt = x.at
	p.touch(x.at, x.now)
	if p.Postponed > 0 { // which are wanted again from now on
		for _, publisher := range x.speakers(id) {
			x.wake(publisher)
		}
	}
}

// excusable reports whether publisher may lack a provider's entries: under a standing order, once its chain has left a branch, or after a long silence.
func (s *state) excusable(publisher, id peer.ID) bool {
	return s.skipsMissing(publisher, id) || !s.chain(publisher).Forked.IsZero() || s.provider(id).Refill.Returned
}

// noteLacking notes that publisher has none of what a provider is owed. The refill is given up once that is so, and excusable, for all its publishers.
func (x *tx) noteLacking(publisher, id peer.ID) {
	r := &x.provider(id).Refill
	if !r.pending() && x.awaitsPayments(publisher, id) {
		x.editProvider(id).Refill.Asked = append(r.Asked, publisher)
	}
	if !r.pending() || r.emptied() || r.Behind || !x.excusable(publisher, id) {
		return
	}
	if !slices.Contains(r.Lacking, publisher) {
		x.editProvider(id).Refill.Lacking = append(r.Lacking, publisher)
	}
	mayHave := func(source peer.ID) bool {
		ch := x.chain(source)
		return !slices.Contains(r.Lacking, source) && (!r.Returned || ch.Presence == wire.Present && ch.Silence == 0)
	}
	if !slices.ContainsFunc(x.served(id), mayHave) {
		x.giveUp(id)
	}
}

func (x *tx) giveUp(id peer.ID) {
	x.editProvider(id).Refill.GivenUp = true
	x.endRefill(id)
}

// skipDebts is the operator's order to wait no longer for what publisher cannot give again.
func (x *tx) skipDebts(publisher peer.ID) *wire.Refusal {
	refusal := wire.Refuse(wire.Invalid, "the chain of publisher %s is not waiting for entries that are to be fetched again", publisher)
	ch := x.chain(publisher)
	for _, d := range x.debtors(publisher) {
		switch held := x.provider(d.Provider).Refill.held(); {
		case held && refusal != nil:
			refusal = wire.Refuse(wire.Invalid, "provider %s is out of answers until its chains have caught up, or until `hushdex provider accept-rollback %[1]s`", d.Provider)
		case !held && !d.Preparing && !d.Optional && (ch.Waiting != "" || ch.RefetchWaiting != "" || ch.Unfollowed != ""):
			x.giveUp(d.Provider)
			refusal = nil
		}
	}
	return refusal
}

// debtors returns them in order. A denied provider's entries stay out until it is allowed.
func (s *state) debtors(publisher peer.ID) (debtors []wire.Debtor) {
	providers := s.spokenFor(publisher)
	s.scan(key(formerSpace, string(publisher)), "", func(id string, _ []byte) bool {
		providers = append(providers, peer.ID(id))
		return true
	})
	slices.Sort(providers)
	for _, id := range slices.Compact(providers) {
		if r := &s.provider(id).Refill; (r.pending() || r.wants()) && s.policy(id).Standing != wire.Denied {
			excusable := r.pending() && s.excusable(publisher, id) && (r.Returned || !slices.Contains(r.Lacking, publisher))
			debtors = append(debtors, wire.Debtor{Provider: id, Preparing: r.Stage != noStage || r.Deleted, Deleted: r.Deleted, Optional: !r.pending(), Excusable: excusable})
		}
	}
	return debtors
}

// refillProblem returns why a pending refill gets nowhere, unless some publisher may still be serving it.
func (s *state) refillProblem(id peer.ID) (problem wire.Problem) {
	if r := &s.provider(id).Refill; !r.pending() || r.emptied() {
		return wire.Problem{}
	}
	if r := &s.provider(id).Refill; r.Behind {
		if problem = s.heldProblem(id); problem.State != "" || r.Owed == 0 {
			return problem
		}
	}
	problem = wire.Problem{State: wire.Waiting, Reason: "no publisher is followed that could give them"}
	for _, publisher := range s.served(id) {
		ch := s.chain(publisher)
		if ch.RefetchWaiting == "" && ch.Waiting == "" {
			return wire.Problem{}
		}
		problem.Reason, problem.Since = cmp.Or(ch.RefetchWaiting, ch.Waiting), ch.WaitingSince
	}
	problem.Reason = "the provider's entries must be fetched again: " + problem.Reason
	return problem
}

// refillStatus changes the status of an advertisement that would be acknowledged, if its provider's entries are not all back.
func (s *state) refillStatus(row *applied, status *wire.AdStatus, acknowledged index.Position) {
	p := s.provider(row.Provider)
	switch r := &p.Refill; {
	case p.Erased:
		status.State, status.Reason = wire.InProgress, "its provider is being rebuilt, since an earlier release had dropped its content"
	case r.pending() || r.WholeAt > acknowledged:
		status.State, status.Reason = wire.InProgress, "its provider's entries are being fetched again"
		if problem := s.refillProblem(row.Provider); problem.State != "" {
			status.State, status.Reason = wire.Waiting, problem.Reason
		}
	case !r.GivenUp || row.Position > r.WholeAt:
	case row.Sequence == 0 && r.Owed > 0, row.Generation != 0 && s.context(p.Number, row.ContextID).lacks(acknowledged):
		status.State, status.Reason = wire.Skipped, "entries of its context could not be fetched again, and were given up"
	}
}

// debtsPerPage bounds one query, and what a worker has under way for a refill.
const debtsPerPage = 1024

// listDebts adds the debts whose entries nodes lack and then, once nothing waits for those, the resends. A bookmark starts with its space.
func listDebts(p *wire.Page, s *state, id peer.ID, bookmark string) {
	provider := s.provider(id)
	if wire.IsPostponed(bookmark) {
		listPostponed(p, s, id, bookmark)
		return
	} else if provider.Refill.emptied() {
		return
	}
	for _, space := range []byte{debtSpace, resendSpace} {
		after, here := strings.CutPrefix(bookmark, string(space))
		if !here && bookmark != "" || len(p.Items) > 0 || space == resendSpace && provider.Refill.pending() {
			continue
		}
		bookmark = ""
		s.scan(key(space, ordered(provider.Number)), after, func(rest string, value []byte) bool {
			var d debt
			mustDecode(value, &d)
			link, err := cid.Cast([]byte(rest[orderedSize:]))
			if err != nil {
				panic(fmt.Sprint("the ledger holds a debt whose key is not a CID: ", err))
			}
			if c := s.context(provider.Number, d.ContextID); !d.paid(c) {
				from, back := d.from(c)
				p.Add(&wire.Debt{ContextID: d.ContextID, Entries: link, From: from, Left: d.Cut - min(back, d.Cut), Bookmark: string(space) + rest})
			}
			return len(p.Items) < debtsPerPage
		})
	}
}
