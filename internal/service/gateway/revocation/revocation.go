// Package revocation gives a token's revocation its position in the log, from which all of the processor's gateways obey it.
package revocation

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/go-json-experiment/json"
	"golang.org/x/time/rate"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/admission"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/tokens"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/view"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	checkEvery  = 500 * time.Millisecond
	remindEvery = 30 * time.Second
	// attemptFor keeps one that cannot end, as while an HSM is down, from holding up later revocations.
	attemptFor = 30 * time.Second
)

// Service logs revocations.
type Service struct {
	*view.View
	Tokens *tokens.Set

	strangers strangers
}

// Revoke refuses a token at once, and answers when that is in force in the log. Otherwise Run goes on with it.
func (s *Service) Revoke(ctx context.Context, in *call.Upload) (*call.Answer[api.Revoked], error) {
	id, p := admission.Receive(ctx, in, s.readID)
	if p != nil {
		return nil, p
	}
	if err := admission.Submitting(ctx); err != nil {
		return nil, err
	}
	if !s.Tokens.Knows(id) {
		if err := s.checkRoomForStranger(ctx); err != nil {
			return nil, err
		}
	}
	if !s.Tokens.Want(id, admission.TokenOf(in.Request)) {
		return nil, api.Problemf(api.InvalidParameter, "this gateway does not know the token, and %d such tokens are revoked already; "+
			"ask a gateway whose token file has it", tokens.MaxStrangers).At("token_id")
	}
	if p := s.RefusesWork(view.NeedsLog); p != nil {
		p.Detail = "this gateway refuses the token, but cannot log that now: " + p.Detail
		return nil, p
	}
	var position uint64
	err := s.awaitTurn(ctx, id)
	if err == nil {
		position, err = s.log(ctx, id)
	}
	const onlyHere = "this gateway refuses the token, but %v; revoke it in the token file of every gateway"
	switch {
	case errors.Is(err, client.ErrNoRevocations):
		return nil, api.Problemf(api.SwitchNeeded, onlyHere, err)
	case errors.Is(err, client.ErrTooManyRevocations), errors.Is(err, errHalfFull):
		return nil, api.Problemf(api.Inexpressible, onlyHere, err)
	case err != nil:
		return nil, api.Problemf(api.NotCommitted, "this gateway refuses the token, but that is not yet in force in the log (%v); ask again", err)
	}
	return &call.Answer[api.Revoked]{Body: api.Revoked{Position: position}}, nil
}

// readID takes only a token of this processor's, since a position would say nothing of any other.
func (s *Service) readID(body io.Reader) (ledger.User, *api.Problem) {
	const maxBody = 1 << 10
	var request api.Revocation
	err := json.UnmarshalRead(io.LimitReader(body, maxBody), &request, json.RejectUnknownMembers(true))
	id, malformed := ledger.ParseUser(request.TokenID)
	if err != nil || malformed != nil {
		return id, api.Problemf(api.InvalidParameter, `send {"token_id": "…"}, with the first 12 hexadecimal digits of the token's hash`).At("token_id")
	}
	switch {
	case request.Processor == nil && !s.Tokens.Knows(id):
		return id, api.Problemf(api.InvalidParameter, "this gateway is processor %d's, and does not know the token; "+
			"ask a gateway that does, or name the token's processor (--processor)", s.Processor).At("token_id")
	case request.Processor != nil && *request.Processor != s.Processor:
		return id, api.Problemf(api.InvalidParameter, "this gateway is processor %d's; ask one of processor %d", s.Processor, *request.Processor).At("processor")
	case s.Tokens.Resembles(id):
		return id, api.Problemf(api.InvalidParameter, "this gateway does not know that ID, but has a token whose ID is nearly the same; "+
			"check it for a slip, or revoke the token by its name").At("token_id")
	}
	return id, nil
}

func (s *Service) log(ctx context.Context, ids ...ledger.User) (position uint64, err error) {
	if position, err = s.Client.Revoke(ctx, ids...); err == nil {
		s.Logger.Info("a revocation is in force in the log", "token_ids", ids, "position", position)
	}
	return position, err
}

// Run logs each revocation that the log lacks, and keeps those that it has on disk, until ctx ends.
func (s *Service) Run(ctx context.Context) {
	unsaved, unlogged := rate.Sometimes{Interval: remindEvery}, rate.Sometimes{Interval: remindEvery}
	for tick := time.Tick(checkEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-tick:
		}
		if err := s.Tokens.Revoked.Save(); err != nil {
			unsaved.Do(func() {
				s.Logger.Error("a revocation cannot be saved, so after a restart that token could read stored events while the gateway learns", "error", err)
			})
		}
		if s.CheckCurrent() != nil || s.Client.Roster().Protocol < ledger.Protocol6 { // the log may have them all, or lists none yet
			continue
		}
		for by, ids := range s.Tokens.Revoked.Unlogged() {
			if by != tokens.Owner {
				ids = slices.DeleteFunc(ids, func(id ledger.User) bool { return s.takeTurn(ctx, id) != nil })
			}
			if len(ids) == 0 {
				continue
			}
			attempt, cancel := context.WithTimeout(client.WithBacklog(ctx, &client.Backlog{User: by}), attemptFor)
			if _, err := s.log(attempt, ids...); err != nil && ctx.Err() == nil {
				unlogged.Do(func() { s.Logger.Warn("a revocation is not yet in force in the log", "token_ids", ids, "error", err) })
			}
			cancel()
		}
	}
}
