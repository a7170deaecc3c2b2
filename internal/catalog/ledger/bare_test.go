package ledger_test

import (
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

func TestAProtocolBehindABareOneMakesAnotherClass(t *testing.T) {
	c, hash := &chain{Catalog: ledgertest.New(t, index.Compact)}, name("content").Hash()
	for _, metadata := range []string{"\xa0\x12", "\xa0\x12\xb0\x12"} {
		if err := c.apply(wire.Ad{ContextID: []byte(metadata), Metadata: []byte(metadata)}, hash); err != nil {
			t.Fatal(err)
		}
	}
	if records := c.Find(hash); len(records) != 2 || records[0].Class == records[1].Class {
		t.Errorf("got %+v", records)
	}
}
