package signature

import (
	"encoding/binary"

	"filippo.io/edwards25519"
)

// scalarBits holds a scalar's 253 bits, and a carry that must leave its last digit positive.
const scalarBits = 255

// A table holds multiples of one point. A scalar is written in signed digits of digitBits each, and every stride of those share
// a row of the table. So a longer stride makes it smaller, and costs doublings. Its time depends on the scalar, so it is only for public ones.
type table struct {
	digitBits, stride int
	// rows has, in turn for each row i and each j from 1 to half the radix, the point times j × radix^(i × stride).
	rows []edwards25519.Point
}

func newTable(p *edwards25519.Point, digitBits, stride int) *table {
	t := &table{digitBits: digitBits, stride: stride}
	half, unit := 1<<(digitBits-1), new(edwards25519.Point).Set(p)
	t.rows = make([]edwards25519.Point, (t.digits()+stride-1)/stride*half)
	for row := t.rows; len(row) > 0; row = row[half:] {
		row[0].Set(unit)
		for j := 1; j < half; j++ {
			row[j].Add(&row[j-1], unit)
		}
		unit.Set(&row[half-1])
		for range digitBits*(stride-1) + 1 {
			unit.Double(unit)
		}
	}
	return t
}

func (t *table) digits() int { return (scalarBits + t.digitBits - 1) / t.digitBits }

// addMultiple adds the point times a scalar to sum. Unless the stride is 1, sum must be the identity.
func (t *table) addMultiple(sum *edwards25519.Point, scalar *edwards25519.Scalar) {
	var padded [34]byte
	copy(padded[:], scalar.Bytes())
	var room [scalarBits]int8
	digits, radix, carry := room[:t.digits()], 1<<t.digitBits, 0
	for i := range digits {
		at := i * t.digitBits
		digit := carry + int(binary.LittleEndian.Uint16(padded[at/8:])>>(at%8))&(radix-1)
		carry = (digit + radix/2) >> t.digitBits
		digits[i] = int8(digit - carry*radix)
	}
	for place := t.stride - 1; place >= 0; place-- {
		for i, row := place, t.rows; i < len(digits); i, row = i+t.stride, row[radix/2:] {
			if digit := int(digits[i]); digit > 0 {
				sum.Add(sum, &row[digit-1])
			} else if digit < 0 {
				sum.Subtract(sum, &row[-digit-1])
			}
		}
		for range min(place, 1) * t.digitBits {
			sum.Double(sum)
		}
	}
}
