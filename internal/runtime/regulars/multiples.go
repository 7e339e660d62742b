package regulars

import (
	"encoding/binary"
	"runtime"

	"filippo.io/edwards25519"
	fp "github.com/cloudflare/circl/math/fp25519"
)

// multiples is a table for one point P of Ed25519's curve. A scalar is cut into signed digits of some width, and row i has
// d·2^(width·i)·P for each positive digit d. A product then takes one addition for each digit, and no doubling.
// Its time depends on the scalar, so it is only for public values.
type multiples struct {
	width   int
	addends []addend
}

// point is in extended coordinates: it is (x/z, y/z), and t is x·y/z.
type point struct{ x, y, z, t fp.Elt }

// addend is an affine point, as y+x, y−x and 2·d·x·y.
type addend struct{ plus, minus, product fp.Elt }

// scalarBits is the length of a reduced scalar, with one bit more for the last digit's carry.
const scalarBits = 254

// twiceD is 2·d, where d is the curve's −121665/121666.
var twiceD = func() (d fp.Elt) {
	var over, under fp.Elt
	binary.LittleEndian.PutUint32(over[:], 2*121665)
	binary.LittleEndian.PutUint32(under[:], 121666)
	fp.Neg(&over, &over)
	fp.Inv(&under, &under)
	fp.Mul(&d, &over, &under)
	return d
}()

func newMultiples(p *edwards25519.Point, width int) *multiples {
	rows, length := (scalarBits+width-1)/width, 1<<(width-1)
	unit, units := *p, make([]point, rows)
	for i := range units {
		x, y, z, _ := unit.ExtendedCoordinates()
		units[i] = point{x: fp.Elt(x.Bytes()), y: fp.Elt(y.Bytes()), z: fp.Elt(z.Bytes())}
		for range width {
			unit.Add(&unit, &unit)
		}
	}
	points := make([]point, 0, rows*length)
	for _, unit := range addendsOf(units) {
		sum := identity
		for range length {
			sum.add(&unit, false)
			points = append(points, sum)
		}
	}
	return &multiples{width, addendsOf(points)}
}

var identity = point{y: fp.Elt{1}, z: fp.Elt{1}}

// addendsOf also makes the points affine.
func addendsOf(points []point) []addend {
	makeAffine(points)
	addends := make([]addend, len(points))
	for i := range addends {
		a := &addends[i]
		a.plus, a.minus = points[i].y, points[i].x
		fp.AddSub(&a.plus, &a.minus)
		fp.Mul(&a.product, &points[i].t, &twiceD)
	}
	return addends
}

// term is an addend, or its negative.
type term struct {
	*addend
	negative bool
}

// appendTerms appends the terms whose sum is s·P.
func (t *multiples) appendTerms(terms []term, s *edwards25519.Scalar) []term {
	var bytes [32 + 3]byte
	copy(bytes[:], s.Bytes())
	half, carry := 1<<(t.width-1), 0
	for bit, row := 0, 0; bit < scalarBits; bit, row = bit+t.width, row+half {
		digit := int(binary.LittleEndian.Uint32(bytes[bit/8:])>>(bit%8))&(2*half-1) + carry
		carry = (digit + half - 1) >> t.width
		if digit -= carry << t.width; digit != 0 {
			terms = append(terms, term{&t.addends[row+max(digit, -digit)-1], digit < 0})
		}
	}
	return terms
}

// setSum makes p the sum of some terms.
func (p *point) setSum(terms []term) {
	var fetched byte
	for _, t := range terms { // in a loop of their own, the cache misses overlap
		fetched |= t.plus[0] | t.product[fp.Size-1]
	}
	runtime.KeepAlive(fetched)
	*p = identity
	for _, t := range terms {
		p.add(t.addend, t.negative)
	}
}

// add is the complete addition of RFC 8032, section 5.1.4, with its letters.
func (p *point) add(q *addend, negative bool) {
	var c fp.Elt
	a, b, d := &p.x, &p.y, &p.z
	plus, minus, f, g := &q.plus, &q.minus, &c, d
	if negative {
		plus, minus, f, g = minus, plus, g, f
	}
	var e, h fp.Elt
	fp.AddSub(b, a)
	fp.Mul(&c, &p.t, &q.product)
	fp.Mul(&e, a, minus)
	fp.Mul(&h, b, plus)
	fp.Add(d, d, d)
	fp.AddSub(d, &c)
	fp.AddSub(&h, &e)
	fp.Mul(&p.x, &e, f)
	fp.Mul(&p.y, g, &h)
	fp.Mul(&p.t, &e, &h)
	fp.Mul(&p.z, f, g)
}

// makeAffine scales one or more points so that z is 1, with one inversion for all. No point of the curve has a z of zero.
func makeAffine(points []point) {
	before, all := make([]fp.Elt, len(points)), fp.Elt{1}
	for i := range points {
		before[i] = all
		fp.Mul(&all, &all, &points[i].z)
	}
	fp.Inv(&all, &all)
	for i := len(points) - 1; i >= 0; i-- {
		p, inverse := &points[i], &before[i]
		fp.Mul(inverse, inverse, &all)
		fp.Mul(&all, &all, &p.z)
		fp.Mul(&p.x, &p.x, inverse)
		fp.Mul(&p.y, &p.y, inverse)
		fp.Mul(&p.t, &p.x, &p.y)
		p.z = fp.Elt{1}
	}
}

// compressed returns the one canonical encoding of an affine point.
func (p *point) compressed() [32]byte {
	x, y := p.x, p.y
	fp.Modp(&x)
	fp.Modp(&y)
	y[31] |= x[0] << 7
	return y
}
