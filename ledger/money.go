package ledger

import (
	"fmt"
	"math/big"
	"math/bits"

	"github.com/tidewater-ledger/tidewater/canon"
)

// Money is a signed 128-bit number of minor units, which no sum over the log can overflow. Its text
// form is decimal.
type Money struct{ hi, lo uint64 }

// MoneyOf returns an amount as Money.
func MoneyOf(amount int64) Money { return Money{uint64(amount >> 63), uint64(amount)} }

// Add adds an amount, which may be negative.
func (m *Money) Add(amount int64) { *m = m.Plus(MoneyOf(amount)) }

// Plus returns the sum.
func (m Money) Plus(other Money) Money {
	lo, carry := bits.Add64(m.lo, other.lo, 0)
	hi, _ := bits.Add64(m.hi, other.hi, carry)
	return Money{hi, lo}
}

// Minus returns the difference.
func (m Money) Minus(other Money) Money {
	lo, borrow := bits.Sub64(m.lo, other.lo, 0)
	return Money{m.hi - other.hi - borrow, lo}
}

// Negative reports whether m is below zero.
func (m Money) Negative() bool { return int64(m.hi) < 0 }

// Code implements canon.Value.
func (m *Money) Code(c *canon.Codec) {
	canon.U64(c, &m.hi)
	canon.U64(c, &m.lo)
}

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

// Opening returns the money that a founding processor's accounts begin with.
func (p *Processor) Opening() (m Money) {
	m.hi, m.lo = bits.Mul64(uint64(p.Accounts), uint64(p.OpeningBalance))
	return m
}
