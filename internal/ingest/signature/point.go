package signature

import (
	"filippo.io/edwards25519"
	"filippo.io/edwards25519/field"
)

// Package edwards25519 exports only the general addition, which takes half as long again as adding a prepared point.
// These formulas are from Hisil, Wong, Carter and Dawson, "Twisted Edwards Curves Revisited". They hold for all points of the curve.

// A point has extended coordinates: it is (x/z, y/z), and t is x × y / z.
type point struct{ x, y, z, t field.Element }

// An addend is the point (x, y), prepared for adding.
type addend struct{ yPlusX, yMinusX, xy2d field.Element }

// twiceD is twice the curve's constant, -121665/121666.
var twiceD = func() *field.Element {
	one := new(field.Element).One()
	d := new(field.Element).Invert(new(field.Element).Mult32(one, 121666))
	return d.Negate(d.Mult32(d, 2*121665))
}()

func identity() (p point) {
	p.y.One()
	p.z.One()
	return p
}

// prepare returns an addend for each of points. They share one inversion.
func prepare(points []edwards25519.Point) []addend {
	addends, before := make([]addend, len(points)), make([]field.Element, len(points))
	product := new(field.Element).One()
	for i := range points {
		_, _, z, _ := points[i].ExtendedCoordinates()
		before[i] = *product
		product.Multiply(product, z)
	}
	product.Invert(product)
	for i := len(points) - 1; i >= 0; i-- {
		x, y, z, _ := points[i].ExtendedCoordinates()
		inverse, a := before[i].Multiply(&before[i], product), &addends[i]
		product.Multiply(product, z)
		x.Multiply(x, inverse)
		y.Multiply(y, inverse)
		a.yPlusX.Add(y, x)
		a.yMinusX.Subtract(y, x)
		a.xy2d.Multiply(a.xy2d.Multiply(x, y), twiceD)
	}
	return addends
}

// add adds a to p, or subtracts it.
func (p *point) add(a *addend, subtract bool) {
	plus, minus := &a.yPlusX, &a.yMinusX
	if subtract {
		plus, minus = minus, plus
	}
	var pp, mm, tt, zz, e, f, g, h field.Element
	pp.Multiply(pp.Add(&p.y, &p.x), plus)
	mm.Multiply(mm.Subtract(&p.y, &p.x), minus)
	tt.Multiply(&p.t, &a.xy2d)
	zz.Add(&p.z, &p.z)
	f.Subtract(&zz, &tt)
	if g.Add(&zz, &tt); subtract {
		f, g = g, f
	}
	p.complete(e.Subtract(&pp, &mm), &f, &g, h.Add(&pp, &mm))
}

func (p *point) double() {
	var xx, yy, e, f, g, h field.Element
	xx.Square(&p.x)
	yy.Square(&p.y)
	h.Add(&yy, &xx)
	g.Subtract(&yy, &xx)
	e.Subtract(e.Square(e.Add(&p.x, &p.y)), &h)
	f.Square(&p.z)
	p.complete(&e, f.Subtract(f.Add(&f, &f), &g), &g, &h)
}

// complete sets p to the point (e/g, h/f).
func (p *point) complete(e, f, g, h *field.Element) {
	p.x.Multiply(e, f)
	p.y.Multiply(g, h)
	p.z.Multiply(f, g)
	p.t.Multiply(e, h)
}

// bytes returns the canonical encoding.
func (p *point) bytes() []byte {
	var inverse, x, y field.Element
	inverse.Invert(&p.z)
	encoded := y.Multiply(&p.y, &inverse).Bytes()
	encoded[31] |= byte(x.Multiply(&p.x, &inverse).IsNegative() << 7)
	return encoded
}
