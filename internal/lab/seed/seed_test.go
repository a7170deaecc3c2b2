package seed

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/tape"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/raftlog"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// uploaded returns the rows of a ledger with so many uploads, of which some have had new metadata.
func uploaded(t *testing.T, uploads int) (stored map[string]string, provider peer.ID) {
	chain := ledgertest.Chain{Catalog: ledgertest.New(t, index.Compact)}
	for i := range uploads {
		id := sha256.Sum256(fmt.Append(nil, i))
		ad, hashes := wire.Ad{ContextID: id[:], Metadata: []byte(ledgertest.Bitswap), Entries: ledgertest.Name(i)}, [][]byte{}
		for j := range 20 {
			hashes = append(hashes, ledgertest.Name(fmt.Sprint(i, "/", j)).Hash())
		}
		check(t, chain.Apply(ad, hashes...))
		if i%10 == 0 {
			check(t, chain.Apply(wire.Ad{ContextID: id[:], Metadata: []byte(ledgertest.Gateway)}))
		}
	}
	stored = map[string]string{}
	for _, row := range chain.Save().Rows {
		if stored[string(row[0])] = string(row[1]); row[0][1] == rows.ProviderSpace {
			provider = peer.ID(row[0][2:])
		}
	}
	return stored, provider
}

func TestASeededTableKeepsItsRowsAndPassesTheLedgersAudit(t *testing.T) {
	const uploads, seeded = 100, 3000
	stored, provider := uploaded(t, uploads)
	root := t.TempDir()
	dirs := []string{filepath.Join(root, "a"), filepath.Join(root, "b")}
	for _, dir := range dirs {
		stopped, err := raftlog.OpenStopped(dir)
		check(t, err)
		check(t, stopped.Replace(func(db *pebble.DB) error {
			for key, value := range stored {
				check(t, db.Set([]byte(key), []byte(value), pebble.NoSync))
			}
			return nil
		}))
		check(t, stopped.Close())
	}
	if all, err := Members(t.Context(), dirs, []peer.ID{provider}, seeded); err != nil || all != uploads+seeded {
		t.Fatalf("the table has %d contexts: %v", all, err)
	}
	stopped, err := raftlog.OpenStopped(dirs[1])
	check(t, err)
	defer stopped.Close()
	check(t, stopped.View(func(r table.Reader) {
		counts := map[byte]int{}
		r.Scan(nil, nil, func(key, _ []byte) bool { counts[key[1]]++; return true })
		if counts[rows.ContextSpace] != uploads+seeded || counts[rows.LaterAdSpace] < seeded/20 || counts[rows.CopySampleSpace] < seeded/20 {
			t.Errorf("the spaces have %v rows", counts)
		}
		for key, want := range stored {
			if got, found := r.Get([]byte(key)); !found || !bytes.Equal(got, []byte(want)) && key[1] != rows.ProviderSpace && key[1] != rows.GlobalsSpace {
				t.Errorf("row %q is lost or changed", key)
			}
		}
		if err := tape.Audit(r); err != nil {
			t.Error(err)
		}
	}))
}
