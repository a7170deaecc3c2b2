package ledger_test

import (
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/seal"
)

// A cluster that has a version of the rules never takes other limits under the same number.
func TestLimitsChangeOnlyWithTheVersion(t *testing.T) {
	const want = "0a0880c0caf384a3028084af5fc0b8028094ebdc03904e2010800280088080800280808020802080208010101040904e08800280208080400c80808002801080800303001080897a800180e1eb178008800807808040a09c0120"
	if got := hex.EncodeToString(ledger.New().Rules().Limits); got != want {
		t.Fatalf("the rules are now %s: if a release has their version, raise it", got)
	}
}

func TestLimitsComeFromTheLog(t *testing.T) {
	c, rules := ledgertest.New(t, index.Compact), wire.NewestRules()
	rules.Quota.Contexts = 1
	c.Adopt(rules)
	if err := ledgertest.Send(c, auth.Ingest, ledgertest.Advance(0, ledgertest.Add(1, "a"), ledgertest.Add(2, "b"))); !strings.Contains(fmt.Sprint(err), "quota of 1 contexts") {
		t.Fatalf("got %v", err)
	}
}

func TestAddressesThatNobodyCanDialGoWithTheFirstRules(t *testing.T) {
	const good = "/dns4/a.example/tcp/1"
	c, hash := &ledgertest.Chain{Catalog: ledgertest.Replayed(t, index.Compact), Steps: 3}, ledgertest.Name("content").Hash()
	addrs := []string{"/ip4/0.0.0.0/tcp/1", good, "/ip6/::/tcp/1"}
	extension := wire.Extension{Providers: []seal.Extended{{ID: ledgertest.Stranger, Addrs: addrs}}}
	advertise := func(context string, hashes ...[]byte) {
		t.Helper()
		if err := c.Apply(wire.Ad{ContextID: []byte(context), Metadata: []byte(ledgertest.Bitswap), Addrs: addrs, Extension: extension}, hashes...); err != nil {
			t.Fatal(err)
		}
	}
	expect := func(when string, want ...string) wire.ProviderStatus {
		t.Helper()
		status, err := c.Client(auth.Ingest).Provider(t.Context(), ledgertest.Provider)
		if err != nil {
			t.Fatal(err)
		}
		r := c.Find(hash)[0]
		lists := [][]string{r.Provider.Addrs, r.Provider.Extended[0].Addrs, r.Context.Extended[0].Addrs, status.Addrs, status.Extended[0].Addrs}
		for _, e := range status.Contextual {
			lists = append(lists, e.Providers[0].Addrs)
		}
		for i, got := range lists {
			if !slices.Equal(got, want) {
				t.Errorf("%s, list %d is %q", when, i, got)
			}
		}
		return status
	}
	// The recording has advertised so for the provider, for context "a" with the hash, and for one without entries.
	before := expect("under the first rules", addrs...)
	c.Adopt(wire.NewestRules())
	c.Size()
	if after := expect("after the upgrade", good); !after.LastAdTime.After(before.LastAdTime) {
		t.Error("go-libipni's reader would keep its copy of the provider")
	}
	advertise("")
	advertise("a")
	expect("after advertisements from an old spool", good)

	recording := ledgertest.Recorded(t)
	t.Run("so does a denied extended provider", func(t *testing.T) {
		c := ledgertest.NewUnderFirstRules(t, index.Compact)
		if err := c.Replay(recording); err != nil {
			t.Fatal(err)
		}
		// The first release's row for a denied peer, and records with no address to drop, which nothing else would send again.
		const firstEncoding = 2
		rows := [][2][]byte{{append([]byte{table.LedgerSpace, 'o'}, ledgertest.Stranger...), {firstEncoding, byte(operator.Denied), 0, 0, 0, 0, 0}}}
		dialable := strings.NewReplacer("/ip4/0.0.0.0/", "/ip4/1.2.3.4/", "/ip6/::/", "/dns4/a/")
		for _, row := range c.Save().Rows {
			rows = append(rows, [2][]byte{row[0], []byte(dialable.Replace(string(row[1])))})
		}
		c.Load(ledgertest.Recording{Rows: rows})
		c.Adopt(wire.NewestRules())
		c.Refresh()
		if r := c.Find(hash)[0]; len(r.Provider.Extended)+len(r.Context.Extended) > 0 {
			t.Fatalf("the denied provider is still listed: %v and %v", r.Provider.Extended, r.Context.Extended)
		}
	})
}

func TestExtendedProvidersThatCannotFitAreRejected(t *testing.T) {
	c := ledgertest.New(t, index.Compact)
	ad := ledgertest.Add(1, "a").Ad
	for n := range 60 {
		id := peer.ID(ledgertest.Name(n).Hash())
		ad.Extension.Providers = append(ad.Extension.Providers, seal.Extended{ID: id, Addrs: []string{"/ip4/192.0.2.1/tcp/1"}})
		ad.Extends, ad.ExtendedSigners = true, append(ad.ExtendedSigners, id)
	}
	if err := ledgertest.Send(c, auth.Ingest, ledgertest.Advance(0, wire.Op{Ad: ad})); err == nil {
		t.Fatal("it was applied")
	}
	if err := ledgertest.Send(c, auth.Ingest, ledgertest.Advance(0, wire.Op{Ad: ad, Action: wire.Reject})); err != nil {
		t.Fatal(err)
	}
	if status, err := c.Client(auth.Ingest).Ad(t.Context(), ad.CID); err != nil || !strings.Contains(status.Reason, "limit of 2048 bytes") {
		t.Fatalf("%+v, %v", status, err)
	}
}

func TestDenialReachesExtendedProvidersInSeveralSteps(t *testing.T) {
	c, rules, hash := &ledgertest.Chain{Catalog: ledgertest.New(t, index.Compact)}, wire.NewestRules(), ledgertest.Name("content").Hash()
	rules.RefreshRows = 5
	c.Adopt(rules)
	for n := range 20 {
		extension := wire.Extension{Providers: []seal.Extended{{ID: ledgertest.Stranger}}}
		if err := c.Apply(wire.Ad{ContextID: fmt.Append(nil, n), Metadata: []byte(ledgertest.Bitswap), Extension: extension}, hash); err != nil {
			t.Fatal(err)
		}
	}
	admin := c.Client(auth.Admin)
	at, err := admin.Send(time.Time{}, &operator.Command{Verb: operator.SetStanding, Peer: ledgertest.Stranger, Standing: operator.Denied})(t.Context())
	for more := true; more; more = c.KeepUp() {
		listed := slices.ContainsFunc(c.Find(hash), func(r ledgertest.Record) bool { return len(r.Context.Extended) > 0 })
		if shown, queryErr := admin.Shown(t.Context()); err != nil || queryErr != nil || listed == (shown >= at) {
			t.Fatalf("the order at %d shows through %d, and the provider is listed: %v (%v, %v)", at, shown, listed, err, queryErr)
		}
	}
}

// BenchmarkTableGrowth gives the bytes of keys and values that an advertisement leaves in the table, before compression.
func BenchmarkTableGrowth(b *testing.B) {
	id := func(n int) []byte { return ledgertest.Name(n).Bytes() }
	metadata := []byte(ledgertest.Graphsync("a deal") + strings.Repeat(ledgertest.Bitswap, 34)) // 77 bytes, as with a piece's CID
	for label, ad := range map[string]func(n int) wire.Ad{
		"new context":  func(n int) wire.Ad { return wire.Ad{ContextID: id(n), Metadata: metadata} },
		"same context": func(int) wire.Ad { return wire.Ad{ContextID: id(0), Metadata: metadata} },
		"removed":      func(n int) wire.Ad { return wire.Ad{ContextID: id(n / 2), Metadata: metadata, Remove: n%2 == 1} },
	} {
		b.Run(label, func(b *testing.B) {
			const ads = 20_000
			c, before := &ledgertest.Chain{Catalog: ledgertest.New(b, index.Compact)}, 0
			for n := range 2 * ads {
				if n == ads {
					_, before = c.Size()
				}
				hashes := [][]byte{ledgertest.Name(n).Hash()}
				if ad(n).Remove {
					hashes = nil
				}
				if err := c.Apply(ad(n), hashes...); err != nil {
					b.Fatal(err)
				}
			}
			_, after := c.Size()
			b.ReportMetric(float64(after-before)/ads, "bytes/ad")
		})
	}
}
