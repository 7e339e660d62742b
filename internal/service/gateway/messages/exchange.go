package messages

import (
	"cmp"
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// exchange is one message on its way. Its methods return an error only if nothing has been submitted. After that, whatever
// goes wrong leaves a status pending, and the sender asks again.
type exchange struct {
	*Service
	postponed  []int        // see mayEncrypt
	queued     bool         // so nobody waits for the statuses
	refused    bool         // see recallRefused
	onlyLogged bool         // so no payment is submitted
	arrived    uint64       // how far the gateway had seen the log when the message came
	due        atomic.Int64 // when the first of the open holds that it answers lapses

	transactions []iso20022.Transaction
	statuses     []iso20022.Status
	outcomes     []outcome // of payments and returns
	fenceNames   []canon.Hash
	caughtUp     func() error
	placed       []bool // its entry has its accounts, so it can be compared with one that is logged
	disputable   []bool // a copy may have been found sound, at another gateway or time: see rejections.go
}

func (s *Service) exchangeOf(ctx context.Context, m *iso20022.Message, arrived uint64) *exchange {
	x := &exchange{
		Service: s, arrived: arrived, transactions: m.Transactions, statuses: make([]iso20022.Status, len(m.Transactions)),
		outcomes: make([]outcome, len(m.Transactions)), caughtUp: sync.OnceValue(func() error { return s.CatchUp(ctx) }),
		placed: make([]bool, len(m.Transactions)), disputable: make([]bool, len(m.Transactions)),
		fenceNames: make([]canon.Hash, len(m.Transactions)),
	}
	x.due.Store(math.MaxInt64)
	for i, t := range x.transactions {
		if x.fenceNames[i] = fenceName(&t); !t.Identified {
			x.statuses[i] = iso20022.Rejection(t.Fault)
		}
	}
	return x
}

func (x *exchange) take(ctx context.Context, family iso20022.Family) error {
	return map[iso20022.Family]func(context.Context) error{
		iso20022.CreditTransfer: x.pay, iso20022.StatusReport: x.answer, iso20022.PaymentReturn: x.giveBack,
		iso20022.Initiation: x.pay, iso20022.Inquiry: x.inquire, iso20022.Recall: x.notify, iso20022.Resolution: x.notify,
	}[family](ctx)
}

// blame gives a transaction a fault, unless it has its own.
func (x *exchange) blame(i int, code, reason string) {
	x.transactions[i].Fault = cmp.Or(x.transactions[i].Fault, &iso20022.Fault{Code: code, Reason: reason})
}

// reject is blame that also gives the status. That an identifier is taken matters more than a later day, or than what is wrong with
// the payment that is named.
func (x *exchange) reject(i int, code, reason string) {
	own := x.transactions[i].Fault
	if code == iso20022.Duplicate && own != nil && (own.IsEarly() || own.Code == iso20022.NotReturnable || own.Code == iso20022.NoOriginal) {
		x.transactions[i].Fault = nil
	}
	x.blame(i, code, reason)
	x.statuses[i] = iso20022.Rejection(x.transactions[i].Fault)
}

// open yields the transactions that have no final status yet.
func (x *exchange) open(yield func(int, *iso20022.Transaction) bool) {
	for i := range x.transactions {
		if !x.statuses[i].Final() && !yield(i, &x.transactions[i]) {
			return
		}
	}
}

// pay logs each payment's hold, and waits for its end. A payment with both a UETR and a TxId takes the keys of both or
// neither, in one chain, so that a second payment can reuse neither.
func (x *exchange) pay(ctx context.Context) error {
	var sound []int
	for i, t := range x.open {
		x.placed[i] = true
		x.disputable[i] = t.Unlisted || t.Fault == nil && isRouted(t)
		switch e := &t.Entry; {
		case e.From.Processor != x.Processor:
			x.disputable[i] = t.Unlisted || t.Fault == nil && t.FromRouted
			x.blame(i, iso20022.Forbidden, x.Foreign(e.From).Detail)
		case e.From == e.To:
			x.blame(i, iso20022.WrongAccount, "the debtor's and the creditor's account are the same")
		case t.Fault == nil && !t.Imminent && !x.onlyLogged:
			sound = append(sound, i)
		}
	}
	overtime, deadline, cancel := x.Overtime(ctx)
	defer cancel()
	if err := x.submit(ctx, overtime, deadline, sound); err != nil {
		return err
	}
	x.awaitEnds(ctx)
	return nil
}

func isRouted(t *iso20022.Transaction) bool { return t.FromRouted || t.ToRouted }

// submit logs the sound transactions, and gives all their statuses.
func (x *exchange) submit(ctx, overtime context.Context, deadline time.Time, sound []int) error {
	err := x.log(overtime, append(x.submittable(ctx, overtime, sound), x.disputed()...), func(entries []ledger.Entry) ([]client.Result, error) {
		return x.payments.CommitBy(overtime, deadline, entries)
	})
	if err == nil {
		x.noteAll(ctx)
	}
	return err
}
