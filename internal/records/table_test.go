package records

import (
	"math/rand/v2"
	"testing"

	"github.com/hushdex/hushdex/internal/index"
)

func TestAChangeCopiesOnlyItsBranch(t *testing.T) {
	const count = 3*branchSize + 7
	var table contextTable
	record, size := make([]byte, chunkSize/2+1), 0 // so each has its own chunk
	for g := range index.Generation(count) {
		before := table
		size += table.set([]index.Context{{Generation: 2*g + 2, Provider: 1, Sealed: record}})
		if g > branchSize && &before.branches[0].chunks[0] != &table.branches[0].chunks[0] {
			t.Fatal("a page at the end has copied the first branch")
		}
	}
	first, random := table, rand.New(rand.NewPCG(1, 1))
	want := make([]index.ProviderNumber, 2*count+2)
	for g := 2; g <= 2*count; g += 2 {
		want[g] = 1
	}
	for range 3000 {
		switch g := 1 + index.Generation(random.IntN(2*count)); random.IntN(5) {
		case 0:
			last := table.dropLast()
			size, want[last.last] = size-last.size(), 0
		case 1, 2:
			size, want[g] = size+table.set([]index.Context{{Generation: g}}), 0
		default:
			size, want[g] = size+table.set([]index.Context{{Generation: g, Provider: 2, Sealed: record}}), 2
		}
	}
	for g, provider := range want {
		if got := table.find(index.Generation(g)).Provider; got != provider {
			t.Fatalf("generation %d has provider %d, want %d", g, got, provider)
		}
		if held := first.find(index.Generation(g)).Provider == 1; held != (g > 0 && g%2 == 0) {
			t.Fatalf("generation %d has changed in an earlier version", g)
		}
		if provider != 0 {
			size -= len(record) + recordOverhead
		}
	}
	if size != 0 {
		t.Errorf("the size is off by %d", size)
	}
}
