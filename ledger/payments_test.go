package ledger_test

import (
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func hold(from, to string, amount, until int64) ledger.Entry {
	e := testnet.Transfer(1, from, to, amount)
	e.HoldUntil = until
	return e
}

func linked(e ledger.Entry) ledger.Entry {
	e.Linked = true
	return e
}

func accept(position uint64) ledger.Entry {
	return ledger.Entry{Kind: ledger.Accept, Resolves: position}
}
func refuse(position uint64) ledger.Entry {
	return ledger.Entry{Kind: ledger.Refuse, Resolves: position}
}

// want logs entries as one bundle, and checks their outcomes.
func (b *bank) want(w *testnet.Writer, entries []ledger.Entry, want ...ledger.Outcome) (logged []ledger.Logged) {
	b.t.Helper()
	bundle := w.Bundle(entries...)
	result := b.expect("the bundle", bundle, ledger.NotSkipped)
	var got []ledger.Outcome
	result.Each(bundle, func(l *ledger.Logged) { logged, got = append(logged, *l), append(got, l.Outcome) })
	if !slices.Equal(got, want) {
		b.t.Errorf("the outcomes are %v, want %v", got, want)
	}
	return logged
}

func (b *bank) wantBalance(account string, want ledger.Balance) {
	b.t.Helper()
	attest := ledger.Entry{Kind: ledger.Attest, From: testnet.Account(account)}
	w := []*testnet.Writer{b.w, b.other}[attest.From.Processor]
	if got := b.want(w, []ledger.Entry{attest}, ledger.Posted)[0].Balance; got != want {
		b.t.Errorf("account %s has %+v, want %+v", account, got, want)
	}
}

func (b *bank) endEpoch() {
	executeAt(b.t, b.State, b.now, true)
	b.Commit()
}

func TestAPlainTransferHasNoByteForTheOptionalFields(t *testing.T) {
	if got := payment.Append(nil); !slices.Equal(got, slices.Concat(make([]byte, 16), []byte{1, 1, 1, 1, 1})) {
		t.Errorf("it is %x", got)
	}
}

func TestEntriesThatNoProcessorMaySend(t *testing.T) {
	for name, e := range map[string]ledger.Entry{
		"a lapse":                     {Kind: ledger.Lapse, Resolves: 1},
		"a freeze of another's":       {Kind: ledger.Freeze, From: testnet.Account("1:0")},
		"an attestation of another's": {Kind: ledger.Attest, From: testnet.Account("1:0")},
		"a refusal with an amount":    {Kind: ledger.Refuse, Amount: 1},
		"a transfer that resolves":    {Resolves: 1},
		"a linked answer":             linked(accept(1)),
		"a held issue":                {Kind: ledger.Issue, HoldUntil: 1},
		"a deadline before 1970":      {Deadline: -1},
		"a return of position 2^63":   {Returns: 1 << 63},
		"an answer to position 2^63":  accept(1 << 63),
		"a long reference":            {Reference: strings.Repeat("x", ledger.MaxReference+1)},
		"a long memo":                 {Memo: ledger.Memo(strings.Repeat("x", ledger.MaxMemo+1))},
		"a memo on an opening":        {Kind: ledger.Open, Memo: "x"},
		"a reference that is no text": {Reference: "\xff"},
	} {
		if e.Check(0) == nil {
			t.Errorf("%s passes", name)
		}
	}
	longest := append(slices.Repeat([]ledger.Entry{linked(payment)}, ledger.MaxChain-1), payment)
	if err := ledger.CheckChains(slices.Concat(longest, longest)); err != nil {
		t.Error(err)
	}
	for _, bad := range [][]ledger.Entry{{linked(payment)}, {linked(payment), accept(1)}, slices.Concat(longest[:1], longest)} {
		if ledger.CheckChains(bad) == nil {
			t.Errorf("a bad chain of %d passes", len(bad))
		}
	}
}

func TestADeadlineIsTheLastMomentToPost(t *testing.T) {
	b := newBank(t)
	b.now = 100
	var entries []ledger.Entry
	for _, deadline := range []int64{99, 100, 101} {
		e := payment
		e.Deadline = deadline
		entries = append(entries, e)
	}
	b.want(b.w, append(entries, ledger.Entry{Kind: ledger.Open, Deadline: 99}), ledger.Expired, ledger.Posted, ledger.Posted, ledger.Expired)
	b.wantBalance("0:1", ledger.Balance{Available: 998})
}

func TestAHoldEndsExactlyOnce(t *testing.T) {
	b := newBank(t)
	b.now = 10
	held := b.want(b.w, []ledger.Entry{
		hold("0:1", "1:1", 100, 20), hold("0:1", "1:1", 200, 20), hold("0:1", "1:1", 300, 20),
		hold("0:1", "1:1", 401, 20), hold("0:1", "1:1", 1, 10),
	}, ledger.Held, ledger.Held, ledger.Held, ledger.InsufficientFunds, ledger.Expired)
	first := held[0].Position
	b.wantBalance("0:1", ledger.Balance{Available: 400, Held: 600})
	b.want(b.w, []ledger.Entry{accept(first), refuse(first)}, ledger.UnknownHold, ledger.UnknownHold)

	b.now = 19
	b.want(b.other, []ledger.Entry{accept(first), accept(first), refuse(first), refuse(first + 1), accept(first + 1), accept(first + 3)},
		ledger.Posted, ledger.UnknownHold, ledger.UnknownHold, ledger.Released, ledger.UnknownHold, ledger.UnknownHold)
	b.wantBalance("0:1", ledger.Balance{Available: 600, Held: 300})

	b.now = 20
	b.want(b.other, []ledger.Entry{accept(first + 2), refuse(first + 2)}, ledger.UnknownHold, ledger.UnknownHold)
	b.wantBalance("0:1", ledger.Balance{Available: 900})
	b.wantBalance("1:1", ledger.Balance{Available: 1100})
}

func TestLapsesBeyondABlocksLimitWaitAndCannotBeAccepted(t *testing.T) {
	b := bankOf(t, testnet.Shape{OpeningBalance: 1 << 20})
	for range 3 {
		b.expect("holds", b.w.Bundle(slices.Repeat([]ledger.Entry{hold("0:1", "1:1", 1, 5)}, ledger.MaxEntries)...), ledger.NotSkipped)
	}
	last := b.Sealed.Position
	b.now = 5
	b.endEpoch()
	if open := b.Holds(); len(open) != 3*ledger.MaxEntries-ledger.MaxLapses || open[len(open)-1].Position != last {
		t.Errorf("%d holds are open, and they should be the youngest", len(open))
	}
	b.want(b.other, []ledger.Entry{accept(last)}, ledger.UnknownHold)
	b.wantBalance("0:1", ledger.Balance{Available: 1 << 20})
}

// If a payer could be filled to the brim while its money is held, the hold would have nowhere to go back to.
func TestAnAccountKeepsRoomForItsHoldsToLapse(t *testing.T) {
	b := bankOf(t, testnet.Shape{OpeningBalance: math.MaxInt64 - 5})
	b.want(b.w, []ledger.Entry{
		hold("0:1", "1:1", 100, 5), testnet.Transfer(1, "0:2", "0:1", 6), testnet.Transfer(1, "0:2", "0:1", 5),
	}, ledger.Held, ledger.Overflow, ledger.Posted)
	b.want(b.other, []ledger.Entry{accept(b.Holds()[0].Position)}, ledger.Overflow)
	b.now = 5
	b.endEpoch()
	b.wantBalance("0:1", ledger.Balance{Available: math.MaxInt64})
}

func TestLinkedTransfersPostTogetherOrNotAtAll(t *testing.T) {
	b := newBank(t)
	fund, spend := linked(testnet.Transfer(1, "0:1", "0:2", 500)), testnet.Transfer(1, "0:2", "1:1", 1501)
	credits := b.Sealed.Of(1).Credits
	b.want(b.w, []ledger.Entry{linked(hold("0:3", "1:1", 7, 9)), linked(payment), fund, linked(spend), payment},
		ledger.LinkedFailed, ledger.LinkedFailed, ledger.LinkedFailed, ledger.InsufficientFunds, ledger.LinkedFailed)
	b.want(b.w, []ledger.Entry{fund, fund, {Kind: ledger.Open}, fund}, ledger.LinkedFailed, ledger.Invalid, ledger.Posted, ledger.Invalid)
	if b.Sealed.Of(1).Credits != credits || b.Sealed.Of(0).OpenHolds != 0 {
		t.Error("the payee heard of a chain that failed, or its hold still counts")
	}
	b.wantBalance("0:3", ledger.Balance{Available: 1000})
	spend.Amount--
	b.want(b.w, []ledger.Entry{fund, spend, spend}, ledger.Posted, ledger.Posted, ledger.InsufficientFunds)
	b.wantBalance("1:1", ledger.Balance{Available: 2500})
}

func TestAClaimSharesTheFateOfItsChainAndChangesNothing(t *testing.T) {
	b := newBank(t)
	claim, credits := ledger.Entry{Kind: ledger.Claim}, b.Sealed.Of(0).Credits
	pay := func(amount int64) ledger.Entry { return testnet.Transfer(1, "1:0", "1:1", amount) }
	b.want(b.other, []ledger.Entry{linked(claim), linked(pay(1)), linked(claim), pay(2), claim},
		ledger.Posted, ledger.Posted, ledger.Posted, ledger.Posted, ledger.Posted)
	b.want(b.other, []ledger.Entry{linked(claim), linked(pay(4)), linked(claim), pay(1 << 40)},
		ledger.LinkedFailed, ledger.LinkedFailed, ledger.LinkedFailed, ledger.InsufficientFunds)
	b.want(b.other, []ledger.Entry{linked(pay(8)), claim, linked(claim)}, ledger.Invalid, ledger.Posted, ledger.Invalid)
	b.wantBalance("1:0", ledger.Balance{Available: 997})
	if b.Sealed.Of(0).Credits != credits {
		t.Error("processor 0 was told of another's claim")
	}
}

func TestAFrozenAccountCanBePaidButNotDebited(t *testing.T) {
	b := newBank(t)
	freeze := ledger.Entry{Kind: ledger.Freeze, From: payment.From}
	earlier := b.want(b.w, []ledger.Entry{
		hold("0:1", "1:1", 5, 9), freeze, freeze, payment, hold("0:1", "1:1", 5, 9), testnet.Transfer(1, "0:2", "0:1", 50),
		{Kind: ledger.Freeze, From: testnet.Account("0:100")},
	}, ledger.Held, ledger.Posted, ledger.Posted, ledger.AccountFrozen, ledger.AccountFrozen, ledger.Posted, ledger.UnknownAccount)[0]
	b.want(b.other, []ledger.Entry{accept(earlier.Position)}, ledger.Posted)
	b.wantBalance("0:1", ledger.Balance{Available: 1045, Frozen: true})
	b.want(b.w, []ledger.Entry{{Kind: ledger.Unfreeze, From: payment.From}, payment}, ledger.Posted, ledger.Posted)
}

func TestAReturnNamesAnEarlierPosition(t *testing.T) {
	b := newBank(t)
	early, late := payment, payment
	early.Returns, late.Returns = b.Sealed.Position, b.Sealed.Position+2
	b.want(b.w, []ledger.Entry{early, late}, ledger.Posted, ledger.Invalid)
}

func TestADraftMovesToExactlyTheTimesAtWhichItHolds(t *testing.T) {
	b := newBank(t)
	expired, live := payment, payment
	expired.Deadline, live.Deadline = 10, 30
	b.Begin(20)
	if _, err := b.Apply(b.w.Bundle(payment, expired, live, hold("0:1", "1:1", 1, 40))); err != nil {
		t.Fatal(err)
	}
	for time, want := range map[int64]bool{10: false, 11: true, 30: true, 31: false} {
		if b.Retime(time) != want {
			t.Errorf("moving it to %d gives %t", time, !want)
		}
	}
}
