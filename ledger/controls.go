package ledger

import "github.com/tidewater-ledger/tidewater/canon"

// Controls is what protocol 6 adds to a Book. It takes no byte while it is empty.
type Controls struct {
	// Outflow and Issued are how much of its daily Limits the processor has used on Day, which counts from 1970.
	Day, Outflow, Issued int64
	// Permits are for its frozen accounts.
	Permits []Permission
	Closed  uint32 // how many of its accounts are closed
}

// hasControls is added to an encoded Book's OpenHolds, which never comes near it, if Controls follow.
const hasControls = 1 << 31

func (k *Controls) empty() bool {
	return k.Day|k.Outflow|k.Issued == 0 && len(k.Permits) == 0 && k.Closed == 0
}

// Code implements canon.Value.
func (k *Controls) Code(c *canon.Codec) {
	canon.U64(c, &k.Day)
	canon.U64(c, &k.Outflow)
	canon.U64(c, &k.Issued)
	canon.Values(c, &k.Permits, 2*MaxPermits)
	canon.U32(c, &k.Closed)
}

// codeHoldsAndControls codes OpenHolds, and any Controls.
func (b *Book) codeHoldsAndControls(c *canon.Codec) {
	holds := b.OpenHolds
	if !b.Controls.empty() {
		holds |= hasControls
	}
	if canon.U32(c, &holds); c.Reading() {
		b.OpenHolds, b.Controls = holds&^hasControls, Controls{}
	}
	if holds&hasControls != 0 {
		if b.Controls.Code(c); b.Controls.empty() {
			c.Fail("a book announces controls, and has none")
		}
	}
}

// payUnderControl is pay for a processor that has limits or frozen accounts. Only what succeeds uses up a permit, or any of a limit.
func (s *State) payUnderControl(e *row, from, to *int64, book *Book) Outcome {
	frozen := s.mayHaveFrozen(e.From.Processor, book) && e.Kind != Issue && s.isFrozen(e.From)
	if frozen && !s.permits(book, e) {
		return AccountFrozen
	}
	if e.Kind == Transfer && s.limits.LargestPayment != 0 && e.Amount > s.limits.LargestPayment {
		return OverPaymentLimit
	}
	var day int64
	daily := s.limits.daily(e)
	if daily != 0 {
		if day = s.clock.day(); e.Amount > daily-book.usedOn(day, e.Kind) {
			return OverDailyLimit
		}
	}
	outcome := s.pay(e, from, to, book)
	if daily != 0 && outcome.Succeeded() {
		book.use(day, e.Kind, e.Amount)
	}
	if frozen && outcome.Succeeded() {
		s.withdraw(e.From, e.From.Processor)
		s.withdraw(e.From, Authority)
	}
	return outcome
}

// suspends reports whether a suspension stops money. From protocol 6 on, a suspended processor can still pay the authority.
func (b *Books) suspends(from, to ProcessorID) bool {
	return b.Pending.Suspended(to) || b.Pending.Suspended(from) && (to != Authority || b.Roster.Protocol < Protocol6)
}

// mayAnswer reports whether a processor may end a hold with an entry of a kind. From protocol 6 on, the authority may refuse
// one that would pay out of a suspended processor, or out of an account that it has embargoed.
func (s *State) mayAnswer(p ProcessorID, kind Kind, h *Hold) bool {
	return h.To.Processor == p || p == Authority && kind == Refuse && s.draft.Roster.Protocol >= Protocol6 &&
		(s.draft.Pending.Suspended(h.From.Processor) || s.listed(embargoList, h.From))
}
