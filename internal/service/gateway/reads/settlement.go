package reads

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/audit"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/view"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// rereadEvery is how often a call that waits for the audit looks at its file.
const rereadEvery = 250 * time.Millisecond

var errAnotherLog = errors.New("the flows are of another log than the validators have")

// Settlement answers the clearing authority with everyone's net positions. Validators show others' payments only to an auditor,
// so these come from the flows that an audit writes.
func (s *Service) Settlement(ctx context.Context, in *netPositionsInput) (*call.Answer[api.Settlement], error) {
	if s.Processor != ledger.Authority {
		return nil, api.Problemf(api.NotAuthority, "only the clearing authority's gateway has everyone's net positions; yours are at /v1/net-positions")
	}
	period, p := view.ParsePeriod("from", in.From, "to", in.To)
	if p != nil {
		return nil, p
	}
	for least := uint64(math.MaxUint64); ; { // a period that is final needs no news of the log
		flows, err := s.readFlows(ctx, period, least)
		if err == nil {
			shown := SettlementOf(flows)
			if flows.Closed { // its sums hold at every later position
				shown.Position, err = s.latest(ctx, in.Floor, flows.Position)
			}
			return &call.Answer[api.Settlement]{Body: shown}, err
		} else if errors.Is(err, audit.ErrBeforeFlows) {
			return nil, api.Problemf(api.BeyondHorizon, "%v", err).At("from")
		} else if errors.Is(err, errAnotherLog) {
			return nil, api.Problemf(api.Unavailable, "%v; move %s and its audit's state aside, and start that audit again", err, s.FlowsFile)
		}
		if least == math.MaxUint64 && s.CatchUp(ctx) == nil {
			least = max(s.Client.Progress().Position, s.Least(in.Floor))
		}
		select {
		case <-time.After(rereadEvery):
		case <-ctx.Done():
			return nil, api.Problemf(api.Unavailable, "%v; keep this running: tidewater audit --follow --state FOLDER --flows %s", err, s.FlowsFile)
		}
	}
}

// latest returns a position that the log has reached, and that is before none that this gateway has given, nor before a floor.
func (s *Service) latest(ctx context.Context, floor call.Floor, reached uint64) (uint64, error) {
	if p := s.Client.Progress(); p.State != client.Learning && max(p.Position, reached) >= s.Least(floor) {
		return max(p.Position, reached), nil
	}
	totals, err := s.Client.Totals(ctx, s.Least(floor))
	return max(totals.Position, reached), err
}

// readFlows fails unless the file is of this log, has all of a period that may be over, and is current for any other.
func (s *Service) readFlows(ctx context.Context, period view.Period, least uint64) (*audit.Flows, error) {
	flows, err := audit.ReadFlows(s.FlowsFile, call.TimeOf(period.Since), call.TimeOf(period.Before))
	if err != nil {
		return nil, err
	} else if flows.Network != s.Network {
		return nil, errors.New("the flows are of another network")
	}
	now, known := s.Client.LogTime()
	isOpen := known && (period.Before == 0 || period.Before > now.UnixNano())
	if flows.Closed || isOpen && flows.Position >= least && now.Sub(flows.Time) <= s.MaxLag() {
		return flows, s.checkLogOf(ctx, flows, period)
	}
	return nil, fmt.Errorf("the flows reach only to position %d, at %s", flows.Position, flows.Time.Format(time.RFC3339))
}

// checkLogOf refuses the flows of a log that the scheme has given up. This log must have their last entry at the same time,
// and no further one while they go on.
func (s *Service) checkLogOf(ctx context.Context, flows *audit.Flows, period view.Period) error {
	check := func(position uint64, fits func(time.Time) bool) error {
		switch logged, err := s.Client.TimeOf(ctx, position); {
		case errors.Is(err, client.ErrNotFound) || err == nil && !fits(logged):
			return errAnotherLog
		case err != nil:
			return fmt.Errorf("the flows cannot be compared with the log: %w", err)
		}
		return nil
	}
	roster := s.Client.Roster()
	next := roster.NextPosition(flows.Position)
	if last, skipped := roster.Skips(flows.Position); skipped && last != flows.Position {
		return errAnotherLog
	} else if !skipped && !flows.Logged.IsZero() {
		if err := check(flows.Position, flows.Logged.Equal); err != nil {
			return err
		}
	}
	switch p := s.Client.Progress(); {
	case p.Position >= next:
		return check(next, flows.Time.Before)
	case flows.Closed && p.Time < period.Before:
		return errors.New("this gateway has not followed the log to the period's end")
	}
	return nil
}

// SettlementOf shows an audit's sums.
func SettlementOf(flows *audit.Flows) api.Settlement {
	shown := api.Settlement{Processors: []api.Counterparty{}, Pairs: []api.Pair{}, Position: flows.Position, AsOf: flows.Time}
	for _, p := range flows.Processors {
		shown.Processors = append(shown.Processors, api.Counterparty(p))
	}
	for _, p := range flows.Pairs {
		shown.Pairs = append(shown.Pairs, api.Pair(p))
	}
	return shown
}
