package seal_test

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/ipni/go-libipni/dhash"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/index/envelope"
	"github.com/hushdex/hushdex/internal/platform/fuzzing"
	"github.com/hushdex/hushdex/internal/seal"
)

var formats = []index.Format{index.IPNI, index.Compact}

func hashOf(text string) seal.ContentHash {
	h, _ := multihash.Sum([]byte(text), multihash.SHA2_256, -1)
	return seal.ContentHash(h)
}

var (
	alice, bob = peer.ID(hashOf("alice")), peer.ID(hashOf("bob"))
	content    = hashOf("content")
	context    = seal.Context{
		ID: []byte("context"), Metadata: []byte("metadata"), Override: true,
		Extended: []seal.Extended{{ID: bob, Addrs: []string{"/dns4/bob.example/tcp/1"}, Metadata: []byte("other")}},
	}
	provider = seal.Provider{ID: alice, Addrs: []string{"/dns4/alice.example/tcp/1"}, Extended: []seal.Extended{{ID: bob}}}
)

// sealed is all that a reader gets for one match.
type sealed struct{ value, context, provider []byte }

func sealAll(t testing.TB, s seal.Sealer, p seal.Provider, c seal.Context) sealed {
	entries, err := s.Entries(p.ID, c.ID)
	if err != nil {
		t.Fatal(err)
	}
	entry := entries.Append(nil, content)
	if len(entry) != index.KeySize+int(entries.ValueSize()) || index.Key(entry) != content.Second().Key() {
		t.Fatalf("entry %x is not a key and a value of %d bytes", entry, entries.ValueSize())
	}
	return sealed{entry[index.KeySize:], s.Context(p.ID, c), s.Provider(p)}
}

func (s sealed) open(format index.Format, h seal.ContentHash) (c seal.Context, p seal.Provider, err error) {
	secret, err := seal.OpenValue(nil, format, h, s.value, s.context)
	if err != nil {
		return c, p, err
	}
	c, providerSecret, err := secret.Open(s.context)
	if err != nil {
		return c, p, err
	}
	p, err = providerSecret.Open(s.provider)
	return c, p, err
}

func eachFormat(t *testing.T, test func(*testing.T, index.Format, seal.Sealer)) {
	for _, format := range formats {
		t.Run(string(format), func(t *testing.T) { test(t, format, seal.New(format, [32]byte{1})) })
	}
}

func TestOnlyTheContentHashOpens(t *testing.T) {
	eachFormat(t, func(t *testing.T, format index.Format, s seal.Sealer) {
		all := sealAll(t, s, provider, context)
		c, p, err := all.open(format, content)
		if err != nil || !reflect.DeepEqual(c, context) || !reflect.DeepEqual(p, provider) {
			t.Fatalf("opened %+v, %+v, %v", c, p, err)
		}
		if _, _, err := all.open(format, hashOf("other")); !errors.Is(err, seal.ErrBroken) {
			t.Errorf("another hash gave %v", err)
		}
		if !reflect.DeepEqual(all, sealAll(t, s, provider, context)) {
			t.Error("the same plaintext sealed to other bytes")
		}
	})
}

func TestEveryFlippedBitIsAnError(t *testing.T) {
	eachFormat(t, func(t *testing.T, format index.Format, s seal.Sealer) {
		all := sealAll(t, s, provider, context)
		for n, part := range [][]byte{all.value, all.context, all.provider} {
			for bit := range 8 * len(part) {
				part[bit/8] ^= 1 << (bit % 8)
				if _, _, err := all.open(format, content); !errors.Is(err, seal.ErrBroken) {
					t.Fatalf("bit %d of part %d: got %v", bit, n, err)
				}
				part[bit/8] ^= 1 << (bit % 8)
			}
		}
	})
}

func parse(t *testing.T, sealed []byte) envelope.Context {
	c, err := envelope.Parse(sealed)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func TestEntryNonceRule(t *testing.T) {
	eachFormat(t, func(t *testing.T, format index.Format, s seal.Sealer) {
		nonce := func(s seal.Sealer, p peer.ID, contextID, metadata string) string {
			return string(parse(t, s.Context(p, seal.Context{ID: []byte(contextID), Metadata: []byte(metadata)})).EntryNonce)
		}
		base := nonce(s, alice, "shared", "a")
		for change, other := range map[string]string{
			"provider":                     nonce(s, bob, "shared", "a"),
			"context ID":                   nonce(s, alice, "other", "a"),
			"sealing secret":               nonce(seal.New(format, [32]byte{2}), alice, "shared", "a"),
			"boundary between the two IDs": nonce(s, alice+"s", "hared", "a"),
		} {
			if other == base {
				t.Errorf("the nonce does not depend on the %s", change)
			}
		}
		if nonce(s, alice, "shared", "b") != base {
			t.Error("new metadata changed the nonce, and so broke the stored entries")
		}
	})
}

// With a shared nonce, a value XOR its secret would be the same pad for both providers.
func TestProvidersThatShareAContextIDShareNoPad(t *testing.T) {
	eachFormat(t, func(t *testing.T, format index.Format, s seal.Sealer) {
		pad := func(id peer.ID) []byte {
			all := sealAll(t, s, seal.Provider{ID: id}, context)
			secret, err := seal.OpenValue(nil, format, content, all.value, all.context)
			if err != nil {
				t.Fatal(err)
			}
			for i := range secret {
				secret[i] ^= all.value[i]
			}
			return secret[:8]
		}
		if bytes.Equal(pad(alice), pad(bob)) {
			t.Error("two providers were sealed with one pad")
		}
	})
}

func TestChangedRecordsGetNewNonces(t *testing.T) {
	s := seal.New(index.IPNI, [32]byte{1})
	seen := map[string]bool{}
	for _, metadata := range []string{"a", "b"} {
		c := parse(t, s.Context(alice, seal.Context{Metadata: []byte(metadata)}))
		for _, box := range [][]byte{c.Metadata, c.Box, s.Provider(seal.Provider{ID: alice, Addrs: []string{metadata}})[1:]} {
			seen[string(box[:envelope.NonceSize])] = true
		}
	}
	if len(seen) != 6 {
		t.Errorf("6 boxes have %d nonces", len(seen))
	}
}

func TestStockLibraryOpensFormatIPNI(t *testing.T) {
	s := seal.New(index.IPNI, [32]byte{1})
	all := sealAll(t, s, provider, context)
	outside := parse(t, all.context)
	if second := content.Second(); !bytes.Equal(second[:], dhash.SecondMultihash(multihash.Multihash(content))[2:]) {
		t.Error("the second hashes differ")
	}
	valueKey, err := dhash.DecryptValueKey(slices.Concat(outside.EntryNonce, all.value), multihash.Multihash(content))
	if err != nil || !bytes.Equal(valueKey, dhash.CreateValueKey(alice, context.ID)) {
		t.Fatalf("value key %x, %v", valueKey, err)
	}
	if !bytes.Equal(s.Alias(alice, context.ID), dhash.SHA256(valueKey, nil)) {
		t.Error("the alias is not the metadata key")
	}
	if metadata, err := dhash.DecryptMetadata(outside.Metadata, valueKey); err != nil || !bytes.Equal(metadata, context.Metadata) {
		t.Errorf("metadata %q, %v", metadata, err)
	}
}

func TestOversizedIDsAreRefused(t *testing.T) {
	if _, err := seal.New(index.IPNI, [32]byte{}).Entries(alice, make([]byte, index.MaxValueSize)); err == nil {
		t.Error("a value past the limit was accepted")
	}
}

func TestCompactEntriesDoNotAllocate(t *testing.T) {
	entries, _ := seal.New(index.Compact, [32]byte{}).Entries(alice, nil)
	dst := make([]byte, 0, 64)
	if n := testing.AllocsPerRun(100, func() { entries.Append(dst, content) }); n != 0 {
		t.Errorf("%v allocations for an entry", n)
	}
}

func FuzzOpen(f *testing.F) {
	for _, format := range formats {
		all := sealAll(f, seal.New(format, [32]byte{1}), provider, context)
		f.Add(all.value, all.context, all.provider)
	}
	f.Fuzz(func(t *testing.T, value, sealedContext, sealedProvider []byte) {
		defer fuzzing.Bound(t, len(value)+len(sealedContext)+len(sealedProvider))()
		for _, format := range formats {
			c, p, err := sealed{value, sealedContext, sealedProvider}.open(format, content)
			if err == nil && (!reflect.DeepEqual(c, context) || !reflect.DeepEqual(p, provider)) {
				t.Errorf("forged %+v, %+v", c, p)
			}
		}
	})
}

func Benchmark(b *testing.B) {
	for _, format := range formats {
		s := seal.New(format, [32]byte{1})
		b.Run(fmt.Sprint("entry/", format), func(b *testing.B) {
			entries, _ := s.Entries(alice, make([]byte, 36))
			dst := make([]byte, 0, 512)
			for b.Loop() {
				entries.Append(dst, content)
			}
		})
		b.Run(fmt.Sprint("open/", format), func(b *testing.B) {
			all := sealAll(b, s, provider, context)
			for b.Loop() {
				if _, _, err := all.open(format, content); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
