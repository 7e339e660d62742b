package ledger_test

import (
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func pay(from, to string, amount int64) ledger.Entry { return testnet.Transfer(1, from, to, amount) }

func about(kind ledger.Kind, account string) ledger.Entry {
	if kind.Embargoes() {
		return ledger.Entry{Kind: kind, To: testnet.Account(account)}
	}
	return ledger.Entry{Kind: kind, From: testnet.Account(account)}
}

func permit(from, to string, amount int64) ledger.Entry {
	e := pay(from, to, amount)
	e.Kind = ledger.Permit
	return e
}

func (b *bank) amend(a ledger.Amendment, want ledger.Outcome) {
	b.t.Helper()
	b.log("the amendment", b.amendment(a), want)
}

func limiting(p ledger.ProcessorID, limits ledger.Limits) ledger.Amendment {
	return ledger.Amendment{Limits: []ledger.LimitChange{{Processor: p, Limits: limits}}}
}

func TestAHoldCountsAgainstALimitWhenItIsPlaced(t *testing.T) {
	b := newBank(t)
	b.now = day - 1
	b.amend(limiting(0, ledger.Limits{LargestPayment: 60, DailyOutflow: 100}), ledger.Posted)
	logged := b.want(b.w, []ledger.Entry{
		pay("0:1", "1:1", 61), pay("0:1", "0:2", 61), pay("0:1", "0:2", 60), hold("0:1", "1:1", 60, 2*day), hold("0:1", "1:1", 40, 2*day), payment,
	}, ledger.OverPaymentLimit, ledger.OverPaymentLimit, ledger.Posted, ledger.Held, ledger.Held, ledger.OverDailyLimit)
	b.amend(limiting(0, ledger.Limits{LargestPayment: 1, DailyOutflow: 100}), ledger.Posted)
	b.want(b.other, []ledger.Entry{accept(logged[3].Position), refuse(logged[4].Position)}, ledger.Posted, ledger.Released)
	b.log("a payment after the refusal", payment, ledger.OverDailyLimit)

	b.Begin(b.now)
	if _, err := b.Apply(b.w.Bundle(payment)); err != nil || b.Retime(day) || !b.Retime(1) {
		t.Errorf("a draft that has met a daily limit must move within its day, and not beyond: %v", err)
	}
	b.now = day
	b.log("a payment at midnight", payment, ledger.Posted)
}

func TestLimitsThatNoAmendmentMaySet(t *testing.T) {
	b := newBank(t)
	b.amend(limiting(2, ledger.Limits{LargestPayment: 1}), ledger.Invalid)
	b.amend(limiting(0, ledger.Limits{DailyOutflow: -1}), ledger.Invalid)
	b.amend(limiting(0, ledger.Limits{DailyIssue: 1}), ledger.Invalid)

	b = bankOf(t, testnet.Shape{Protocol: ledger.Protocol5})
	both := limiting(0, ledger.Limits{LargestPayment: 1})
	both.Protocol = ledger.Protocol6
	b.amend(both, ledger.Invalid)
	b.amend(ledger.Amendment{Protocol: ledger.Protocol6}, ledger.Posted)
	b.amend(limiting(0, ledger.Limits{LargestPayment: 1}), ledger.Invalid) // old programs still vote
	b.endEpoch()
	b.amend(limiting(0, ledger.Limits{LargestPayment: 1}), ledger.Posted)
}

func TestTheAuthoritysRefusalTellsBothParties(t *testing.T) {
	b := newBank(t)
	authority := b.authority()
	held := b.want(b.w, []ledger.Entry{hold("0:1", "1:1", 5, 9)}, ledger.Held)[0].Position
	before := b.Sealed.Tips()
	b.want(authority, []ledger.Entry{refuse(held), about(ledger.Embargo, "0:1"), accept(held)}, ledger.UnknownHold, ledger.Posted, ledger.UnknownHold)
	if b.Sealed.Of(1).Credits != before[2].Credits {
		t.Error("the payee is told of what failed")
	}
	b.want(authority, []ledger.Entry{refuse(held)}, ledger.Released)
	if payer, payee := b.Sealed.Of(0).Credited, b.Sealed.Of(1).Credited; payer.IsZero() || payer != payee {
		t.Errorf("the payer is told %v, and the payee %v", payer, payee)
	}
	b.want(b.other, []ledger.Entry{accept(held)}, ledger.UnknownHold)
	b.wantBalance("0:1", ledger.Balance{Available: 1000, Frozen: true})
}

func TestAnAccountThatBothHaveFrozenNeedsBothPermits(t *testing.T) {
	b := newBank(t)
	authority, back := b.authority(), pay("0:1", "1:1", 7)
	b.want(authority, []ledger.Entry{about(ledger.Embargo, "0:1")}, ledger.Posted)
	b.want(b.w, []ledger.Entry{permit("0:1", "1:1", 7), about(ledger.Freeze, "0:1"), permit("0:1", "1:1", 7), back},
		ledger.Unauthorized, ledger.Posted, ledger.Posted, ledger.AccountFrozen)
	b.want(b.other, []ledger.Entry{permit("0:1", "1:1", 7)}, ledger.Unauthorized)
	b.want(authority, []ledger.Entry{permit("0:1", "1:1", 7)}, ledger.Posted)
	b.want(b.w, []ledger.Entry{pay("0:1", "1:1", 6), pay("0:1", "1:2", 7), linked(back), back, back, back},
		ledger.AccountFrozen, ledger.AccountFrozen, ledger.LinkedFailed, ledger.AccountFrozen, ledger.Posted, ledger.AccountFrozen)
}

func TestAProcessorsPermitsLeaveRoomForTheAuthoritys(t *testing.T) {
	b := newBank(t)
	for i := range uint32(ledger.MaxPermits + 1) {
		freeze, want := ledger.Entry{Kind: ledger.Freeze, From: ledger.Account{Index: i}}, ledger.Posted
		if i == ledger.MaxPermits {
			want = ledger.OverQuota
		}
		b.want(b.w, []ledger.Entry{freeze, permit(freeze.From.String(), "1:1", 1)}, ledger.Posted, want)
	}
	b.want(b.authority(), []ledger.Entry{about(ledger.Embargo, "0:99"), permit("0:99", "1:1", 1)}, ledger.Posted, ledger.Posted)
}

func TestAClosedAccountTakesNoticesAndNoMoney(t *testing.T) {
	b := newBank(t)
	closure, notice := about(ledger.Close, "0:1"), pay("1:1", "0:1", 0)
	notice.Memo = "a recall"
	b.want(b.w, []ledger.Entry{closure, pay("0:1", "0:2", 1000)}, ledger.NotEmpty, ledger.Posted)
	held := b.want(b.other, []ledger.Entry{hold("1:1", "0:1", 5, 9)}, ledger.Held)[0].Position
	b.want(b.w, []ledger.Entry{closure, refuse(held), about(ledger.Freeze, "0:1"), closure, closure, payment},
		ledger.NotEmpty, ledger.Released, ledger.Posted, ledger.Closed, ledger.AccountClosed, ledger.AccountClosed)
	b.want(b.other, []ledger.Entry{pay("1:1", "0:1", 1), hold("1:1", "0:1", 1, 9), notice}, ledger.AccountClosed, ledger.AccountClosed, ledger.Posted)
	b.wantBalance("0:1", ledger.Balance{})
}

func TestAllThatAThiefDoesInsideAProcessorCanBeUndone(t *testing.T) {
	b := newBank(t)
	b.amend(limiting(0, ledger.Limits{DailyOutflow: 1}), ledger.Posted)
	before, reopening := slices.Clone(b.Balances[1]), about(ledger.Reopen, "0:1")
	b.want(b.w, []ledger.Entry{reopening, pay("0:1", "0:2", 1000), about(ledger.Close, "0:1"), pay("0:2", "1:1", 2000)},
		ledger.Invalid, ledger.Posted, ledger.Closed, ledger.OverDailyLimit)
	b.amend(ledger.Amendment{Suspensions: []ledger.Suspension{{Suspended: true}}}, ledger.Posted)
	b.want(b.w, []ledger.Entry{reopening, reopening, about(ledger.Reopen, "0:4000000")}, ledger.Posted, ledger.Invalid, ledger.UnknownAccount)
	b.amend(ledger.Amendment{Suspensions: []ledger.Suspension{{}}}, ledger.Posted)
	b.log("paying back", pay("0:2", "0:1", 1000), ledger.Posted)
	if err := b.CheckAll(); err != nil || !slices.Equal(b.Balances[1], before) || b.Sealed.Of(0).Closed != 0 {
		t.Errorf("the accounts are not as they were: %v", err)
	}
}

func TestABundleWithANewKindIsNoiseUnderAnOldProtocol(t *testing.T) {
	testnet.UnderEachProtocol(t, func(t *testing.T, protocol ledger.Protocol) {
		b := bankOf(t, testnet.Shape{Protocol: protocol})
		for _, e := range []ledger.Entry{about(ledger.Close, "0:1"), about(ledger.Reopen, "0:1"), permit("0:1", "1:1", 1)} {
			signed, decoded := b.w.Bundle(payment, e, payment), new(ledger.Bundle)
			if err := canon.Decode(canon.Encode(signed), decoded); err != nil {
				t.Fatal(err)
			}
			for _, bundle := range []*ledger.Bundle{signed, decoded, {Label: signed.Label, Payload: signed.Payload}} {
				batch := ledger.Batch{Bundles: []*ledger.Bundle{b.w.Swap, bundle}}
				if want := protocol >= ledger.Protocol6; b.Sealed.Genuine(bundle) != want || batch.AllowedUnder(protocol) != want {
					t.Errorf("a bundle with a %v is taken: %t", e.Kind, !want)
				}
			}
		}
	})
}

// Each processor in turn places holds until it may place no more. They go to all payees, so that no payee's own bound stops them.
func TestOpenHoldsAreBoundedAcrossTheNetworkWithAShareForEach(t *testing.T) {
	const processors = 60
	b := bankOf(t, testnet.Shape{Processors: processors, Accounts: 2, OpeningBalance: 1 << 20})
	writers := []*testnet.Writer{b.w, b.other}
	for p := ledger.ProcessorID(2); p < processors; p++ {
		writers = append(writers, b.Writer(p, 1))
		b.expect("a swap", writers[p].Swap, ledger.NotSkipped)
	}
	var open []int
	var inAll int
	for p, w := range writers {
		holds := make([]ledger.Entry, 34*processors)
		for i := range holds {
			holds[i] = hold("0:0", "0:1", 1, 9)
			holds[i].From.Processor, holds[i].To.Processor = ledger.ProcessorID(p), ledger.ProcessorID(i%processors)
		}
		for len(b.expect("the holds", w.Bundle(holds...), ledger.NotSkipped).Rejections) == 0 {
			continue
		}
		open = append(open, int(b.Sealed.Of(ledger.ProcessorID(p)).OpenHolds))
		inAll += open[p]
	}
	if inAll > ledger.MaxHoldsInAll || open[0] < 250_000 || open[1] < 250_000 || slices.Min(open) < 8400 {
		t.Errorf("%d holds are open: %v", inAll, open)
	}
}
