package audit

import (
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// tally is what a block says up to a position. It needs no state, and counts only once execution has confirmed the block.
type tally struct {
	header proof.Header
	// sums has that position, and what the block adds to the other totals. The money that is held is summed from the log,
	// and not taken from the state, so that checkSum sets the one against the other.
	sums           Totals
	authorityNamed bool
	uses           []use
	completes      proof.Checkpoint // the checkpoint that execution completes after the block, if any

	dealt  *dealt // the uses
	debits []debit
	rows   rows
	paid   paid // only for Files.Flows
}

// debit is a position at which an account paid.
type debit struct {
	ledger.Account
	position uint64
}

// tallyOf reads only what stays the same throughout an audit.
func (a *auditor) tallyOf(b *proof.Block) *tally {
	t := &tally{header: b.Header, sums: Totals{Position: b.Header.Position}}
	if a.Until != nil {
		t.sums.Position = min(t.sums.Position, *a.Until)
	}
	entries := b.Header.Position - b.Before()
	t.uses, t.debits = make([]use, 0, entries), make([]debit, 0, entries)
	b.Each(func(_ *ledger.Bundle, l *ledger.Logged) {
		if l.Position <= t.sums.Position {
			t.count(l)
			a.exports.format(&t.rows, l)
			if from, to, amount, pays := payment(l); a.Files.Flows != "" && pays && from != to {
				t.paid.of(from, to).Add(amount)
			}
		}
	})
	t.dealt = a.keys.salt.deal(t.uses)
	return t
}

func (t *tally) count(l *ledger.Logged) {
	if l.Kind != ledger.Generation && l.Kind != ledger.Lapse {
		t.uses = append(t.uses, useOf(l.Processor, l.Key, l.Position))
	}
	if l.From.Processor == ledger.Authority || l.To.Processor == ledger.Authority {
		t.authorityNamed = true
	}
	if l.Kind == ledger.Transfer {
		t.sums.Transfers++
	}
	if !l.Outcome.Succeeded() {
		return
	}
	if l.Kind.Moves() {
		t.debits = append(t.debits, debit{l.From, l.Position})
	}
	if l.EndsHold() {
		t.sums.Held.Add(-l.Hold.Amount)
	}
	switch _, _, _, pays := payment(l); {
	case pays:
		t.sums.Posted++
	case l.Outcome == ledger.Held:
		t.sums.Held.Add(l.Amount)
	case l.Kind == ledger.Issue:
		t.sums.Issued.Add(l.Amount)
	case l.Kind == ledger.Redeem:
		t.sums.Redeemed.Add(l.Amount)
	}
}

// payment returns what an entry paid, if it is a posted transfer or has accepted a hold.
func payment(l *ledger.Logged) (from, to ledger.ProcessorID, amount int64, pays bool) {
	if l.Kind == ledger.Accept {
		return l.Hold.From.Processor, l.Hold.To.Processor, l.Hold.Settled(&l.Entry), l.Outcome.Succeeded()
	}
	return l.From.Processor, l.To.Processor, l.Amount, l.Kind == ledger.Transfer && l.Outcome == ledger.Posted
}

// add takes the next block.
func (sum *Totals) add(t *tally) {
	if t.sums.Position > sum.Position {
		sum.Position, sum.LogHash = t.sums.Position, LogHash(t.header.Hash(), t.sums.Position)
	}
	sum.Transfers, sum.Posted = sum.Transfers+t.sums.Transfers, sum.Posted+t.sums.Posted
	sum.Issued, sum.Redeemed, sum.Held = sum.Issued.Plus(t.sums.Issued), sum.Redeemed.Plus(t.sums.Redeemed), sum.Held.Plus(t.sums.Held)
}
