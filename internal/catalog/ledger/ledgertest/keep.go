package ledgertest

import "github.com/hushdex/hushdex/internal/catalog/ledger"

// ReindexKeeping is Reindex with --keep, of another catalog's orders. Neither may be in use.
func (c *Catalog) ReindexKeeping(newer *Catalog) {
	c.Reindex()
	ledger.KeepPolicy(&c.table, &newer.table)
}
