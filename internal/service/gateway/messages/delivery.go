package messages

import (
	"context"
	"errors"
	"net/http"
	"strconv"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/view"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// This file tells a payee of its payments in ISO 20022, and finds the payment that it names in turn. All of it follows
// from the log, so every gateway of a processor delivers the same bytes, and none keeps a queue.

type deliveryInput struct {
	After int64 `query:"after" minimum:"0" doc:"The position of the last message that you have handled."`
	call.Deadline
}

type delivery struct {
	Status      int
	ContentType string `header:"Content-Type" hidden:"true"`
	Position    string `header:"Tidewater-Position" doc:"The message's position, or with 204 one up to which there is none. Give it as after."`
	Body        []byte
}

// Deliver waits for a message only while the gateway is current. A payment's time limit is shorter than a long wait,
// so the payee must hear in time that it should ask its standby.
func (s *Service) Deliver(ctx context.Context, in *deliveryInput) (*delivery, error) {
	brief, cancel := context.WithTimeout(ctx, view.RecheckEvery)
	defer cancel()
	if err := s.awaitISO(brief); err != nil {
		return nil, err
	}
	for after, recheck := uint64(in.After), time.Now().Add(view.RecheckEvery); ; {
		events, through, err := s.History.Events(after, view.EventsAtOnce/16)
		if err != nil {
			return nil, err
		}
		for i := range events {
			if e := &events[i]; e.Kind == ledger.Transfer && e.To.Processor == s.Processor {
				return s.deliveryOf(ctx, e)
			}
		}
		after = through
		wait, cancel := context.WithDeadline(ctx, recheck)
		advanced := s.History.Await(wait, after+1) == nil && wait.Err() == nil
		cancel()
		if advanced {
			continue
		}
		recheck = time.Now().Add(view.RecheckEvery)
		if errors.Is(ctx.Err(), context.Canceled) {
			return nil, ctx.Err()
		}
		if p := s.CheckCurrent(); p != nil { // its silence would not mean that nothing has come
			return nil, p
		}
		if ctx.Err() != nil && s.History.Position() <= after {
			return &delivery{Status: http.StatusNoContent, Position: strconv.FormatUint(after, 10)}, nil
		}
	}
}

func (s *Service) deliveryOf(ctx context.Context, e *history.Event) (*delivery, error) {
	overtime, _, cancel := s.Overtime(ctx)
	defer cancel()
	if err := s.CheckReturn(overtime, e); err != nil {
		return nil, err
	}
	payment, err := s.paymentOf(e)
	if err != nil {
		return nil, err
	}
	original, err := s.returnedBy(e)
	if err != nil {
		return nil, err
	}
	out := &delivery{Status: http.StatusOK, ContentType: MediaType, Position: strconv.FormatUint(e.Position, 10)}
	if original != nil {
		out.Body, err = s.scheme.PaymentReturn(payment, original)
	} else {
		out.Body, err = s.scheme.CreditTransfer(payment)
	}
	if errors.Is(err, iso20022.ErrTooLarge) {
		return nil, api.Problemf(api.Inexpressible, "%v; read position %d among the events, and go on after it", err, e.Position)
	}
	return out, err
}

// returnedBy returns this processor's payment that a transfer gives back, or nil. The transfer has passed CheckReturn.
func (s *Service) returnedBy(e *history.Event) (*iso20022.Payment, error) {
	if e.Returns == 0 {
		return nil, nil
	}
	original, err := s.paymentAt(e.Returns)
	if original != nil {
		original.ShowToPayer()
	}
	return original, err
}

// paymentAt returns the transfer at a position, or the hold that ended there. It is nil if the history has neither.
func (s *Service) paymentAt(position uint64) (*iso20022.Payment, error) {
	e, found, err := s.History.Event(position)
	if found && e.EndsHold() {
		e, found, err = s.History.Event(e.Hold.Position)
	}
	if !found {
		return nil, err
	}
	return s.paymentOf(&e)
}

// paymentOf reads an event's memo, and gives it its UETR.
//
// A payment's UETR is its key, which is unique only for its payer, and which every validator can see. So among the payments
// to this processor it belongs to the first hold that has it, and any other gets a stand-in. A UETR that is delivered thus
// names one payment for ever: a second payer can neither catch the answer to the first, nor keep it from being given.
func (s *Service) paymentOf(e *history.Event) (*iso20022.Payment, error) {
	details, read := s.decrypt(&e.Entry, e.Processor, e.To.Processor)
	p := &iso20022.Payment{Logged: *e, UETR: s.scheme.StandIn(e.Position), Details: details, Unread: e.Memo != "" && !read}
	switch {
	case !s.scheme.IsUETR(e.Key):
	case e.To.Processor != s.Processor:
		p.UETR = e.Key
	case e.HoldUntil != 0:
		first, _, err := s.History.FirstHold(e.Key)
		if err != nil {
			return nil, err
		}
		switch {
		case first.Position != 0 && first.Position < e.Position:
		case s.History.Floor() > 0: // the first may be forgotten, so either UETR could be the wrong one
			p.UETR = ledger.Key{}
		default:
			p.UETR = e.Key
		}
	}
	return p, nil
}

// findOriginal returns the one payment to this processor that fits all that a transaction says of it, or nil. Its
// details are still to be compared.
func (s *Service) findOriginal(o *iso20022.Original) (*iso20022.Payment, error) {
	positions := o.Positions
	if o.UETR != (ledger.Key{}) {
		hold, found, err := s.History.FirstHold(o.UETR)
		if !found {
			return nil, err
		}
		positions = append([]uint64{hold.Position}, positions...)
	}
	var payment *iso20022.Payment
	for _, position := range positions {
		named, err := s.paymentAt(position)
		if named == nil || payment != nil && named.Position != payment.Position {
			return nil, err
		}
		payment = named
	}
	if payment == nil || payment.Kind != ledger.Transfer || payment.To.Processor != s.Processor || !o.FitsLog(payment) {
		return nil, nil
	}
	return payment, nil
}
