package payments

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/admission"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/forms"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/tokens"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/view"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Submission is the input of a call that submits entries.
type Submission struct {
	call.Upload
	Receipts api.ReceiptForm `query:"receipts" enum:"each,shared" doc:"each gives every committed result its receipt, and shared gives them together, with common evidence once. It needs the scope read too. A result whose receipt is not in hand when the wait ends is pending."`
}

// spareEntries saves a fifth of a busy gateway's garbage. Nothing keeps a request's entries after its answer, since the client copies them.
var spareEntries = sync.Pool{New: func() any { return new([]ledger.Entry) }}

// Submitter returns the handler that takes a form.
func (s *Service) Submitter(f *forms.Form) func(context.Context, *Submission) (*call.Answer[*call.Results], error) {
	return func(ctx context.Context, in *Submission) (*call.Answer[*call.Results], error) {
		drafts, p := admission.Receive(ctx, &in.Upload, func(body io.Reader) ([]forms.Draft, *api.Problem) {
			return f.Read(body, in.Request.ContentLength)
		})
		if p != nil {
			return nil, p
		}
		entries, keysAsGiven := slices.Grow(*spareEntries.Get().(*[]ledger.Entry), len(drafts))[:len(drafts)], make([]string, len(drafts))
		defer func() {
			clear(entries) // or their memos would be kept
			spareEntries.Put(new(entries[:0]))
		}()
		for i := range drafts {
			entries[i], keysAsGiven[i] = drafts[i].Entry, drafts[i].KeyAsGiven
			// The gateway cannot judge a roll call, since it knows nothing of the pending amendments that this one may follow.
			if client.ChangesValidators(&entries[i]) && !drafts[i].AcceptRisks {
				return nil, api.Problemf(api.MissingField, "a change of validators or of protocol could stop the log or lose old blocks; "+
					"use tidewater amend submit, which asks the fleet first, or set this to true").At(f.At(i, "accept_risks"))
			}
		}
		forms.Release(drafts)
		// Anyone can guess a position, and whether a return is taken tells if its accounts and amount fit that payment.
		if slices.ContainsFunc(entries, isReturn) {
			if p := admission.Authorize(in.Request, tokens.Read); p != nil {
				p.Detail = "a return names its payment by position, so pay alone is not enough: " + p.Detail
				return nil, p
			}
		}
		// A receipt shows more than was sent: the hold that it ends and, under protocol 3, its neighbours.
		if in.Receipts != "" {
			if p := admission.Authorize(in.Request, tokens.Read); p != nil {
				p.Detail = "receipts are only for those who may read: " + p.Detail
				return nil, p
			}
		}
		if p := s.complete(f, entries); p != nil {
			return nil, p
		}
		if err := admission.WithinLimits(ctx, entries...); err != nil { // before a return's payment is looked at
			return nil, atKey(f, err)
		}
		s.depositFor(ctx, entries)
		results, err := s.Commit(ctx, entries)
		if err != nil {
			return nil, atKey(f, err)
		}
		answer := &call.Results{Form: in.Receipts}
		if in.Receipts != "" {
			answer.Receipts = s.receiptsOf(ctx, results)
		}
		out := make([]api.Result, len(results))
		for i, result := range results {
			out[i] = s.ResultOf(f.Kind, result)
			out[i].KeyAsGiven = keysAsGiven[i]
		}
		behind := slices.ContainsFunc(results, view.IsPending) && s.IsBehind(ctx)
		answer.Plain = api.Results{Results: out, Behind: behind}
		return &call.Answer[*call.Results]{Body: answer}, nil
	}
}

// depositFor does not wait for the deposit, since without it a retry only stays pending.
func (s *Service) depositFor(ctx context.Context, entries []ledger.Entry) {
	for i := range entries {
		if e := &entries[i]; e.Memo != "" && !e.RawMemo && s.Deposit != nil {
			overtime, _, cancel := s.Overtime(ctx)
			_, _ = s.Deposit(overtime) // or the next memo does
			cancel()
			return
		}
	}
}

// atKey names the field of an entry that is refused for its key's date or the token's limits, so that a caller can set it aside.
func atKey(f *forms.Form, err error) error {
	if o, found := errors.AsType[*admission.OverLimit](err); found {
		return o.At(f.At(o.Index, o.Part))
	}
	if o, found := errors.AsType[*client.Objection](err); found {
		return call.ProblemOf(err).At(f.At(o.Index, "key"))
	}
	return err
}

// receiptsOf returns the receipt of each committed result. One whose receipt does not come in time becomes pending.
func (s *Service) receiptsOf(ctx context.Context, results []client.Result) []proof.Proved {
	overtime, _, cancel := s.Overtime(ctx)
	defer cancel()
	receipts, _ := s.Writers.Foremost().ReceiptsOf(overtime, results) // the error only says why some are missing
	for i, r := range results {
		if r.Status == client.Committed && receipts[i].IsZero() {
			results[i] = client.Result{Key: r.Key, Status: client.Pending}
		}
	}
	return receipts
}

// Commit submits all of the entries or none. Those that have no answer when ctx ends are pending, unless their keys are known to be logged.
func (s *Service) Commit(ctx context.Context, entries []ledger.Entry) ([]client.Result, error) {
	if slices.ContainsFunc(entries, isReturn) {
		return s.CommitBy(ctx, time.Time{}, entries)
	}
	overtime, deadline, cancel := s.Overtime(ctx)
	defer cancel()
	return s.CommitBy(overtime, deadline, entries)
}

// CommitBy is commit with the deadline of overtime, for entries that are no returns. Those take their own.
func (s *Service) CommitBy(ctx context.Context, deadline time.Time, entries []ledger.Entry) ([]client.Result, error) {
	if room := s.maxPending; len(entries) > room { // no wait would help
		s.metrics.refused.Add(float64(len(entries)))
		return nil, api.Problemf(api.TooLarge, "this gateway takes at most %d entries at once, by its --max-pending; split the request", room)
	}
	hasReturns := slices.ContainsFunc(entries, isReturn)
	if hasReturns {
		overtime, by, cancel := s.Overtime(ctx)
		defer cancel()
		if err := s.Client.Refusal(overtime, by, entries...); err != nil { // they are submitted in parts
			return nil, err
		}
		if i, err := s.checkReturns(ctx, overtime, entries); errors.Is(err, client.ErrNotReturnable) { // so no copy has been submitted either
			return nil, call.ProblemOf(err).At(forms.Transfers.At(i, "returns"))
		} else if errors.Is(err, context.DeadlineExceeded) && slices.ContainsFunc(entries[:i], s.hasFetchedPayment) {
			return s.refuseIfNew(ctx, entries, nil) // the reading goes on, and a retry gets further
		} else if err != nil {
			return s.refuseIfNew(ctx, entries, call.ProblemOf(err).At(forms.Transfers.At(i, "returns")))
		}
	}
	if err := admission.Submitting(ctx, entries...); err != nil {
		s.metrics.refused.Add(float64(len(entries)))
		return nil, err
	}
	if hasReturns {
		return s.commitWithReturns(ctx, entries)
	}
	start := time.Now()
	results, err := s.Writers.CommitBy(ctx, deadline, entries...)
	if len(results) != len(entries) { // otherwise the error only says why some are pending
		s.metrics.refused.Add(float64(len(entries)))
		return nil, err
	}
	s.metrics.answered(results, time.Since(start))
	return results, nil
}
