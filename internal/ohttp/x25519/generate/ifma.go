//go:build generate

package main

import (
	"math/bits"
	"slices"
)

// ifma has eight lanes of five limbs, and works on whole elements in registers.
type ifma struct{}

const (
	limbs    = 5
	limbBits = 51
	limbMask = 1<<limbBits - 1
	// bias is the multiple of p that is added before a subtraction.
	bias = 1 << 9
	// IFMA reads only the low 52 bits of each factor, and splits their product at the same bit.
	factorBits = 52
	factorMask = 1<<factorBits - 1
)

func (ifma) layout() layout {
	tight, loose := slices.Repeat([]uint64{1<<limbBits + 1<<15 - 1}, limbs), slices.Repeat([]uint64{1<<59 - 1}, limbs)
	return layout{name: "IFMA", register: "Z", registers: 32, tight: tight, factor: tight, summand: loose}
}

func (ifma) begin(*frame) {
	mask, nineteen, a24 = constant(limbMask), constant(19), constant(curveConstant)
	firstBias, otherBias = constant(bias*(1<<limbBits-19)), constant(bias*limbMask)
}

func (ifma) readSwaps(address string) { emit("KMOVW %s, K1", address) }

func (ifma) choose(out, first, second place) {
	for i := range out {
		limb, other := load(first[i]), load(second[i])
		limb.choose(other)
		free(other)
		store(out[i], limb)
	}
}

func (ifma) add(out, a, b place)      { put(out, plus(take(a), element(b))) }
func (ifma) subtract(out, a, b place) { put(out, minus(take(a), element(b))) }
func (ifma) multiply(out, a, b place) { put(out, times(take(a), take(b))) }
func (ifma) square(out, a place)      { put(out, square(take(a))) }
func (ifma) move(out, a place)        { put(out, take(a)) }

func (ifma) addScaled(out, a, b place) { put(out, plus(scaled(take(b), a24), element(a))) }

// largestHalves bounds the two halves of a product.
func largestHalves(a, b vector) (low, high uint64) {
	require(a.most <= factorMask && b.most <= factorMask, "a factor fits 52 bits")
	upper, lower := bits.Mul64(a.most, b.most)
	if high = upper<<(64-factorBits) | lower>>factorBits; high == 0 {
		return lower, 0
	}
	return factorMask, high
}

func (v *vector) addLowHalf(a, b vector) {
	emit("VPMADD52LUQ %v, %v, %v", b, a, v)
	low, _ := largestHalves(a, b)
	v.most = sum(v.most, low)
}

func (v *vector) addHighHalf(a, b vector) {
	emit("VPMADD52HUQ %v, %v, %v", b, a, v)
	_, high := largestHalves(a, b)
	v.most = sum(v.most, high)
}

// choose replaces the lanes of v that are set in K1 with those of other.
func (v *vector) choose(other vector) {
	emit("VPBLENDMQ %v, %v, K1, %v", other, v, v)
	v.least, v.most = min(v.least, other.least), max(v.most, other.most)
}

// An element is in registers. The functions below free those that they take, unless they say otherwise.
type element [limbs]vector

func take(p place) (e element) {
	for i := range e {
		e[i] = load(p[i])
	}
	return e
}

// put carries if the place needs that.
func put(p place, e element) {
	if !p.fits(e[:]) {
		e = carry(e)
	}
	p.store(e[:])
}

// These constants stay in registers. The limbs of p are 2^51-19, and then four times 2^51-1.
var mask, nineteen, a24, firstBias, otherBias vector

// carry makes an element tight. All limbs pass on their excess at once, and that of the last is worth 19 in the first.
func carry(e element) element {
	var excess element
	for i := range e {
		excess[i] = allocate()
		excess[i].shiftRight(e[i], limbBits)
		e[i].and(e[i], mask)
	}
	_, high := largestHalves(excess[limbs-1], nineteen)
	require(high == 0, "19 times the last excess has no high half")
	e[0].addLowHalf(excess[limbs-1], nineteen)
	for i := 1; i < limbs; i++ {
		e[i].add(e[i], excess[i-1])
	}
	free(excess[:]...)
	return e
}

// plus keeps b.
func plus(a, b element) element {
	for i := range a {
		a[i].add(a[i], b[i])
	}
	return a
}

// minus keeps b.
func minus(a, b element) element {
	for i, biasLimb := range (element{firstBias, otherBias, otherBias, otherBias, otherBias}) {
		a[i].add(a[i], biasLimb)
		a[i].subtract(a[i], b[i])
	}
	return a
}

// A term is a * b * 2^doublings * 2^(51*column).
type term struct {
	a, b              vector
	column, doublings int
}

// sumOf adds terms up to a loose element, and keeps their registers. A product's high half stands 52 bits above its
// low half, so it counts double in the next column. Each column takes the halves that need the most doublings first.
func sumOf(terms []term) element {
	columns := map[int]*vector{}
	column := func(k int) *vector {
		if columns[k] == nil {
			columns[k] = new(zero())
		}
		return columns[k]
	}
	for left := 2; left >= 0; left-- {
		for k := range 2 * limbs {
			if c := columns[k]; c != nil {
				c.add(*c, *c)
			}
		}
		for _, t := range terms {
			require(t.doublings <= 1, "a term is doubled once at most")
			if t.doublings == left {
				column(t.column).addLowHalf(t.a, t.b)
			} else if t.doublings+1 == left {
				column(t.column+1).addHighHalf(t.a, t.b)
			}
		}
	}
	var e element
	for k := range e {
		e[k] = *column(k)
		if upper := columns[k+limbs]; upper != nil {
			addTimes19(&e[k], *upper)
		}
	}
	return e
}

func times(a, b element) element {
	defer free(append(a[:], b[:]...)...)
	var terms []term
	for i := range limbs {
		for j := range limbs {
			terms = append(terms, term{a[i], b[j], i + j, 0})
		}
	}
	return sumOf(terms)
}

func square(a element) element {
	defer free(a[:]...)
	var terms []term
	for i := range limbs {
		terms = append(terms, term{a[i], a[i], 2 * i, 0})
		for j := i + 1; j < limbs; j++ {
			terms = append(terms, term{a[i], a[j], i + j, 1})
		}
	}
	return sumOf(terms)
}

// scaled keeps the factor.
func scaled(a element, factor vector) element {
	defer free(a[:]...)
	var terms []term
	for i := range limbs {
		terms = append(terms, term{a[i], factor, i, 0})
	}
	return sumOf(terms)
}
