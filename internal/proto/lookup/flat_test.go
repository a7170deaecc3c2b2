package lookup

import (
	"bytes"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/fuzzing"
)

func flatBucketOf(w *BucketWriter, dst []byte, bits int, entries []Entry) Bucket {
	w.BeginFor(dst, bits, &Held{Flat: true})
	for i := range entries {
		w.Add(&entries[i])
	}
	return w.End()[len(dst):]
}

func TestFlatBucketsRoundTrip(t *testing.T) {
	var w BucketWriter
	rapid.Check(t, func(t *rapid.T) {
		bits := rapid.IntRange(0, index.KeyBits).Draw(t, "bits")
		entries := drawEntries(t, bits) // whose short records repeat, and whose long ones end alike
		for i := range entries {
			e := &entries[i]
			if e.Generation = 0; e.Context == nil {
				e.Context = entries[rapid.IntRange(0, i).Draw(t, "shared with")].Provider
			}
			if e.Context == nil {
				e.Context = []byte{1}
			}
			if e.Provider == nil {
				e.ProviderNumber = max(e.ProviderNumber, 1)
			}
		}
		preamble := Preamble{Span: Span{1, 2, []EpochEnd{{3, 4}}}, Named: true, Renewal: []byte("renewal")}
		got, bucket, err := CutPreamble(append(preamble.Append(nil), flatBucketOf(&w, []byte("before"), bits, entries)...))
		if err != nil || !reflect.DeepEqual(got, preamble) {
			t.Fatalf("%+v, %v", got, err)
		}
		if got, err := bucket.AppendEntries(nil); err != nil || !reflect.DeepEqual(got, entries) {
			t.Fatalf("%+v became %+v, %v", entries, got, err)
		}
		for _, e := range entries {
			want := slices.DeleteFunc(slices.Clone(entries), func(other Entry) bool { return other.Key != e.Key })
			if got, err := bucket.AppendEntriesOf(nil, e.Key); err != nil || !reflect.DeepEqual(got, want) {
				t.Fatalf("one key's %+v became %+v, %v", want, got, err)
			}
		}
		if other := Bucket(bucketOf(&w, nil, bits, entries)); len(other) > 0 && other.IsFlat() {
			t.Fatalf("a bucket of protocol 2 looks flat: %x", other)
		}
	})
}

// usualEntries are 16 candidates with two providers each, and so many different contexts.
func usualEntries(contexts int) (entries []Entry) {
	for i := range 32 {
		context := make([]byte, 183)
		context[182] = byte(i % contexts)
		entries = append(entries, Entry{Key: index.Key{11: byte(i / 2)}, ProviderNumber: index.ProviderNumber(400 + i), Context: context, Value: make([]byte, 16)})
	}
	return entries
}

func TestAFlatBucketAddsTwoBytesToEachEntryAndRepeatsNoRecord(t *testing.T) {
	for contexts, perEntry := range map[int]int{32: 2, 4: 5} {
		content := 16*10 + 32*16 + contexts*183
		if n := len(flatBucketOf(new(BucketWriter), nil, 22, usualEntries(contexts))); n > content+32*perEntry+6 {
			t.Errorf("with %d contexts, %d bytes take %d", contexts, content, n)
		}
	}
}

func TestRequestCarriesAClaim(t *testing.T) {
	for claim := range claimsEnd + 1 {
		want := Request{Protocol: Protocol6, Published: 300, Claim: claim, Queries: []Query{{Bits: 8}}}
		var got Request
		if err := got.Parse(want.Append(nil)); (err == nil) != (claim < claimsEnd) || err == nil && !reflect.DeepEqual(got, want) {
			t.Errorf("%+v became %+v, %v", want, got, err)
		}
	}
}

func FuzzFlatReply(f *testing.F) {
	f.Add(append(Preamble{}.Append(nil), flatBucketOf(new(BucketWriter), nil, 22, append(usualEntries(2)[:3], Denied(index.Key{11: 9})))...))
	f.Fuzz(func(t *testing.T, body []byte) {
		defer fuzzing.Bound(t, len(body))()
		_, bucket, err := CutPreamble(body)
		if err != nil {
			return
		}
		if entries, err := bucket.AppendEntries(nil); err == nil {
			again, err := flatBucketOf(new(BucketWriter), nil, 0, entries).AppendEntries(nil)
			if err != nil || !reflect.DeepEqual(again, entries) {
				t.Errorf("%v became %v, %v", entries, again, err)
			}
		}
	})
}

func BenchmarkAnAppsBucket(b *testing.B) {
	entries := usualEntries(32)
	for name, held := range map[string]*Held{"protocol 2": {}, "flat": {Flat: true}} {
		b.Run(name, func(b *testing.B) {
			var w BucketWriter
			var dst []byte
			for b.Loop() {
				w.BeginFor(dst[:0], 22, held)
				for i := range entries {
					w.Add(&entries[i])
				}
				dst = w.End()
			}
		})
	}
}

// This is what a front does with a node's bucket for each app.
func BenchmarkDecodeNamedBuckets(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 1))
	buckets := make([]Bucket, 1024) // so many that the processor cannot learn their branches
	for i := range buckets {
		var entries []Entry
		for key := byte(0); len(entries) < 32; key += byte(random.IntN(2)) {
			entries = append(entries, Entry{Key: index.Key{11: key}, Generation: index.Generation(1 + random.IntN(2_000_000)), Value: make([]byte, 16)})
		}
		buckets[i] = bucketOf(new(BucketWriter), nil, 22, entries)
	}
	var entries []Entry
	for i := 0; b.Loop(); i++ {
		entries, _ = buckets[i%len(buckets)].AppendEntries(entries[:0])
	}
}

func TestABucketOfTinyEntriesIsRefused(t *testing.T) {
	key := make([]byte, index.KeySize)
	entries := make([]byte, maxEntries+1)
	for name, bucket := range map[string]Bucket{
		"flat":    slices.Concat([]byte{0, flatMark, 1<<headBits | headKey | headFlags, flagValueSize}, key, []byte{0}, bytes.Repeat([]byte{1 << headBits}, maxEntries)),
		"grouped": codec.AppendBytes(append([]byte{0, 0, 0}, key...), entries),
	} {
		if got, err := bucket.AppendEntriesOf(nil, index.Key{}); err == nil || len(got) > maxEntries {
			t.Errorf("a %s bucket of %d bytes gave %d entries, and %v", name, len(bucket), len(got), err)
		}
	}
}

func TestALongRenewalIsRefused(t *testing.T) {
	for size, refused := range map[int]bool{MaxRenewalSize: false, MaxRenewalSize + 1: true} {
		if _, _, err := CutPreamble(Preamble{Renewal: make([]byte, size)}.Append(nil)); (err != nil) != refused {
			t.Errorf("one of %d bytes gave %v", size, err)
		}
	}
}
