package signature

import (
	"encoding/binary"

	"filippo.io/edwards25519"
)

const (
	digitBits = 6
	radix     = 1 << digitBits
	// digits hold a scalar's 253 bits and a carry.
	digits = 43
)

// A table holds, at [i][j], a point times (j+1) × radix^i. Its time depends on the scalar, so it is only for public ones.
type table [digits][radix / 2]edwards25519.Point

func newTable(point *edwards25519.Point) *table {
	t, unit := new(table), new(edwards25519.Point).Set(point)
	for i := range t {
		row := &t[i]
		row[0].Set(unit)
		for j := 1; j < len(row); j++ {
			row[j].Add(&row[j-1], unit)
		}
		unit.Add(&row[len(row)-1], &row[len(row)-1])
	}
	return t
}

// addMultiple adds the point times a scalar to sum. It writes the scalar in digits from -radix/2 to radix/2.
func (t *table) addMultiple(sum *edwards25519.Point, scalar *edwards25519.Scalar) {
	var padded [digits*digitBits/8 + 2]byte
	copy(padded[:], scalar.Bytes())
	carry := 0
	for i := range t {
		digit := carry + int(binary.LittleEndian.Uint16(padded[i*digitBits/8:])>>(i*digitBits%8))%radix
		carry = (digit + radix/2) / radix
		if digit -= carry * radix; digit > 0 {
			sum.Add(sum, &t[i][digit-1])
		} else if digit < 0 {
			sum.Subtract(sum, &t[i][-digit-1])
		}
	}
}
