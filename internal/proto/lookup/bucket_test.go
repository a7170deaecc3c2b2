package lookup

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/fuzzing"
	_ "github.com/hushdex/hushdex/internal/platform/seeded"
)

// drawEntries returns entries in key order whose keys share their first bits, with records whole and named in every mix.
func drawEntries(t *rapid.T, bits int) (entries []Entry) {
	record := rapid.SliceOfN(rapid.ByteRange(0, 1), 1, 200)
	for range rapid.IntRange(0, 40).Draw(t, "entries") {
		e := Entry{Key: index.Key{9, 9, 9, 9, 9, 9, 9, 9, 9, 9, 9, 9}, More: rapid.Bool().Draw(t, "more")}
		if bits < index.KeyBits {
			e.Key[rapid.IntRange(bits/8, index.KeySize-1).Draw(t, "byte")] ^= 1
		}
		e.Value = bytes.Repeat([]byte{7}, rapid.SampledFrom([]int{16, 16, 1, 255}).Draw(t, "value"))
		if rapid.Bool().Draw(t, "whole provider") {
			e.Provider = record.Draw(t, "provider")
		}
		if rapid.Bool().Draw(t, "whole context") {
			e.Context = record.Draw(t, "context")
		} else {
			e.Generation = index.Generation(rapid.Uint64Range(1, 1<<56-1).Draw(t, "generation"))
		}
		if e.Context != nil && e.Provider == nil {
			e.ProviderNumber = index.ProviderNumber(rapid.Uint32().Draw(t, "provider number"))
		}
		entries = append(entries, e)
	}
	slices.SortStableFunc(entries, func(a, b Entry) int { return a.Key.Compare(b.Key) })
	return entries
}

func bucketOf(w *BucketWriter, dst []byte, bits int, entries []Entry) []byte {
	w.Begin(dst, bits)
	for i := range entries {
		w.Add(&entries[i])
	}
	return w.End()
}

func TestBucketsRoundTripThroughFrames(t *testing.T) {
	var w BucketWriter
	rapid.Check(t, func(t *rapid.T) {
		bits := rapid.IntRange(0, index.KeyBits).Draw(t, "bits")
		entries, header := drawEntries(t, bits), Header{Format: index.Compact, MapVersion: 3, Keys: 1 << 40}
		bucket := bucketOf(&w, []byte("before"), bits, entries)[len("before"):]
		frame := Reply{ID: 3, Bucket: bucket}.Append(Reply{ID: 1000, Status: Overloaded}.Append(BeginFrame(nil, header)))
		EndFrame(frame)

		var p Replies
		p.Reset(frame)
		refusal, _ := p.Next()
		reply, _ := p.Next()
		if _, more := p.Next(); more || p.Err() != nil || p.Header != header || refusal.ID != 1000 || refusal.Status != Overloaded || reply.ID != 3 {
			t.Fatalf("%+v, %+v, %+v, %v", p.Header, refusal, reply, p.Err())
		}
		if got, err := reply.Bucket.AppendEntries(nil); err != nil || !reflect.DeepEqual(got, entries) {
			t.Fatalf("%+v became %+v, %v", entries, got, err)
		}
		for _, e := range entries {
			want := slices.DeleteFunc(slices.Clone(entries), func(other Entry) bool { return other.Key != e.Key })
			if got, err := reply.Bucket.AppendEntriesOf(nil, e.Key); err != nil || !reflect.DeepEqual(got, want) {
				t.Fatalf("one key's %+v became %+v, %v", want, got, err)
			}
		}
	})
}

// The budget for a gateway's whole lookup is 1,200 bytes.
func TestSixteenNamedCandidatesAreSmall(t *testing.T) {
	var entries []Entry
	for i := range 32 {
		entries = append(entries, Entry{Key: index.Key{11: byte(i / 2)}, Generation: index.Generation(10_000_000 + i), Value: make([]byte, 16)})
	}
	if n := len(bucketOf(new(BucketWriter), nil, 22, entries)); n > 830 {
		t.Errorf("the bucket takes %d bytes", n)
	}
}

func TestRequestCarriesWhatIsHeld(t *testing.T) {
	const most = 1<<64 - 1
	large := Held{Mark{most, most, most}, 1<<32 - 1, [MaxRanges]Generations{{most - 8, most - 7}, {most - 6, most - 5}, {most - 4, most - 3}, {most - 2, most}}, false}
	for _, held := range []Held{{}, {Mark: Mark{1, 2, 3}}, large} {
		want := Request{Protocol: Protocol2, Held: held, Queries: slices.Repeat([]Query{{Bits: index.KeyBits}}, MaxQueries)}
		var got Request
		b := want.Append(nil)
		if err := got.Parse(b); err != nil || !reflect.DeepEqual(got, want) || len(b) > MaxRequestSize {
			t.Errorf("%+v became %+v in %d bytes, %v", held, got.Held, len(b), err)
		}
	}
	overlapping := Request{Protocol: Protocol2, Held: Held{Mark: Mark{1, 2, 3}, Contexts: [MaxRanges]Generations{{1, 5}, {4, 9}}}}
	if new(Request).Parse(overlapping.Append(nil)) == nil {
		t.Error("overlapping ranges were accepted")
	}
}

func FuzzBucket(f *testing.F) {
	f.Add(bucketOf(new(BucketWriter), nil, 0, slices.Concat(sample(2)[4].Entries, []Entry{{Key: index.Key{9}, Generation: 5, Value: []byte("v")}})))
	f.Fuzz(func(t *testing.T, bucket []byte) {
		defer fuzzing.Bound(t, len(bucket))()
		entries, err := Bucket(bucket).AppendEntries(nil)
		if err != nil {
			return
		}
		first := bucketOf(new(BucketWriter), nil, 0, entries)
		again, err := Bucket(first).AppendEntries(nil)
		if err != nil || len(again) != len(entries) || !bytes.Equal(bucketOf(new(BucketWriter), nil, 0, again), first) {
			t.Errorf("%v became %v, %v", entries, again, err)
		}
	})
}

func TestRowsGiveTheSameBucketAsEntries(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	for round := range 2000 {
		bits, usual := random.IntN(index.KeyBits+1), []int{16, 16, 0, 255}[round%4]
		var one, all BucketWriter
		one.Begin([]byte("before"), bits)
		all.Begin([]byte("before"), bits)
		var rows index.Rows
		var key index.Key
		for range random.IntN(100) {
			if at := bits/8 + random.IntN(2+round%40*4); at < index.KeySize {
				key[at]++
			}
			size := usual
			if random.IntN(20) == 0 {
				size = random.IntN(256)
			}
			g, at := index.Generation(random.Uint64()>>(8+random.IntN(56))), len(rows.Data)
			if round%4 == 1 { // as in a usual bucket, which has a loop of its own
				size, g = usual, index.Generation(random.Uint32N(shortGeneration)>>random.IntN(28))
			}
			for range size {
				rows.Data = append(rows.Data, byte(random.Uint32()))
			}
			one.AddNamed(&key, g, rows.Data[at:])
			rows.List = append(rows.List, index.Row{
				Head: key.Head(), Tail: binary.BigEndian.Uint32(key[8:]), ValueAt: uint32(at), Generation: g, ValueSize: uint8(size),
			})
			if random.IntN(10) == 0 {
				all.AddAllNamed(rows)
				rows.List = nil
			}
		}
		all.AddAllNamed(rows)
		if got, want := all.End(), one.End(); !bytes.Equal(got, want) {
			t.Fatalf("round %d: got %x, want %x", round, got, want)
		}
	}
}
