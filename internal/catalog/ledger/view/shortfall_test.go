package view

import (
	"testing"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/ledger/inherited"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/table"
)

// Release 92966d8 leaves a restored chain only its addresses.
func TestChainOfTheFirstReleasesReindexIsBehindUntilItReachesItsHead(t *testing.T) {
	addrs, ad := []string{"/dns4/a.invalid/tcp/1/http"}, cid.MustParse("bafkqaalb")
	for name, c := range map[string]struct {
		chain  wire.Chain
		behind bool
	}{
		"unread":         {wire.Chain{Reading: wire.Reading{Progress: wire.Progress{Addrs: addrs}}}, true},
		"half read":      {wire.Chain{Reading: wire.Reading{Progress: wire.Progress{Addrs: addrs, Head: ad}, Cursor: ad}}, true},
		"an empty head":  {wire.Chain{Reading: wire.Reading{Progress: wire.Progress{Addrs: addrs}}, Course: wire.Course{Drained: 5}}, true},
		"read":           {wire.Chain{Reading: wire.Reading{Progress: wire.Progress{Addrs: addrs, Head: ad}, Cursor: ad}, Course: wire.Course{Drained: 5}}, false},
		"never answered": {wire.Chain{}, false},
		"only reset":     {wire.Chain{History: wire.History{Walked: true}}, false},
	} {
		s := rows.Open(table.Rows{string(rows.Key(rows.ChainSpace, "publisher")): coding.Encode(&c.chain)}, inherited.Data{})
		if f := chainShortfall(s, "publisher"); (f.Reason != "") != c.behind {
			t.Errorf("%s: the shortfall is %q", name, f.Reason)
		}
	}
}
