//go:build !purego

package x25519

import (
	"encoding/binary"

	"filippo.io/edwards25519/field"
	"golang.org/x/sys/cpu"
)

//go:generate sh -c "go run generate.go > lanes_amd64.s"

// vectorized is changed only by tests.
var vectorized = cpu.X86.HasAVX512F && cpu.X86.HasAVX512IFMA

// An element is eight numbers modulo p = 2^255-19, one in each lane. A number is the sum of its five limbs, of which
// the i-th is worth 2^(51*i). No instruction moves anything between lanes, and no branch or address depends on one.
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
// generate.go checks such bounds for every instruction that it writes.
type element [5][MaxLanes]uint64

const (
	limbBits = 51
	limbMask = 1<<limbBits - 1
	// scalarBits is the length of a clamped scalar.
	scalarBits = 255
)

// ladderState has the variables of RFC 7748, section 5, in the order that the assembly expects.
type ladderState struct{ x1, x2, z2, x3, z3 element }

// multiply takes and gives tight elements, which may be the same.
//
//go:noescape
func multiply(out, a, b *element)

// squareTimes squares n times, at least once. It takes and gives tight elements, which may be the same.
//
//go:noescape
func squareTimes(out, a *element, n int)

// ladder takes at least one step of the Montgomery ladder. Each of swaps has a bit for each lane, which says whether the
// step begins with a swap. x1 must be tight, and the rest may be loose. All are tight afterwards.
//
//go:noescape
func ladder(s *ladderState, swaps *[scalarBits]uint16, steps int)

// scalarMult is the function X25519 of RFC 7748 in each lane. A point of low order gives zeros.
func scalarMult(scalars, points *[MaxLanes][Size]byte) (products [MaxLanes][Size]byte) {
	var s ladderState
	var swaps [scalarBits]uint16
	for lane, scalar := range scalars {
		s.x1.setBytes(lane, &points[lane])
		s.x2[0][lane], s.z3[0][lane] = 1, 1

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
	for lane := range products {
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
	for i := range z {
		first := min(i*limbBits/8, Size-8) // of eight bytes that hold the limb
		z[i][lane] = binary.LittleEndian.Uint64(b[first:]) >> (i*limbBits - first*8) & limbMask
	}
}

// bytes returns the canonical encoding of one lane of a tight element.
func (z *element) bytes(lane int) [Size]byte {
	var l [len(z)]uint64
	excess := uint64(0)
	for i := range l {
		limb := z[i][lane] + excess
		l[i], excess = limb&limbMask, limb>>limbBits
	}
	var wide [2 * Size]byte
	for i, word := range [...]uint64{l[0] | l[1]<<51, l[1]>>13 | l[2]<<38, l[2]>>26 | l[3]<<25, l[3]>>39 | l[4]<<12 | excess<<63} {
		binary.LittleEndian.PutUint64(wide[8*i:], word) // the last excess is 0 or 1
	}
	reduced, _ := new(field.Element).SetWideBytes(wide[:]) // it fails only for another length
	return [Size]byte(reduced.Bytes())
}
