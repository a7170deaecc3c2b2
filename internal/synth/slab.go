package synth

// A slab hands out values from large arrays. A million contexts as separate objects took the
// garbage collector so long to mark that readers in the same process sent their lookups late.
type slab[T any] []T

// keep returns a copy of values, with no room to grow into its neighbours.
func (s *slab[T]) keep(values ...T) []T {
	if len(*s)+len(values) > cap(*s) {
		*s = make([]T, 0, max(min(2*cap(*s), 1<<16), 64, len(values)))
	}
	first := len(*s)
	*s = append(*s, values...)
	return (*s)[first:len(*s):len(*s)]
}

// slabs hold what every context has.
type slabs struct {
	contexts slab[Context]
	ads      slab[Ad]
	versions slab[*Ad]
	ranges   slab[Range]
	bytes    slab[byte]
}
