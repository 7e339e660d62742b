package messages

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// This file takes a payee's pacs.002.

// answer accepts or refuses each hold that is still open. The status that it gives is the payment's, however that came
// about, so a payee that is too late, or contradicts itself, learns the truth.
func (x *exchange) answer(ctx context.Context) error {
	var answering, undecided []int
	payers := map[int]ledger.ProcessorID{}
	overtime, deadline, cancel := x.Overtime(ctx)
	defer cancel()
	for i, t := range x.open {
		if err := call.SearchEnded(overtime); err != nil {
			return err
		}
		payment := x.original(ctx, i, x.findOriginal)
		if payment == nil {
			continue
		}
		if t.Misfit || !t.Original.Agrees(payment) {
			if old, err := x.mayRepeatOldAnswer(ctx, payment); err != nil {
				x.statuses[i] = undecidedBy(err)
				continue
			} else if !old || t.Entry.Kind == 0 {
				x.statuses[i] = iso20022.Rejection(t.Fault)
				continue
			}
		}
		x.statuses[i], payers[i] = iso20022.StatusOf(payment.Position, payment.Outcome, payment.Time, iso20022.Details{}), payment.Processor
		_, _ = x.lookForEnd(ctx, i, 0) // if that fails, the log itself tells that the hold has ended
		if t.Fault == nil {
			t.Fault = t.Answering(&x.scheme, payment)
		}
		if t.Fault != nil && !x.statuses[i].Final() { // another gateway may have taken this very answer
			if err := x.caughtUp(); err != nil {
				continue
			}
			if _, err := x.lookForEnd(ctx, i, 0); err != nil {
				continue
			}
		}
		switch {
		case t.Fault != nil && !x.statuses[i].Final():
			x.statuses[i] = iso20022.Rejection(t.Fault)
		case x.statuses[i].Final() || t.Entry.Kind == 0:
			undecided = append(undecided, i)
		default:
			if t.Entry.Kind == ledger.Accept && x.misdirected(payment) {
				t.Entry.Kind, t.Details = ledger.Refuse, iso20022.Undeclared()
			}
			answering = append(answering, i)
			x.due.Store(min(x.due.Load(), payment.HoldUntil))
		}
	}
	answering = x.withoutContradictions(answering)
	if len(answering) > 0 && !x.mayEncrypt(ctx, answering) {
		return nil
	}
	// An answer can fail and leave its hold open, as it does while a party is suspended. Its key is then spent, so an answer
	// that comes after that takes the next.
	began := x.Client.Progress().Position
	for attempt := uint64(0); len(answering) > 0; attempt++ {
		entries := make([]ledger.Entry, len(answering))
		for n, i := range answering {
			t := &x.transactions[i]
			entries[n] = x.answerEntry(t.Entry.Kind, x.statuses[i].Position, payers[i], &t.Details, attempt)
		}
		results, err := x.payments.CommitBy(overtime, deadline, entries)
		if err != nil && attempt == 0 {
			return err
		}
		var again []int
		for n, r := range results {
			switch {
			case r.Position == 0 || r.Outcome.Succeeded() || r.Outcome == ledger.UnknownHold:
			case r.Position <= began:
				again = append(again, answering[n])
			default:
				undecided = append(undecided, answering[n])
			}
		}
		answering = again
	}
	x.awaitEnds(ctx, undecided...)
	return nil
}

// hasOldAnswers reports whether the log may have answers from c7b185c, which took those that misfit. It had only protocol 3.
func (s *Service) hasOldAnswers() bool { return s.Genesis.Protocol < ledger.Protocol4 }

// mayRepeatOldAnswer reports whether a hold may have been ended by such an answer.
func (x *exchange) mayRepeatOldAnswer(ctx context.Context, payment *iso20022.Payment) (bool, error) {
	if !x.hasOldAnswers() {
		return false, nil
	}
	const mostAttempts = 256
	end, err := x.paidAt(ctx, payment)
	for attempt := range uint64(mostAttempts) {
		if end.Kind.Resolves() && end.Key == answerKey(end.Kind, payment.Position, attempt) {
			return true, nil
		}
	}
	return false, err
}

// withoutContradictions rejects the answers to any hold that is both accepted and refused, and returns the others.
func (x *exchange) withoutContradictions(answering []int) []int {
	kinds, contradicted := map[uint64]ledger.Kind{}, map[uint64]bool{}
	for _, i := range answering {
		hold, kind := x.statuses[i].Position, x.transactions[i].Entry.Kind
		if earlier, again := kinds[hold]; again && earlier != kind {
			contradicted[hold] = true
		}
		kinds[hold] = kind
	}
	return slices.DeleteFunc(answering, func(i int) bool {
		if !contradicted[x.statuses[i].Position] {
			return false
		}
		x.statuses[i] = iso20022.Contradiction()
		return true
	})
}

// answerEntry has the same key for every copy of an answer, so that repeating one adds nothing to the log.
func (s *Service) answerEntry(kind ledger.Kind, hold uint64, payer ledger.ProcessorID, details *iso20022.Details, attempt uint64) ledger.Entry {
	if s.hasOldAnswers() {
		attempt += 1 << 32 // which tells it from those
	}
	e := ledger.Entry{Kind: kind, Key: answerKey(kind, hold, attempt), Resolves: hold}
	if kind == ledger.Refuse || !details.Empty() {
		s.encrypt(&e, payer, details)
	}
	return e
}

func answerKey(kind ledger.Kind, hold, attempt uint64) ledger.Key {
	sum := canon.Sum("answer", (&ledger.Entry{Kind: kind, Resolves: hold}).Append(nil), binary.BigEndian.AppendUint64(nil, attempt))
	sum[6] &= 0x0f // so that it is never taken for a key with a date
	return ledger.Key(sum[:])
}
