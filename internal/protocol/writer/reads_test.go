package writer

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func (u *user) balances(minPosition uint64, accounts ...string) uint64 {
	var parsed []ledger.Account
	for _, account := range accounts {
		parsed = append(parsed, testnet.Account(account))
	}
	u.Balances(u.request(), parsed, minPosition)
	return u.requests
}

// freeze makes every validator hide the blocks that are not sealed yet.
func (w *world) freeze() {
	height := w.State.Height()
	w.tamper = func(_ ledger.ValidatorID, m wire.Message) wire.Message {
		if update, ok := m.(*wire.Update); ok && update.Header.Height > height {
			return nil
		}
		return m
	}
}

func TestLookup(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	u := w.start()
	u.reach(Writing)
	results := u.submit(pay(1, 1))
	if r := u.lookup(1); r.Err != nil || r.Result.Status != Pending {
		t.Errorf("in flight: %+v", r)
	}
	if w.await(results); u.lookup(1).Result != results[0] {
		t.Errorf("logged: %+v", u.lookup(1))
	}
	if r := u.lookup(2); !errors.Is(r.Err, ErrNotFound) {
		t.Errorf("never sent: %+v", r)
	}
}

func TestWriterThatMissedItsDeposalDoesNotSayNotFound(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	u := w.start()
	u.reach(Writing)
	w.freeze()
	w.Seal(w.Writer(0).Bundle(pay(1, 1)))
	u.Lookup(u.request(), ledger.KeyOf(1))
	if w.run(10 * time.Second); len(u.replies) > 0 {
		t.Fatalf("it said %+v from old seals", u.replies)
	}
	if w.tamper = nil; u.reply(u.requests).Result.Status != Committed {
		t.Errorf("it said %+v", u.replies)
	}
}

func TestLookupsShareNonces(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	u := w.start()
	u.reach(Standby)
	before := u.nonces.Take()
	for key := range uint64(200) {
		u.Lookup(u.request(), ledger.KeyOf(key))
		w.tick()
	}
	if u.reply(u.requests); len(u.replies) != 200 || u.nonces.Take()-before > 11 {
		t.Errorf("%d replies took %d nonces in five rounds", len(u.replies), u.nonces.Take()-before)
	}
}

func TestBalancesWaitForThePresentAndForMinPosition(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	old := w.start()
	old.commit(pay(1, 10))
	w.freeze()
	w.stop(old)
	w.Seal(w.Writer(0).Bundle(pay(2, 10)))

	u := w.start()
	read := u.balances(0, "0:1")
	if w.run(2 * time.Second); len(u.replies) > 0 {
		t.Fatalf("a restarted reader said %+v from old seals", u.replies)
	}
	if w.tamper = nil; u.reply(read).Balances.Amounts[0] != 980 {
		t.Errorf("got %+v", u.replies)
	}
	read = u.balances(w.State.Books().Position+2, "0:1")
	w.run(time.Second)
	if u.commit(pay(3, 10)); u.reply(read).Balances.Amounts[0] != 970 {
		t.Errorf("got %+v", u.replies)
	}
}

func TestReceiptIsVerifiedAndIsTheOneAskedFor(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	u := w.start()
	position := u.commit(pay(1, 10), pay(2, 10))[0].Position
	lies := []func(*wire.Receipt){
		func(m *wire.Receipt) { m.Receipt = w.receipt(position + 1) },
		func(m *wire.Receipt) { m.Receipt.Proof.Header.Time++ },
	}
	w.tamper = func(_ ledger.ValidatorID, m wire.Message) wire.Message {
		if receipt, ok := m.(*wire.Receipt); ok && len(lies) > 0 {
			lies[0](receipt)
			lies = lies[1:]
		}
		return m
	}
	u.Receipt(u.request(), position)
	if r := u.reply(u.requests).Receipt; r.Position != position || w.Network.Verify(r) != nil {
		t.Errorf("got %+v", r)
	}
	u.Receipt(u.request(), position+2)
	if err := u.reply(u.requests).Err; !errors.Is(err, ErrNotFound) {
		t.Errorf("beyond the log: %v", err)
	}

	w.tamper = func(_ ledger.ValidatorID, m wire.Message) wire.Message {
		if receipt, ok := m.(*wire.Receipt); ok {
			return &wire.Refusal{Request: receipt.Request, Reason: wire.Gone}
		}
		return m
	}
	u.Receipt(u.request(), position)
	if err := u.reply(u.requests).Err; !errors.Is(err, ErrUnavailable) {
		t.Errorf("pruned everywhere: %v", err)
	}
}

func TestReadsAreBounded(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	u := w.start()
	for range MaxReads + 1 {
		u.balances(1<<60, "0:1")
	}
	if err := u.reply(u.requests).Err; !errors.Is(err, ErrOverloaded) {
		t.Fatal(err)
	}
	u.Cancel(1)
	if r := u.reply(u.balances(0, "0:1")); r.Err != nil {
		t.Error(r.Err)
	}
}

func TestOneListFindsAnAccountsHoldBehindManyOthers(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	u := w.start()
	u.reach(Writing)
	holds := payments(1, 100)
	for i := range holds {
		holds[i].HoldUntil, holds[i].From.Index = w.now.Add(time.Hour).UnixNano(), 1
	}
	last := &holds[len(holds)-1]
	last.From.Index = 2
	u.commit(holds...)
	u.HoldsOn(u.request(), last.From, 0, 10, 0)
	if got := u.reply(u.requests).Holds; len(got.Holds) != 1 || got.Holds[0].From != last.From || got.More {
		t.Errorf("the list is %+v", got)
	}
}

func TestListsOfHoldsComeInPagesAndOneAtATime(t *testing.T) {
	const open, page = 900, 400
	w := newWorld(t, testnet.Shape{})
	u := w.start()
	u.reach(Writing)
	holds := payments(1, open)
	for i := range holds {
		holds[i].HoldUntil = w.now.Add(time.Hour).UnixNano()
	}
	u.commit(holds...)
	var listed []ledger.Hold
	for after, more := uint64(0), true; more; after = listed[len(listed)-1].Position {
		u.Holds(u.request(), after, page, 0)
		got := u.reply(u.requests).Holds
		listed, more = append(listed, got.Holds...), got.More
	}
	if want := w.State.OpenHolds(); len(want) != open || !slices.Equal(listed, want) {
		t.Fatalf("%d holds are listed, of %d", len(listed), len(want))
	}

	w.run(time.Millisecond)
	for range 3 {
		u.Holds(u.request(), 0, page, 0)
	}
	if effects, _ := u.Step(w.now); len(effects.Replies) != 1 {
		t.Errorf("one step has made %d lists", len(effects.Replies))
	}
	u.reply(u.requests)
}
