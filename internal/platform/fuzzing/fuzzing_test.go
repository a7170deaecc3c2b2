package fuzzing

import (
	"runtime"
	"testing"
)

var kept []byte

func TestACollectionChargesNoEarlierAllocations(t *testing.T) {
	runtime.GC()
	for size := 8; size < 32<<10; size += size/16 + 1 {
		kept = make([]byte, size)
	}
	before := allocated()
	runtime.GC()
	if charged := allocated() - before; charged > 128<<10 {
		t.Errorf("a collection charged %d bytes, after a last allocation of %d", charged, len(kept))
	}
}
