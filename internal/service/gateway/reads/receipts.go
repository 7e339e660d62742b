package reads

import (
	"context"
	"errors"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
)

type positionsInput struct {
	Positions []uint64        `query:"positions" required:"true" minItems:"1" maxItems:"1024" doc:"With commas between them. The parameter may also be repeated."`
	Receipts  api.ReceiptForm `query:"receipts" enum:"each,shared" default:"each" doc:"As for a submission."`
	call.Deadline
}

// ReceiptsAt answers with a result for each position, and with their receipts.
func (s *Service) ReceiptsAt(ctx context.Context, in *positionsInput) (*call.Answer[*call.Results], error) {
	foreign := api.Problemf(api.ForeignEntry, "processor %d is no party to one of the positions", s.Processor).At("positions")
	receipts, err := s.Client.ReceiptsAt(ctx, in.Positions...)
	switch {
	case errors.Is(err, client.ErrNotFound):
		return nil, s.unknownPosition("one of the positions is 0, or the log has not reached it", in.Positions...).At("positions")
	case errors.Is(err, client.ErrForeignEntry):
		return nil, foreign
	case err != nil:
		return nil, err
	}
	results := make([]api.Result, len(receipts))
	for i, proved := range receipts {
		r, err := proved.Receipt()
		if err != nil {
			return nil, err
		}
		if !r.Concerns(s.Processor) {
			return nil, foreign
		}
		results[i] = api.ResultOf(r)
	}
	answer := &call.Results{Count: len(results), At: func(i int) api.Result { return results[i] }, Form: in.Receipts, Receipts: receipts}
	return &call.Answer[*call.Results]{Body: answer}, nil
}

// unknownPosition names a position that a restart order has left out, since nobody should wait for that. Otherwise it gives the usual reason.
func (s *Service) unknownPosition(usual string, positions ...uint64) *api.Problem {
	for _, position := range positions {
		if last, skipped := s.Client.Roster().Skips(position); skipped {
			return api.Problemf(api.UnknownPosition, "a restart order has left out position %d, and all from there to %d", position, last)
		}
	}
	return api.Problemf(api.UnknownPosition, "%s", usual)
}
