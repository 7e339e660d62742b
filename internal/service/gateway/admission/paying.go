package admission

import (
	"context"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
)

// Paying admits a message of payments that has not been parsed, until done is called. It waits for other processors' answers, and
// their payments wait for this token's. So payments leave some of a token's connections and bytes free: if they took all at two
// processors, neither could answer, and every payment would lapse. See journal/payments-that-shut-out-their-answers.md.
func Paying(ctx context.Context, size int64) (done func(), p *api.Problem) {
	s := stayOf(ctx)
	if size > smallBody {
		size += size / 2 // so that they fill no more than 43 of the 48 MiB of BodyBytes, for which others would wait in line
	}
	size = s.of.Weigh(size)
	if p = s.of.Take(Payments, 1); p == nil {
		if p = s.of.Take(PaymentBytes, size); p == nil {
			return func() { s.of.GiveBack(PaymentBytes, size); s.of.GiveBack(Payments, 1) }, nil
		}
		s.of.GiveBack(Payments, 1)
	}
	return nil, RefusePayments(ctx, p)
}

// RefusePayments readies the refusal of such a message.
func RefusePayments(ctx context.Context, p *api.Problem) *api.Problem {
	stayOf(ctx).body = 0 // it has cost little, and the brake would hold up the answers
	p.Close = true
	return p
}
