package bench

import (
	"bytes"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/bench/load"
	"github.com/tidewater-ledger/tidewater/internal/lab/bench/result"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestAPayeeNoticesAnyChangeOfAPayment(t *testing.T) {
	p := papers{"EUR:2"}
	row := load.Row{Key: ledger.KeyOf(7), From: ledger.Account{Index: 33}, To: ledger.Account{Processor: 1, Index: 44}, Amount: 5555}
	scheme := iso20022.Scheme{Currency: iso20022.CurrencyOf(p.currency), TimeLimit: time.Minute}
	sent, fault := scheme.Read(p.creditTransfer([]instantPayment{{Entry: load.Terms{Instant: true}.Entry(&row)}}), time.Now())
	if fault != nil || sent.Transactions[0].Fault != nil {
		t.Fatal(fault, sent)
	}
	read := &sent.Transactions[0]
	details, _ := iso20022.DecodeDetails(read.Details.Encode())
	message, err := scheme.CreditTransfer(&iso20022.Payment{Logged: ledger.Logged{Entry: read.Entry, Position: 9}, UETR: read.Entry.Key, Details: details})
	got, wrong := p.checkDelivery(message, 1)
	if err != nil || wrong != nil || got.status != (status{uetr: read.Entry.Key, position: 9}) || !got.hold.Equal(asDelivered(&ledger.Logged{Entry: read.Entry}, false)) {
		t.Fatal(got, err, wrong)
	}
	for _, part := range []string{"0:33<", "1:44<", ">" + p.amount(5555), debtor, creditor, "<RjctTm", "<TxId", ">" + txID(read.Entry.Key), debtorsAgent, creditorsAgent, "<UETR>", "<EndToEndId>", "<Ustrd>"} {
		if _, err := p.checkDelivery(bytes.Replace(message, []byte(part), []byte(part[:1]+"1"+part[1:]), 1), 1); err == nil {
			t.Errorf("a change of %s passes", part)
		}
	}
	if _, err := p.checkDelivery(message, 0); err == nil {
		t.Error("another's payment passes")
	}
	message, _ = scheme.CreditTransfer(&iso20022.Payment{Logged: ledger.Logged{Entry: read.Entry, Position: 9}, UETR: scheme.StandIn(9), Details: details})
	if got, err := p.checkDelivery(message, 1); err != nil || !got.standIn || !got.hold.Equal(asDelivered(&ledger.Logged{Entry: read.Entry}, true)) {
		t.Error("with a stand-in:", got, err)
	}
}

func TestAnAuditFindsASettledPaymentThatWasNotPaid(t *testing.T) {
	sent := ledger.Entry{Key: ledger.KeyOf(7), To: ledger.Account{Processor: 1}, Amount: 5}
	hold := ledger.Logged{Entry: sent, Position: 1, Outcome: ledger.Held, Hold: ledger.Hold{Position: 1, Amount: 5}}
	hold.Memo, hold.HoldUntil = "sealed", 1
	for name, end := range map[string]ledger.Logged{
		"paid":     {Entry: ledger.Entry{Kind: ledger.Accept}, Outcome: ledger.Posted, Hold: hold.Hold},
		"in part":  {Entry: ledger.Entry{Kind: ledger.Accept, Amount: 4}, Outcome: ledger.Posted, Hold: hold.Hold},
		"refused":  {Entry: ledger.Entry{Kind: ledger.Refuse}, Outcome: ledger.Released, Hold: hold.Hold},
		"not over": {},
	} {
		r := &result.Result{Processors: []*result.Processor{{}}}
		r.Processors[0].Digest.Add(&sent, 1, ledger.Held)
		c := newComparison(r, nil)
		c.payees, end.Position = newTestimony(), 2
		c.see(&hold)
		c.see(&end)
		if c.conclude(); (r.Wrong == 0) != (name == "paid") {
			t.Errorf("%s: %d answers are wrong: %q", name, r.Wrong, r.Problems)
		}
	}
}

func TestAnAuditFindsWhatAPayeeWasFalselyTold(t *testing.T) {
	hold := ledger.Logged{Entry: ledger.Entry{Key: ledger.KeyOf(7), To: ledger.Account{Processor: 1}, Amount: 5, HoldUntil: 9}, Position: 1, Outcome: ledger.Held}
	held := ledger.Hold{Position: 1, Amount: 5}
	accepted := ledger.Logged{Entry: ledger.Entry{Kind: ledger.Accept}, Position: 2, Outcome: ledger.Posted, Hold: held}
	lapsed := ledger.Logged{Entry: ledger.Entry{Kind: ledger.Lapse}, Position: 2, Outcome: ledger.Lapsed, Hold: held}
	refused := ledger.Logged{Entry: ledger.Entry{Kind: ledger.Refuse}, Position: 2, Outcome: ledger.Released, Hold: held}
	for name, c := range map[string]struct {
		change      func(*delivery)
		end         ledger.Logged
		paid, sound bool
	}{
		"paid":               {end: accepted, paid: true, sound: true},
		"lapsed":             {end: lapsed, sound: true},
		"lapsed, but paid":   {end: accepted},
		"paid, but lapsed":   {end: lapsed, paid: true},
		"paid, but refused":  {end: refused, paid: true},
		"lapsed, or refused": {end: refused},
		"paid, but open":     {paid: true},
		"amount":             {change: func(d *delivery) { d.hold.Amount++ }, end: accepted, paid: true},
		"UETR":               {change: func(d *delivery) { d.hold.Key[7]++ }, end: accepted, paid: true},
		"time limit":         {change: func(d *delivery) { d.hold.HoldUntil++ }, end: accepted, paid: true},
		"position":           {change: func(d *delivery) { d.position = 3 }, end: accepted, paid: true},
	} {
		told, r := delivery{status: status{position: 1}, hold: *asDelivered(&hold, false)}, new(result.Result)
		if c.change != nil {
			c.change(&told)
		}
		audit := newComparison(r, nil)
		audit.payees = newTestimony()
		audit.payees.noteDelivery(&told)
		audit.payees.noteEnd(1, c.paid)
		audit.see(&hold)
		audit.see(&c.end)
		if audit.conclude(); (r.Wrong == 0) != c.sound {
			t.Errorf("%s: %d answers are wrong: %q", name, r.Wrong, r.Problems)
		}
	}
}
