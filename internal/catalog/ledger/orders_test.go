package ledger_test

import (
	"slices"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
)

func TestARestoreKeepsLaterTakedowns(t *testing.T) {
	backup, present := ledgertest.New(t, index.Compact), ledgertest.New(t, index.Compact)
	order := func(c *ledgertest.Catalog, deny bool, keys ...index.Key) {
		if err := give(c.Client(auth.Admin), time.Time{}, takedownOf(deny, keys...)); err != nil {
			t.Fatal(err)
		}
	}
	order(backup, true, index.Key{1})
	order(present, true, index.Key{1}, index.Key{2}, index.Key{3})
	order(present, false, index.Key{1})
	backup.ReindexKeeping(present)
	order(backup, true, index.Key{4})
	backup.KeepUp()

	count, _ := backup.Client(auth.Admin).CountDenials(t.Context())
	past, _ := backup.Client(auth.Admin).PastCommands(t.Context())
	if got := backup.Denied(); !slices.Equal(got, []index.Key{{2}, {3}, {4}}) || count != 3 || len(past) != 3 {
		t.Errorf("nodes deny %x, %d are counted, and the past orders are %v", got, count, past)
	}
}
