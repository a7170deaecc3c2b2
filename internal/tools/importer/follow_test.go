package importer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/platform/auth"
)

func TestAFollowerPassesABadEntryAndRepeatsALostAnnounce(t *testing.T) {
	const entry = `{"AddrInfo":{"ID":%q},"Publisher":{"Addrs":["/dns4/a.example/tcp/443/https"]},"LastAdvertisement":{"/":%q}}`
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(w, "["+entry+","+entry+"]", peerNamed("X"), "nonsense", peerNamed("P"), "baguqeeraabagzotafd2psz5ucxgejdfdlkeqvhcas4mqy6cecedgtxm7lc5q")
	}))
	defer server.Close()
	source, _ := url.Parse(server.URL)
	announces := 0
	f := Follower{Source: source, Log: slog.New(slog.DiscardHandler)}
	f.Announce = func(ctx context.Context, a fetch.Announce) error {
		announces++
		_, err := f.Ledger.Send(time.Now(), &wire.Announce{Publisher: a.Publisher, Ad: a.Head, Addrs: []string{a.Addrs[0].String()}, Open: true})(ctx)
		return err
	}
	for i, want := range []int{1, 1, 2} {
		if i != 1 { // The last pass finds an index that has been restored.
			f.Ledger = ledgertest.New(t, index.Compact).Client(auth.Ingest)
		}
		if err := f.pass(t.Context()); !errors.Is(err, errBadEntry) || announces != want {
			t.Fatalf("pass %d gives %v, after %d announces", i+1, err, announces)
		}
	}
}

func TestAHugeListIsRefusedEarly(t *testing.T) {
	for _, list := range []string{"[" + strings.Repeat("{},", 10*maxListed) + "{}]", `[{"Other":"` + strings.Repeat("x", 3*maxEntrySize) + `"}]`} {
		r := strings.NewReader(list)
		if providers, err := decodeList(r); providers != nil || err == nil || errors.Is(err, errBadEntry) || r.Len() < len(list)/2 {
			t.Errorf("%.20s gives %d providers and %v, with %d bytes left", list, len(providers), err, r.Len())
		}
	}
}

func TestAFollowerAnnouncesAChainThatThisIndexHasLost(t *testing.T) {
	const moved = "/dns4/moved.example/tcp/443/https"
	for story, want := range map[string]int{"well": 0, "silent at the listed address": 0, "silent at another": 1, "forgotten": 1} {
		catalog, ctx := ledgertest.New(t, index.Compact), t.Context()
		worker, announces := catalog.Client(auth.Ingest), 0
		f := Follower{Ledger: worker, Log: slog.New(slog.DiscardHandler), Source: serve(t, func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, `[{"AddrInfo":{"ID":%q},"Publisher":{"Addrs":[%q]},"LastAdvertisement":{"/":%q}}]`, provider.String(), moved, adNamed("first"))
		})}
		f.Announce = func(ctx context.Context, a fetch.Announce) error {
			if announces++; a.Head != adNamed("last") {
				t.Errorf("%s: the announce says that the publisher has gone back", story)
			}
			_, err := worker.Send(time.Now(), &wire.Announce{Publisher: a.Publisher, Ad: a.Head, Addrs: []string{a.Addrs[0].String()}, Open: true})(ctx)
			return err
		}
		must(worker.Send(time.Now(), &wire.Announce{Publisher: provider, Ad: adNamed("last"), Open: true})(ctx))
		step := wire.Advance{Publisher: provider, Open: true, From: must(worker.Publisher(ctx, provider, true)).Token, Sealing: wire.Fingerprint(catalog.Sealer())}
		step.Ops = []wire.Op{
			{Ad: wire.Ad{CID: adNamed("first"), Provider: provider, Signer: provider}},
			{Ad: wire.Ad{CID: adNamed("last"), Provider: provider, Signer: provider, Previous: adNamed("first")}},
		}
		if step.Progress.Head, step.Forget = adNamed("last"), story == "forgotten"; story != "well" {
			step.Progress.Waiting = "no answer"
		}
		if story == "silent at the listed address" {
			step.Progress.Addrs = []string{moved}
		}
		must(worker.Send(time.Now(), &step)(ctx))
		if err := errors.Join(f.pass(ctx), f.pass(ctx)); err != nil || announces != want {
			t.Errorf("%s: %d announces, and %v", story, announces, err)
		}
	}
}
