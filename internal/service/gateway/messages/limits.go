package messages

import (
	"context"
	"errors"
	"fmt"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/admission"
)

// withinLimits refuses the whole message unless the token may submit each of some transactions. Returns are submitted one by one, and
// a queued message later, so that is asked before any.
func (x *exchange) withinLimits(ctx context.Context, indexes []int) error {
	if admission.LimitsOf(ctx) == nil {
		return nil
	}
	for _, i := range indexes {
		e := x.transactions[i].Entry
		if e.Kind.Resolves() {
			e.Resolves, e.Amount = x.statuses[i].Position, 0
		}
		err := admission.WithinLimits(ctx, e)
		if over, found := errors.AsType[*admission.OverLimit](err); found {
			return over.At(fmt.Sprintf("transaction %d", i+1))
		} else if err != nil {
			return err
		}
	}
	return nil
}
