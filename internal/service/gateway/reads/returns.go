package reads

import (
	"context"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/view"
)

type returnInput struct {
	Position int64 `path:"position" minimum:"1" doc:"That of one of your events."`
	call.Deadline
}

// CheckedReturn judges one event, whatever its sender has spent. Only this caller waits for that.
func (s *Service) CheckedReturn(ctx context.Context, in *returnInput) (*call.Answer[api.CheckedReturn], error) {
	position := uint64(in.Position)
	if _, err := s.Place(ctx, view.Period{}, call.Floor{MinPosition: in.Position}); err != nil {
		return nil, err
	}
	e, found, err := s.EventAt(ctx, position)
	if err != nil {
		return nil, err
	} else if !found {
		return nil, api.Problemf(api.ForeignEntry, "processor %d has no event at position %d", s.Processor, position).At("position")
	}
	overtime, _, cancel := s.Overtime(ctx)
	defer cancel()
	unchecked, err := s.CheckReturnFully(overtime, &e)
	return &call.Answer[api.CheckedReturn]{Body: api.CheckedReturn{Position: position, Returns: e.Returns, UncheckedReturns: unchecked}}, err
}
