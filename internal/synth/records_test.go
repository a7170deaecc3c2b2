package synth

import (
	"slices"
	"strings"
	"testing"

	"github.com/ipni/go-libipni/metadata"
	"github.com/multiformats/go-multiaddr"
)

func TestRealRecordsHaveRealSizes(t *testing.T) {
	c := Config{Seed: 1, Hashes: 100_000, Contexts: 20_000, Stream: 100_000}
	usual := New(c)
	c.RealRecords = true
	w := New(c)
	if w.Providers[0].ID == usual.Providers[0].ID {
		t.Error("an index of the usual workload could be taken for one of this")
	}
	sizes := map[int]int{}
	for _, p := range w.Providers {
		size := func(list Addresses) int { return len(p.ID) + len(strings.Join(list.Addrs, "")) }
		sizes[size(p.Addresses[0])]++
		for _, list := range p.Addresses {
			if size(list) != size(p.Addresses[0]) || len(slices.Compact(slices.Sorted(slices.Values(list.Addrs)))) != len(list.Addrs) {
				t.Fatalf("provider %d has the addresses %v", p.Number, list.Addrs)
			}
			for _, addr := range list.Addrs {
				if _, err := multiaddr.NewMultiaddr(addr); err != nil {
					t.Fatal(err)
				}
			}
		}
	}
	if len(sizes) != 2 || sizes[200] != 378 || sizes[1500] != 42 {
		t.Errorf("providers by size: %v", sizes)
	}
	for _, ad := range slices.Concat(w.Base, w.Stream) {
		if parsed := metadata.Default.New(); ad.Metadata != nil && (len(ad.Metadata) != 85 || parsed.UnmarshalBinary(ad.Metadata) != nil) {
			t.Fatalf("the metadata %x", ad.Metadata)
		}
	}
}
