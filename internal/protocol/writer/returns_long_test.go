//go:build long

package writer

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestNoNumberOfFalseReturnsHidesATrueOne(t *testing.T) {
	w := newWorld(t, testnet.Shape{Committees: 1})
	u, back := w.start(), pay(3, 10)
	paid := u.commit(pay(1, 10), pay(2, 10))
	back.Returns = paid[0].Position
	position, flooded := u.commit(back)[0].Position, paid[1].Position
	const batches, each = 34, 1 << 16 // more than the list holds
	for batch := range uint64(batches) {
		var flood []ledger.Entry
		for i := range uint64(each) {
			from, to := ledger.Account{Index: uint32(i % 2)}, ledger.Account{Index: uint32(1 - i%2)}
			flood = append(flood, ledger.Entry{Key: ledger.KeyOf(4 + batch*each + i), From: from, To: to, Amount: 1, Returns: flooded})
		}
		u.submit(flood...)
		w.until("they are logged", func() bool { return u.Progress().Pending == 0 })
	}
	if r := u.returnsOf(back.Returns, back.Returns); r.Err != nil || len(r.Returns.Returns) != 1 || r.Returns.Returns[0].Position != position {
		t.Fatalf("it got %+v and %v", r.Returns, r.Err)
	}
	count := 0
	for after := flooded; after < w.State.Books().Position; {
		r := u.returnsOf(flooded, after)
		if r.Err != nil || r.Returns.Through <= after {
			t.Fatalf("after position %d it came to %d: %v", after, r.Returns.Through, r.Err)
		}
		count, after = count+len(r.Returns.Returns), r.Returns.Through
	}
	if count != batches*each {
		t.Errorf("%d of %d are listed", count, batches*each)
	}
}
