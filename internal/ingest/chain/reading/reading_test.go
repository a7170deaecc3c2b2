package reading

import (
	"testing"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ingest/chain/backlog"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
	"github.com/hushdex/hushdex/internal/platform/auth"
)

func TestASpoolsLimitFollowsTheChainsQuota(t *testing.T) {
	const publisher = "\x00\x01p"
	client := ledgertest.New(t, index.IPNI).Client(auth.Ingest)
	if _, err := client.Send(time.Now(), &wire.Announce{Publisher: publisher, Ad: cid.NewCidV1(cid.Raw, []byte("\x00\x01a")), Open: true})(t.Context()); err != nil {
		t.Fatal(err)
	}
	g := New(nil)
	defer g.Close()
	r, err := g.Begin(t.Context(), Config{World: round.World{Publisher: publisher, Open: true, Ledger: client, Runtime: round.Goroutines{}}}, 0)
	defer r.End(false)
	var want backlog.Spools
	if want.Configure(backlog.Folder{}, 0, wire.DefaultQuota.Ads); err != nil || g.spools.Limit() != want.Limit() || want.Limit() == new(backlog.Spools).Limit() {
		t.Fatalf("the limit is %d, want %d: %v", g.spools.Limit(), want.Limit(), err)
	}
}
