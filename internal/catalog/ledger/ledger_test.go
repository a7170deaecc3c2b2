package ledger_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/seal"
)

// The tests of ingest/chain check the ledger against a model, through real steps. These
// tests send what a sound worker would not, or would only by losing a race.

func TestRefusals(t *testing.T) {
	reuse := func(op *wire.Op) { op.Action = wire.Reuse }
	inRun := func(op *wire.Op) { op.Run = 1 }
	for name, test := range map[string]struct {
		role    auth.Role
		command wire.Command
		want    wire.Cause
	}{
		"stale token":             {auth.Ingest, ledgertest.Advance(0, ledgertest.Add(2, "b")), wire.Outdated},
		"another cluster's seal":  {auth.Ingest, &wire.Advance{Publisher: ledgertest.Stranger, Sealing: 1}, wire.Outdated},
		"applied twice":           {auth.Ingest, ledgertest.Advance(1, ledgertest.Add(2, "b"), ledgertest.Add(1, "a")), wire.Outdated},
		"link of another context": {auth.Ingest, ledgertest.Advance(1, ledgertest.With(ledgertest.Add(2, "b"), reuse)), wire.Outdated},
		"link of a past life":     {auth.Ingest, ledgertest.Advance(1, ledgertest.Remove(2, "a"), ledgertest.With(ledgertest.Add(3, "a"), reuse)), wire.Outdated},
		"piece without a first":   {auth.Ingest, ledgertest.Advance(1, ledgertest.With(ledgertest.Add(2, "b"), func(op *wire.Op) { op.Continues = true })), wire.Outdated},
		"no right":                {auth.Ingest, ledgertest.Advance(1, ledgertest.With(ledgertest.Add(2, "b"), func(op *wire.Op) { op.Ad.Signer = ledgertest.Stranger })), wire.Outdated},
		"missing run":             {auth.Ingest, ledgertest.Advance(1, ledgertest.With(ledgertest.Add(2, "b"), func(op *wire.Op) { op.Run = 2 })), wire.Invalid},
		"run of two contexts":     {auth.Ingest, ledgertest.Advance(1, ledgertest.With(ledgertest.Add(2, "b"), inRun), ledgertest.With(ledgertest.Add(3, "c"), inRun)), wire.Invalid},
		"step from a node":        {auth.Node, ledgertest.Advance(1, ledgertest.Add(2, "b")), wire.Forbidden},
		"order from a worker":     {auth.Ingest, &operator.Command{Verb: operator.Reset, Peer: ledgertest.Provider}, wire.Forbidden},
		"skip of nothing":         {auth.Admin, &operator.Command{Verb: operator.Skip, Peer: ledgertest.Provider, Ad: ledgertest.Name(2)}, wire.Invalid},
		"announce of a huge name": {auth.Ingest, &wire.Announce{Publisher: peer.ID(make([]byte, 300)), Ad: ledgertest.Name(2), Open: true}, wire.Invalid},
		"announce off the list":   {auth.Ingest, &wire.Announce{Publisher: ledgertest.Stranger, Ad: ledgertest.Name(2)}, wire.Forbidden},
	} {
		t.Run(name, func(t *testing.T) {
			c := ledgertest.New(t, index.Compact) // it checks that a refused step writes nothing
			if err := ledgertest.Send(c, auth.Ingest, ledgertest.Advance(0, ledgertest.Add(1, "a"))); err != nil {
				t.Fatal(err)
			}
			err := ledgertest.Send(c, test.role, test.command)
			if refusal, ok := errors.AsType[*wire.Refusal](err); !ok || refusal.Cause != test.want {
				t.Fatalf("got %#v, want cause %d", err, test.want)
			}
		})
	}
}

func TestLastAdvertisementWaitsForPublication(t *testing.T) {
	c := ledgertest.New(t, index.Compact)
	var last wire.ProviderStatus
	for n := range 200 {
		held := n%100 > 0
		if n%100 < 2 {
			c.Hold(held)
		}
		if err := ledgertest.Send(c, auth.Ingest, ledgertest.Advance(uint64(n), ledgertest.Add(n, "a"))); err != nil {
			t.Fatal(err)
		}
		now, err := c.Client(auth.Ingest).Provider(t.Context(), ledgertest.Provider)
		if err != nil || now.LastAd != ledgertest.Name(n-n%100) || now.Lag != uint64(n%100) || now.LastAdTime.After(last.LastAdTime) == held {
			t.Fatalf("after step %d: %+v, %v", n, now, err)
		}
		last = now
	}
}

func TestPublishersAreBoundedAndPaged(t *testing.T) {
	c := ledgertest.New(t, index.Compact)
	announce := func(id peer.ID) error {
		return ledgertest.Send(c, auth.Ingest, &wire.Announce{Publisher: id, Ad: ledgertest.Name(1), Open: true})
	}
	for n := range wire.MaxPublishers {
		if err := announce(peer.ID(ledgertest.Name(n).Hash())); err != nil {
			t.Fatal(err)
		}
	}
	if announce(ledgertest.Provider) == nil {
		t.Fatal("one publisher too many was taken")
	}
	client := c.Client(auth.Admin)
	_, bookmark, _ := client.Notices(t.Context(), "")
	if err := errors.Join(ledgertest.Send(c, auth.Admin, &operator.Command{Verb: operator.SetStanding, Peer: ledgertest.Provider, Standing: operator.Allowed}), announce(ledgertest.Provider)); err != nil {
		t.Fatal(err)
	}
	if news, _, err := client.Notices(t.Context(), bookmark); err != nil || len(news) != 1 || news[0] != ledgertest.Provider {
		t.Fatalf("notices: %v, %v", news, err)
	}
	if all, err := client.Publishers(t.Context()); err != nil || len(all) != wire.MaxPublishers+1 {
		t.Fatalf("listed %d, %v", len(all), err)
	}
}

// FuzzLedger gives any bytes to a ledger as a command, as a query and as a spooled list.
func FuzzLedger(f *testing.F) {
	seeds := ledgertest.New(f, index.Compact)
	seeds.Intercept = func(step control.Step, _ func() control.Receipt) (control.Receipt, error) {
		f.Add(step.Command)
		return control.Receipt{}, nil
	}
	_ = ledgertest.Send(seeds, auth.Ingest, ledgertest.Advance(1, ledgertest.Add(2, "b"), ledgertest.Remove(3, "a")))
	_ = ledgertest.Send(seeds, auth.Ingest, &wire.Announce{Publisher: ledgertest.Provider, Ad: ledgertest.Name(1), Addrs: []string{"a"}, Open: true})
	_ = ledgertest.Send(seeds, auth.Admin, &operator.Command{Verb: operator.Reset, Peer: ledgertest.Provider})
	f.Add(wire.Ads{ledgertest.Add(1, "a").Ad}.Encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		c := ledgertest.New(t, index.Compact)
		if err := ledgertest.Send(c, auth.Ingest, ledgertest.Advance(0, ledgertest.Add(1, "a"))); err != nil {
			t.Fatal(err)
		}
		for _, role := range []auth.Role{auth.Ingest, auth.Admin} {
			conn := ledgertest.Conn{Catalog: c, Role: role}
			conn.Commit(control.Step{Command: data}, func(control.Receipt, error) {})
			conn.Query(data, func(control.Answer, error) {})
		}
		if _, err := c.Client(auth.Admin).Providers(t.Context()); err != nil {
			t.Fatal(err)
		}
		if ads, err := wire.DecodeAds(data); err == nil {
			if _, err := wire.DecodeAds(ads.Encode()); err != nil {
				t.Fatal(err)
			}
		}
	})
}

func TestADenialIsNotShownEarlyBecauseAnotherFollows(t *testing.T) {
	c, rules := &ledgertest.Chain{Catalog: ledgertest.New(t, index.Compact)}, wire.NewestRules()
	rules.RefreshRows = 2
	c.Adopt(rules)
	for n := range 3 {
		extension := wire.Extension{Providers: []seal.Extended{{ID: ledgertest.Stranger}}}
		if err := c.Apply(wire.Ad{ContextID: fmt.Append(nil, n), Metadata: []byte("m"), Extension: extension}, ledgertest.Name(n).Hash()); err != nil {
			t.Fatal(err)
		}
	}
	admin := c.Client(auth.Admin)
	deny := func(id peer.ID) index.Position {
		at, err := admin.Send(time.Time{}, &operator.Command{Verb: operator.SetStanding, Peer: id, Standing: operator.Denied})(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		return at
	}
	first := deny(ledgertest.Stranger)
	c.Hold(true)
	c.Refresh()
	deny(peerNamed("unrelated"))
	if shown, err := admin.Shown(t.Context()); err != nil || shown >= first {
		t.Fatalf("the denial at %d is not all published, and %d is said to be shown (%v)", first, shown, err)
	}
}

func TestAnOverrideWithoutProvidersIsKept(t *testing.T) {
	c, hash := &ledgertest.Chain{Catalog: ledgertest.New(t, index.Compact)}, ledgertest.Name("content").Hash()
	for _, override := range []bool{true, false} {
		ad := wire.Ad{ContextID: []byte("a"), Metadata: []byte("m"), Extends: true, Extension: wire.Extension{Override: override}}
		if err := c.Apply(ad, hash); err != nil {
			t.Fatal(err)
		}
		status, err := c.Client(auth.Ingest).Provider(t.Context(), ledgertest.Provider)
		if err != nil || c.Find(hash)[0].Context.Override != override || (len(status.Contextual) == 1) != override {
			t.Fatalf("override %v gives %+v and %+v (%v)", override, c.Find(hash), status.Contextual, err)
		}
	}
}

func TestAChainKeepsItsHomeThroughADeletion(t *testing.T) {
	c, home := ledgertest.New(t, index.Compact), []string{"/dns4/home.example/tcp/1/http"}
	first, last := ledgertest.Advance(0, ledgertest.Add(1, "a")), ledgertest.Advance(1)
	last.Progress, last.Forget = wire.Progress{Addrs: home, Presence: wire.Gone}, true
	announce := &wire.Announce{Publisher: first.Publisher, Ad: ledgertest.Name(1), Addrs: []string{"/dns4/stranger.example/tcp/1/http"}, Open: true}
	for _, command := range []wire.Command{announce, first, last, announce} {
		if err := ledgertest.Send(c, auth.Ingest, command); err != nil {
			t.Fatal(err)
		}
	}
	if p, err := c.Client(auth.Ingest).Publisher(t.Context(), first.Publisher, true); err != nil || !slices.Equal(p.Addrs, home) {
		t.Fatalf("its addresses in use are %q (%v)", p.Addrs, err)
	}
}
