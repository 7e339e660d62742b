package reads

import (
	"context"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Anchor answers with the roster that the gateway trusts, for its callers' own verifiers.
func (s *Service) Anchor(context.Context, *struct{}) (*call.Answer[*proof.Anchor], error) {
	return &call.Answer[*proof.Anchor]{Body: s.Client.Trust().Anchor()}, nil
}
