package refetch

import (
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/contacts"
	"github.com/hushdex/hushdex/internal/catalog/ledger/content"
	"github.com/hushdex/hushdex/internal/catalog/ledger/crowding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/policy"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
)

// A refetch starts with a pass that lists the entries links of a provider's contexts. That is work for a refresh, in bounded steps.

// Reset is the operator's command to send a provider's entries again.
func Reset(x *rows.Tx, id peer.ID) {
	p := x.EditProvider(id)
	if !p.Refetch.Stage.Empties() && !p.Refetch.Deleted() { // or all are to be fetched anyway
		crowding.Forget(x, p)
		startStage(x, p, rows.Recounting)
	}
	for _, publisher := range Sources(x.State, id) {
		contacts.Fence(x, publisher)
	}
}

// startDropping has the next refresh drop a provider's entries.
func startDropping(x *rows.Tx, p *rows.Provider) {
	crowding.Forget(x, p)
	x.DeleteAll(rows.Key(rows.ResendSpace, rows.Ordered(p.Number)))
	old := p.Refetch
	p.Refetch = rows.Refetch{
		Stage: rows.Dropping, Gate: rows.GateOf(old.Gate.Behind(), false),
		Absence: old.Absence, Unsent: old.Unsent, Owed: old.Owed, Judged: old.Judged,
	}
	if !old.Pending() { // That return is over, and excuses nothing now.
		p.Refetch.Absence = rows.NeverAbsent
	}
	if old.Stage == rows.Dropping {
		p.Refetch.Context, p.Refetch.Link = old.Context, old.Link
	}
}

// Reindexed has all entries fetched again, for nodes that start empty.
func Reindexed(x *rows.Tx) {
	x.Scan(rows.Key(rows.ProviderSpace), "", func(id string, _ []byte) bool {
		if x.Provider(peer.ID(id)).Number != 0 {
			p := x.EditProvider(peer.ID(id))
			startDropping(x, p)
			p.Refetch.Unsent, p.Refetch.Restored, p.Refetch.Judged = true, true, false
		}
		return true
	})
}

// Swapped ends the refetch of a provider that has been rebuilt.
// The draft has come only as far as the live chains, so what a restore holds back stays so.
func Swapped(x *rows.Tx, p, old *rows.Provider) {
	p.Refetch = rows.Refetch{Restored: old.Refetch.Restored, Judged: old.Refetch.Judged && p.Number != 0}
	if old.Refetch.Gate.Behind() {
		p.Refetch.Gate = old.Refetch.Gate
	}
	if old.Erased || old.Refetch.Pending() {
		p.Refetch.WholeAt = x.At
	}
	p.SettledAt = old.SettledAt
	if old.Postponed > 0 {
		p.SettledAt = x.At
	}
}

// DeleteForSilence drops a provider's entries until one of its publishers returns.
func DeleteForSilence(x *rows.Tx, id peer.ID) {
	p := x.EditProvider(id)
	startDropping(x, p)
	p.Refetch.Absence = rows.Deleted
	x.RestartRefresh()
}

// WelcomeBack starts the refetch of a provider that was deleted for silence.
func WelcomeBack(x *rows.Tx, id peer.ID) {
	p := x.EditProvider(id)
	r := &p.Refetch
	r.Absence, r.Gate, r.Lacking = rows.Returned, rows.GateOf(r.Gate.Behind(), false), nil
	if r.Stage == rows.NoStage {
		startStage(x, p, rows.Numbering)
	}
}

func startStage(x *rows.Tx, p *rows.Provider, s rows.Stage) {
	beginStage(&p.Refetch, s)
	x.RestartRefresh()
}

// listLinks goes on through a provider's contexts, in the stage of dropping or recounting.
func listLinks(x *rows.Tx, id peer.ID, left *rows.Allowance) (finished bool) {
	p := x.Provider(id)
	r := &p.Refetch
	finished = true
	x.ScanFrom(rows.Key(rows.ContextSpace, rows.Ordered(p.Number)), r.Context, func(contextID string, _ []byte) bool {
		if contextID != r.Context {
			r.Link = ""
		}
		r.Context, finished = contextID, left.TakeRow()
		if finished && x.Context(p.Number, []byte(contextID)).Generation != 0 {
			finished = listContext(x, p, x.EditContext(id, []byte(contextID)), []byte(contextID), left)
		}
		return finished
	})
	return finished
}

func listContext(x *rows.Tx, p *rows.Provider, c *rows.Context, id []byte, left *rows.Allowance) (finished bool) {
	r := &p.Refetch
	add := func(link string) {
		space := map[rows.Stage]byte{rows.Dropping: rows.DebtSpace, rows.Recounting: rows.ResendSpace}[r.Stage]
		k := debtKey(space, p.Number, c.Life(), link)
		if r.Stage == rows.Dropping {
			c.Owed, r.Owed = c.Owed+1, r.Owed+1
		} else if _, listed := x.Table.Get(k); !listed {
			c.Resends, r.Resends = c.Resends+1, r.Resends+1
		}
		x.Set(k, &debt{ContextID: id})
	}
	finished = true
	content.ScanSpilled(x.State, p, c, r.Link, func(link string) bool {
		add(link)
		r.Link, finished = link, left.TakeRow()
		return finished
	})
	if !finished {
		return false
	}
	for _, link := range c.Links {
		add(link.KeyString())
	}
	r.Link = ""
	content.Recount(p, c)
	if r.Stage == rows.Recounting {
		return true
	}
	if c.Postponed > 0 { // It may have no debt here, and still needs its turn in the numbering, which drops this row.
		x.Set(debtKey(rows.DebtSpace, p.Number, c.Life(), ""), &debt{ContextID: id})
	}
	c.Owed, r.Owed, c.Cuts, c.Resends = c.Owed+c.Cuts, r.Owed+c.Cuts, 0, 0
	content.Empty(x, p, c)
	return true
}

// number goes on through a provider's debts, which are in the order of their contexts' first generations.
// Nodes take the highest generation for the newest context, so that order must not depend on when entries return.
func number(x *rows.Tx, id peer.ID, left *rows.Allowance) (finished bool) {
	p := x.Provider(id)
	finished = true
	x.ScanFrom(rows.Key(rows.DebtSpace, rows.Ordered(p.Number)), p.Refetch.Link, func(rest string, value []byte) bool {
		var d debt
		rows.MustDecode(value, &d)
		p.Refetch.Link, finished = rest, left.TakeRow()
		if finished && len(rest) == rows.OrderedSize {
			x.Delete(rows.Key(rows.DebtSpace, rows.Ordered(p.Number), rest))
		}
		if finished && x.Context(p.Number, d.ContextID).Generation == 0 {
			c := x.EditContext(id, d.ContextID)
			content.Renumber(x, p, c)
			left.Spend(coding.Size(&c.Description))
		}
		return finished
	})
	return finished
}

// Prepare takes a provider's stage a step further, and reports whether it has ended. Another may follow it, in the next refresh.
func Prepare(x *rows.Tx, id peer.ID, left *rows.Allowance) (finished bool) {
	p := x.EditProvider(id)
	r, was := &p.Refetch, p.Refetch.Stage
	if was.Empties() {
		x.NoteRefreshed()
	}
	if was == rows.Numbering && !number(x, id, left) || was != rows.Numbering && !listLinks(x, id, left) {
		return false
	}
	beginStage(r, rows.NoStage)
	if was == rows.Dropping {
		left.Spend(coding.Size(&p.Listing))
		r.Unsent = false
		if r.Restored && p.Hidden {
			r.Gate = rows.GateOf(true, r.Gate.GivenUp())
		}
		if !r.Deleted() {
			r.Stage = rows.Numbering // The table does not show this step's debts yet.
			return true
		}
	}
	if was == rows.Numbering && !r.Pending() {
		end(x, id)
	}
	for _, publisher := range Sources(x.State, id) {
		if !slices.Contains(policy.Speakers(x.State, id), publisher) {
			KeepSource(x, publisher, id)
		}
		contacts.Wake(x, publisher)
	}
	return true
}

func beginStage(r *rows.Refetch, s rows.Stage) { r.Stage, r.Context, r.Link = s, "", "" }
