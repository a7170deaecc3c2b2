package ledger

import (
	"github.com/hushdex/hushdex/internal/catalog/lineage"
	"github.com/hushdex/hushdex/internal/catalog/table"
)

// rise brings a table from rules 6 to today's. Every member runs it at the same place in the log, so it must depend on the table alone.
// It writes the globals in today's encoding, which keeps earlier releases from opening the table.
func rise(t table.Writer) {
	x := restoring(t)
	if lineage.Refounded(t) {
		x.loseOrder()
		x.global.Refresh.restart(x.at)
		x.global.Refresh.Holding = true
	}
	x.commit()
}
