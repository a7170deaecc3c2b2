package index

import (
	"math/big"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/hushdex/hushdex/internal/platform/codec"
	_ "github.com/hushdex/hushdex/internal/platform/seeded"
)

// Spans are drawn from a few slots at both ends, where they collide and could overflow.
var edgeSlots = []Slot{0, 1, 2, 3, 4, 5, 6, Slots - 3, Slots - 2, Slots - 1}

func drawSpan(t *rapid.T) Span {
	a, b := rapid.SampledFrom(edgeSlots).Draw(t, "a"), rapid.SampledFrom(edgeSlots).Draw(t, "b")
	return Span{min(a, b), max(a, b)}
}

func has(spans []Span, slot Slot) bool {
	return slices.ContainsFunc(spans, func(s Span) bool { return s.First <= slot && slot <= s.Last })
}

func TestSpansAreSets(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		spans := rapid.SliceOfN(rapid.Custom(drawSpan), 0, 4)
		rawA, rawB := spans.Draw(t, "A"), spans.Draw(t, "B")
		a, b := Spans(nil).With(rawA...), Spans(nil).With(rawB...)
		included := true
		for _, slot := range append(slices.Clone(edgeSlots), 7, Slots-4) {
			inA, inB := has(rawA, slot), has(rawB, slot)
			got := [...]bool{has(a.With(b...), slot), has(a.Without(b), slot), has(a.Within(b), slot), a.Covers(Span{slot, slot})}
			if want := [...]bool{inA || inB, inA && !inB, inA && inB, inA}; got != want {
				t.Fatalf("slot %d: union, difference, intersection and cover are %v, want %v", slot, got, want)
			}
			included = included && (inA || !inB)
		}
		if a.Includes(b) != included {
			t.Fatalf("Includes is %v", !included)
		}
		for _, set := range []Spans{a, a.Without(b), a.Within(b)} {
			for i := 1; i < len(set); i++ {
				if int(set[i-1].Last)+1 >= int(set[i].First) {
					t.Fatalf("%v has spans that touch", set)
				}
			}
		}
	})
}

func TestBucketKeepsExactlyItsBits(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		key := Key(rapid.SliceOfN(rapid.Byte(), KeySize, KeySize).Draw(t, "key"))
		bits := rapid.IntRange(0, KeyBits).Draw(t, "bits")
		free := uint(KeyBits - bits)
		first := new(big.Int).SetBytes(key[:])
		first.Lsh(first.Rsh(first, free), free)
		last := new(big.Int).Add(first, new(big.Int).Lsh(big.NewInt(1), free))
		last.Sub(last, big.NewInt(1))
		var want Range
		first.FillBytes(want.First[:])
		last.FillBytes(want.Last[:])
		if got := Bucket(key, bits); got != want {
			t.Fatalf("got %x, want %x", got, want)
		}
	})
}

func TestContextKeepsItsClass(t *testing.T) {
	for _, class := range []Class{Unclassed, 1, MaxClasses} {
		want := Context{Generation: 7, Provider: 1<<32 - 1, Class: class}
		r := codec.NewReader(want.Append(nil))
		if got := ReadContext(r); r.Close() != nil || got.Class != class || got.Provider != want.Provider {
			t.Errorf("%+v reads back as %+v", want, got)
		}
	}
}
