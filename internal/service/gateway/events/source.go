package events

import (
	"context"
	"fmt"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/view"
)

// Read implements webhooks.Source. Unlike a stream, it has nowhere else to send its reader, so it waits for old holds.
func (s *Service) Read(ctx context.Context, after uint64, limit int) ([]api.Event, uint64, error) {
	for ctx.Err() == nil {
		events, through, err := s.History.Events(after, min(limit, view.EventsAtOnce))
		if err != nil {
			return nil, after, err
		}
		shown := make([]api.Event, 0, len(events))
		unsent, err := s.show(ctx, events, func(e *api.Event) error { shown = append(shown, *e); return nil })
		switch {
		case err != nil:
			return nil, after, err
		case len(unsent) == 0:
			return shown, through, nil
		case len(shown) > 0:
			return shown, unsent[0].Position - 1, nil
		}
		if err := s.awaitHold(ctx, unsent); err != nil {
			return nil, after, fmt.Errorf("reading what the event at position %d refers to: %w", unsent[0].Position, err)
		}
	}
	return nil, after, ctx.Err()
}

// Await implements webhooks.Source.
func (s *Service) Await(ctx context.Context, position uint64) error {
	return s.History.Await(ctx, position)
}
