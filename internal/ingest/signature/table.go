package signature

import "filippo.io/edwards25519"

// This is the comb of Lim and Lee, with signs in place of bits. An odd number below 2^264 is the sum of ±2^i
// for each i from 0 to 263. Those 264 signs are read in columns of 12 teeth, which are 22 places apart.
const teeth, spacing = 12, 22

// A table holds multiples of one point. Its time depends on the scalar, so it is only for public ones.
type table struct {
	point edwards25519.Point
	// width is how many teeth are looked up at once, and divides teeth. Each more doubles a group's size.
	width int
	// Each group of teeth has 2^(width-1) sums in turn. Sum j adds the group's last tooth, and adds
	// or subtracts its tooth i as bit i of j is 1 or 0. The other choices of signs are their negations.
	sums []edwards25519.Point
}

func newTable(p *edwards25519.Point, width int) *table {
	var powers [teeth]edwards25519.Point // p times 2^(i × spacing)
	powers[0].Set(p)
	for i := 1; i < teeth; i++ {
		powers[i].Set(&powers[i-1])
		for range spacing {
			powers[i].Double(&powers[i])
		}
	}
	size := 1 << (width - 1)
	t := &table{width: width, sums: make([]edwards25519.Point, teeth/width*size)}
	t.point.Set(p)
	for group := range teeth / width {
		sums, powers := t.sums[group*size:], powers[group*width:]
		sums[0].Set(&powers[width-1])
		for i := range width - 1 {
			sums[0].Subtract(&sums[0], &powers[i])
		}
		for i := range width - 1 {
			twice := new(edwards25519.Point).Double(&powers[i])
			for j := range 1 << i {
				sums[1<<i+j].Add(&sums[j], twice)
			}
		}
	}
	return t
}

// A multiple is a table's point times a scalar.
type multiple struct {
	table *table
	// columns has the signs of the scalar, or of the next number if it is even. Bit i is 1 if tooth i is added.
	columns [spacing]uint16
	even    bool
}

// times never reduces by the group's order to make a scalar odd, which would be wrong for a point with a part of small order.
func (t *table) times(scalar *edwards25519.Scalar) multiple {
	bits := scalar.Bytes()
	m := multiple{table: t, even: bits[0]&1 == 0}
	// The sign of place i is bit i+1 of the scalar, and the last sign is a plus.
	for place := range uint(8*len(bits) - 1) {
		m.columns[place%spacing] |= uint16(bits[(place+1)/8]>>((place+1)%8)&1) << (place / spacing)
	}
	m.columns[spacing-1] |= 1 << (teeth - 1)
	return m
}

// setSum sets sum to that of the multiples, which share their doublings, and returns it.
func setSum(sum *edwards25519.Point, multiples ...multiple) *edwards25519.Point {
	sum.Set(edwards25519.NewIdentityPoint())
	for column := spacing - 1; column >= 0; column-- {
		sum.Double(sum)
		for _, m := range multiples {
			m.table.addColumn(sum, int(m.columns[column]))
		}
	}
	for _, m := range multiples {
		if m.even {
			sum.Subtract(sum, &m.table.point)
		}
	}
	return sum
}

func (t *table) addColumn(sum *edwards25519.Point, signs int) {
	size := 1 << (t.width - 1)
	for sums := t.sums; len(sums) > 0; sums, signs = sums[size:], signs>>t.width {
		if signs&size != 0 {
			sum.Add(sum, &sums[signs&(size-1)])
		} else {
			sum.Subtract(sum, &sums[^signs&(size-1)])
		}
	}
}
