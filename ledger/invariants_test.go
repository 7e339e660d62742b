package ledger_test

import (
	"errors"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestDamageToTheStateBreaksAnInvariant(t *testing.T) {
	for name, c := range map[string]struct {
		damage  func(b *bank)
		cheaply bool
	}{
		"a negative balance that is used":     {func(b *bank) { b.Balances[1][1] = -1 }, true},
		"a negative balance that is not used": {func(b *bank) { b.Balances[1][9] = -1 }, false},
		"a wrong balance":                     {func(b *bank) { b.Balances[1][9]++ }, false},
		"a lost account":                      {func(b *bank) { b.Balances[1] = b.Balances[1][:99] }, true},
		"money from nowhere":                  {func(b *bank) { b.Sealed.Of(1).Total.Add(1) }, true},
		"money in the wrong book":             {func(b *bank) { b.Sealed.Of(1).Total.Add(1); b.Sealed.Of(0).Total.Add(-1) }, false},
		"lost holds":                          {func(b *bank) { b.RestoreHolds(nil) }, true},
		"a miscounted hold":                   {func(b *bank) { b.Sealed.Of(0).OpenHolds++ }, true},
		"a hold from the future":              {func(b *bank) { b.changeHold(func(h *ledger.Hold) { h.Position += 9 }) }, true},
		"a hold of another amount":            {func(b *bank) { b.changeHold(func(h *ledger.Hold) { h.Amount++ }) }, false},
	} {
		b := newBank(t)
		b.log("a hold", hold("0:2", "1:1", 5, 9), ledger.Held)
		c.damage(b)
		executeAt(t, b.State, 0, false, b.w.Bundle(payment))
		if cheap, all := b.Check(), b.CheckAll(); errors.Is(cheap, ledger.ErrBroken) != c.cheaply || !errors.Is(all, ledger.ErrBroken) {
			t.Errorf("%s: Check says %v, and CheckAll %v", name, cheap, all)
		}
	}
}

func (b *bank) changeHold(change func(*ledger.Hold)) {
	holds := b.Holds()
	change(&holds[0])
	b.RestoreHolds(holds)
}

// Large books are added up in stretches, of which those with closed accounts go another way.
func TestAnyWrongBalanceOfALargeBookBreaksAnInvariant(t *testing.T) {
	for range 40 {
		n := testnet.New(testnet.Shape{Accounts: 1 + rand.Uint32N(100_000)})
		s := ledger.NewState(n.Roster, n.Scheme)
		balances, book := s.Balances[1], &s.Sealed.Books[1]
		closedOneIn := 1 << rand.IntN(24)
		for i, was := range balances {
			if balances[i] = rand.Int64(); rand.IntN(closedOneIn) == 0 {
				balances[i] = ledger.ClosedBalance
				book.Closed++
			}
			book.Total.Add(ledger.Available(balances[i]) - was)
			s.Sealed.Outstanding.Add(ledger.Available(balances[i]) - was)
		}
		if err := s.CheckAll(); err != nil {
			t.Fatalf("%d sound accounts, of which %d are closed: %v", len(balances), book.Closed, err)
		}
		for range 20 {
			// Two signs cancel out in a sum of two.
			i, j, bit := rand.IntN(len(balances)), rand.IntN(len(balances)), int64(1)<<rand.IntN(64)
			if rand.IntN(2) == 0 {
				j, bit = i^1<<12, math.MinInt64
			}
			flip := func() {
				if balances[i] ^= bit; bit < 0 && j != i && j < len(balances) {
					balances[j] ^= bit
				}
			}
			flip()
			if err := s.CheckAll(); !errors.Is(err, ledger.ErrBroken) {
				t.Fatalf("with bit %x flipped in account %d of %d: %v", uint64(bit), i, len(balances), err)
			}
			flip()
		}
	}
}
