package export

import (
	"crypto/ed25519"
	"log/slog"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

var testKey = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))

func TestAFileOpensOnlyWholeAndUnderItsOwnName(t *testing.T) {
	want, pin := Part{Done: true, Oldest: 7}, PinOf(testKey)
	file := Sign(testKey, "a", want, []byte("one"), []byte("two"))
	var got Part
	if items, err := Open(pin, "a", file, &got); err != nil || !reflect.DeepEqual(got, want) || len(items) != 2 || string(items[1]) != "two" {
		t.Fatalf("got %+v, %q and %v", got, items, err)
	}
	if _, err := Open(pin, "b", file, &got); err == nil {
		t.Error("it opens under another name")
	}
	for i := range file {
		changed := slices.Clone(file)
		changed[i] ^= 1
		for _, bad := range [][]byte{changed, file[:i]} {
			if _, err := Open(Signer(bad), "a", bad, &got); err == nil {
				t.Fatalf("it opens when changed or cut at byte %d", i)
			}
		}
	}
	if parsed, err := ParsePin(pin.String()); err != nil || parsed != pin {
		t.Errorf("its pin reads as %v, %v", parsed, err)
	}
}

func TestAFileOfChangesContinuesOnlyItsOwnLog(t *testing.T) {
	file := Changes{After: replication.Mark{Position: 10, Epoch: 2}, Through: Place{Mark: replication.Mark{Position: 20, Epoch: 4}}}
	for mark, want := range map[replication.Mark]bool{
		{Position: 10, Epoch: 2}: true, {Position: 15, Epoch: 4}: true,
		{Position: 9, Epoch: 2}: false, {Position: 10, Epoch: 4}: false, {Position: 15, Epoch: 2}: false, {Position: 20, Epoch: 4}: false,
	} {
		if file.Continues(mark) != want {
			t.Errorf("for %v it does not say %v", mark, want)
		}
	}
}

func TestPiecesCoverTheSlotsAskedFor(t *testing.T) {
	got := Plan{Stride: 30_000}.Pieces(index.Spans{{First: 5, Last: 5}, {First: 65_535, Last: 65_535}})
	if want := []index.Span{{First: 0, Last: 29_999}, {First: 60_000, Last: 65_535}}; !slices.Equal(got, want) {
		t.Errorf("got %v", got)
	}
}

// FuzzOpen signs its input too, since an exporter that is not pinned can sign anything.
func FuzzOpen(f *testing.F) {
	f.Add(index.Change{Position: 1, Removed: []index.Generation{2}}.Append(nil))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = Open(Signer(data), "a", data, new(Head))
		items, err := Open(PinOf(testKey), "a", Sign(testKey, "a", Changes{}, data), new(Changes))
		if err != nil {
			t.Fatal(err)
		}
		_, _ = ReadChanges(items)
	})
}

func TestAPinIsLoggedAsItIsGiven(t *testing.T) {
	var out strings.Builder
	slog.New(slog.NewJSONHandler(&out, nil)).Info("", "pin", PinOf(testKey))
	if !strings.Contains(out.String(), PinOf(testKey).String()) {
		t.Error(out.String())
	}
}
