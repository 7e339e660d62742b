package revocation

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// This file keeps the list's last room, which is all that a replaced key gets, for tokens that a file names. Counting strangers does
// not, since a thief with the key can fill the list with repeats of one. So none is sent once the list is half full. A gateway sees
// that only as blocks come, and so sends few at a time: the last room outlasts 448 gateways in one stall.
const (
	keptRoom   = ledger.FirstRevocations / 2
	mostUnseen = 16
	pollEvery  = 20 * time.Millisecond
)

var (
	errHalfFull = errors.New("the log's list is half full, and keeps the rest for tokens that a gateway's file has")
	errLearning = errors.New("this gateway has yet to learn how much room the log's list has")
	errNoTurn   = errors.New("other tokens that this gateway does not know are being revoked")
)

// strangers are those that have been sent, and are not in the log yet.
type strangers struct {
	mu     sync.Mutex
	unseen []ledger.User
}

func (s *Service) checkRoomForStranger(ctx context.Context) error {
	if s.IsLearning() { // it cannot count those that the log has
		return call.Learning()
	}
	room, err := s.Client.RoomToRevoke(ctx)
	if err == nil && room <= keptRoom {
		return api.Problemf(api.InvalidParameter, "this gateway does not know the token, and the log's list has room for only %d more; "+
			"ask a gateway whose token file has it", room).At("token_id")
	}
	return err
}

// takeTurn returns an error unless a revocation that a caller has asked for may be sent now.
func (s *Service) takeTurn(ctx context.Context, id ledger.User) error {
	all := &s.strangers
	all.mu.Lock()
	defer all.mu.Unlock()
	all.unseen = slices.DeleteFunc(all.unseen, func(id ledger.User) bool { return !s.Tokens.IsStranger(id) || !s.Tokens.Revoked.Has(id) })
	if !s.Tokens.IsStranger(id) {
		return nil
	}
	switch room, err := s.Client.RoomToRevoke(ctx); {
	case err != nil:
		return err
	case s.IsLearning():
		return errLearning
	case room <= keptRoom:
		return errHalfFull
	case slices.Contains(all.unseen, id) || s.Client.Roster().Protocol < ledger.Protocol6: // which logs none
		return nil
	case len(all.unseen) == mostUnseen:
		return errNoTurn
	}
	all.unseen = append(all.unseen, id)
	return nil
}

func (s *Service) awaitTurn(ctx context.Context, id ledger.User) error {
	for {
		if err := s.takeTurn(ctx, id); !errors.Is(err, errNoTurn) || ctx.Err() != nil {
			return err
		}
		api.Pause(ctx, nil, pollEvery)
	}
}
