//go:build ignore

// This program prints lanes_amd64.s. The comment in lanes_amd64.go explains the arithmetic.
//
// It also proves the bounds in that comment. Every register carries the largest value that it can hold, and the
// program stops if a sum could overflow, a difference could be negative, a multiplication could ignore
// some bits of an operand, or a limb could be too large for the place where it is stored.
package main

import (
	"fmt"
	"log"
	"math/bits"
)

const (
	limbs    = 5
	limbBits = 51
	limbMask = 1<<limbBits - 1
	// The largest limbs of a tight and of a loose element.
	tight = 1<<limbBits + 1<<15 - 1
	loose = 1<<59 - 1
	// bias is the multiple of p that is added before a subtraction.
	bias = 1 << 9
	// IFMA reads only the low 52 bits of each factor, and splits their product at the same bit.
	factorBits = 52
	factorMask = 1<<factorBits - 1

	vectorSize  = 64
	elementSize = limbs * vectorSize
)

func emit(format string, args ...any) { fmt.Printf("\t"+format+"\n", args...) }

func require(ok bool, what string) {
	if !ok {
		log.Panic("cannot prove that ", what)
	}
}

// A register holds one limb of each lane, between least and most.
type register struct {
	number      int
	least, most uint64
}

func (r register) String() string { return fmt.Sprint("Z", r.number) }

var inUse [32]bool

func allocate() register {
	for number, used := range inUse {
		if !used {
			inUse[number] = true
			return register{number: number}
		}
	}
	panic("out of registers")
}

func free(registers ...register) {
	for _, r := range registers {
		require(inUse[r.number], "a register is freed only once")
		inUse[r.number] = false
	}
}

// Instructions. Each changes only its receiver.

func constant(value uint64) register {
	r := allocate()
	emit("MOVQ $%#x, AX", value)
	emit("VPBROADCASTQ AX, %v", r)
	r.least, r.most = value, value
	return r
}

func zero() register {
	r := allocate()
	emit("VPXORQ %v, %v, %v", r, r, r)
	return r
}

func sum(a, b uint64) uint64 {
	total, carry := bits.Add64(a, b, 0)
	require(carry == 0, "a sum fits 64 bits")
	return total
}

func (r *register) add(a, b register) {
	emit("VPADDQ %v, %v, %v", b, a, r)
	r.least, r.most = a.least+b.least, sum(a.most, b.most)
}

func (r *register) subtract(a, b register) {
	require(a.least >= b.most, "a difference is not negative")
	emit("VPSUBQ %v, %v, %v", b, a, r)
	r.least, r.most = a.least-b.most, a.most-b.least
}

func (r *register) shiftLeft(a register, n int) {
	require(bits.Len64(a.most)+n <= 64, "a shift loses no bits")
	emit("VPSLLQ $%d, %v, %v", n, a, r)
	r.least, r.most = a.least<<n, a.most<<n
}

func (r *register) shiftRight(a register, n int) {
	emit("VPSRLQ $%d, %v, %v", n, a, r)
	r.least, r.most = a.least>>n, a.most>>n
}

func (r *register) and(a, b register) {
	emit("VPANDQ %v, %v, %v", b, a, r)
	r.least, r.most = 0, min(a.most, b.most)
}

// largestHalves bounds the two halves of a product.
func largestHalves(a, b register) (low, high uint64) {
	require(a.most <= factorMask && b.most <= factorMask, "a factor fits 52 bits")
	upper, lower := bits.Mul64(a.most, b.most)
	if high = upper<<(64-factorBits) | lower>>factorBits; high == 0 {
		return lower, 0
	}
	return factorMask, high
}

func (r *register) addLowHalf(a, b register) {
	emit("VPMADD52LUQ %v, %v, %v", b, a, r)
	low, _ := largestHalves(a, b)
	r.most = sum(r.most, low)
}

func (r *register) addHighHalf(a, b register) {
	emit("VPMADD52HUQ %v, %v, %v", b, a, r)
	_, high := largestHalves(a, b)
	r.most = sum(r.most, high)
}

// choose replaces the lanes of r that are set in K1 with those of other.
func (r *register) choose(other register) {
	emit("VPBLENDMQ %v, %v, K1, %v", other, r, r)
	r.least, r.most = min(r.least, other.least), max(r.most, other.most)
}

// Field elements. These functions free the elements that they take, unless they say otherwise.

type element [limbs]register

// A place is the memory of an element. It may hold limbs of up to most.
type place struct {
	base  string
	index int
	most  uint64
}

func (p place) limb(i int) string {
	return fmt.Sprintf("%d(%s)", p.index*elementSize+i*vectorSize, p.base)
}

func (p place) load() (e element) {
	for i := range e {
		e[i] = allocate()
		e[i].most = p.most
		emit("VMOVDQU64 %s, %v", p.limb(i), e[i])
	}
	return e
}

func (p place) store(e element) {
	for i, limb := range e {
		require(limb.most <= p.most, "a limb fits its place")
		emit("VMOVDQU64 %v, %s", limb, p.limb(i))
	}
	free(e[:]...)
}

// These constants stay in registers. The limbs of p are 2^51-19, and then four times 2^51-1.
var mask, nineteen, firstBias, otherBias register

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

// minus keeps a and b.
func minus(a, b element) (difference element) {
	for i, biasLimb := range (element{firstBias, otherBias, otherBias, otherBias, otherBias}) {
		difference[i] = allocate()
		difference[i].add(a[i], biasLimb)
		difference[i].subtract(difference[i], b[i])
	}
	return difference
}

// A term is a * b * 2^doublings * 2^(51*column).
type term struct {
	a, b              register
	column, doublings int
}

// sumOf adds terms up to a loose element, and keeps their registers. A product's high half stands 52 bits above its
// low half, so it counts double in the next column. Each column takes the halves that need the most doublings first.
func sumOf(terms []term) element {
	columns := map[int]*register{}
	column := func(k int) *register {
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
		if upper := columns[k+limbs]; upper != nil { // 2^255 is 19, which is 1 + 2 + 16
			sixteen := allocate()
			sixteen.shiftLeft(*upper, 4)
			e[k].add(e[k], *upper)
			upper.add(*upper, *upper)
			upper.add(*upper, sixteen)
			e[k].add(e[k], *upper)
			free(*upper, sixteen)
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
func scaled(a element, factor register) element {
	defer free(a[:]...)
	var terms []term
	for i := range limbs {
		terms = append(terms, term{a[i], factor, i, 0})
	}
	return sumOf(terms)
}

// either loads both places whatever K1 is, and returns the second in the lanes that are set there.
func either(first, second place) element {
	e, other := first.load(), second.load()
	for i := range e {
		e[i].choose(other[i])
	}
	free(other[:]...)
	return e
}

// sumAndDifference stores a+b and a-b, both tight.
func sumAndDifference(sum, difference, a, b place) {
	x, y := a.load(), b.load()
	difference.store(carry(minus(x, y)))
	sum.store(carry(plus(x, y)))
	free(y[:]...)
}

// Functions.

func function(name string, frame, arguments int, body func()) {
	fmt.Printf("\nTEXT ·%s(SB), 0, $%d-%d\n", name, frame, arguments)
	inUse = [32]bool{}
	mask, nineteen = constant(limbMask), constant(19)
	body()
	emit("VZEROUPPER")
	emit("RET")
}

// repeat runs the body CX times, which must not be 0. These are the only branches.
func repeat(body func()) {
	before := inUse
	fmt.Println("loop:")
	body()
	require(inUse == before, "a loop keeps no register")
	emit("DECQ CX")
	emit("JNZ loop")
}

func multiply() {
	emit("MOVQ out+0(FP), DI")
	emit("MOVQ a+8(FP), SI")
	emit("MOVQ b+16(FP), DX")
	out, a, b := place{"DI", 0, tight}, place{"SI", 0, tight}, place{"DX", 0, tight}
	out.store(carry(times(a.load(), b.load())))
}

// alignFrame points BX at the frame's first cache line, so that no vector there straddles two.
func alignFrame() {
	emit("LEAQ %d(SP), BX", vectorSize-1)
	emit("ANDQ $-%d, BX", vectorSize)
}

func squareTimes() {
	emit("MOVQ out+0(FP), DI")
	emit("MOVQ a+8(FP), SI")
	emit("MOVQ n+16(FP), CX")
	alignFrame()
	out, a, power := place{"DI", 0, tight}, place{"SI", 0, tight}, place{"BX", 0, tight}
	power.store(a.load())
	repeat(func() { power.store(carry(square(power.load()))) })
	out.store(power.load())
}

const ladderPlaces = 14

// ladder has the names of RFC 7748, section 5. It differs in one way. Swapping (x2, z2) with (x3, z3) would only
// exchange DA and CB, which changes neither x3 nor z3. So the swap just chooses whether A and B, or C and D, are squared.
func ladder() {
	emit("MOVQ s+0(FP), DI")
	emit("MOVQ swaps+8(FP), SI")
	emit("MOVQ steps+16(FP), CX")
	alignFrame()
	firstBias, otherBias = constant(bias*(1<<limbBits-19)), constant(bias*limbMask)
	a24 := constant(121665)

	used := 0
	local := func(most uint64) place {
		used++
		require(used <= ladderPlaces, "the frame is large enough")
		return place{"BX", used - 1, most}
	}
	x1, x2, z2, x3, z3 := local(tight), local(loose), local(loose), local(loose), local(loose)
	a, b, c, d, aa, bb, e := local(tight), local(tight), local(tight), local(tight), local(tight), local(tight), local(tight)
	da, cb := local(loose), local(loose)
	state := []place{x1, x2, z2, x3, z3}

	for i, p := range state {
		p.store(place{"DI", i, p.most}.load())
	}
	repeat(func() {
		emit("KMOVW (SI), K1")
		emit("ADDQ $2, SI")
		sumAndDifference(a, b, x2, z2)
		sumAndDifference(c, d, x3, z3)
		aa.store(carry(square(either(a, c))))
		bb.store(carry(square(either(b, d))))
		da.store(times(d.load(), a.load()))
		cb.store(times(c.load(), b.load()))

		// A to D are no longer needed, so their places are used again.
		sum, difference, factor := a, b, c
		first, second := aa.load(), bb.load()
		e.store(carry(minus(first, second)))
		free(second[:]...)
		factor.store(carry(plus(scaled(e.load(), a24), first)))
		free(first[:]...)
		sumAndDifference(sum, difference, da, cb)

		x2.store(times(aa.load(), bb.load()))
		difference.store(carry(square(difference.load())))
		z2.store(times(e.load(), factor.load()))
		z3.store(times(x1.load(), difference.load()))
		x3.store(square(sum.load()))
	})
	for i, p := range state {
		place{"DI", i, tight}.store(carry(p.load()))
	}
}

func main() {
	fmt.Print("// Code generated by generate.go. DO NOT EDIT.\n\n//go:build !purego\n")
	function("multiply", 0, 24, multiply)
	function("squareTimes", elementSize+vectorSize, 24, squareTimes)
	function("ladder", ladderPlaces*elementSize+vectorSize, 24, ladder)
}
