package view_test

import (
	"testing"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/catalog/table"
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

func TestListingDeniedProvidersCostsTheSameWithALongAllowList(t *testing.T) {
	c := ledgertest.New(t, index.Compact)
	set := func(id peer.ID, standing operator.Standing) {
		if err := ledgertest.Send(c, auth.Admin, &operator.Command{Verb: operator.SetStanding, Peer: id, Standing: standing}); err != nil {
			t.Fatal(err)
		}
	}
	cost := func() int {
		start := c.BytesRead()
		c.Edit(func(table.Writer) {}) // It reads the whole table itself.
		before := c.BytesRead()
		c.Edit(func(w table.Writer) {
			if denied := (ledger.Ledger{}).DeniedProviders(w); len(denied) != 1 {
				t.Errorf("%v are denied", denied)
			}
		})
		return c.BytesRead() - before - (before - start)
	}
	if err := ledgertest.Send(c, auth.Ingest, ledgertest.Advance(0, ledgertest.Add(0, "a"))); err != nil {
		t.Fatal(err)
	}
	set(ledgertest.Provider, operator.Denied)
	set(ledgertest.Stranger, operator.Denied)
	alone := cost()
	for n := range 200 {
		set(peer.ID(ledgertest.Name(-1-n).Hash()), operator.Allowed)
	}
	if withList := cost(); withList > 2*alone {
		t.Errorf("it reads %d bytes with the list, and %d without", withList, alone)
	}
}
