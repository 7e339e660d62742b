package client_test

import (
	"context"
	"errors"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// testPayments plays both the payer and the payee.
func testPayments(p *processor) {
	c := p.open(client.Options{})
	payer, payee := ledger.Account{Processor: p.id, Index: 1}, ledger.Account{Processor: p.id, Index: 2}
	expect := func(outcome ledger.Outcome) func(client.Result, error) client.Result {
		return func(r client.Result, err error) client.Result {
			p.Helper()
			if err != nil || r.Status != client.Committed || r.Outcome != outcome || r.Time == 0 {
				p.Fatalf("got %+v and %v, not %v", r, err, outcome)
			}
			return r
		}
	}
	later := time.Now().Add(time.Hour)
	var holds [3]client.Result
	for i := range holds {
		holds[i] = expect(ledger.Held)(c.Hold(p.ctx, ledger.KeyOf(uint64(i)), payer, payee, 100, later))
	}
	accepted := expect(ledger.Posted)(c.Accept(p.ctx, ledger.KeyOf(3), holds[0].Position))
	expect(ledger.Released)(c.Refuse(p.ctx, ledger.KeyOf(4), holds[1].Position))
	if _, err := c.Return(p.ctx, ledger.KeyOf(5), holds[0].Position, 30); !errors.Is(err, client.ErrNotReturnable) {
		p.Errorf("returning a hold, and not its acceptance, gave %v", err)
	}
	if _, err := c.Return(p.ctx, ledger.KeyOf(5), 1<<40, 30); !errors.Is(err, client.ErrNotReturnable) {
		p.Errorf("returning a position that the log has not reached gave %v", err)
	}
	expect(ledger.Posted)(c.Return(p.ctx, ledger.KeyOf(5), accepted.Position, 30))
	if _, err := c.Return(p.ctx, ledger.KeyOf(99), accepted.Position, 71); !errors.Is(err, client.ErrNotReturnable) {
		p.Errorf("returning 30 and 71 of 100 gave %v", err)
	}
	expect(ledger.Posted)(c.Return(p.ctx, ledger.KeyOf(5), accepted.Position, 30))
	// With no time to wait, one call still passes the turn that is taken, and counts it.
	hurried, paid := client.Returns{Client: c, Deadline: time.Now()}, client.Payment{Position: accepted.Position, From: payer, To: payee}
	if _, err := hurried.Commit(p.ctx, paid.Return(ledger.KeyOf(99), 71)); !errors.Is(err, client.ErrNotReturnable) {
		p.Errorf("returning 30 and 71 of 100 without waiting gave %v", err)
	}
	cancelled, cancel := context.WithCancel(p.ctx)
	cancel()
	if r, err := c.Transfer(cancelled, ledger.KeyOf(98), payer, payee, 1); r.Status != client.Pending || !errors.Is(err, context.Canceled) {
		p.Errorf("a cancelled call gave %+v and %v", r, err)
	}
	if r, err := c.Lookup(p.ctx, ledger.KeyOf(98)); !errors.Is(err, client.ErrNotFound) {
		p.Errorf("the key of a cancelled call has %+v and %v", r, err)
	}
	expect(ledger.Posted)(c.Freeze(p.ctx, ledger.KeyOf(6), payer))
	expect(ledger.AccountFrozen)(c.Transfer(p.ctx, ledger.KeyOf(7), payer, payee, 1))

	receipt, err := c.ProveBalance(p.ctx, payer)
	p.must(err)
	p.must(receipt.Verify(keys.BLS, ledger.NewRoster(p.network.Genesis)))
	if receipt.Balance != (ledger.Balance{Available: 830, Held: 100, Frozen: true}) {
		p.Errorf("the proof says %+v", receipt.Balance)
	}
	expect(ledger.Posted)(c.Unfreeze(p.ctx, ledger.KeyOf(8), payer))
	for key, want := range map[uint64]ledger.Entry{
		5: {From: payee, To: payer, Amount: 30, Returns: accepted.Position}, 7: {From: payer, To: payee, Amount: 1},
	} {
		want.Key = ledger.KeyOf(key)
		if got, err := c.Entry(p.ctx, want.Key); err != nil || !got.Equal(&want) {
			p.Errorf("key %d names %+v, %v", key, got, err)
		}
	}
}
