package reads

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/iso20022"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/view"
	"github.com/tidewater-ledger/tidewater/ledger"
)

type searchInput struct {
	Reference string `query:"reference" doc:"The whole reference, exactly as events show it. Give either this or uetr."`
	UETR      string `query:"uetr" doc:"The UETR that a payment was sent with, or delivered to you with."`
	After     int64  `query:"after" minimum:"0" doc:"Start after this position."`
	Limit     int    `query:"limit" default:"100" minimum:"1" maximum:"1000"`
	call.Floor
	call.Deadline
}

// FindPayments answers with a page of the payments that have a reference, or a UETR.
func (s *Service) FindPayments(ctx context.Context, in *searchInput) (*call.Answer[api.Payments], error) {
	search := s.byReference
	if (in.Reference == "") == (in.UETR == "") {
		return nil, api.Problemf(api.InvalidParameter, "give either reference or uetr").At("reference")
	} else if in.UETR != "" {
		search = s.byUETR
	}
	page, err := search(ctx, in)
	if err != nil {
		return nil, err
	}
	overtime, _, cancel := s.Overtime(ctx)
	defer cancel()
	found := api.Payments{NextAfter: page.Through, More: page.More}
	for i := range page.Lines {
		payments, err := s.paymentsOf(overtime, &page.Lines[i].Event)
		if err != nil && i == 0 {
			return nil, err
		} else if err != nil {
			found.NextAfter, found.More = page.Lines[i-1].Position, true
			break
		}
		found.Results = append(found.Results, payments...)
	}
	return &call.Answer[api.Payments]{Body: found}, nil
}

func (s *Service) byReference(ctx context.Context, in *searchInput) (history.Statement, error) {
	if len(in.Reference) > ledger.MaxReference {
		return history.Statement{}, api.Problemf(api.InvalidReference, "a reference has at most %d bytes", ledger.MaxReference).At("reference")
	}
	if _, err := s.Place(ctx, view.Period{}, in.Floor); err != nil {
		return history.Statement{}, err
	}
	if err := s.awaitPage(ctx, in.Limit); err != nil {
		return history.Statement{}, err
	}
	return s.History.WithReference(in.Reference, uint64(in.After), in.Limit)
}

// byUETR needs no index of its own. A UETR is the key of a payment that was sent or of a hold that was received, or else it
// stands in for a position.
func (s *Service) byUETR(ctx context.Context, in *searchInput) (page history.Statement, err error) {
	scheme := iso20022.Scheme{Network: s.Network}
	key, err := ledger.ParseKey(in.UETR)
	position, isStandIn := scheme.PositionOf(key)
	if err != nil || !isStandIn && !scheme.IsUETR(key) {
		return page, api.Problemf(api.InvalidKey, "a UETR is a UUID of version 4; look other keys up at /v1/transfers/{key}").At("uetr")
	} else if !isStandIn && s.Horizon != 0 && !s.KeepUndated {
		return page, api.Problemf(api.BeyondHorizon, "a gateway with a horizon knows UETRs only with --keep-undated").At("uetr")
	}
	if _, err := s.Place(ctx, view.Period{}, in.Floor); err != nil {
		return page, err
	}
	if err := s.awaitPage(ctx, in.Limit); err != nil {
		return page, err
	}
	if page, err = s.History.HoldsWithKey(key, uint64(in.After), in.Limit); err != nil {
		return page, err
	}
	known, err := s.Client.Known(ctx, key) // the keys are never behind the history
	if errors.Is(err, client.ErrPending) {
		return page, call.Learning()
	} else if err != nil {
		return page, err
	}
	if isStandIn { // a bank that passes that payment on may have used it as a key too
		if err := s.addToPage(ctx, &page, in, position); err != nil {
			return page, err
		}
	}
	err = s.addToPage(ctx, &page, in, known[key].Position)
	return page, err
}

// addToPage adds the transfer at a position, if the processor has one there, and it belongs on the page.
func (s *Service) addToPage(ctx context.Context, page *history.Statement, in *searchInput, position uint64) error {
	i, listed := slices.BinarySearchFunc(page.Lines, position, func(l history.Line, p uint64) int { return cmp.Compare(l.Position, p) })
	if listed || position <= uint64(in.After) || position > page.Through {
		return nil
	}
	e, found, err := s.EventAt(ctx, position)
	if found && e.Kind == ledger.Transfer {
		page.Lines = slices.Insert(page.Lines, i, history.Line{Event: e})
	}
	if len(page.Lines) > in.Limit {
		*page = history.Statement{Lines: page.Lines[:in.Limit], Through: page.Lines[in.Limit-1].Position, More: true}
	}
	return err
}

// paymentsOf returns the payment of an event that a search has found. That of the end of a hold is the hold, unless that is found by itself.
func (s *Service) paymentsOf(ctx context.Context, e *history.Event) ([]api.Payment, error) {
	if !e.EndsHold() {
		payment, err := s.showPayment(ctx, e)
		return []api.Payment{payment}, err
	}
	hold, found, err := s.HoldAtHand(e.Hold.Position)
	if !found && e.Hold.Position <= s.History.Floor() {
		hold, err = s.FetchHold(ctx, []uint64{e.Hold.Position})
	}
	if err != nil || hold.Reference == e.Reference && hold.Position > s.History.Floor() {
		return nil, err
	}
	end, err := s.show(ctx, e, &hold)
	if err != nil || hold.Position == 0 { // the hold is lost, so its end stands for it
		return []api.Payment{{Status: api.Committed, Event: end}}, err
	}
	start, err := s.show(ctx, &hold, &hold)
	return []api.Payment{{Status: api.Committed, Event: start, End: &end}}, err
}

func (s *Service) show(ctx context.Context, e, hold *history.Event) (api.Event, error) {
	unchecked, err := s.CheckReturn(ctx, e, nil)
	return s.EventOf(e, &view.Earlier{Hold: *hold, Unchecked: unchecked}), err
}

func (s *Service) showPayment(ctx context.Context, e *history.Event) (api.Payment, error) {
	event, err := s.show(ctx, e, e)
	payment := api.Payment{Status: api.Committed, Event: event}
	if err != nil || e.Outcome != ledger.Held {
		return payment, err
	}
	end, _, err := s.End(ctx, e.Position, 0)
	if end.Position != 0 {
		event, err = s.show(ctx, &end, e)
		payment.End = &event
	}
	return payment, err
}

type netPositionsInput struct {
	From string `query:"from" doc:"The first time to count, by the log's clock: RFC 3339, or a date for its start in UTC."`
	To   string `query:"to" doc:"The first time to leave out, in the same form."`
	call.Floor
	call.Deadline
}

// NetPositions answers with what the processor has sent to each other one in a period, and received from it.
func (s *Service) NetPositions(ctx context.Context, in *netPositionsInput) (*call.Answer[api.NetPositions], error) {
	period, p := view.ParsePeriod("from", in.From, "to", in.To)
	if p != nil {
		return nil, p
	}
	period, err := s.Place(ctx, period, in.Floor)
	if err != nil {
		return nil, err
	}
	if period.After < s.History.Floor() {
		return nil, api.Problemf(api.BeyondHorizon, "this gateway keeps only the events of the last %v; start within that, "+
			"or ask a gateway that has no horizon", s.Horizon).At("from")
	}
	var counterparties []ledger.ProcessorID
	for p := range period.Processors {
		counterparties = append(counterparties, ledger.ProcessorID(p))
	}
	counterparties = append(counterparties, ledger.Authority)
	if err := s.awaitPage(ctx, linesAtOnce); err != nil {
		return nil, err
	}
	totals, err := s.History.Totals(ctx, period.After, min(period.Last, period.LogPosition), counterparties)
	if err != nil {
		return nil, err
	}
	positions := api.NetPositions{Position: period.LogPosition, AsOf: call.TimeOf(period.LogTime)}
	for _, p := range counterparties {
		sent, received := totals[history.Flow{Counterparty: p}], totals[history.Flow{Counterparty: p, Received: true}]
		if sent.Plus(received) != (ledger.Money{}) {
			positions.Counterparties = append(positions.Counterparties, api.Counterparty{Processor: p, Sent: sent, Received: received, Net: received.Minus(sent)})
		}
	}
	return &call.Answer[api.NetPositions]{Body: positions}, nil
}
