package audit

import (
	"fmt"
	"math/big"
	"math/bits"
)

// Money is a signed 128-bit number of minor units, which no sum over the log can overflow. Its text
// form is decimal.
type Money struct{ hi, lo uint64 }

func product(a, b uint64) (m Money) {
	m.hi, m.lo = bits.Mul64(a, b)
	return m
}

// add takes an amount that is not negative.
func (m *Money) add(amount int64) { *m = m.plus(Money{lo: uint64(amount)}) }

func (m Money) plus(other Money) Money {
	lo, carry := bits.Add64(m.lo, other.lo, 0)
	return Money{m.hi + other.hi + carry, lo}
}

func (m Money) minus(other Money) Money {
	lo, borrow := bits.Sub64(m.lo, other.lo, 0)
	return Money{m.hi - other.hi - borrow, lo}
}

func (m Money) negative() bool { return int64(m.hi) < 0 }

func (m Money) String() string {
	n := big.NewInt(int64(m.hi))
	return n.Add(n.Lsh(n, 64), new(big.Int).SetUint64(m.lo)).String()
}

// MarshalText implements encoding.TextMarshaler.
func (m Money) MarshalText() ([]byte, error) { return []byte(m.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (m *Money) UnmarshalText(text []byte) error {
	n, ok := new(big.Int).SetString(string(text), 10)
	if !ok || n.BitLen() > 127 {
		return fmt.Errorf("%.50q is not an amount of money", text)
	}
	hi, lo := n.DivMod(n, new(big.Int).Lsh(big.NewInt(1), 64), new(big.Int))
	*m = Money{uint64(hi.Int64()), lo.Uint64()}
	return nil
}
