package classes_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/libp2p/go-libp2p/core/peer"
	"pgregory.net/rapid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	_ "github.com/hushdex/hushdex/internal/platform/seeded"
	"github.com/hushdex/hushdex/internal/seal"
)

// offers gives a context the nth of many offers that differ in one way only.
var offers = map[string]func(n int) wire.Ad{
	"host":                  func(n int) wire.Ad { return extendedTo(fmt.Sprintf("/dns4/h%d.example/tcp/1", n)) },
	"port":                  func(n int) wire.Ad { return extendedTo(fmt.Sprint("/dns4/a.example/tcp/", 1+n)) },
	"protocol":              func(n int) wire.Ad { return wire.Ad{Metadata: []byte{byte(n), 0}} },
	"protocol beside known": func(n int) wire.Ad { return wire.Ad{Metadata: append([]byte(ledgertest.Bitswap), byte(n), 0)} },
}

func extendedTo(addr string) wire.Ad {
	return wire.Ad{Metadata: []byte(ledgertest.Bitswap), Extension: wire.Extension{Providers: []seal.Extended{{ID: ledgertest.Stranger, Addrs: []string{addr}}}}}
}

// wantOwnClasses fails unless a hash has n contexts, of which no two share a class.
func wantOwnClasses(c *ledgertest.Chain, t *testing.T, hash []byte, n int) {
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
			c, hash := &ledgertest.Chain{Catalog: ledgertest.New(t, index.Compact)}, ledgertest.Name("content").Hash()
			add := func(n int) error {
				ad := offer(n)
				ad.ContextID = fmt.Append(nil, n)
				return c.Apply(ad, hash)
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
			wantOwnClasses(c, t, hash, n)
			if err := c.Apply(wire.Ad{ContextID: []byte("15"), Remove: true}); err != nil {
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
			c, hash := &ledgertest.Chain{Catalog: ledgertest.Replayed(t, index.Compact)}, ledgertest.Name("content").Hash()
			c.Adopt(wire.NewestRules())
			c.Refresh()
			wantOwnClasses(c, t, hash, 30)
		})
	}
}

// besideOpaque holds metadata of different protocols, which release f9691e9 put in one class once opaque metadata had taken the others.
var besideOpaque = map[string][]string{
	"readable":                 {"\xd0\x0a\x00", "\xd1\x0a\x00", "\xd2\x0a\x00"},
	"beside a known transport": {ledgertest.Bitswap, ledgertest.Bitswap + "\xd0\x0a\x00", ledgertest.Bitswap + "\xd1\x0a\x00"},
	"with an unframed payload": {"\x80\x80\xf8\x01\xa1\x61", "\x81\x80\xf8\x01\xa1\x61", "\xd0\x12\xa1\x61"},
}

// advertiseBesideOpaque gives one hash a context for each metadata, after opaque ones of other hashes.
func advertiseBesideOpaque(c *ledgertest.Chain, t *testing.T, hash []byte, all []string) {
	for n := range 20 {
		metadata := []byte{byte(n), 9}
		if n >= 16 {
			metadata = append([]byte(ledgertest.Gateway), byte(n), 0)
		}
		if err := c.Apply(wire.Ad{ContextID: fmt.Append(nil, n), Metadata: metadata}, ledgertest.Name(n).Hash()); err != nil {
			t.Fatal(err)
		}
	}
	for _, metadata := range all {
		if err := c.Apply(wire.Ad{ContextID: []byte(metadata), Metadata: []byte(metadata)}, hash); err != nil {
			t.Fatal(err)
		}
	}
}

func TestOpaqueMetadataHidesNoProtocol(t *testing.T) {
	for label, all := range besideOpaque {
		t.Run(label, func(t *testing.T) {
			c, hash := &ledgertest.Chain{Catalog: ledgertest.New(t, index.Compact)}, ledgertest.Name("content").Hash()
			advertiseBesideOpaque(c, t, hash, all)
			wantOwnClasses(c, t, hash, len(all))
		})
	}
}

func TestClassesThatOpaqueMetadataMergedAreSplit(t *testing.T) {
	// In the recording, advertiseBesideOpaque has given the hash all nine of besideOpaque under release f9691e9.
	c := &ledgertest.Chain{Catalog: ledgertest.Replayed(t, index.Compact)}
	c.Adopt(wire.NewestRules())
	c.Refresh()
	wantOwnClasses(c, t, ledgertest.Name("content").Hash(), 9)
}

func TestContextsShareAClassExactlyIfTheyOfferTheSame(t *testing.T) {
	kinds := map[string][]string{
		"bitswap": {ledgertest.Bitswap}, "graphsync": {ledgertest.Graphsync("a"), ledgertest.Graphsync("bb")}, "both": {ledgertest.Bitswap + ledgertest.Gateway, ledgertest.Gateway + ledgertest.Bitswap},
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
	metadata, hash := rapid.SampledFrom(slices.Sorted(maps.Keys(offerOf))), ledgertest.Name("content").Hash()
	rapid.Check(t, func(t *rapid.T) {
		c := &ledgertest.Chain{Catalog: ledgertest.New(t, index.Compact)}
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
				e := seal.Extended{ID: rapid.SampledFrom([]peer.ID{ledgertest.Provider, ledgertest.Stranger}).Draw(t, "who"), Addrs: []string{rapid.SampledFrom(addrs).Draw(t, "address")}, Metadata: []byte(metadata.Draw(t, "its metadata"))}
				ad.Extension = wire.Extension{Providers: []seal.Extended{e}, Override: rapid.Bool().Draw(t, "override")}
			}
			if err := c.Apply(ad, hashes...); err != nil {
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

func TestOpaqueMetadataLeavesClassesForProtocols(t *testing.T) {
	c, random, hash := &ledgertest.Chain{Catalog: ledgertest.New(t, index.Compact)}, rand.NewChaCha8([32]byte{}), ledgertest.Name("content").Hash()
	for n := range 5000 {
		metadata := make([]byte, 2+n%30)
		_, _ = random.Read(metadata)
		if err := c.Apply(wire.Ad{ContextID: fmt.Append(nil, n), Metadata: metadata}, ledgertest.Name(n).Hash()); err != nil {
			t.Fatalf("context %d: %v", n, err)
		}
	}
	for _, metadata := range []string{ledgertest.Bitswap, ledgertest.Gateway, ledgertest.Graphsync("a")} {
		if err := c.Apply(wire.Ad{ContextID: []byte(metadata), Metadata: []byte(metadata)}, hash); err != nil {
			t.Fatal(err)
		}
	}
	if r := c.Find(hash); r[0].Class == r[1].Class || r[1].Class == r[2].Class || r[0].Class == r[2].Class {
		t.Fatalf("protocols share a class: %+v", r)
	}
}

func TestAnUnknownProtocolBesideAKnownOneCountsAmongOpaqueMetadata(t *testing.T) {
	c, hash := &ledgertest.Chain{Catalog: ledgertest.New(t, index.Compact)}, ledgertest.Name("content").Hash()
	for n := range 50 {
		if err := c.Apply(wire.Ad{ContextID: fmt.Append(nil, n), Metadata: []byte{byte(n), byte(1 - n%2)}}, ledgertest.Name(n).Hash()); err != nil {
			t.Fatal(err)
		}
	}
	for _, metadata := range []string{ledgertest.Bitswap + "\xd0\x12\x00", ledgertest.Bitswap} {
		if err := c.Apply(wire.Ad{ContextID: []byte(metadata), Metadata: []byte(metadata)}, hash); err != nil {
			t.Fatal(err)
		}
	}
	if r := c.Find(hash); r[0].Class == r[1].Class {
		t.Fatalf("protocols share a class: %+v", r)
	}
}

func TestRandomMetadataNeverRunsOutOfClasses(t *testing.T) {
	for _, prefix := range []string{"", "\x81\x80\xc0\x01"} {
		c, rules, random := &ledgertest.Chain{Catalog: ledgertest.New(t, index.Compact)}, wire.NewestRules(), rand.NewChaCha8([32]byte{})
		rules.UnclassedBytes = 1000
		c.Adopt(rules)
		for n := range 3000 {
			digest := make([]byte, 32)
			_, _ = random.Read(digest)
			if err := c.Apply(wire.Ad{ContextID: fmt.Append(nil, n), Metadata: append([]byte(prefix), digest...)}, ledgertest.Name(n).Hash()); err != nil {
				t.Fatalf("context %d: %v", n, err)
			}
		}
		hash := ledgertest.Name("content").Hash()
		for _, metadata := range []string{ledgertest.Bitswap + "\xd0\x12\x00", ledgertest.Gateway, ledgertest.Graphsync("a"), "noise"} {
			if err := c.Apply(wire.Ad{ContextID: []byte(metadata), Metadata: []byte(metadata)}, hash); err != nil {
				t.Fatal(err)
			}
		}
		wantOwnClasses(c, t, hash, 4)
	}
}

func TestAProtocolBehindABareOneMakesAnotherClass(t *testing.T) {
	c, hash := &ledgertest.Chain{Catalog: ledgertest.New(t, index.Compact)}, ledgertest.Name("content").Hash()
	for _, metadata := range []string{"\xa0\x12", "\xa0\x12\xb0\x12"} {
		if err := c.Apply(wire.Ad{ContextID: []byte(metadata), Metadata: []byte(metadata)}, hash); err != nil {
			t.Fatal(err)
		}
	}
	if records := c.Find(hash); len(records) != 2 || records[0].Class == records[1].Class {
		t.Errorf("got %+v", records)
	}
}
