package audit

import (
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Range selects entries by position, by time, or by both. A zero field sets no limit. An entry's time
// is that of its header, which always grows, so ranges that meet at a time share no entry and miss none.
type Range struct {
	From   uint64    `json:"from,omitzero"`   // the first position
	To     uint64    `json:"to,omitzero"`     // the last position
	Since  time.Time `json:"since,omitzero"`  // the first time
	Before time.Time `json:"before,omitzero"` // the first time that is left out
}

// Settlement is what processors owe one another for the posted transfers and accepted holds in a range.
type Settlement struct {
	Range Range  `json:"range"`
	First uint64 `json:"first"` // the first and last positions in the range; 0 if it has none
	Last  uint64 `json:"last"`
	// Closed means that the audit passed the end of the range, so the figures are final.
	Closed     bool          `json:"closed"`
	Pairs      []Pair        `json:"pairs"`
	Processors []NetPosition `json:"processors"`
}

// Pair is the traffic between two processors. Payer is the one whose accounts sent at least as much.
type Pair struct {
	Payer    ledger.ProcessorID `json:"payer"`
	Payee    ledger.ProcessorID `json:"payee"`
	Sent     ledger.Money       `json:"sent"`
	Returned ledger.Money       `json:"returned"`
	Net      ledger.Money       `json:"net"` // Sent minus Returned
}

// NetPosition is one processor's traffic with all others. The Net of all processors adds up to zero.
type NetPosition struct {
	Processor ledger.ProcessorID `json:"processor"`
	Sent      ledger.Money       `json:"sent"`
	Received  ledger.Money       `json:"received"`
	Net       ledger.Money       `json:"net"` // Received minus Sent
}

// netting sums up a range as it passes. A nil one does nothing.
type netting struct {
	Settlement
	Sent paid
}

// paid is by the payer's book, then the payee's. It is as long as needed so far.
type paid [][]ledger.Money

// of returns the sum that one processor has paid another.
func (p *paid) of(from, to ledger.ProcessorID) *ledger.Money {
	payer, payee := from.Book(), to.Book()
	for len(*p) <= max(payer, payee) {
		*p = append(*p, nil)
	}
	row := &(*p)[payer]
	for len(*row) <= payee {
		*row = append(*row, ledger.Money{})
	}
	return &(*row)[payee]
}

// each visits the sums that are not zero.
func (p *paid) each(visit func(from, to ledger.ProcessorID, sum ledger.Money)) {
	for payer, row := range *p {
		for payee, sum := range row {
			if sum != (ledger.Money{}) {
				visit(ledger.BookOwner(payer), ledger.BookOwner(payee), sum)
			}
		}
	}
}

// observe notes a block that holds the positions after previous up to last, and reports whether any of
// them are in the range.
func (n *netting) observe(h *proof.Header, previous, last uint64) bool {
	if n == nil {
		return false
	}
	r, at := n.Range, time.Unix(0, h.Time)
	late := !r.Before.IsZero() && !at.Before(r.Before)
	if r.To > 0 && last >= r.To {
		last, n.Closed = r.To, true
	}
	first := max(previous+1, r.From)
	if n.Closed = n.Closed || late; late || at.Before(r.Since) || first > last {
		return false
	}
	if n.Last = last; n.First == 0 {
		n.First = first
	}
	return true
}

// add takes a payment at a position of the block last observed. A hold is one where it is accepted.
func (n *netting) add(position uint64, from, to ledger.ProcessorID, amount int64) {
	if from != to && n.First <= position && position <= n.Last {
		n.Sent.of(from, to).Add(amount)
	}
}

func (n *netting) sent(payer, payee int) ledger.Money {
	if payee >= len(n.Sent[payer]) {
		return ledger.Money{}
	}
	return n.Sent[payer][payee]
}

func (n *netting) settlement() *Settlement {
	if n == nil {
		return nil
	}
	s := n.Settlement
	s.Pairs, s.Processors = []Pair{}, []NetPosition{}
	for one := range n.Sent {
		total := NetPosition{Processor: ledger.BookOwner(one)}
		for other := range n.Sent {
			sent, returned := n.sent(one, other), n.sent(other, one)
			total.Sent, total.Received = total.Sent.Plus(sent), total.Received.Plus(returned)
			if net := sent.Minus(returned); sent != (ledger.Money{}) && !net.Negative() && (sent != returned || one < other) {
				s.Pairs = append(s.Pairs, Pair{total.Processor, ledger.BookOwner(other), sent, returned, net})
			}
		}
		if total.Net = total.Received.Minus(total.Sent); total.Sent != (ledger.Money{}) || total.Received != (ledger.Money{}) {
			s.Processors = append(s.Processors, total)
		}
	}
	return &s
}
