package messages

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// inquire gives the status that each payment has now. It submits nothing, and does not wait for a hold to end.
func (x *exchange) inquire(ctx context.Context) error {
	overtime, _ := x.overtime(ctx)
	// The history trails what this gateway has told its callers, and a payment that it lacks for that reason is not missing.
	given := max(x.Client.Progress().Position, x.Writers.Answered())
	level := sync.OnceValue(func() error { return x.History.Await(overtime, given) })
	look := func(i int) {
		o := &x.transactions[i].Original
		payment, err := x.findEither(overtime, o)
		fits := payment != nil && (isRejected(o, payment) || o.FitsLog(payment) && o.FitsDetails(payment)) && o.Agrees(payment)
		mayFit := x.hasLostDetails(payment) && !hasFailed(o, payment) // and its TxId may have been used again since
		if err == nil && (fits && isRejected(o, payment) || !fits && !mayFit) {
			if x.statuses[i], err = x.rejectionOfEither(overtime, o); x.statuses[i].Final() {
				return
			}
		}
		switch {
		case err != nil:
			x.statuses[i] = undecidedBy(err)
		case x.hasLostDetails(payment) && !o.FitsDetails(payment):
			x.statuses[i] = incomparable(payment)
		case !fits:
			x.statuses[i] = iso20022.NotLogged()
		case payment.Deadline == iso20022.Void:
			x.statuses[i] = iso20022.Rejection(rejectionIn(&payment.Entry))
		default:
			x.statuses[i] = iso20022.StatusOf(payment.Position, payment.Outcome, payment.Time, iso20022.Details{})
			_ = x.lookForEnd(ctx, i) // or it stays pending
		}
	}
	for i := range x.open {
		if overtime.Err() != nil {
			break
		}
		if look(i); !x.statuses[i].Final() {
			if x.caughtUp() == nil || level() == nil { // another gateway may know more
				look(i)
			} else if x.statuses[i].Position == 0 {
				x.statuses[i] = undecidedBy(level())
			}
		}
		if !x.statuses[i].IsRejection() {
			continue
		}
		if err := x.checkOnlyUse(&x.transactions[i].Original); err != nil {
			x.statuses[i] = undecidedBy(err)
		}
	}
	return nil
}

// checkOnlyUse fails if a payment is named by only its TxId, and one that is paid may have that too, under a lost tagger.
func (s *Service) checkOnlyUse(o *iso20022.Original) error {
	if o.Key != (ledger.Key{}) || len(o.Positions) > 0 {
		return nil
	}
	_, lost, err := s.escrow.Taggers()
	if err == nil && len(lost) > 0 {
		return errLostName
	}
	return err
}

// rejectionOfEither returns a final status if an inquiry's UETR or its TxId is rejected. It is the one that a payment with both would get.
func (s *Service) rejectionOfEither(ctx context.Context, o *iso20022.Original) (none iso20022.Status, _ error) {
	if len(o.Positions) > 0 || o.IsOfReturn() {
		return none, nil
	}
	first, err := s.sentUnder(ctx, o)
	if err != nil {
		return none, err
	}
	byTxID := *o
	byTxID.Key = ledger.Key{}
	second, err := s.sentUnder(ctx, &byTxID)
	inDoubt := errors.Is(err, errLostName)
	if err != nil && !inDoubt {
		return none, err
	}
	var fault *iso20022.Fault
	tookEffect := false
	for _, p := range []*iso20022.Payment{second, first} {
		if hasFailed(o, p) {
			fault = rejectionOrFailure(&p.Logged)
		}
		tookEffect = tookEffect || p != nil && p.Outcome.Succeeded()
	}
	if fault == nil {
		return none, nil
	} else if tookEffect {
		fault = &iso20022.Fault{Code: iso20022.Duplicate, Reason: anotherTransaction}
	} else if inDoubt && s.escrow.Recover(ctx) != nil { // the tagger may yet come, and show that the TxId is paid
		return none, errLostName
	}
	return iso20022.Rejection(fault), nil
}

// isRejected reports whether a payment is named by an identifier that is logged with a rejection. That has no details to compare, and holds for any.
func isRejected(o *iso20022.Original, p *iso20022.Payment) bool {
	return len(o.Positions) == 0 && isRejection(p)
}

// hasFailed is isRejected for an identifier that the gateway or the ledger has rejected.
func hasFailed(o *iso20022.Original, p *iso20022.Payment) bool {
	return p != nil && len(o.Positions) == 0 && p.Kind == ledger.Transfer && !p.Outcome.Succeeded()
}

func isRejection(p *iso20022.Payment) bool {
	return p.Deadline == iso20022.Void && p.Amount == 0 && p.Memo == ""
}

// findEither is findOriginal for a payment that this processor has sent, even a rejected one. It finds one to this processor only by
// position: a bank that passes a payment on keeps its UETR, and must not take the status of the first for that of the second.
func (s *Service) findEither(ctx context.Context, o *iso20022.Original) (payment *iso20022.Payment, err error) {
	own, err := s.sentUnder(ctx, o)
	if err != nil || hasFailed(o, own) {
		return own, err
	}
	positions, standIn := o.Positions, o.Key != o.UETR
	if payment = own; own != nil && standIn { // it was sent under the stand-in of another, whose position that is
		positions = positions[1:]
	}
	for i, position := range positions {
		named, err := s.paymentAt(ctx, position)
		if named == nil && err == nil {
			named, err = s.sentAt(ctx, position)
		}
		if named == nil || i > 0 && named.Position != payment.Position {
			return nil, err
		}
		payment = named
	}
	if payment != nil && payment.Processor != s.Processor {
		if payment = receivedOrPassedOn(o, payment, own); payment != nil && isRejected(o, payment) {
			return payment, nil
		}
	}
	if payment == nil || payment.Kind != ledger.Transfer || payment.IsNotice() || !o.FitsLog(payment) ||
		standIn && len(o.Positions) == 1 && payment.Processor != s.Processor ||
		!slices.Contains([]ledger.Key{{}, payment.Key, s.scheme.StandIn(payment.Position)}, o.Key) {
		return nil, nil
	}
	if payment.Unread && payment.Processor == s.Processor { // its keys may still show its TxId
		byTxID := *o
		byTxID.Key = ledger.Key{}
		if named, _ := s.sentUnder(ctx, &byTxID); named != nil && named.Position == payment.Position {
			payment.RestoreTxID(o)
		}
	}
	return payment, nil
}

// receivedOrPassedOn chooses between the payment to this processor that a position names, and any of its own that the identifiers do.
// A bank may pass a payment on with its position too, and then quote that. It returns nil if either may be meant.
func receivedOrPassedOn(o *iso20022.Original, received, own *iso20022.Payment) *iso20022.Payment {
	fits := func(p *iso20022.Payment) bool { return o.FitsLog(p) && (p.Unread || o.FitsDetails(p)) }
	mayBeReceived := !o.IsOwn && fits(received)
	mayBeOwn := own != nil && own.MayPassOn(received.Position) && (isRejection(own) || fits(own))
	switch {
	case mayBeOwn == mayBeReceived:
		return nil
	case mayBeReceived:
		return received
	}
	o.Positions = nil // they were only quoted
	return own
}

var errLostName = errors.New("a payment with this TxId may be logged under a memo key that this gateway lacks; name it by only its UETR or its position")

// sentUnder returns this processor's entry with a transaction's UETR or, if it gives none, its TxId.
func (s *Service) sentUnder(ctx context.Context, o *iso20022.Original) (*iso20022.Payment, error) {
	wanted := []ledger.Key{o.Key}
	var doubt error
	if o.Key == (ledger.Key{}) {
		if len(o.Claims()) == 0 {
			return nil, nil
		}
		n, err := s.naming(ctx)
		if err != nil {
			return nil, err
		}
		wanted = nil
		for _, plain := range o.Claims() {
			wanted = append(wanted, n.spellings(plain)...)
		}
		if len(n.lost) > 0 && len(o.Positions) == 0 {
			doubt = errLostName
		}
	}
	known, err := s.Client.Known(ctx, wanted...)
	for _, key := range wanted {
		result, found := known[key]
		if !found {
			continue
		} else if result.Status != client.Committed {
			return nil, client.ErrPending
		}
		entry, err := s.sentAt(ctx, result.Position)
		for entry != nil && entry.Kind == ledger.Claim && entry.Linked && key != o.Key { // its payment ends the chain
			entry, err = s.sentAt(ctx, entry.Position+1)
		}
		return entry, err
	}
	return nil, cmp.Or(err, doubt)
}

// sentAt returns the entry at a position, if this processor has sent it. Only validators have one that was rejected.
func (s *Service) sentAt(ctx context.Context, position uint64) (*iso20022.Payment, error) {
	if at := s.Client.Progress(); position > at.Position && at.State == client.Learning {
		return nil, client.ErrPending
	} else if position == 0 || position > at.Position {
		return nil, nil
	}
	e, found, _ := s.History.Event(position)
	if !found {
		var err error
		if e, err = s.Client.EntryAt(ctx, position); errors.Is(err, client.ErrForeignEntry) || errors.Is(err, client.ErrNotFound) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
	}
	if e.Processor != s.Processor {
		return nil, nil
	}
	return s.paymentOf(&e)
}
