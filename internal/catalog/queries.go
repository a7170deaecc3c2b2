package catalog

import (
	"cmp"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// This file answers queries to the ledger. A client sends a query again after each silence, until it gives up. If every copy
// ran, a delay of a few seconds would multiply the work, and never end. So a query runs once, and only while its caller waits.

const maxQueries = 4096

// queryQueues are several, so that a long query does not hold up short ones.
var queryQueues = [...]loop.Queue{"query 1", "query 2", "query 3", "query 4"}

// admitQuery reports whether a query is new and has room. If so it is in c.queries until it ends.
func (c *Catalog) admitQuery(from caller) bool {
	if _, waits := c.queries[from]; waits {
		return false
	}
	if len(c.queries) >= maxQueries {
		c.reply(from, control.Unavailable, nil)
		return false
	}
	c.queries[from] = c.env.Now() + control.CallTimeout
	return true
}

func (l *leader) onQuery(from caller, query []byte) {
	// A restored log may lack its last publication, and a worker would then tell a provider that what was acknowledged is not.
	if from.role == auth.Ingest && l.state.Published < l.resumedHead {
		l.reply(from, control.Unavailable, nil)
		return
	}
	if !l.admitQuery(from) {
		return
	}
	l.member.ConfirmCheaply(func(ok bool) {
		if !ok { // the client sends it again, to whoever leads by then
			delete(l.queries, from)
			return
		}
		l.whenApplied(func() { l.runQuery(from, query) })
	})
}

func (c *Catalog) runQuery(from caller, query []byte) {
	least, deadline := uint64(c.state.Applied), c.queries[from]
	c.env.Work(queryQueues[from.id%uint64(len(queryQueues))], func() {
		if c.env.Now() > deadline {
			return
		}
		var answer []byte
		var stateErr, refusal error
		viewErr := c.member.View(func(t table.Reader, applied uint64) {
			now, err := logstate.Read(t)
			degraded, degradedErr := logstate.ReadDegraded(t)
			if stateErr = cmp.Or(err, degradedErr); stateErr == nil && applied >= least {
				answer, refusal = c.cfg.Ledger.Query(t, now.Published, degraded.Acknowledged(now.Published), query)
				answer = control.Positioned(now.Published, answer)
			}
		})
		switch err := cmp.Or(viewErr, stateErr); {
		case err != nil:
			c.cfg.Log.Error("cannot read the table for a query", "error", err)
			c.reply(from, control.Unavailable, nil)
		case refusal != nil:
			c.refuse(from, refusal.Error())
		case answer == nil: // a copy has just replaced the table
			c.reply(from, control.Unavailable, nil)
		default:
			c.reply(from, control.Done, answer)
		}
	}, func() { delete(c.queries, from) })
}
