package bench

import (
	"context"
	"fmt"

	"github.com/tidewater-ledger/tidewater/internal/lab/bench/load"
	"github.com/tidewater-ledger/tidewater/internal/lab/bench/result"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/service/audit"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Audit replays the log from genesis, and counts as wrong each processor whose answers it does not give.
//
// With the positions that the run was given, the comparison is of exactly those. Without, it is of all
// the processor's transfers from its first answer to its last, so nobody else may have sent any, and a
// transfer that was logged but not answered is a difference too.
func (t *Target) Audit(ctx context.Context, r *result.Result, given *Positions) error {
	if r.Network != t.Genesis.Hash() {
		return fmt.Errorf("the results are not of the network in %s", t.Dir)
	}
	key, err := config.LoadKey(t.Dir.AuditorKey(), config.Auditor)
	if err != nil {
		return err
	}
	c := newComparison(r, given)
	until := &c.last
	if c.payees = t.testimony; c.payees != nil { // acceptances come after the last position that was given
		until = nil
	} else if c.last == 0 {
		return nil
	}
	network := audit.Dial(t.Genesis, key.Private(), nil)
	defer network.Close()
	if _, err := audit.Run(ctx, audit.Options{
		Genesis: t.Genesis, Trust: t.Dir.Trust(t.Genesis), Sources: network.Sources(), Until: until, Entry: c.see,
	}); err != nil {
		return fmt.Errorf("audit: %w", err)
	}
	c.conclude()
	return nil
}

// comparison makes from the log the digests that a result should have.
type comparison struct {
	result  *result.Result
	given   *Positions
	digests map[ledger.ProcessorID]*digests
	last    uint64

	// The instant payments that were said to be settled, and how many of them the log has left open, or ended in another way.
	settled      Positions
	open, unpaid int

	// With payees, the log is read so far that no such payment may be open, and what they were told is compared too.
	payees       *testimony
	deliveries   result.Digest
	paid, lapsed int // of those that the payees were told so
}

type digests struct{ answered, logged result.Digest }

func newComparison(r *result.Result, given *Positions) *comparison {
	c := &comparison{result: r, given: given, digests: map[ledger.ProcessorID]*digests{}, settled: newPositions()}
	for _, p := range r.Processors {
		c.digests[p.ID], c.last = &digests{answered: p.Digest}, max(c.last, p.Digest.Last)
	}
	return c
}

func (c *comparison) see(l *ledger.Logged) {
	if l.EndsHold() && c.settled.Has(l.Hold.Position) {
		if c.open--; !paysInFull(l) {
			c.unpaid++
		}
	}
	if c.payees != nil {
		c.seeAsPayee(l)
	}
	d := c.digests[l.From.Processor]
	if d != nil && l.Kind == ledger.Transfer && l.Position >= d.answered.First && l.Position <= d.answered.Last &&
		(c.given == nil || c.given.Has(l.Position)) {
		e := l.Entry
		if !load.IsPadding(e.Memo) { // an instant payment, to which its gateway has added these
			e.Memo, e.RawMemo, e.HoldUntil = "", false, 0
			if l.Outcome == ledger.Held {
				c.settled.add(l.Position)
				c.open++
			}
		}
		d.logged.Add(&e, l.Position, l.Outcome)
	}
}

func paysInFull(end *ledger.Logged) bool {
	return end.Kind == ledger.Accept && end.Hold.Settled(&end.Entry) == end.Hold.Amount
}

func (c *comparison) seeAsPayee(l *ledger.Logged) {
	switch {
	case c.payees.delivered.Has(l.Position):
		c.deliveries.Add(asDelivered(l, c.payees.standIns.Has(l.Position)), l.Position, l.Outcome)
	case !l.EndsHold():
	case paysInFull(l) && c.payees.paid.Has(l.Hold.Position):
		c.paid++
	case l.Outcome == ledger.Lapsed && c.payees.lapsed.Has(l.Hold.Position):
		c.lapsed++
	}
}

func (c *comparison) concludeAsPayee() {
	if told := c.payees.deliveries; told != c.deliveries {
		c.result.Wrong++
		c.result.Complain("the %d payments that were delivered differ from the log's, at positions %d to %d", told.Count, told.First, told.Last)
	}
	if paid, lapsed := c.payees.paid.count()-c.paid, c.payees.lapsed.count()-c.lapsed; paid+lapsed > 0 {
		c.result.Wrong++
		c.result.Complain("payees were told of %d settled and %d lapsed payments that the log has not ended so", paid, lapsed)
	}
}

func (c *comparison) conclude() {
	c.result.Audited = true
	if c.payees != nil {
		c.unpaid += c.open
		c.concludeAsPayee()
	}
	if c.unpaid > 0 {
		c.result.Wrong++
		c.result.Complain("the log has not paid %d instant payments in full", c.unpaid)
	}
	for _, p := range c.result.Processors {
		if d := c.digests[p.ID]; d.logged != d.answered {
			c.result.Wrong++
			c.result.Complain("the %d answers of processor %d differ from its %d transfers in the log, at positions %d to %d",
				d.answered.Count, p.ID, d.logged.Count, d.answered.First, d.answered.Last)
		}
	}
}
