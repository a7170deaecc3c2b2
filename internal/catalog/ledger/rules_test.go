package ledger_test

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"
	"pgregory.net/rapid"

	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	_ "github.com/hushdex/hushdex/internal/platform/seeded"
	"github.com/hushdex/hushdex/internal/seal"
)

// A cluster that has a version of the rules never takes other limits under the same number.
func TestLimitsChangeOnlyWithTheVersion(t *testing.T) {
	const want = "0a0780c0caf384a3028084af5fc0b8028094ebdc03904e2010800280088080800280808020802080208010101040904e08800280208080400c80808002801080800303001080897a800180e1eb178008800807808040a09c0120"
	if got := hex.EncodeToString(ledger.New().Rules().Limits); got != want {
		t.Fatalf("the rules are now %s: if a release has their version, raise it", got)
	}
}

func TestLimitsComeFromTheLog(t *testing.T) {
	c, rules := ledgertest.New(t, index.Compact), wire.NewestRules()
	rules.Quota.Contexts = 1
	c.Adopt(rules)
	if err := send(c, auth.Ingest, advance(0, add(1, "a"), add(2, "b"))); !strings.Contains(fmt.Sprint(err), "quota of 1 contexts") {
		t.Fatalf("got %v", err)
	}
}

// A chain sends a provider's advertisements one to a step.
type chain struct {
	*ledgertest.Catalog
	steps uint64
	// SpeaksFor is the provider of its advertisements, unless that is its publisher.
	speaksFor peer.ID
}

func (c *chain) apply(ad wire.Ad, hashes ...[]byte) error {
	for _, e := range ad.Extension.Providers {
		ad.Extends, ad.ExtendedSigners = true, append(ad.ExtendedSigners, e.ID)
	}
	if len(hashes) == 0 {
		return c.commit(wire.Op{Ad: ad})
	}
	sealer, _ := c.Sealer().Entries(provider, ad.ContextID)
	var entries []string
	for _, hash := range hashes {
		entries = append(entries, string(sealer.Append(nil, hash)))
	}
	slices.Sort(entries)
	ad.Entries = name(fmt.Sprint("entries ", c.steps))
	return c.commit(wire.Op{Ad: ad, Run: 1}, index.Run{ValueSize: sealer.ValueSize(), Data: []byte(strings.Join(entries, ""))})
}

func (c *chain) commit(op wire.Op, runs ...index.Run) error {
	op.Ad.CID, op.Ad.Previous, op.Ad.Provider, op.Ad.Signer = name(c.steps+1), name(c.steps), cmp.Or(c.speaksFor, provider), provider
	worker := c.Client(auth.Ingest)
	publisher, err := worker.Publisher(context.Background(), provider, true)
	if err != nil {
		return err
	}
	step := advance(c.steps, op)
	step.From, step.Sealing, step.Visible = publisher.Token, wire.Fingerprint(c.Sealer()), index.Position(c.steps)
	_, err = worker.Send(time.Unix(1.8e9, 0), step, runs...)(context.Background())
	if err == nil {
		c.steps++
	}
	return err
}

const (
	bitswap = "\x80\x12"
	gateway = "\xa0\x12\x00"
)

// graphsync has a DAG-CBOR text after its code.
func graphsync(deal string) string { return "\x90\x12" + string(rune(0x60+len(deal))) + deal }

func TestContextsShareAClassExactlyIfTheyOfferTheSame(t *testing.T) {
	kinds := map[string][]string{
		"bitswap": {bitswap}, "graphsync": {graphsync("a"), graphsync("bb")}, "both": {bitswap + gateway, gateway + bitswap},
		"noise": {"noise", "no length"}, "unframed": {"\x81\x80\xc0\x01", "\x81\x80\xc0\x01\xa1\x61k\x01"},
		"private": {"\x80\x80\xc0\x01\x01a", "\x80\x80\xc0\x01\x01b"},
	}
	offerOf := map[string]string{}
	for offer, metadata := range kinds {
		for _, m := range metadata {
			offerOf[m] = offer
		}
	}
	addrs := []string{"/dns4/a.example/tcp/1", "/dns4/b.example/tcp/1", "/dns4/a.example/udp/1"}
	metadata, hash := rapid.SampledFrom(slices.Sorted(maps.Keys(offerOf))), name("content").Hash()
	rapid.Check(t, func(t *rapid.T) {
		c := &chain{Catalog: ledgertest.New(t, index.Compact)}
		contexts := rapid.SampledFrom([]int{4, 8}).Draw(t, "contexts")
		for range 60 {
			ad := wire.Ad{ContextID: []byte{byte(rapid.IntRange(0, contexts-1).Draw(t, "context"))}, Metadata: []byte(metadata.Draw(t, "metadata"))}
			hashes := [][]byte{hash}
			switch rapid.IntRange(0, 4).Draw(t, "kind") {
			case 0:
				ad.Remove, hashes = true, nil
			case 1:
				hashes = nil
			case 2:
				e := seal.Extended{ID: rapid.SampledFrom([]peer.ID{provider, stranger}).Draw(t, "who"), Addrs: []string{rapid.SampledFrom(addrs).Draw(t, "address")}, Metadata: []byte(metadata.Draw(t, "its metadata"))}
				ad.Extension = wire.Extension{Providers: []seal.Extended{e}, Override: rapid.Bool().Draw(t, "override")}
			}
			if err := c.apply(ad, hashes...); err != nil {
				t.Fatal(err) // eight contexts never need more than the limit, so classes must be reused
			}
			describe := func(r ledgertest.Record) string {
				text := fmt.Sprint(offerOf[string(r.Context.Metadata)], r.Context.Override)
				for _, e := range r.Context.Extended {
					text += e.ID.String() + offerOf[string(e.Metadata)] + e.Addrs[0]
				}
				return text
			}
			records := c.Find(hash)
			for _, a := range records {
				for _, b := range records {
					if a.Class == index.Unclassed || (describe(a) == describe(b)) != (a.Class == b.Class) {
						t.Fatalf("%s has class %d, and %s has class %d", describe(a), a.Class, describe(b), b.Class)
					}
				}
			}
		}
	})
}

// offers gives a context the nth of many offers that differ in one way only.
var offers = map[string]func(n int) wire.Ad{
	"host":                  func(n int) wire.Ad { return extendedTo(fmt.Sprintf("/dns4/h%d.example/tcp/1", n)) },
	"port":                  func(n int) wire.Ad { return extendedTo(fmt.Sprint("/dns4/a.example/tcp/", 1+n)) },
	"protocol":              func(n int) wire.Ad { return wire.Ad{Metadata: []byte{byte(n), 0}} },
	"protocol beside known": func(n int) wire.Ad { return wire.Ad{Metadata: append([]byte(bitswap), byte(n), 0)} },
}

func extendedTo(addr string) wire.Ad {
	return wire.Ad{Metadata: []byte(bitswap), Extension: wire.Extension{Providers: []seal.Extended{{ID: stranger, Addrs: []string{addr}}}}}
}

// wantOwnClasses fails unless a hash has n contexts, of which no two share a class.
func (c *chain) wantOwnClasses(t *testing.T, hash []byte, n int) {
	t.Helper()
	records, seen := c.Find(hash), map[index.Class]bool{}
	for _, r := range records {
		if r.Class != index.Unclassed && seen[r.Class] {
			t.Fatalf("context %s shares class %d", r.Context.ID, r.Class)
		}
		seen[r.Class] = true
	}
	if len(records) != n {
		t.Fatalf("%d contexts have the hash, want %d", len(records), n)
	}
}

func TestAnOfferThatWouldShareAClassIsRefused(t *testing.T) {
	for label, offer := range offers {
		t.Run(label, func(t *testing.T) {
			c, hash := &chain{Catalog: ledgertest.New(t, index.Compact)}, name("content").Hash()
			add := func(n int) error {
				ad := offer(n)
				ad.ContextID = fmt.Append(nil, n)
				return c.apply(ad, hash)
			}
			n, least, most := 0, index.MaxClasses, index.MaxClasses
			if len(offer(0).Extension.Providers) > 0 { // which may go without a class
				least, most = 200, 260
			}
			for n < 300 && add(n) == nil {
				n++
			}
			if err := add(n); !strings.Contains(fmt.Sprint(err), "limit of 16") || n < least || n > most {
				t.Fatalf("offer %d: %v", n, err)
			}
			c.wantOwnClasses(t, hash, n)
			if err := c.apply(wire.Ad{ContextID: []byte("15"), Remove: true}); err != nil {
				t.Fatal(err)
			}
			if err := add(15); err != nil {
				t.Fatalf("a removal has freed no room: %v", err)
			}
		})
	}
}

func TestClassesThatTheThirdRulesMergedAreSplit(t *testing.T) {
	offers := maps.Clone(offers)
	offers["protocol after bare HTTP"] = func(n int) wire.Ad { return wire.Ad{Metadata: []byte{0xa0, 0x12, byte(0xb1 + n), 0x12, 0}} }
	for label := range offers {
		t.Run(label, func(t *testing.T) {
			// In the recording, contexts 0 to 29 have each made their offer under the third rules.
			c, hash := &chain{Catalog: ledgertest.Replayed(t, index.Compact)}, name("content").Hash()
			c.Adopt(wire.NewestRules())
			c.Refresh()
			c.wantOwnClasses(t, hash, 30)
		})
	}
}

func TestAddressesThatNobodyCanDialGoWithTheFirstRules(t *testing.T) {
	const good = "/dns4/a.example/tcp/1"
	c, hash := &chain{Catalog: ledgertest.Replayed(t, index.Compact), steps: 3}, name("content").Hash()
	addrs := []string{"/ip4/0.0.0.0/tcp/1", good, "/ip6/::/tcp/1"}
	extension := wire.Extension{Providers: []seal.Extended{{ID: stranger, Addrs: addrs}}}
	advertise := func(context string, hashes ...[]byte) {
		t.Helper()
		if err := c.apply(wire.Ad{ContextID: []byte(context), Metadata: []byte(bitswap), Addrs: addrs, Extension: extension}, hashes...); err != nil {
			t.Fatal(err)
		}
	}
	expect := func(when string, want ...string) wire.ProviderStatus {
		t.Helper()
		status, err := c.Client(auth.Ingest).Provider(t.Context(), provider)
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
		rows := [][2][]byte{{append([]byte{table.LedgerSpace, 'o'}, stranger...), {firstEncoding, byte(operator.Denied), 0, 0, 0, 0, 0}}}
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

func TestOpaqueMetadataLeavesClassesForProtocols(t *testing.T) {
	c, random, hash := &chain{Catalog: ledgertest.New(t, index.Compact)}, rand.NewChaCha8([32]byte{}), name("content").Hash()
	for n := range 5000 {
		metadata := make([]byte, 2+n%30)
		_, _ = random.Read(metadata)
		if err := c.apply(wire.Ad{ContextID: fmt.Append(nil, n), Metadata: metadata}, name(n).Hash()); err != nil {
			t.Fatalf("context %d: %v", n, err)
		}
	}
	for _, metadata := range []string{bitswap, gateway, graphsync("a")} {
		if err := c.apply(wire.Ad{ContextID: []byte(metadata), Metadata: []byte(metadata)}, hash); err != nil {
			t.Fatal(err)
		}
	}
	if r := c.Find(hash); r[0].Class == r[1].Class || r[1].Class == r[2].Class || r[0].Class == r[2].Class {
		t.Fatalf("protocols share a class: %+v", r)
	}
}

func TestAnUnknownProtocolBesideAKnownOneCountsAmongOpaqueMetadata(t *testing.T) {
	c, hash := &chain{Catalog: ledgertest.New(t, index.Compact)}, name("content").Hash()
	for n := range 50 {
		if err := c.apply(wire.Ad{ContextID: fmt.Append(nil, n), Metadata: []byte{byte(n), byte(1 - n%2)}}, name(n).Hash()); err != nil {
			t.Fatal(err)
		}
	}
	for _, metadata := range []string{bitswap + "\xd0\x12\x00", bitswap} {
		if err := c.apply(wire.Ad{ContextID: []byte(metadata), Metadata: []byte(metadata)}, hash); err != nil {
			t.Fatal(err)
		}
	}
	if r := c.Find(hash); r[0].Class == r[1].Class {
		t.Fatalf("protocols share a class: %+v", r)
	}
}

func TestExtendedProvidersThatCannotFitAreRejected(t *testing.T) {
	c := ledgertest.New(t, index.Compact)
	ad := add(1, "a").Ad
	for n := range 60 {
		id := peer.ID(name(n).Hash())
		ad.Extension.Providers = append(ad.Extension.Providers, seal.Extended{ID: id, Addrs: []string{"/ip4/192.0.2.1/tcp/1"}})
		ad.Extends, ad.ExtendedSigners = true, append(ad.ExtendedSigners, id)
	}
	if err := send(c, auth.Ingest, advance(0, wire.Op{Ad: ad})); err == nil {
		t.Fatal("it was applied")
	}
	if err := send(c, auth.Ingest, advance(0, wire.Op{Ad: ad, Action: wire.Reject})); err != nil {
		t.Fatal(err)
	}
	if status, err := c.Client(auth.Ingest).Ad(t.Context(), ad.CID); err != nil || !strings.Contains(status.Reason, "limit of 2048 bytes") {
		t.Fatalf("%+v, %v", status, err)
	}
}

func TestDenialReachesExtendedProvidersInSeveralSteps(t *testing.T) {
	c, rules, hash := &chain{Catalog: ledgertest.New(t, index.Compact)}, wire.NewestRules(), name("content").Hash()
	rules.RefreshRows = 5
	c.Adopt(rules)
	for n := range 20 {
		extension := wire.Extension{Providers: []seal.Extended{{ID: stranger}}}
		if err := c.apply(wire.Ad{ContextID: fmt.Append(nil, n), Metadata: []byte(bitswap), Extension: extension}, hash); err != nil {
			t.Fatal(err)
		}
	}
	admin := c.Client(auth.Admin)
	at, err := admin.Send(time.Time{}, &operator.Command{Verb: operator.SetStanding, Peer: stranger, Standing: operator.Denied})(t.Context())
	for more := true; more; more = c.KeepUp() {
		listed := slices.ContainsFunc(c.Find(hash), func(r ledgertest.Record) bool { return len(r.Context.Extended) > 0 })
		if shown, queryErr := admin.Shown(t.Context()); err != nil || queryErr != nil || listed == (shown >= at) {
			t.Fatalf("the order at %d shows through %d, and the provider is listed: %v (%v, %v)", at, shown, listed, err, queryErr)
		}
	}
}

func randomHashes(random *rand.Rand, n int) (hashes [][]byte) {
	for range n {
		hashes = append(hashes, name(random.Uint64()).Hash())
	}
	return hashes
}

func TestHonestHashesAreNotDense(t *testing.T) {
	c, random, popular := &chain{Catalog: ledgertest.New(t, index.Compact)}, rand.New(rand.NewPCG(1, 2)), name("popular").Hash()
	for n := range 2000 {
		if err := c.apply(wire.Ad{ContextID: fmt.Append(nil, n), Metadata: []byte(bitswap)}, append(randomHashes(random, n%70), popular)...); err != nil {
			t.Fatal(err)
		}
	}
}

// BenchmarkTableGrowth gives the bytes of keys and values that an advertisement leaves in the table, before compression.
func BenchmarkTableGrowth(b *testing.B) {
	id := func(n int) []byte { return name(n).Bytes() }
	metadata := []byte(graphsync("a deal") + strings.Repeat(bitswap, 34)) // 77 bytes, as with a piece's CID
	for label, ad := range map[string]func(n int) wire.Ad{
		"new context":  func(n int) wire.Ad { return wire.Ad{ContextID: id(n), Metadata: metadata} },
		"same context": func(int) wire.Ad { return wire.Ad{ContextID: id(0), Metadata: metadata} },
		"removed":      func(n int) wire.Ad { return wire.Ad{ContextID: id(n / 2), Metadata: metadata, Remove: n%2 == 1} },
	} {
		b.Run(label, func(b *testing.B) {
			const ads = 20_000
			c, before := &chain{Catalog: ledgertest.New(b, index.Compact)}, 0
			for n := range 2 * ads {
				if n == ads {
					_, before = c.Size()
				}
				hashes := [][]byte{name(n).Hash()}
				if ad(n).Remove {
					hashes = nil
				}
				if err := c.apply(ad(n), hashes...); err != nil {
					b.Fatal(err)
				}
			}
			_, after := c.Size()
			b.ReportMetric(float64(after-before)/ads, "bytes/ad")
		})
	}
}

func TestRepeatsCostNoCrowdingQuota(t *testing.T) {
	c, rules, random := &chain{Catalog: ledgertest.New(t, index.Compact)}, wire.NewestRules(), rand.New(rand.NewPCG(1, 2))
	rules.Quota.Crowding = 100
	c.Adopt(rules)
	shared := randomHashes(random, 60)
	advertise := func(site int) error {
		return c.apply(wire.Ad{ContextID: fmt.Append(nil, site), Metadata: []byte(bitswap)}, append(randomHashes(random, 1), shared...)...)
	}
	for n := range 500 {
		if err := advertise(n % 10); err != nil {
			t.Fatalf("advertisement %d: %v", n, err)
		}
	}
	for site := 10; advertise(site) == nil; site++ {
		if site > 200 {
			t.Fatal("a real crowd passes the quota")
		}
	}
}

func TestRandomMetadataNeverRunsOutOfClasses(t *testing.T) {
	for _, prefix := range []string{"", "\x81\x80\xc0\x01"} {
		c, rules, random := &chain{Catalog: ledgertest.New(t, index.Compact)}, wire.NewestRules(), rand.NewChaCha8([32]byte{})
		rules.UnclassedBytes = 1000
		c.Adopt(rules)
		for n := range 3000 {
			digest := make([]byte, 32)
			_, _ = random.Read(digest)
			if err := c.apply(wire.Ad{ContextID: fmt.Append(nil, n), Metadata: append([]byte(prefix), digest...)}, name(n).Hash()); err != nil {
				t.Fatalf("context %d: %v", n, err)
			}
		}
		hash := name("content").Hash()
		for _, metadata := range []string{bitswap + "\xd0\x12\x00", gateway, graphsync("a"), "noise"} {
			if err := c.apply(wire.Ad{ContextID: []byte(metadata), Metadata: []byte(metadata)}, hash); err != nil {
				t.Fatal(err)
			}
		}
		c.wantOwnClasses(t, hash, 4)
	}
}
