package view_test

import (
	"testing"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
)

// Those are its chain, its last advertisement, and the peers which that names. The table's filter rules out absent rows.
func TestListingAProviderFindsThreeRowsBesideTheScan(t *testing.T) {
	const providers, ofAnyQuery = 50, 2
	c := ledgertest.New(t, index.Compact)
	for n := range providers {
		id, op := peer.ID(ledgertest.Name(-1-n).Hash()), ledgertest.Add(n, "a")
		op.Ad.Provider, op.Ad.Signer = id, id
		step := ledgertest.Advance(0, op)
		step.Publisher = id
		if err := ledgertest.Send(c, auth.Ingest, step); err != nil {
			t.Fatal(err)
		}
	}
	before := c.RowsFound()
	listed, err := c.Client(auth.Ingest).Providers(t.Context())
	if err != nil || len(listed) != providers || !listed[0].LastAd.Defined() {
		t.Fatalf("the list is %v (%v)", listed, err)
	}
	if found := c.RowsFound() - before; found > 3*providers+ofAnyQuery {
		t.Errorf("listing %d providers has found %d rows", providers, found)
	}
}
