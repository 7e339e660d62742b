package reads

import (
	"context"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/admission"
)

// awaitPage is admission.AwaitPage, with overtime, so that a call without a wait gets its turn too.
func (s *Service) awaitPage(ctx context.Context, lines int) error {
	overtime, _, cancel := s.Overtime(ctx)
	defer cancel()
	return admission.AwaitPage(overtime, lines)
}
