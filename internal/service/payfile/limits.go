package payfile

import (
	"cmp"
	"fmt"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
)

// checkLimits refuses the whole file if the gateway would refuse any row for the token's limits, which may be nil.
func (f *File) checkLimits(limits *api.TokenLimits) error {
	var found faults
	for i := 0; limits != nil && i < len(f.Rows) && !found.full(); i++ {
		row := &f.Rows[i]
		if p := cmp.Or(limits.CheckAccount(row.From), limits.CheckAmount(row.Amount)); p != nil && !row.unroutable {
			found = append(found, fmt.Errorf("line or transaction %d pays %d from %s, but %w", row.Line, row.Amount, row.From, p))
		}
	}
	if len(found) > 0 {
		return fmt.Errorf("this run has submitted nothing:\n%w", found.err())
	}
	return nil
}
