package ledger

import (
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
)

// A refill starts with a pass that lists the entries links of a provider's contexts. That is work for a refresh, in bounded steps.

// A stage is the pass that a provider's refill waits for.
type stage uint8

const (
	noStage stage = iota
	// dropping is for a reindex or a deletion. It takes each context's generation, and makes debts of its links.
	dropping
	// numbering follows it, once the provider is to return. It gives the contexts new generations, in the order of the old ones.
	numbering
	// recounting is for a reset. It lists the links to be sent again, and changes nothing that nodes have.
	recounting
)

// empties reports whether the stage leaves contexts without generations, so that the provider's advertisements must wait.
func (s stage) empties() bool { return s == dropping || s == numbering }

func (r *refill) begin(s stage) { r.Stage, r.Context, r.Link = s, "", "" }

// forgetCrowding starts the counts afresh that tell whether a provider crowds the key space.
func (x *tx) forgetCrowding(p *provider) {
	x.deleteAll(key(sampleSpace, ordered(p.Number)))
	x.deleteAll(key(copySampleSpace, ordered(p.Number)))
	p.Spread, p.Levelled, p.Crowding, p.Recent, p.Sampled.Densest, p.Copies.Crowded = nil, 0, 0, nil, 0, nil
	p.Shared = nil
}

// reset is the operator's order to send a provider's entries again.
func (x *tx) reset(id peer.ID) {
	p := x.editProvider(id)
	if !p.Refill.Stage.empties() && !p.Refill.deleted() { // or all are to be fetched anyway
		x.forgetCrowding(p)
		x.startStage(p, recounting)
	}
	for _, publisher := range x.sources(id) {
		x.fence(publisher)
	}
}

// startDropping has the next refresh drop a provider's entries.
func (x *tx) startDropping(p *provider) {
	x.forgetCrowding(p)
	x.deleteAll(key(resendSpace, ordered(p.Number)))
	old := p.Refill
	p.Refill = refill{Stage: dropping, Gate: gateOf(old.Gate.Behind(), false), Absence: old.Absence, Unsent: old.Unsent, Owed: old.Owed, Judged: old.Judged}
	if !old.pending() { // That return is over, and excuses nothing now.
		p.Refill.Absence = neverAbsent
	}
	if old.Stage == dropping {
		p.Refill.Context, p.Refill.Link = old.Context, old.Link
	}
}

// refetch_Reindexed has all entries fetched again, for nodes that start empty.
func (x *tx) refetch_Reindexed() {
	x.scan(key(providerSpace), "", func(id string, _ []byte) bool {
		if x.provider(peer.ID(id)).Number != 0 {
			p := x.editProvider(peer.ID(id))
			x.startDropping(p)
			p.Refill.Unsent, p.Refill.Restored, p.Refill.Judged = true, true, false
		}
		return true
	})
}

// refetch_Swapped ends the refetch of a provider that has been rebuilt.
// The draft has come only as far as the live chains, so what a restore holds back stays so.
func (x *tx) refetch_Swapped(p, old *provider) {
	p.Refill = refill{Restored: old.Refill.Restored, Judged: old.Refill.Judged && p.Number != 0}
	if old.Refill.Gate.Behind() {
		p.Refill.Gate = old.Refill.Gate
	}
	if old.Erased || old.Refill.pending() {
		p.Refill.WholeAt = x.at
	}
	if p.SettledAt = old.SettledAt; old.Postponed > 0 {
		p.SettledAt = x.at
	}
}

// deleteForSilence drops a provider's entries until one of its publishers returns.
func (x *tx) deleteForSilence(id peer.ID) {
	p := x.editProvider(id)
	x.startDropping(p)
	p.Refill.Absence = absenceDeleted
	x.restartRefresh()
}

// welcomeBack starts the refill of a provider that was deleted for silence.
func (x *tx) welcomeBack(id peer.ID) {
	p := x.editProvider(id)
	r := &p.Refill
	r.Absence, r.Gate, r.Lacking = absenceReturned, gateOf(r.Gate.Behind(), false), nil
	if r.Stage == noStage {
		x.startStage(p, numbering)
	}
}

func (x *tx) startStage(p *provider, s stage) {
	p.Refill.begin(s)
	x.restartRefresh()
}

// prepareRefill takes a provider's stage a step further, and reports whether it has ended. Another may follow it, in the next refresh.
func (x *tx) prepareRefill(id peer.ID, left *allowance) (finished bool) {
	p := x.editProvider(id)
	r, was := &p.Refill, p.Refill.Stage
	if was.empties() {
		x.noteRefreshed()
	}
	if was == numbering && !x.number(id, left) || was != numbering && !x.listLinks(id, left) {
		return false
	}
	r.begin(noStage)
	if was == dropping {
		left.spend(coding.Size(&p.listing))
		if r.Unsent = false; r.Restored && p.Hidden {
			r.Gate = gateOf(true, r.Gate.GivenUp())
		}
		if !r.deleted() {
			r.Stage = numbering // The table does not show this step's debts yet.
			return true
		}
	}
	if was == numbering && !r.pending() {
		x.endRefill(id)
	}
	for _, publisher := range x.sources(id) {
		if !slices.Contains(x.speakers(id), publisher) {
			x.refetch_KeepSource(publisher, id)
		}
		x.wake(publisher)
	}
	return true
}

// listLinks goes on through a provider's contexts, in the stage of dropping or recounting.
func (x *tx) listLinks(id peer.ID, left *allowance) (finished bool) {
	p := x.provider(id)
	r := &p.Refill
	finished = true
	x.scanFrom(key(contextSpace, ordered(p.Number)), r.Context, func(contextID string, _ []byte) bool {
		if contextID != r.Context {
			r.Link = ""
		}
		r.Context, finished = contextID, left.takeRow()
		if finished && x.context(p.Number, []byte(contextID)).Generation != 0 {
			finished = x.listContext(p, x.editContext(id, []byte(contextID)), []byte(contextID), left)
		}
		return finished
	})
	return finished
}

func (x *tx) listContext(p *provider, c *contextRecord, id []byte, left *allowance) (finished bool) {
	r := &p.Refill
	add := func(link string) {
		space := map[stage]byte{dropping: debtSpace, recounting: resendSpace}[r.Stage]
		k := debtKey(space, p.Number, c.life(), link)
		if r.Stage == dropping {
			c.Owed, r.Owed = c.Owed+1, r.Owed+1
		} else if _, listed := x.t.Get(k); !listed {
			c.Resends, r.Resends = c.Resends+1, r.Resends+1
		}
		x.set(k, &debt{ContextID: id})
	}
	finished = true
	x.content_ScanSpilled(p, c, r.Link, func(link string) bool {
		add(link)
		r.Link, finished = link, left.takeRow()
		return finished
	})
	if !finished {
		return false
	}
	for _, link := range c.Links {
		add(link.KeyString())
	}
	r.Link = ""
	if content_Recount(p, c); r.Stage == recounting {
		return true
	}
	if c.Postponed > 0 { // It may have no debt here, and still needs its turn in the numbering, which drops this row.
		x.set(debtKey(debtSpace, p.Number, c.life(), ""), &debt{ContextID: id})
	}
	c.Owed, r.Owed, c.Cuts, c.Resends = c.Owed+c.Cuts, r.Owed+c.Cuts, 0, 0
	x.content_Empty(p, c)
	return true
}

// number goes on through a provider's debts, which are in the order of their contexts' first generations.
// Nodes take the highest generation for the newest context, so that order must not depend on when entries return.
func (x *tx) number(id peer.ID, left *allowance) (finished bool) {
	p := x.provider(id)
	finished = true
	x.scanFrom(key(debtSpace, ordered(p.Number)), p.Refill.Link, func(rest string, value []byte) bool {
		var d debt
		mustDecode(value, &d)
		p.Refill.Link, finished = rest, left.takeRow()
		if finished && len(rest) == orderedSize {
			x.delete(key(debtSpace, ordered(p.Number), rest))
		}
		if finished && x.context(p.Number, d.ContextID).Generation == 0 {
			c := x.editContext(id, d.ContextID)
			x.content_Renumber(p, c)
			left.spend(coding.Size(&c.description))
		}
		return finished
	})
	return finished
}
