package importer

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"

	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
)

var provider, service = peer.ID(hashOf("provider")), peer.ID(hashOf("service"))

func adNamed(text string) cid.Cid { return cid.NewCidV1(cid.DagJSON, hashOf(text)) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func TestAnImportIsReadyOnlyWithWhatTheOtherIndexerHas(t *testing.T) {
	applied := func(name string) wire.Op {
		return wire.Op{Ad: wire.Ad{CID: adNamed(name), Provider: provider, Signer: provider}}
	}
	withoutEntries := applied("first")
	withoutEntries.Action, withoutEntries.Reason = wire.Postpone, "missing"
	withoutEntries.Ad.Entries, withoutEntries.Ad.Metadata = adNamed("entries"), []byte("m")
	for story, test := range map[string]struct {
		ops        []wire.Op
		done, gaps int
	}{
		"all":                     {[]wire.Op{applied("first"), applied("last")}, 1, 0},
		"a stale head":            {[]wire.Op{applied("first")}, 0, 0},
		"skipped entries":         {[]wire.Op{withoutEntries, applied("last")}, 1, 1},
		"a missing advertisement": {[]wire.Op{applied("last")}, 0, 0},
	} {
		catalog, ctx := ledgertest.New(t, index.Compact), t.Context()
		admin, worker := catalog.Client(auth.Admin), catalog.Client(auth.Ingest)
		must(admin.Send(time.Time{}, &operator.Command{Verb: operator.SetOnMissing, OnMissing: operator.MissingIsSkipped})(ctx))
		listed := Provider{ID: provider, Publisher: provider, LastAd: adNamed("last"), Addrs: []multiaddr.Multiaddr{multiaddr.StringCast("/dns4/a.invalid/tcp/443/https")}}
		plan := must(NewPlan(ctx, admin, []Provider{listed}, false))
		if _, err := plan.Start(ctx, admin); err != nil {
			t.Fatal(err)
		}
		advance := func(step wire.Advance) {
			chain := must(worker.Publisher(ctx, provider, false))
			step.Publisher, step.From, step.Sealing, step.Progress.Served = provider, chain.Token, wire.Fingerprint(catalog.Sealer()), chain.Contact.Position
			must(worker.Send(time.Now(), &step)(ctx))
		}
		if story == "a missing advertisement" {
			advance(wire.Advance{Progress: wire.Progress{Waiting: "missing", Blocked: adNamed("first"), Walking: true, Pruned: true}})
			if got := must(plan.Progress(ctx, admin)); len(got.Pruned) != 1 || got.Pruned[0] != provider {
				t.Errorf("the pruned chains are %v", got.Pruned)
			}
			must(admin.Send(time.Time{}, &operator.Command{Verb: operator.Skip, Peer: provider, Ad: adNamed("first"), Accept: true})(ctx))
		}
		advance(wire.Advance{Ops: test.ops, AtHead: true})
		if got := must(plan.Progress(ctx, admin)); got.Done != test.done || len(got.Stuck) != 1-test.done || len(got.Gaps) != test.gaps {
			t.Errorf("%s: %+v, stuck %v, gaps %v", story, got, got.Stuck, got.Gaps)
		}
	}
}

func TestARerunOfAnImportKeepsWhatWasDecided(t *testing.T) {
	admin, ctx := ledgertest.New(t, index.Compact).Client(auth.Admin), t.Context()
	give := func(order operator.Command) { must(admin.Send(time.Time{}, &order)(ctx)) }
	list := []Provider{{ID: provider, Publisher: service}, {ID: service, Publisher: service, Blocked: true}}
	give(operator.Command{Verb: operator.SetStanding, Peer: service, Standing: operator.Denied})
	if got := must(must(NewPlan(ctx, admin, list, false)).Progress(ctx, admin)); len(got.Stuck) != 1 {
		t.Errorf("the provider of a blocked publisher is not missing: %+v", got)
	}

	give(operator.Command{Verb: operator.SetStanding, Peer: service, Standing: operator.Unlisted})
	give(operator.Command{Verb: operator.AllowPublisher, Peer: provider, Publisher: service})
	give(operator.Command{Verb: operator.RevokePublisher, Peer: provider, Publisher: service})
	if plan := must(NewPlan(ctx, admin, list[:1], false)); len(plan.Providers) > 0 || !strings.Contains(fmt.Sprint(plan.LeftOut), "revoked") {
		t.Errorf("a revoked publisher would be allowed again: %+v", plan)
	}
}

func TestOneNotFoundIsNoBlock(t *testing.T) {
	var asked atomic.Int32
	indexer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if asked.Add(1) == 1 {
			http.NotFound(w, r)
			return
		}
		fmt.Fprintf(w, `{"AddrInfo":{"ID":%q}}`, provider.String())
	}))
	defer indexer.Close()
	list := []Provider{{ID: provider}}
	if err := markBlocked(t.Context(), must(url.Parse(indexer.URL)), list); err != nil || list[0].Blocked {
		t.Fatalf("%+v (%v)", list, err)
	}
}
