package process

import "testing"

func TestALargeHeapGrowsByLessThanItself(t *testing.T) {
	for liveMiB, want := range map[uint64]int{0: 400, 64: 400, 128: 200, 256: 100, 300: 80, 512: 50, 10_000: 30} {
		if got := gcPercent(liveMiB<<20, 64<<30); got != want {
			t.Errorf("with %d MiB live it may grow by %d%%, want %d%%", liveMiB, got, want)
		}
	}
}

func TestGarbageFitsASmallContainer(t *testing.T) {
	const room = 384 // of 512 MiB, beside the default cache
	for live := uint64(10); live <= 250; live += 10 {
		if peak := live + live*uint64(gcPercent(live<<20, room<<20))/100; peak > room*7/8 {
			t.Errorf("with %d MiB live, the heap grows to %d of %d", live, peak, room)
		}
	}
	if got := gcPercent(2*room<<20, room<<20); got != leastPercent {
		t.Errorf("a heap that is past its room may grow by %d%%", got)
	}
}
