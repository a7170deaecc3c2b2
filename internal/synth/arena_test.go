package synth

import (
	"reflect"
	"runtime"
	"runtime/metrics"
	"slices"
	"testing"
)

// The collector would free anything else that the arena points at.
func TestTheArenaPointsOnlyAtWhatTheWorldKeeps(t *testing.T) {
	w := New(Config{Hashes: 50_000, Contexts: 3000, Again: true, Stream: 100_000, Huge: 2_000_000, Outage: 10, Bulky: 2000, Deep: 3, Replay: 5, Churn: 5, Fresh: 2, Crowd: 9, Far: 2, Hanging: 2})
	kept := map[uintptr]bool{0: true}
	for _, p := range w.Providers {
		kept[reflect.ValueOf(p).Pointer()], kept[reflect.ValueOf(p.Addresses[0].Addrs).Pointer()] = true, true
	}
	check := func(v reflect.Value, what string) {
		if at := v.Pointer(); !kept[at] && !slices.ContainsFunc(w.arena.blocks, func(b []uint64) bool {
			return at-reflect.ValueOf(b).Pointer() < uintptr(8*len(b))
		}) {
			t.Fatalf("%s points out of the arena", what)
		}
	}
	fields := func(value any) {
		check(reflect.ValueOf(value), "a provider's list")
		for field, v := range reflect.ValueOf(value).Elem().Fields() {
			if !v.CanInt() && !v.CanUint() {
				check(v, field.Name)
			}
		}
	}
	for _, p := range w.Providers {
		for _, ad := range p.Chain {
			fields(ad)
		}
		for _, c := range p.Contexts {
			fields(c)
		}
	}
}

func TestTheCollectorSkipsTheContexts(t *testing.T) {
	scanned := func() int64 {
		runtime.GC()
		sample := []metrics.Sample{{Name: "/gc/scan/heap:bytes"}}
		metrics.Read(sample)
		return int64(sample[0].Value.Uint64())
	}
	const contexts = 100_000
	before := scanned()
	base := New(Config{Hashes: 1 << 22, Contexts: contexts, Providers: 4}).Base
	if each := (scanned() - before) / contexts; each > 8 {
		t.Errorf("the collector reads %d bytes for each context", each)
	}
	// The script alone has kept its world.
	if p := base[0].Provider; p.arena.world.Providers[p.Number] != p || p.Chain[0] != base[0] {
		t.Error("the world is gone")
	}
}
