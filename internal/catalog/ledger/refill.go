package ledger

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// A refill is the state of a provider's refetch, and counts its debts.
type refill struct {
	// Stage is the pass that must end first. It goes on at this Context, after this Link.
	Stage         stage
	Context, Link string
	Gate          gate
	Absence       absence
	// Restored is set if it was a reindex.
	Restored bool
	// Unsent is set while the nodes of a restored cluster have yet to hear of the provider.
	Unsent bool
	// Judged is set once opening the index has shown or held it, so that hiding it later holds it no more.
	Judged bool
	// Owed counts the debts whose entries nodes lack, and Resends the others.
	Owed, Resends uint64
	// Lacking are the publishers that have none of what is owed, and need not.
	Lacking []peer.ID
	// Asked are those that have been asked for its postponed entries since the reindex.
	Asked []peer.ID
	// WholeAt is when the refetch last ceased to be pending.
	WholeAt index.Position
}

// Postponements counts a provider's postponed entries. Package refetch writes it.
type Postponements struct {
	// Postponed is the sum of its contexts'. PostponedAt is when that last grew, and SettledAt when it last may have fallen.
	Postponed   uint64
	PostponedAt time.Time
	SettledAt   index.Position
}

// A gate says what a provider waits for before it is in answers.
type gate uint8

const (
	// awaitsEntries is the usual gate: the provider is in answers unless entries are owed.
	awaitsEntries gate = iota
	// entriesGivenUp lets it into answers although some are owed.
	entriesGivenUp
	// heldForChains keeps it out until its chains have caught up after a restore, and then until no entries are owed.
	heldForChains
	// rollbackAccepted lets it into answers although its chains are behind, and whatever is owed.
	rollbackAccepted
)

// gateOf returns the gate at which a provider's chains are behind or not, and its wait has been given up or not.
func gateOf(behind, givenUp bool) gate {
	switch {
	case behind && givenUp:
		return rollbackAccepted
	case behind:
		return heldForChains
	case givenUp:
		return entriesGivenUp
	}
	return awaitsEntries
}

// Behind reports whether the provider's chains have yet to catch up.
func (g gate) Behind() bool { return g == heldForChains || g == rollbackAccepted }

// GivenUp reports whether the provider waits for nothing.
func (g gate) GivenUp() bool { return g == entriesGivenUp || g == rollbackAccepted }

// An absence says whether a provider's entries were deleted because its publishers fell silent.
type absence uint8

const (
	// neverAbsent means that the present refetch, if there is one, has another cause.
	neverAbsent absence = iota
	// absenceDeleted lasts from the deletion until a publisher is back.
	absenceDeleted
	// absenceReturned lasts from then until the next refetch.
	absenceReturned
)

func (r *refill) Code(c *coding.Coder) {
	deleted, returned, behind, givenUp := r.Absence == absenceDeleted, r.Absence == absenceReturned, r.Gate.Behind(), r.Gate.GivenUp()
	coding.Number(c, &r.Stage)
	coding.Text(c, &r.Context)
	coding.Text(c, &r.Link)
	c.Flag(&r.Restored)
	c.Flag(&deleted)
	c.Flag(&returned)
	c.Flag(&r.Unsent)
	coding.Number(c, &r.Owed)
	coding.Number(c, &r.Resends)
	c.Flag(&behind)
	c.Flag(&r.Judged)
	coding.List(c, &r.Lacking, coding.Text)
	c.Flag(&givenUp)
	coding.Number(c, &r.WholeAt)
	if c.Has(coding.Seventh) {
		coding.List(c, &r.Asked, coding.Text)
	}
	if !c.Reading() {
		return
	}
	if r.Gate = gateOf(behind, givenUp); deleted {
		r.Absence = absenceDeleted
	} else if returned {
		r.Absence = absenceReturned
	}
}

// emptied reports whether the provider's contexts may lack generations, so that nothing can be added to them.
func (r *refill) emptied() bool { return r.Stage.empties() || r.deleted() }

// pending reports whether the provider is out of every answer. Debts are paid in any order, so it would show states that its chain never had.
func (r *refill) pending() bool {
	return r.emptied() || r.Gate == heldForChains || r.Gate == awaitsEntries && r.Owed > 0
}

// deleted reports whether the provider's entries are deleted until one of its publishers is back.
func (r *refill) deleted() bool { return r.Absence == absenceDeleted }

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

// writtenDebts holds what a step has written to debtSpace and resendSpace, and nil for what it has deleted.
type writtenDebts struct{ Map[string, *debt] }

// debtAt returns the one under a key as this step has left it, or nil.
func (x *tx) debtAt(k []byte) *debt {
	d, written := local[writtenDebts](x.state).Map[string(k)]
	if stored := new(debt); !written && x.load(k, stored) {
		return stored
	}
	return d
}

// setDebt deletes it if d is nil.
func (x *tx) setDebt(k []byte, d *debt) {
	if local[writtenDebts](x.state).Set(string(k), d); d == nil {
		x.delete(k)
	} else {
		x.set(k, d)
	}
}

// notePieces records that a context has the first hashes of an advertisement, which may never get further.
func (x *tx) notePieces(ad *wire.Ad, c *contextRecord, hashes uint64) {
	k := debtKey(debtSpace, x.provider(ad.Provider).Number, c.life(), ad.Entries.KeyString())
	d := x.debtAt(k)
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

// applyRefetch applies an op that pays a debt, or a piece of one. It is no advertisement, so no policy or quota judges it.
func applyRefetch(x *tx, a *wire.Advance, op *wire.Op) *wire.Refusal {
	if op.Debt != "" {
		return payPostponed(x, a, op)
	}
	ad := &op.Ad
	p, c := x.editProvider(ad.Provider), x.editContext(ad.Provider, ad.ContextID)
	k := debtKey(debtSpace, p.Number, c.life(), ad.Entries.KeyString())
	d := x.debtAt(k)
	resend := d == nil
	if resend {
		k = debtKey(resendSpace, p.Number, c.life(), ad.Entries.KeyString())
		d = x.debtAt(k)
	}
	from, back := cmp.Or(d, &debt{}).from(c)
	if p.Refill.emptied() || d == nil || d.paid(c) || !bytes.Equal(from, op.From) {
		return wire.Refuse(wire.Outdated, "entries %s were removed or fetched again meanwhile", ad.Entries)
	}
	refusal := x.takeEntries(p, c, op, op.Resume == nil && d.Cut == 0)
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
	switch d := x.debtAt(k); {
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
	p := x.provider(id)
	if p.Postponed -= c.Postponed; c.Resends > 0 {
		x.deleteAll(debtKey(resendSpace, p.Number, c.life(), ""))
		p.Refill.Resends -= c.Resends
	}
}

func (x *tx) release(id peer.ID, c *contextRecord, debts uint64) {
	r := &x.provider(id).Refill
	c.Owed, r.Owed = c.Owed-debts, r.Owed-debts
	if r.Gate.GivenUp() {
		c.PaidAt = x.at
	} else if r.Owed == 0 {
		x.endRefill(id)
	}
}

func (x *tx) endRefill(id peer.ID) {
	p := x.editProvider(id)
	p.Refill.WholeAt = x.at
	x.touch(p)
	if p.Postponed > 0 { // which are wanted again from now on
		for _, publisher := range x.speakers(id) {
			x.wake(publisher)
		}
	}
}

// excusable reports whether publisher may lack a provider's entries: under a standing order, once its chain has left a branch, or after a long silence.
func (s *state) excusable(publisher, id peer.ID) bool {
	return s.skipsMissing(publisher, id) || !s.chain(publisher).Forked.IsZero() || s.provider(id).Refill.Absence == absenceReturned
}

// noteLacking notes that publisher has none of what a provider is owed. The refill is given up once that is so, and excusable, for all its publishers.
func (x *tx) noteLacking(publisher, id peer.ID) {
	r := &x.provider(id).Refill
	if !r.pending() && x.awaitsPayments(publisher, id) {
		x.editProvider(id).Refill.Asked = append(r.Asked, publisher)
	}
	if !r.pending() || r.emptied() || r.Gate.Behind() || !x.excusable(publisher, id) {
		return
	}
	if !slices.Contains(r.Lacking, publisher) {
		x.editProvider(id).Refill.Lacking = append(r.Lacking, publisher)
	}
	mayHave := func(source peer.ID) bool {
		ch := x.chain(source)
		return !slices.Contains(r.Lacking, source) && (r.Absence != absenceReturned || ch.Presence == wire.Present && ch.Silence == 0)
	}
	if !slices.ContainsFunc(x.served(id), mayHave) {
		x.giveUp(id)
	}
}

func (x *tx) giveUp(id peer.ID) {
	r := &x.editProvider(id).Refill
	r.Gate = gateOf(r.Gate.Behind(), true)
	x.endRefill(id)
}

// skipDebts is the operator's order to wait no longer for what publisher cannot give again.
func (x *tx) skipDebts(publisher peer.ID) *wire.Refusal {
	refusal := wire.Refuse(wire.Invalid, "the chain of publisher %s is not waiting for entries that are to be fetched again", publisher)
	ch := x.chain(publisher)
	for _, d := range x.debtors(publisher) {
		switch held := x.provider(d.Provider).Refill.Gate == heldForChains; {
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
			excusable := r.pending() && s.excusable(publisher, id) && (r.Absence == absenceReturned || !slices.Contains(r.Lacking, publisher))
			debtors = append(debtors, wire.Debtor{Provider: id, Preparing: r.Stage != noStage || r.deleted(), Deleted: r.deleted(), Optional: !r.pending(), Excusable: excusable})
		}
	}
	return debtors
}

// refillProblem returns why a pending refill gets nowhere, unless some publisher may still be serving it.
func (s *state) refillProblem(id peer.ID) (problem wire.Problem) {
	if r := &s.provider(id).Refill; !r.pending() || r.emptied() {
		return wire.Problem{}
	}
	if r := &s.provider(id).Refill; r.Gate.Behind() {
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
	case !r.Gate.GivenUp() || row.Position > r.WholeAt:
	case row.Sequence == 0 && r.Owed > 0, row.Generation != 0 && s.context(p.Number, row.ContextID).lacks(acknowledged):
		status.State, status.Reason = wire.Skipped, "entries of its context could not be fetched again, and were given up"
	}
}

// debtsPerPage bounds one query, and what a worker has under way for a refill.
const debtsPerPage = 1024

// listDebts adds the debts whose entries nodes lack and then, once nothing waits for those, the resends. A bookmark starts with its space.
func listDebts(s *state, p *wire.Page, id peer.ID, bookmark string) {
	provider := s.provider(id)
	if wire.IsPostponed(bookmark) {
		listPostponed(s, p, id, bookmark)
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

// takeEntries adds an op's entries to its context, and ends the debt for their link if they are whole.
func (x *tx) takeEntries(p *provider, c *contextRecord, op *wire.Op, whole bool) *wire.Refusal {
	refusal := x.addEntries(p, c, op, whole)
	if refusal == nil && whole {
		x.pay(op.Ad.Provider, c, op.Ad.Entries)
	}
	return refusal
}

// refetch_HasDebt reports whether a context is owed a link, or has only its first pieces.
func (s *state) refetch_HasDebt(number index.ProviderNumber, c *contextRecord, link cid.Cid) bool {
	return c.Owed+c.Cuts > 0 && s.has(debtKey(debtSpace, number, c.life(), link.KeyString()))
}

// refetch_KeepSource has a publisher asked for a provider's entries, although it has lost its permission.
func (x *tx) refetch_KeepSource(publisher, id peer.ID) {
	x.set(key(formerSpace, string(publisher), string(id)))
}

// refetch_Hold keeps a provider out of answers until its chains have caught up, whatever was given up or accepted before.
func (x *tx) refetch_Hold(id peer.ID) { x.editProvider(id).Refill.Gate = heldForChains }

// refetch_CaughtUp ends that wait.
func (x *tx) refetch_CaughtUp(id peer.ID) {
	r := &x.editProvider(id).Refill
	r.Gate = gateOf(false, r.Gate.GivenUp())
	x.endRefill(id)
}

// refetch_NoteJudged is for a provider that the opening of the index has shown or held.
func (x *tx) refetch_NoteJudged(id peer.ID) { x.editProvider(id).Refill.Judged = true }
