package ledger_test

import (
	"math"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func acceptPart(position uint64, amount int64) ledger.Entry {
	return ledger.Entry{Kind: ledger.Accept, Resolves: position, Amount: amount}
}

func TestPartOfAHoldIsPaidAndTheRestReleased(t *testing.T) {
	b := bankOf(t, testnet.Shape{OpeningBalance: 100})
	at := b.want(b.w, []ledger.Entry{hold("0:1", "1:1", 30, b.now+9), hold("0:1", "1:1", 5, b.now+9)}, ledger.Held, ledger.Held)[0].Position
	undone := *b.other
	executeAt(t, b.State, b.now, false, undone.Bundle(acceptPart(at, 7)))
	b.Undo()
	b.wantBalance("0:1", ledger.Balance{Available: 65, Held: 35})

	answers := []ledger.Entry{acceptPart(at, 31), acceptPart(at, math.MaxInt64), acceptPart(at, 12), acceptPart(at, 18), acceptPart(at+1, 5)}
	changes := map[string]int64{}
	for _, l := range b.want(b.other, answers, ledger.Invalid, ledger.Invalid, ledger.Posted, ledger.UnknownHold, ledger.Posted) {
		l.Changes(func(a ledger.Account, amount int64) { changes[a.String()] += amount })
	}
	if changes["0:1"] != 18 || changes["1:1"] != 17 {
		t.Errorf("the changes are %v", changes)
	}
	b.wantBalance("0:1", ledger.Balance{Available: 83})
	b.wantBalance("1:1", ledger.Balance{Available: 117})
}

func TestProtocol3AcceptsNoPartOfAHold(t *testing.T) {
	b := bankOf(t, testnet.Shape{Reserves: 1, Protocol: ledger.Protocol3})
	at := b.want(b.w, []ledger.Entry{hold("0:1", "1:1", 30, b.now+9)}, ledger.Held)[0].Position
	b.want(b.other, []ledger.Entry{acceptPart(at, 12), accept(at)}, ledger.Invalid, ledger.Posted)
}

func TestAnAcceptedAmountHasOneEncoding(t *testing.T) {
	e, read := acceptPart(7, 1), ledger.Entry{}
	e.Reference, e.Memo = "r", "m"
	data := e.Append(nil)
	if read.Read(0, data) != len(data) || !read.Equal(&e) {
		t.Errorf("it is read as %+v", read)
	}
	for _, amount := range [][]byte{nil, {0}, {0x81, 0}} {
		if read.Read(0, append(data[:len(data)-1:len(data)-1], amount...)) != 0 {
			t.Errorf("the amount %x is read", amount)
		}
	}
}
