package reads

import (
	"context"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
)

// Participants lists the processors, and gives the caller's limits.
func (s *Service) Participants(ctx context.Context, in *totalsInput) (*call.Answer[api.Participants], error) {
	list, position, err := s.Client.Participants(ctx, s.Least(in.Floor))
	shown := api.Participants{Participants: make([]api.Participant, len(list)), Position: position}
	shown.Limits = api.Limits(s.Client.Roster().Limits(s.Processor))
	for i, p := range list {
		shown.Participants[i] = api.Participant(p)
	}
	return &call.Answer[api.Participants]{Body: shown}, err
}
