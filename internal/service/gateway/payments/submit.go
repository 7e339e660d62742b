package payments

import (
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/admission"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/forms"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/tokens"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/view"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Submitter returns the handler that takes a form.
func (s *Service) Submitter(f *forms.Form) func(context.Context, *call.Upload) (*call.Answer[api.Results], error) {
	return func(ctx context.Context, in *call.Upload) (*call.Answer[api.Results], error) {
		drafts, p := admission.Receive(ctx, in, func(body io.Reader) ([]forms.Draft, *api.Problem) {
			return f.Read(body, in.Request.ContentLength)
		})
		if p != nil {
			return nil, p
		}
		entries := make([]ledger.Entry, len(drafts))
		for i := range drafts {
			entries[i] = drafts[i].Entry
			// The gateway cannot judge a roll call, since it knows nothing of the pending amendments that this one may follow.
			if client.ChangesValidators(&entries[i]) && !drafts[i].AcceptRisks {
				return nil, api.Problemf(api.MissingField, "a change of validators or of protocol could stop the log or lose old blocks; "+
					"use tidewater amend submit, which asks the fleet first, or set this to true").At(f.At(i, "accept_risks"))
			}
		}
		// Anyone can guess a position, and whether a return is taken tells if its accounts and amount fit that payment.
		if slices.ContainsFunc(entries, isReturn) {
			if p := admission.Authorize(in.Request, tokens.Read); p != nil {
				p.Detail = "a return names its payment by position, so pay alone is not enough: " + p.Detail
				return nil, p
			}
		}
		if p := s.complete(f, entries); p != nil {
			return nil, p
		}
		results, err := s.Commit(ctx, entries)
		if err != nil {
			return nil, err
		}
		out := make([]api.Result, len(results))
		for i, result := range results {
			out[i] = s.ResultOf(f.Kind, result)
			out[i].KeyAsGiven = drafts[i].KeyAsGiven
		}
		behind := slices.ContainsFunc(results, view.IsPending) && s.CheckCurrent() != nil
		return &call.Answer[api.Results]{Body: api.Results{Results: out, Behind: behind}}, nil
	}
}

// Commit submits all of the entries or none. Those that have no answer when ctx ends are pending.
func (s *Service) Commit(ctx context.Context, entries []ledger.Entry) ([]client.Result, error) {
	return s.CommitBy(ctx, time.Time{}, entries)
}

// CommitBy is commit with the deadline of overtime, for entries that are no returns. Those take their own.
func (s *Service) CommitBy(ctx context.Context, deadline time.Time, entries []ledger.Entry) ([]client.Result, error) {
	if room := s.maxPending; len(entries) > room { // no wait would help
		s.metrics.refused.Add(float64(len(entries)))
		return nil, api.Problemf(api.TooLarge, "this gateway takes at most %d entries at once, by its --max-pending; split the request", room)
	}
	hasReturns := slices.ContainsFunc(entries, isReturn)
	if hasReturns {
		if i, err := s.checkReturns(ctx, entries); errors.Is(err, client.ErrNotReturnable) { // so no copy has been submitted either
			return nil, call.ProblemOf(err).At(forms.Transfers.At(i, "returns"))
		} else if errors.Is(err, context.DeadlineExceeded) && slices.ContainsFunc(entries[:i], s.hasFetchedPayment) {
			return s.refuseIfNew(ctx, entries, nil) // the reading goes on, and a retry gets further
		} else if err != nil {
			return s.refuseIfNew(ctx, entries, call.ProblemOf(err).At(forms.Transfers.At(i, "returns")))
		}
	}
	if err := call.BrokenOff(ctx); err != nil { // its token may have been revoked while it waited
		return nil, err
	}
	if hasReturns {
		return s.commitWithReturns(ctx, entries)
	}
	start := time.Now()
	results, err := s.Client.CommitBy(ctx, deadline, entries...)
	if len(results) != len(entries) { // otherwise the error only says why some are pending
		s.metrics.refused.Add(float64(len(entries)))
		return nil, err
	}
	s.metrics.answered(results, time.Since(start))
	return results, nil
}
