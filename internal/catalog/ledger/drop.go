package ledger

import (
	"slices"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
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

// recount takes a context's entries out of its provider's use. They count again as they are sent.
func (p *provider) recount(c *contextRecord) {
	p.Hashes, p.Sampled.Samples = p.Hashes-c.Hashes, p.Sampled.Samples-min(c.Samples, p.Sampled.Samples)
	p.Copies.Samples -= min(c.CopySamples, p.Copies.Samples)
	c.Hashes, c.Samples, c.CopySamples, c.Peaks = 0, 0, 0, nil
}

// reset is the operator's order to send a provider's entries again.
func (x *tx) reset(id peer.ID) {
	p := x.editProvider(id)
	if !p.Refill.Stage.empties() && !p.Refill.Deleted { // or all are to be fetched anyway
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
	p.Refill = refill{Stage: dropping, Unsent: old.Unsent, Owed: old.Owed, Behind: old.Behind, Judged: old.Judged, Deleted: old.Deleted, Returned: old.Returned}
	if !old.pending() { // That return is over, and excuses nothing now.
		p.Refill.Returned = false
	}
	if old.Stage == dropping {
		p.Refill.Context, p.Refill.Link = old.Context, old.Link
	}
}

// deleteForSilence drops a provider's entries until one of its publishers returns.
func (x *tx) deleteForSilence(id peer.ID) {
	p := x.editProvider(id)
	x.startDropping(p)
	p.Refill.Deleted, p.Refill.Returned = true, false
	x.global.Refresh.restart(x.at)
	if r := x.rebuildOf(id); r != nil {
		x.interruptRebuild(r)
	}
}

// welcomeBack starts the refill of a provider that was deleted for silence.
func (x *tx) welcomeBack(id peer.ID) {
	p := x.editProvider(id)
	r := &p.Refill
	r.Deleted, r.Returned, r.GivenUp, r.Lacking = false, true, false, nil
	if r.Stage == noStage {
		x.startStage(p, numbering)
	}
}

func (x *tx) startStage(p *provider, s stage) {
	p.Refill.begin(s)
	x.global.Refresh.restart(x.at)
}

// prepareRefill takes the stage of the refresh's provider a step further, and reports whether it has ended.
func (x *tx) prepareRefill(r *refresh, left *allowance) (finished bool) {
	id, p := r.Provider, x.editProvider(r.Provider)
	was := p.Refill.Stage
	if was.empties() {
		r.ChangedAt = x.at
	}
	if was == numbering && !x.number(id, left) || was != numbering && !x.listLinks(id, left) {
		return false
	}
	p.Refill.begin(noStage)
	if was == dropping {
		left.bytes -= len(coding.Encode(&p.listing))
		p.Refill.Unsent = false
		p.Refill.Behind = p.Refill.Behind || p.Refill.Restored && p.Hidden
		if !p.Refill.Deleted {
			// The table does not show this step's debts yet.
			p.Refill.Stage, r.Again = numbering, true
			return true
		}
	}
	if was == numbering && !p.Refill.pending() {
		x.endRefill(id)
	}
	for _, publisher := range x.sources(id) {
		if !slices.Contains(x.speakers(id), publisher) {
			x.set(key(formerSpace, string(publisher), string(id)))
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
	spilled := linkKey(p.Number, c.Generation, cid.Undef)
	if finished = true; len(c.Links) == inlineLinks {
		x.scan(spilled, r.Link, func(link string, _ []byte) bool {
			add(link)
			r.Link, finished = link, left.takeRow()
			return finished
		})
	}
	if !finished {
		return false
	}
	for _, link := range c.Links {
		add(link.KeyString())
	}
	r.Link = ""
	if p.recount(c); r.Stage == recounting {
		return true
	}
	if len(c.Links) == inlineLinks {
		x.deleteAll(spilled)
	}
	if c.Postponed > 0 { // It may have no debt here, and still needs its turn in the numbering, which drops this row.
		x.set(debtKey(debtSpace, p.Number, c.life(), ""), &debt{ContextID: id})
	}
	c.Owed, r.Owed, c.Cuts, c.Resends = c.Owed+c.Cuts, r.Owed+c.Cuts, 0, 0
	p.declass(c)
	c.Origin, c.Generation, c.Links, c.Stamp = c.life(), 0, nil, wire.Token{}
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
			x.global.LastGeneration++
			c.Generation = x.global.LastGeneration
			x.classify(p, c) // without room for a class, it is in every answer
			left.bytes -= len(coding.Encode(&c.description))
		}
		return finished
	})
	return finished
}
