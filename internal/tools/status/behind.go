package status

import (
	"fmt"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/ahead"
	"github.com/hushdex/hushdex/internal/tools/admin"
)

// fallingBehind names the providers whose advertisements, and so their removals, take long to show.
// They are not the cluster's problem: on an open index, anyone can be one.
func fallingBehind(providers []admin.Summary) (few problemList) {
	var found problemList
	for _, p := range providers {
		if p.FallsBehind {
			found.add("provider %s is falling behind: it keeps advertising, and at least %d advertisements wait, some for over %v; "+
				"unless the workers or the catalog are short of CPU, its publisher should offer batches or allow more requests", p.ID, p.Lag, ahead.BehindAfter)
		}
	}
	few.addAlike(found, "providers are falling behind: `hushdex provider list` names all")
	return few
}

// leftOut names the providers whose later changes are missing, since the index has gone back in time.
func leftOut(chains []wire.LeftOut) (found problemList) {
	for _, c := range chains {
		cure := fmt.Sprintf("ask that publisher to announce again, with a head that leads through %s, or run", c.Head)
		if !c.Forked.IsZero() {
			cure = "ask that publisher to announce again, and to repeat the changes of the branch that it has abandoned since, and then run"
		} else if !c.Head.Defined() {
			cure = "ask that publisher to announce again, or run"
		}
		for _, id := range c.Providers {
			found.add("provider %s may lack additions and removals, since this index went back to before publisher %s was read at %q, which may be a thief's: "+
				"%s `hushdex provider accept-rollback %[1]s`", id, c.Publisher, c.Addrs, cure)
		}
	}
	return found
}
