package content_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/seal"
)

func TestARemovedContextKeepsItsLastMetadataUntilTheRemovalIsSettled(t *testing.T) {
	u := ledgertest.NewUploader(t, index.IPNI, wire.SmallTier{Entries: 2})
	want := func(when, context, metadata string) {
		t.Helper()
		var sealed []byte
		if metadata != "" {
			sealed = u.Sealer().Context(ledgertest.Provider, seal.Context{ID: []byte(context), Metadata: []byte(metadata)})
		}
		if got := u.ByAlias(ledgertest.Provider, []byte(context)); !bytes.Equal(got, sealed) {
			t.Errorf("%s, the alias of %s leads to %d bytes that are not of %q", when, context, len(got), metadata)
		}
	}
	comeAndGo := func(context string, entries int, text string) {
		u.Advertise(context, 0, entries, metadata(text))
		want("while it lives", context, text)
		u.Advertise(context, 0, 0, removal)
		want("after its removal", context, text)
	}
	comeAndGo("again", 1, "first")
	for i := range 10 { // more than one step of upkeep takes
		comeAndGo(fmt.Sprint(i), 1+i, "m")
	}
	u.Hold(true) // so that only those are settled
	comeAndGo("again", 5, "second")
	u.Refresh()
	for i := range 10 {
		want("once it is settled", fmt.Sprint(i), "")
	}
	want("while only its first removal is settled", "again", "second")
	u.Hold(false)
	u.Refresh()
	want("once all is settled", "again", "")
}

// Positions start again in the new cluster, so those of the old one might never be settled.
func TestAReindexKeepsNoTombstone(t *testing.T) {
	u := ledgertest.NewUploader(t, index.IPNI, wire.SmallTier{Entries: 2})
	u.Advertise("a", 0, 1)
	u.Hold(true)
	u.Advertise("a", 0, 0, removal)
	tombstones := func() (rows int) {
		for key := range u.Rows() {
			if key[1] == 'T' || key[1] == 'Z' {
				rows++
			}
		}
		return rows
	}
	before := tombstones()
	if u.Reindex(); before != 2 || tombstones() != 0 {
		t.Errorf("the table had %d rows of tombstones, and has %d", before, tombstones())
	}
}
