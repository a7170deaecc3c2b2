//go:build !purego

package x25519

import (
	"encoding/binary"
	"slices"

	"filippo.io/edwards25519/field"
	"golang.org/x/sys/cpu"
)

//go:generate sh -c "go run -tags generate ./generate > lanes_amd64.s"

// lanes says which code runs. Only tests change it.
var lanes = slices.Max(possibleLanes())

const ifmaLanes, avx2Lanes = 8, 4

func possibleLanes() []int {
	possible := []int{1}
	if cpu.X86.HasAVX2 {
		possible = append(possible, avx2Lanes)
	}
	if cpu.X86.HasAVX512F && cpu.X86.HasAVX512IFMA {
		possible = append(possible, ifmaLanes)
	}
	return possible
}

// An element is a number modulo p = 2^255-19 in each lane. It has the first limb of all lanes, then the second, and so on.
// A number is the sum of its limbs, each shifted by limbStarts. Nothing moves between lanes, and no branch or address depends on one.
// The generator checks bounds like those below for every instruction that it writes.
//
// # Eight lanes of five limbs
//
// IFMA multiplies the low 52 bits of two limbs, and adds the low or the high 52 bits of the product to a limb of
// 64 bits. So a factor's limbs must be under 2^52, and nothing may reach 2^64. These bounds ensure that:
//
//	What                           Limbs under  Why
//	A tight element                2^51 + 2^15  It is the only kind that is multiplied.
//	A product's low half           2^52
//	A product's high half          2^50 + 2^16  It is (2^51 + 2^15)^2 / 2^52, and counts double in the next column.
//	Columns 0 to 4 of a product    2^55         At most 5 low halves and 4 high ones: about 28 * 2^50
//	Columns 5 to 9                 2^55         At most 4 low halves and 5 high ones: about 26 * 2^50
//	A loose element, or a product  2^59         Column k plus 19 times column k+5. The largest is about (4 + 19*26) * 2^50.
//	A sum                          2^60         Of two loose elements
//	A difference                   2^61         It is a + 512p - b. Each limb of 512p is between 2^59 and 2^60.
//	A carry's excess               2^10         It is a limb's bits from 51 up. 19 times that is under 2^15, so a carry's result is tight.
//
// # Four lanes of ten limbs
//
// AVX2 multiplies the low 32 bits of two limbs. An even limb has w = 26 bits, and an odd one w = 25.
//
//	What                   Limbs under     Why
//	A tight element        2^w + 2^18      It is the only kind that is added or subtracted. Every product is carried.
//	A loose element        3 * 2^w + 2^18  It is a + b, or a + 2p - b. Each limb of 2p is about 2 * 2^w.
//	19 times a loose limb  2^32            It is about 57 * 2^26. The other factor is at most 4 times an odd limb, or twice an even one.
//	A column of a product  2^63            The largest is column 0: about 9 * (1 + 19*4 + 38*5/4) * 2^52, or 1,121 * 2^52.
//	The last carries       2^18            Limb 9 is under 2^58, and passes on 19 * 2^33. That leaves under 2^12 for limb 1, and limb 5 gets as little.
type element [40]uint64

// scalarBits is the length of a clamped scalar.
const scalarBits = 255

var ifmaStarts, avx2Starts = []uint{0, 51, 102, 153, 204, 255}, []uint{0, 26, 51, 77, 102, 128, 153, 179, 204, 230, 255}

// limbStarts returns the bit at which each limb begins, and then the end of the last.
func limbStarts() []uint {
	if lanes == ifmaLanes {
		return ifmaStarts
	}
	return avx2Starts
}

// ladderState has the variables of RFC 7748, section 5, in the order that the assembly expects.
type ladderState struct{ x1, x2, z2, x3, z3 element }

// multiply takes and gives tight elements, which may be the same.
func multiply(out, a, b *element) {
	if lanes == ifmaLanes {
		multiplyIFMA(out, a, b)
	} else {
		multiplyAVX2(out, a, b)
	}
}

// squareTimes squares n times, at least once. It takes and gives tight elements, which may be the same.
func squareTimes(out, a *element, n int) {
	if lanes == ifmaLanes {
		squareTimesIFMA(out, a, n)
	} else {
		squareTimesAVX2(out, a, n)
	}
}

// ladder takes at least one step of the Montgomery ladder. Each of swaps has a bit for each lane, which says whether the
// step begins with a swap. With IFMA, all but x1 may be loose. Otherwise they are tight, as all are afterwards.
func ladder(s *ladderState, swaps *[scalarBits]uint16, steps int) {
	if lanes == ifmaLanes {
		ladderIFMA(s, swaps, steps)
	} else {
		ladderAVX2(s, swaps, steps)
	}
}

//go:noescape
func multiplyIFMA(out, a, b *element)

//go:noescape
func squareTimesIFMA(out, a *element, n int)

//go:noescape
func ladderIFMA(s *ladderState, swaps *[scalarBits]uint16, steps int)

//go:noescape
func multiplyAVX2(out, a, b *element)

//go:noescape
func squareTimesAVX2(out, a *element, n int)

//go:noescape
func ladderAVX2(s *ladderState, swaps *[scalarBits]uint16, steps int)

// scalarMult is the function X25519 of RFC 7748 in each lane that the processor has. A point of low order gives zeros.
func scalarMult(scalars, points *[MaxLanes][Size]byte) (products [MaxLanes][Size]byte) {
	var s ladderState
	var swaps [scalarBits]uint16
	for lane, scalar := range scalars[:lanes] {
		s.x1.setBytes(lane, &points[lane])
		s.x2[lane], s.z3[lane] = 1, 1

		// Clamping clears the last bit, so the ladder needs no swap at its end.
		scalar[0], scalar[Size-1] = scalar[0]&248, scalar[Size-1]&127|64
		for step := range swaps {
			bit := uint(scalarBits - 1 - step)
			swaps[step] |= uint16(scalar[bit/8]>>(bit%8)&1) << lane
		}
	}
	for step := scalarBits - 1; step > 0; step-- { // a step swaps if its bit differs from the one before
		swaps[step] ^= swaps[step-1]
	}
	s.x3 = s.x1
	ladder(&s, &swaps, scalarBits)

	s.z2.invert()
	multiply(&s.x2, &s.x2, &s.z2)
	for lane := range lanes {
		products[lane] = s.x2.bytes(lane)
	}
	return products
}

// invert raises a tight element to the power p-2 = (2^250-1) * 2^5 + 11, so zero stays zero.
func (z *element) invert() {
	// shifted(a, n, b) is a^(2^n) * b, and onesN is z^(2^N-1).
	shifted := func(a element, n int, b element) element {
		squareTimes(&a, &a, n)
		multiply(&a, &a, &b)
		return a
	}
	z9 := shifted(*z, 3, *z)
	z11 := shifted(*z, 1, z9)
	ones5 := shifted(z11, 1, z9)
	ones10 := shifted(ones5, 5, ones5)
	ones20 := shifted(ones10, 10, ones10)
	ones40 := shifted(ones20, 20, ones20)
	ones50 := shifted(ones40, 10, ones10)
	ones100 := shifted(ones50, 50, ones50)
	ones200 := shifted(ones100, 100, ones100)
	ones250 := shifted(ones200, 50, ones50)
	*z = shifted(ones250, 5, z11)
}

// setBytes ignores the top bit, and accepts the numbers from p to 2^255-1, as RFC 7748 requires.
func (z *element) setBytes(lane int, b *[Size]byte) {
	starts := limbStarts()
	for i, end := range starts[1:] {
		first := min(starts[i]/8, Size-8) // of eight bytes that hold the limb
		z[i*lanes+lane] = binary.LittleEndian.Uint64(b[first:]) >> (starts[i] - 8*first) & (1<<(end-starts[i]) - 1)
	}
}

// bytes returns the canonical encoding of one lane of a tight element.
func (z *element) bytes(lane int) [Size]byte {
	var wide [2 * Size]byte
	starts, excess := limbStarts(), uint64(0)
	for i, end := range starts[1:] {
		limb, size, at := z[i*lanes+lane]+excess, end-starts[i], wide[starts[i]/8:]
		excess = limb >> size
		binary.LittleEndian.PutUint64(at, binary.LittleEndian.Uint64(at)|limb&(1<<size-1)<<(starts[i]%8))
	}
	wide[Size-1] |= byte(excess) << 7                      // the last excess is 0 or 1
	reduced, _ := new(field.Element).SetWideBytes(wide[:]) // it fails only for another length
	return [Size]byte(reduced.Bytes())
}
