package process

import "testing"

func TestALargeHeapGrowsByLessThanItself(t *testing.T) {
	for liveMiB, want := range map[uint64]int{0: 400, 64: 400, 128: 200, 256: 100, 300: 80, 512: 50, 10_000: 30} {
		if got := gcPercent(liveMiB << 20); got != want {
			t.Errorf("with %d MiB live it may grow by %d%%, want %d%%", liveMiB, got, want)
		}
	}
}
