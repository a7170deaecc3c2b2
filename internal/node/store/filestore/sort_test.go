package filestore

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestRowsAreSortedHoweverTheirKeysLie(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for name, head := range map[string]func() uint64{
		"uniform":      random.Uint64,
		"one slot":     func() uint64 { return 7<<slotShift | random.Uint64()>>16 },
		"one head":     func() uint64 { return 7 },
		"a few heads":  func() uint64 { return random.Uint64N(3) << 62 },
		"ever closer":  func() uint64 { return random.Uint64() >> random.IntN(64) },
		"at both ends": func() uint64 { return random.Uint64N(8) - 4 },
	} {
		for _, n := range []int{0, 1, 2, fewRows + 1, 1000, 40 * sortFanOut} {
			rows := make([]row, n)
			for i := range rows {
				rows[i] = row{head: head(), tail: random.Uint32N(4), tag: random.Uint64N(64)}
			}
			want := slices.SortedFunc(slices.Values(rows), compareRows)
			if !slices.Equal(sortRows(rows), want) {
				t.Errorf("%s, %d rows: not in order", name, n)
			}
		}
	}
}
