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
