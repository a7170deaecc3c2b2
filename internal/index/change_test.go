package index

import (
	"reflect"
	"slices"
	"testing"

	"github.com/hushdex/hushdex/internal/platform/codec"
)

func runIn(g Generation, slots ...byte) Run {
	run := Run{Generation: g, ValueSize: 1}
	for _, slot := range slots {
		run.Data = append(append(run.Data, 0, slot), make([]byte, KeySize-1)...)
	}
	return run
}

func smallChange() Change {
	record := func(g Generation, aliasSlot byte) Context {
		return Context{Generation: g, Provider: 1, Class: 1, Alias: []byte{0, aliasSlot, 9}, Sealed: []byte{byte(g)}}
	}
	return Change{
		Position: 7, Contexts: []Context{record(4, 9)}, Small: GenerationSet{{1, 3}, {9, 9}},
		Inline: []Context{record(1, 1), record(2, 9), record(3, 9)},
		Runs:   []Run{runIn(1, 9), runIn(2, 1, 9), runIn(3, 9), runIn(4, 1, 3, 5, 9)},
	}
}

func TestSmallRecordGoesOnlyToItsEntriesAndItsAlias(t *testing.T) {
	for _, slots := range []Spans{{{0, 3}}, {{1, 1}, {3, 3}, {7, 7}}} {
		want := smallChange()
		want.Inline, want.Runs = want.Inline[:2], []Run{runIn(2, 1), runIn(4, 1, 3)}
		want.Inline[1].Alias = nil
		whole := smallChange()
		if got := whole.Within(slots); !reflect.DeepEqual(got, want) {
			t.Errorf("slots %v get %+v, want %+v", slots, got, want)
		}
		if !reflect.DeepEqual(whole, smallChange()) {
			t.Error("the whole change was altered")
		}
	}
}

func TestChangeWithSmallContextsRoundTrips(t *testing.T) {
	r := codec.NewReader(smallChange().Append(nil))
	if got := ReadChange(r); r.Close() != nil || !reflect.DeepEqual(got, smallChange()) {
		t.Errorf("read %+v, %v", got, r.Close())
	}
}

func TestGenerationSet(t *testing.T) {
	var s GenerationSet
	members := []Generation{1, 2, 3, 5, 8, 9}
	for _, g := range members {
		s.Add(g)
	}
	if len(s) != 3 || s.Last() != 9 || !slices.Equal(slices.Collect(s.All()), members) {
		t.Errorf("the set is %v", s)
	}
	for g := range Generation(11) {
		if s.Has(g) != slices.Contains(members, g) {
			t.Errorf("Has(%d) is %t", g, s.Has(g))
		}
	}
	if rest := s.Through(8).Without([]Generation{2, 4, 5}); !slices.Equal(rest, GenerationSet{{1, 1}, {3, 3}, {8, 8}}) || s.Last() != 9 {
		t.Errorf("%v is left of %v", rest, s)
	}
	for _, bad := range []GenerationSet{{{0, 1}}, {{1, MaxGeneration + 1}}, {{5, 6}, {2, 3}}} {
		r := codec.NewReader(bad.Append(nil))
		if ReadGenerationSet(r); r.Close() == nil {
			t.Errorf("%v was read", bad)
		}
	}
}

func TestInlineBytesCountEveryEntryAndAlias(t *testing.T) {
	c := smallChange()
	c.Inline = append(c.Inline, Context{Generation: 9, Provider: 1, Alias: []byte{0, 1, 9}, Sealed: make([]byte, 100)}) // a tombstone
	if got, want := c.InlineBytes(), 2+3+2+100; got != want {
		t.Errorf("they are %d, want %d", got, want)
	}
}
