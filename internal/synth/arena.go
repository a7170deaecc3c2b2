package synth

import (
	"math/bits"
	"reflect"
	"unsafe"
)

// An arena holds a world's contexts and advertisements where the garbage collector does not look. A million contexts
// have 15 million pointers, and following those took it every idle core for 0.1 to 0.5 s, in which readers in the same
// process were late. See journal/lab-collections.md.
//
// So a value in the arena may point only into the arena, or at what its World reaches otherwise.
// In turn, any pointer into the arena keeps the World alive.
type arena struct {
	world  *World
	blocks [][]uint64
	free   []uint64 // the rest of the last block
}

// blockWords is the size to which blocks grow.
const blockWords = 1 << 19

// newBlock returns at least so many words, in an object whose only pointer is to w.
func newBlock(w *World, words int) []uint64 {
	block := reflect.New(reflect.StructOf([]reflect.StructField{
		{Name: "World", Type: reflect.TypeFor[*World]()},
		{Name: "Words", Type: reflect.ArrayOf(1<<bits.Len(uint(words)), reflect.TypeFor[uint64]())}, // few sizes, since types are never freed
	})).Elem()
	block.Field(0).Set(reflect.ValueOf(w))
	return block.Field(1).Slice(0, block.Field(1).Len()).Interface().([]uint64)
}

// keep returns a copy of values in the arena, with no room to grow into its neighbours.
func keep[T any](a *arena, values ...T) []T {
	if len(values) == 0 {
		return nil
	}
	words := (len(values)*int(unsafe.Sizeof(values[0])) + 7) / 8
	if words >= len(a.free) {
		a.free = newBlock(a.world, max(words, min(1024<<min(len(a.blocks), 16), blockWords)-1))
		a.blocks = append(a.blocks, a.free)
	}
	kept := unsafe.Slice((*T)(unsafe.Pointer(&a.free[0])), len(values))
	a.free = a.free[words:]
	copy(kept, values)
	return kept
}

// Pack returns a copy of a script of w that costs the garbage collector nothing.
func (w *World) Pack(s Script) Script { return keep(&arena{world: w}, s...) }

// pack moves the long lists into the arena, once they have stopped growing.
func (w *World) pack() {
	for _, p := range w.Providers {
		p.Chain, p.Contexts = keep(&w.arena, p.Chain...), keep(&w.arena, p.Contexts...)
	}
	for _, s := range []*Script{&w.Base, &w.Again, &w.Stream, &w.Replay} {
		*s = keep(&w.arena, *s...)
	}
}
