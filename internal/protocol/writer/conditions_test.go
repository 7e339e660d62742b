package writer

import (
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/send"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// payUnless is a payment of the Writer's present era, which needs another key to be free.
func (u *user) payUnless(key, free uint64) ledger.Entry {
	e, at := pay(key, 1), u.Progress()
	e.Condition = &ledger.Condition{Free: []ledger.Key{ledger.KeyOf(free)}, Era: ledger.Era{Protocol: at.Protocol, Key: at.Key}}
	return e
}

func TestAConditionsKeysAreCheckedAndNotTaken(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	u := w.start()
	u.commit(pay(1, 1))
	results := u.submit(u.payUnless(2, 1), pay(3, 1), u.payUnless(4, 3), u.payUnless(5, 6))
	w.settle(results)
	if got := statusesOf(results); got != "conflict committed conflict committed " || len(w.logged()) != 3 {
		t.Fatalf("got %s, with %d keys logged", got, len(w.logged()))
	}
	if results[2].Key != ledger.KeyOf(3) || results[2].Position != results[1].Position {
		t.Errorf("the conflict %+v does not name %+v", results[2], results[1])
	}
}

func TestAConditionIsCheckedAgainAfterARivalsTurn(t *testing.T) {
	next := keys.FromSeed([32]byte{7})
	for name, c := range map[string]struct {
		rival func(*world) ledger.Entry
		want  string
	}{
		"a free key is taken": {func(*world) ledger.Entry { return pay(2, 1) }, "conflict conflict "},
		"the shared one is":   {func(*world) ledger.Entry { return pay(3, 1) }, "conflict committed "},
		"another is":          {func(*world) ledger.Entry { return pay(4, 1) }, "committed committed "},
		"the era ends": {func(w *world) ledger.Entry {
			return testnet.Rotation(w.Network.Roster.Network, 0, ledger.KeyOf(4), w.Network.Processors[0], next)
		}, "conflict conflict "},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, testnet.Shape{EpochRounds: 1000})
			rival, u := w.Writer(0), w.start()
			u.AddKey(next)
			u.reach(Standby)
			w.run(2 * send.Tenure * round)
			w.stalled = true
			payment := u.payUnless(1, 2)
			payment.Condition.Shared = ledger.KeyOf(3)
			results := u.submit(ledger.Entry{Kind: ledger.Claim, Key: ledger.KeyOf(3), Linked: true}, payment)
			w.until("the swap is sent", func() bool { return len(w.booked) > 0 })
			w.booked = nil
			w.Seal(rival.Bundle(c.rival(w)))
			w.stalled = false
			w.settle(results)
			if _, paid := w.logged()[payment.Key]; statusesOf(results) != c.want || paid != (results[1].Status == Committed) {
				t.Errorf("got %s, and paid is %v", statusesOf(results), paid)
			}
		})
	}
}

func TestChainsThatShareAClaimAreAllLogged(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	u := w.start()
	u.reach(Standby)
	var entries []ledger.Entry
	for key := range uint64(3) {
		payment := u.payUnless(10+key, 2)
		payment.Condition.Shared = ledger.KeyOf(1)
		entries = append(entries, ledger.Entry{Kind: ledger.Claim, Key: ledger.KeyOf(1), Linked: true}, payment)
	}
	results := u.submit(entries...)
	w.settle(results)
	if slices.ContainsFunc(results, func(r Result) bool { return r.Status != Committed }) || len(w.logged()) != 4 {
		t.Errorf("got %s, with %d keys logged", statusesOf(results), len(w.logged()))
	}
}
