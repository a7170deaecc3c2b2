//go:build generate

// This program prints lanes_amd64.s. The comment in lanes_amd64.go explains the arithmetic.
//
// It also proves the bounds in that comment. Every vector carries the largest value that it can hold, and the
// program stops if a sum could overflow, a difference could be negative, a multiplication could ignore
// some bits of an operand, or a limb could be too large for the place where it is stored.
package main

import (
	"fmt"
	"slices"
)

const (
	// curveConstant is a24 in RFC 7748.
	curveConstant = 121665
	// elementSize is the same in both layouts.
	elementSize = 320
	cacheLine   = 64
)

// A field writes arithmetic modulo p in one instruction set. The result may be stored over an operand.
type field interface {
	layout() layout
	// begin sets up a function's constants.
	begin(*frame)
	// readSwaps takes a 16-bit word with a bit for each lane. choose then gives the second in the lanes whose bit was set. It reads both in any case.
	readSwaps(address string)
	choose(out, first, second place)
	move(out, a place)
	add(out, a, b place)
	subtract(out, a, b place)
	multiply(out, a, b place)
	square(out, a place)
	// addScaled gives a + curveConstant * b.
	addScaled(out, a, b place)
}

type layout struct {
	name, register string
	registers      int
	// These are the largest limbs of an element that has been carried, of one that may be multiplied, and of one that may be added or subtracted.
	tight, factor, summand []uint64
}

// A place is the memory of an element. It may hold any limbs within its bounds.
type place []vector

// argument returns the place of one of the elements that a register points to.
func argument(base string, index int, most []uint64) (p place) {
	for i := range most {
		p = append(p, vector{fmt.Sprintf("%d(%s)", index*elementSize+i*elementSize/len(most), base), 0, most[i]})
	}
	return p
}

func (p place) fits(e []vector) bool {
	return slices.EqualFunc(p, e, func(room, limb vector) bool { return limb.most <= room.most })
}

func (p place) store(e []vector) {
	for i := range p {
		store(p[i], e[i])
	}
}

// A frame is a function's own memory. BX points to its first cache line, so that no vector straddles two.
type frame struct{ vectorSize, used, size int }

func (f *frame) vector(least, most uint64) vector {
	f.used += f.vectorSize
	require(f.used <= f.size, "the frame is large enough")
	return vector{fmt.Sprintf("%d(BX)", f.used-f.vectorSize), least, most}
}

func (f *frame) place(most []uint64) (p place) {
	for _, m := range most {
		p = append(p, f.vector(0, m))
	}
	return p
}

// function writes one with three arguments, which it loads into DI, SI and CX, and room for so many places.
func function(f field, name string, arguments [3]string, places int, body func(field, *frame)) {
	l := f.layout()
	const ownPlaces = 2 // for what begin keeps
	frame := &frame{vectorSize: elementSize / len(l.tight), size: (places + ownPlaces) * elementSize}
	fmt.Printf("\nTEXT ·%s%s(SB), 0, $%d-24\n", name, l.name, frame.size+cacheLine)
	for i, register := range []string{"DI", "SI", "CX"} {
		emit("MOVQ %s+%d(FP), %s", arguments[i], 8*i, register)
	}
	emit("LEAQ %d(SP), BX", cacheLine-1)
	emit("ANDQ $-%d, BX", cacheLine)
	unused = nil
	for i := range l.registers {
		unused = append(unused, fmt.Sprint(l.register, i))
	}
	f.begin(frame)
	body(f, frame)
	emit("VZEROUPPER")
	emit("RET")
}

// repeat runs the body CX times, which must not be 0. These are the only branches.
func repeat(body func()) {
	before := len(unused)
	fmt.Println("loop:")
	body()
	require(len(unused) == before, "a loop keeps no register")
	emit("DECQ CX")
	emit("JNZ loop")
}

func multiply(f field, _ *frame) {
	tight := f.layout().tight
	f.multiply(argument("DI", 0, tight), argument("SI", 0, tight), argument("CX", 0, tight))
}

func squareTimes(f field, frame *frame) {
	tight := f.layout().tight
	power := frame.place(tight)
	f.move(power, argument("SI", 0, tight))
	repeat(func() { f.square(power, power) })
	f.move(argument("DI", 0, tight), power)
}

// ladder has the names of RFC 7748, section 5. It differs in one way. Swapping (x2, z2) with (x3, z3) would only
// exchange DA and CB, which changes neither x3 nor z3. So the swap just chooses whether A and B, or C and D, are squared.
func ladder(f field, frame *frame) {
	l := f.layout()
	tight := func() place { return frame.place(l.tight) }
	factor := func() place { return frame.place(l.factor) }
	summand := func() place { return frame.place(l.summand) }
	x1, x2, z2, x3, z3 := tight(), summand(), summand(), summand(), summand()
	a, b, c, d, e := factor(), factor(), factor(), factor(), factor()
	aa, bb, da, cb := tight(), tight(), summand(), summand()

	f.move(x1, argument("DI", 0, l.tight))
	for i, p := range []place{x2, z2, x3, z3} {
		f.move(p, argument("DI", 1+i, l.summand))
	}
	repeat(func() {
		f.readSwaps("(SI)")
		emit("ADDQ $2, SI")
		f.add(a, x2, z2)
		f.subtract(d, x3, z3)
		f.subtract(b, x2, z2)
		f.add(c, x3, z3)
		f.multiply(da, d, a)
		f.choose(a, a, c)
		f.multiply(cb, c, b)
		f.choose(b, b, d)
		f.square(aa, a)
		f.square(bb, b)

		// A to D are no longer needed, so their places are used again.
		sum, difference, scaled := a, b, c
		f.subtract(difference, da, cb)
		f.subtract(e, aa, bb)
		f.add(sum, da, cb)
		f.square(difference, difference)
		f.addScaled(scaled, aa, e)
		f.multiply(x2, aa, bb)
		f.multiply(z2, e, scaled)
		f.multiply(z3, x1, difference)
		f.square(x3, sum)
	})
	for i, p := range []place{x2, z2, x3, z3} {
		f.move(argument("DI", 1+i, l.tight), p)
	}
}

func main() {
	fmt.Print("// Code generated by `go generate`. DO NOT EDIT.\n\n//go:build !purego\n")
	for _, f := range []field{ifma{}, new(avx2)} {
		function(f, "multiply", [...]string{"out", "a", "b"}, 0, multiply)
		function(f, "squareTimes", [...]string{"out", "a", "n"}, 1, squareTimes)
		function(f, "ladder", [...]string{"s", "swaps", "steps"}, 14, ladder)
	}
}
