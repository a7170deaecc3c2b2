package chain

import (
	"slices"
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/table"
)

// Expected to fail: this shows a known issue, and reports when that is gone. A reindex by a release before 202b94c wrote no row that
// tells of it, so its table is that of an index which has never been restored, and whose second chain must not wait.
func TestKnownIssueAfterARestoreThatLeftNoTraceASecondChainUndoesARemoval(t *testing.T) {
	for _, traced := range []bool{true, false} {
		r := afterBackupOf(t, func(p, other *source) {
			p.allowPublisher(p.id, other.id)
			p.add("kept", "m", 2)
			p.sync()
		})
		r.other.publishFor(r.p.id, r.p.adding("gone", "m", 1))
		r.other.sync()
		r.p.remove("gone")
		r.p.sync()
		r.p.wantShown(2)

		r.backup.ReindexKeeping(r.Catalog)
		r.Catalog = r.backup.Catalog
		r.Edit(func(t table.Writer) {
			g := rows.Open(t, nil).Globals()
			g.OrderLost = g.OrderLost && traced
			t.Set(rows.Key(rows.GlobalsSpace), coding.Encode(&g))
		})
		for _, s := range []*source{r.p, r.other} {
			s.restart()
			_ = s.settle()
		}
		switch revived := slices.Contains(r.p.shown(3), 1); {
		case traced && revived:
			t.Error("removed content shows after a restore that left its trace")
		case !traced && !revived:
			t.Error("the bug is gone: take it out of docs/known-issues.md, and have this test expect no wrong answer")
		}
	}
}
