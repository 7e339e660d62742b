package writer

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestTheEndOfAHoldIsFoundInTheLog(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	u, holds := w.start(), payments(1, 3)
	for i, lasts := range []time.Duration{time.Hour, time.Hour, 5 * time.Second} {
		holds[i].HoldUntil = w.now.Add(lasts).UnixNano()
	}
	holds[1].To = testnet.Account("0:2")
	held := u.commit(holds...)
	u.commit(ledger.Entry{Kind: ledger.Accept, Key: ledger.KeyOf(8), Resolves: held[0].Position}) // only its payee may, so this ends nothing
	accepted := u.commit(ledger.Entry{Kind: ledger.Accept, Key: ledger.KeyOf(9), Resolves: held[1].Position})[0].Position
	w.run(8 * time.Second)
	for i, want := range []uint64{0, accepted, accepted + 1} {
		u.End(u.request(), held[i].Position, w.State.Books().Position)
		r := u.reply(u.requests)
		if found := r.Returns.Returns; r.Err != nil || uint64(len(found)) != min(want, 1) || want != 0 && found[0].Position != want {
			t.Errorf("hold %d has the ends %+v, and the error %v", i, found, r.Err)
		}
	}
}

func TestANoticeIsFoundInTheLog(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	u, notice := w.start(), pay(1, 0)
	notice.Memo, notice.RawMemo, notice.Reference = "why", true, "recall"
	results := u.submit(notice)
	w.run(time.Second)
	for reference, want := range map[string]int{"recall": 1, "another": 0} {
		notice.Reference = reference
		u.Notices(u.request(), &notice, 1, results[0].Position)
		if r := u.reply(u.requests); r.Err != nil || len(r.Returns.Returns) != want {
			t.Errorf("the search for %q gives %+v, and the error %v", reference, r.Returns, r.Err)
		}
	}
}

// A gateway whose folder lacks the end of a hold has only this search, and says PDNG if it fails.
func TestTheEndOfAHoldIsFoundThoughItsBlocksArePruned(t *testing.T) {
	w, hold := newWorld(t, testnet.Shape{}), testnet.Transfer(1, "0:1", "0:2", 1)
	hold.HoldUntil = w.now.Add(time.Hour).UnixNano()
	u := w.start()
	held := u.commit(hold)[0].Position
	u.commit(ledger.Entry{Kind: ledger.Accept, Key: ledger.KeyOf(2), Resolves: held})
	w.tamper = prunedThrough(w.State.Height())
	w.run(8 * time.Second)
	u.End(u.request(), held, w.State.Books().Position)
	r := u.reply(u.requests)
	expected.Require(t, r.Err == nil && len(r.Returns.Returns) == 1, "the search ends with the error %v", r.Err)
}
