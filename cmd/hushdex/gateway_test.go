package main

import "testing"

func TestTheCopyOfTheRecordsFitsTheMachine(t *testing.T) {
	for memory, want := range map[uint64]int{0: 1, 256 << 20: 32, 1950 << 20: 256, 2 << 30: 256, 3 << 30: 256, 16 << 30: 2048, 1 << 62: 8192} {
		if got := defaultRecordsMiB(memory); got != want {
			t.Errorf("%d MiB with %d MiB of memory, want %d", got, memory>>20, want)
		}
	}
}
