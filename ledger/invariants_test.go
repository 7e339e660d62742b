package ledger_test

import (
	"errors"
	"testing"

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
