package messages

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/admission"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// withinLimits refuses the whole message unless the token may submit each of some transactions. Returns are submitted one by one, and
// a queued message later, so that is asked before any. A rejection spends its transaction's identifiers, so a faulty one counts
// too, as far as its account and its amount can be told.
func (x *exchange) withinLimits(ctx context.Context, indexes []int) error {
	limits := admission.LimitsOf(ctx)
	if limits == nil {
		return nil
	}
	for _, i := range slices.Sorted(slices.Values(indexes)) {
		t, place := &x.transactions[i], fmt.Sprintf("transaction %d", i+1)
		e := t.Entry
		if t.Fault != nil && (t.LacksPayer || e.From == e.To && e.From == ledger.Account{}) { // the latter names no payment
			if p := limits.CheckAmount(e.Amount); p != nil {
				return p.At(place)
			}
			continue
		}
		if e.Kind.Resolves() {
			e.Resolves, e.Amount = x.statuses[i].Position, 0
		}
		err := admission.WithinLimits(ctx, e)
		if over, found := errors.AsType[*admission.OverLimit](err); found {
			return over.At(place)
		} else if err != nil {
			return err
		}
	}
	return nil
}
