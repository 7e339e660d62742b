package messages

import (
	"cmp"
	"context"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/admission"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/tokens"
)

// A refusal of a whole message says that the log has none of it. Only a gateway that has caught up since the message came can know that.

// recallRefused returns the statuses of a refused message if the log has any of its transactions, and submits only the rejections of
// the others. It has an error if it cannot tell. With neither, the refusal stands.
func (s *Service) recallRefused(ctx context.Context, in *messageInput, m *iso20022.Message) ([]iso20022.Status, error) {
	if m == nil || asks(m) && admission.Authorize(in.Request, tokens.Read) != nil {
		return nil, nil
	}
	behind := s.catchUpWhileCurrent(ctx)
	brief, cancel := context.WithTimeout(in.Request.Context(), s.MaxLag()/5) // it waits for no payee
	defer cancel()
	brief = call.Begin(brief) // so it gets no overtime
	x := s.exchangeOf(brief, m, in.OnlyLogged)
	x.refused, x.caughtUp = true, func() error { return behind }
	err := x.take(brief, m.Family)
	switch {
	case err == nil && !x.refused:
		return x.statuses, nil
	case err != nil && brief.Err() == nil:
		return nil, err
	case err == nil && behind == nil && !s.IsLearning() && x.isAllLookedUp():
		return nil, nil
	}
	return nil, cmp.Or(s.CheckCurrent(), api.Problemf(api.Unavailable,
		"this message has a fault, and the gateway cannot tell yet whether the log has any of it; send the same again, here or to another"))
}

func (s *Service) catchUpWhileCurrent(ctx context.Context) error {
	overtime, _, cancel := s.Overtime(ctx)
	defer cancel()
	current, cancel := s.WhileCurrent(overtime)
	defer cancel()
	return s.CatchUp(current)
}

// isAllLookedUp reports whether every search for the message's transactions has come to an end.
func (x *exchange) isAllLookedUp() bool {
	for i, t := range x.open {
		if t.NamedBy != "" && !x.facts[i].lookedUp {
			return false
		}
	}
	return true
}
