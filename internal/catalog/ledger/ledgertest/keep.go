package ledgertest

import (
	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/ledger/tape"
)

// ReindexKeeping is Reindex with --keep, of another catalog's orders. Neither may be in use.
func (c *Catalog) ReindexKeeping(newer *Catalog) {
	c.Reindex()
	c.ledger.Note(&c.table, tape.Event{Kind: tape.KeepPolicy, Rows: tape.RowsOf(&newer.table)})
	ledger.KeepPolicy(&c.table, &newer.table)
}
