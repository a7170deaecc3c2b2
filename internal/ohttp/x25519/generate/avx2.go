//go:build generate

package main

import (
	"fmt"
	"math"
)

// avx2 has four lanes of ten limbs, of 26 and 25 bits in turn. Its 16 registers hold one result, so the operands stay in memory.
type avx2 struct {
	// These are in the frame. The masks are for even and odd limbs.
	masks                         [2]vector
	nineteen, a24, laneBits, swap vector
	twoP, times19                 place
}

const shortLimbs = 10

func shortBits(limb int) int { return 26 - limb%2 }

func (*avx2) layout() layout {
	var tight, loose []uint64
	for i := range shortLimbs {
		tight = append(tight, 1<<shortBits(i)+1<<18-1)
		loose = append(loose, 3<<shortBits(i)+1<<18-1)
	}
	return layout{name: "AVX2", register: "Y", registers: 16, tight: tight, factor: loose, summand: tight}
}

func (f *avx2) begin(frame *frame) {
	keep := func(value uint64) vector {
		v := frame.vector(value, value)
		store(v, constant(value))
		return v
	}
	f.masks = [2]vector{keep(1<<26 - 1), keep(1<<25 - 1)}
	f.nineteen, f.a24 = keep(19), keep(curveConstant)
	f.twoP, f.times19 = place{keep(2 * (1<<26 - 19))}, nil
	others := [2]vector{keep(2 * (1<<26 - 1)), keep(2 * (1<<25 - 1))}
	for i := 1; i < shortLimbs; i++ {
		f.twoP = append(f.twoP, others[i%2])
	}
	for range shortLimbs {
		f.times19 = append(f.times19, frame.vector(0, 0))
	}
	f.laneBits, f.swap = frame.vector(1, 8), frame.vector(0, math.MaxUint64)
	for lane := range 4 {
		emit("MOVQ $%d, %s", 1<<lane, fmt.Sprint(8*lane, "+", f.laneBits))
	}
}

// readSwaps sets each lane of f.swap to all ones or all zeros.
func (f *avx2) readSwaps(address string) {
	r := allocate()
	emit("VPBROADCASTW %s, %v", address, r)
	r.and(r, f.laneBits)
	emit("VPCMPEQQ %v, %v, %v", f.laneBits, r, r)
	store(f.swap, r)
}

func (f *avx2) choose(out, first, second place) {
	swap := load(f.swap)
	for i := range out {
		r := load(first[i])
		emit("VPBLENDVB %v, %v, %v, %v", swap, second[i], r, r)
		r.most = max(r.most, second[i].most)
		store(out[i], r)
	}
	free(swap)
}

// product multiplies the low 32 bits of each lane.
func product(a, b vector) vector {
	require(a.most <= math.MaxUint32 && b.most <= math.MaxUint32, "a factor fits 32 bits")
	r := allocate()
	emit("VPMULUDQ %v, %v, %v", b, a, r)
	r.most = a.most * b.most
	return r
}

// each puts an element whose limbs are computed one by one.
func (f *avx2) each(out, a place, change func(i int, limb *vector)) {
	e := make([]vector, shortLimbs)
	for i := range e {
		e[i] = load(a[i])
		change(i, &e[i])
	}
	f.put(out, e)
}

func (f *avx2) move(out, a place) { f.each(out, a, func(int, *vector) {}) }

func (f *avx2) add(out, a, b place) {
	f.each(out, a, func(i int, limb *vector) { limb.add(*limb, b[i]) })
}

func (f *avx2) subtract(out, a, b place) {
	f.each(out, a, func(i int, limb *vector) {
		limb.add(*limb, f.twoP[i])
		limb.subtract(*limb, b[i])
	})
}

func (f *avx2) addScaled(out, a, b place) {
	f.each(out, b, func(i int, limb *vector) {
		scaled := product(*limb, f.a24)
		limb.add(scaled, a[i])
		free(scaled)
	})
}

func (f *avx2) multiply(out, a, b place) { f.put(out, f.columns(a, b, false)) }
func (f *avx2) square(out, a place)      { f.put(out, f.columns(a, a, true)) }

// columns returns a product. Limb i begins at bit 25.5 * i, rounded up, so the product of two odd limbs
// counts double. One that lands in column 10 or later counts 19 times in the column ten before.
// In a square, limbs i and j are multiplied once, and count double.
func (f *avx2) columns(a, b place, square bool) []vector {
	firstWrapped := 1
	if square {
		firstWrapped = shortLimbs / 2
	}
	wrapped := make(place, shortLimbs)
	for j := firstWrapped; j < shortLimbs; j++ {
		limb := load(b[j])
		r := product(limb, f.nineteen)
		wrapped[j] = vector{f.times19[j].name, 0, r.most}
		store(wrapped[j], r)
		free(limb)
	}
	e := make([]vector, shortLimbs)
	for i := range shortLimbs {
		doubled := []vector{load(a[i])} // so many times
		for j := range shortLimbs {
			doublings, other := i&j&1, b[j]
			if square && j < i {
				continue
			} else if square && j > i {
				doublings++
			}
			if i+j >= shortLimbs {
				other = wrapped[j]
			}
			for len(doubled) <= doublings {
				last, next := doubled[len(doubled)-1], allocate()
				next.add(last, last)
				doubled = append(doubled, next)
			}
			if term, column := product(doubled[doublings], other), &e[(i+j)%shortLimbs]; i == 0 {
				*column = term
			} else {
				column.add(*column, term)
				free(term)
			}
		}
		free(doubled...)
	}
	return e
}

// put carries if the place needs that. Two chains of carries run side by side, from limbs 0 and 4.
func (f *avx2) put(p place, e []vector) {
	if !p.fits(e) {
		for _, i := range []int{0, 4, 1, 5, 2, 6, 3, 7, 4, 8, 9, 0} {
			excess, next := allocate(), &e[(i+1)%shortLimbs]
			excess.shiftRight(e[i], shortBits(i))
			e[i].and(e[i], f.masks[i%2])
			if i == shortLimbs-1 {
				addTimes19(next, excess)
			} else {
				next.add(*next, excess)
				free(excess)
			}
		}
	}
	p.store(e)
}
