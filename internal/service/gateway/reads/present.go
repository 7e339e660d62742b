package reads

import (
	"context"
	"errors"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/admission"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
)

// Present answers with the log's position, once it has seen a seal that is younger than the call. Any result tells a payer as much.
func (s *Service) Present(ctx context.Context, _ *call.Deadline) (*call.Answer[api.Present], error) {
	position, err := s.Writers.Present(ctx)
	if errors.Is(err, client.ErrForgotten) { // the log stalled for longer than the horizon
		return nil, call.Learning()
	}
	return &call.Answer[api.Present]{Body: api.Present{Processor: s.Processor, Position: position, Limits: admission.LimitsOf(ctx)}}, err
}
