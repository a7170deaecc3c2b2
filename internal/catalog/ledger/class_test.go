package ledger_test

import (
	"fmt"
	"testing"

	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

// besideOpaque holds metadata of different protocols, which release f9691e9 put in one class once opaque metadata had taken the others.
var besideOpaque = map[string][]string{
	"readable":                 {"\xd0\x0a\x00", "\xd1\x0a\x00", "\xd2\x0a\x00"},
	"beside a known transport": {bitswap, bitswap + "\xd0\x0a\x00", bitswap + "\xd1\x0a\x00"},
	"with an unframed payload": {"\x80\x80\xf8\x01\xa1\x61", "\x81\x80\xf8\x01\xa1\x61", "\xd0\x12\xa1\x61"},
}

// advertiseBesideOpaque gives one hash a context for each metadata, after opaque ones of other hashes.
func (c *chain) advertiseBesideOpaque(t *testing.T, hash []byte, all []string) {
	for n := range 20 {
		metadata := []byte{byte(n), 9}
		if n >= 16 {
			metadata = append([]byte(gateway), byte(n), 0)
		}
		if err := c.apply(wire.Ad{ContextID: fmt.Append(nil, n), Metadata: metadata}, name(n).Hash()); err != nil {
			t.Fatal(err)
		}
	}
	for _, metadata := range all {
		if err := c.apply(wire.Ad{ContextID: []byte(metadata), Metadata: []byte(metadata)}, hash); err != nil {
			t.Fatal(err)
		}
	}
}

func TestOpaqueMetadataHidesNoProtocol(t *testing.T) {
	for label, all := range besideOpaque {
		t.Run(label, func(t *testing.T) {
			c, hash := &chain{Catalog: ledgertest.New(t, index.Compact)}, name("content").Hash()
			c.advertiseBesideOpaque(t, hash, all)
			c.wantOwnClasses(t, hash, len(all))
		})
	}
}

func TestClassesThatOpaqueMetadataMergedAreSplit(t *testing.T) {
	// In the recording, advertiseBesideOpaque has given the hash all nine of besideOpaque under release f9691e9.
	c := &chain{Catalog: ledgertest.Replayed(t, index.Compact)}
	c.Adopt(wire.NewestRules())
	c.Refresh()
	c.wantOwnClasses(t, name("content").Hash(), 9)
}
