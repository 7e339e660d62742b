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

// spareEntries saves a fifth of a busy gateway's garbage. Nothing keeps a request's entries once they are submitted, since the client copies them.
var spareEntries = sync.Pool{New: func() any { return new([]ledger.Entry) }}

// wait is the second half of a commit, as in Client.BeginCommit. It must be called.
type wait = func() ([]client.Result, error)

func ended(results []client.Result, err error) wait {
	return func() ([]client.Result, error) { return results, err }
}

// Submitter returns the handler that takes a form.
func (s *Service) Submitter(f *forms.Form) func(context.Context, *Submission) (*call.Answer[*call.Results], error) {
	return func(ctx context.Context, in *Submission) (*call.Answer[*call.Results], error) {
		keysAsGiven := map[int]string{}
		results, err := s.submit(ctx, f, in, keysAsGiven)()
		if err != nil {
			return nil, atKey(f, err)
		}
		answer := &call.Results{Form: in.Receipts, Count: len(results), At: func(i int) api.Result {
			result := s.ResultOf(f.Kind, results[i])
			result.KeyAsGiven = keysAsGiven[i]
			return result
		}}
		if in.Receipts != "" {
			answer.Receipts = s.receiptsOf(ctx, results)
		}
		answer.Behind = slices.ContainsFunc(results, view.IsPending) && s.IsBehind(ctx)
		return &call.Answer[*call.Results]{Body: answer}, nil
	}
}

// submit reads, checks and submits a request's entries. It notes the keys that are not written the canonical way.
func (s *Service) submit(ctx context.Context, f *forms.Form, in *Submission, keysAsGiven map[int]string) wait {
	drafts, p := admission.Receive(ctx, &in.Upload, func(body io.Reader) ([]forms.Draft, *api.Problem) {
		return f.Read(body, in.Request.ContentLength)
	})
	if p != nil {
		return ended(nil, p)
	}
	entries := slices.Grow(*spareEntries.Get().(*[]ledger.Entry), len(drafts))[:len(drafts)]
	defer func() {
		clear(entries) // or their memos would be kept
		spareEntries.Put(new(entries[:0]))
	}()
	for i := range drafts {
		if entries[i] = drafts[i].Entry; drafts[i].KeyAsGiven != "" {
			keysAsGiven[i] = drafts[i].KeyAsGiven
		}
		// The gateway cannot judge a roll call, since it knows nothing of the pending amendments that this one may follow.
		if client.ChangesValidators(&entries[i]) && !drafts[i].AcceptRisks {
			return ended(nil, api.Problemf(api.MissingField, "a change of validators or of protocol could stop the log or lose old blocks; "+
				"use tidewater amend submit, which asks the fleet first, or set this to true").At(f.At(i, "accept_risks")))
		}
	}
	forms.Release(drafts)
	if err := s.check(ctx, f, in, entries); err != nil {
		return ended(nil, err)
	}
	release, p := admission.ShareOf(in.Request).Reserve(client.MemoryFor(entries), f == forms.Transfers)
	if p != nil {
		s.metrics.refused.Add(float64(len(entries)))
		return ended(nil, p)
	}
	defer release() // the client counts them from then on
	s.depositFor(ctx, entries)
	if slices.ContainsFunc(entries, isReturn) {
		return s.begin(ctx, time.Time{}, entries)
	}
	overtime, deadline, cancel := s.Overtime(ctx)
	committed := s.begin(overtime, deadline, entries)
	return func() ([]client.Result, error) {
		defer cancel()
		return committed()
	}
}

// check completes a request's entries, unless they are faulty or the token may not send them.
func (s *Service) check(ctx context.Context, f *forms.Form, in *Submission, entries []ledger.Entry) error {
	// Anyone can guess a position, and whether a return is taken tells if its accounts and amount fit that payment.
	if slices.ContainsFunc(entries, isReturn) {
		if p := admission.Authorize(in.Request, tokens.Read); p != nil {
			p.Detail = "a return names its payment by position, so pay alone is not enough: " + p.Detail
			return p
		}
	}
	// A receipt shows more than was sent: the hold that it ends and, under protocol 3, its neighbours.
	if in.Receipts != "" {
		if p := admission.Authorize(in.Request, tokens.Read); p != nil {
			p.Detail = "receipts are only for those who may read: " + p.Detail
			return p
		}
	}
	if p := s.complete(f, entries); p != nil {
		return p
	}
	return admission.WithinLimits(ctx, entries...) // before a return's payment is looked at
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

// CommitBy submits all of the entries or none. Those that have no answer when ctx ends are pending, unless their keys are known to be logged.
// The deadline is that of overtime, for entries that are no returns. Those take their own.
func (s *Service) CommitBy(ctx context.Context, deadline time.Time, entries []ledger.Entry) ([]client.Result, error) {
	return s.begin(ctx, deadline, entries)()
}

// begin is the first half of CommitBy. With returns, it does all the waiting.
func (s *Service) begin(ctx context.Context, deadline time.Time, entries []ledger.Entry) wait {
	count := len(entries)
	if room := s.maxPending; count > room { // no wait would help
		s.metrics.refused.Add(float64(count))
		return ended(nil, api.Problemf(api.TooLarge, "this gateway takes at most %d entries at once, by its --max-pending; split the request", room))
	}
	hasReturns := slices.ContainsFunc(entries, isReturn)
	if hasReturns {
		overtime, by, cancel := s.Overtime(ctx)
		defer cancel()
		if err := s.Client.Refusal(overtime, by, entries...); err != nil { // they are submitted in parts
			return ended(nil, err)
		}
		if i, err := s.checkReturns(ctx, overtime, entries); errors.Is(err, client.ErrNotReturnable) { // so no copy has been submitted either
			return ended(nil, call.ProblemOf(err).At(forms.Transfers.At(i, "returns")))
		} else if errors.Is(err, context.DeadlineExceeded) && slices.ContainsFunc(entries[:i], s.hasFetchedPayment) {
			return ended(s.refuseIfNew(ctx, entries, nil)) // the reading goes on, and a retry gets further
		} else if err != nil {
			return ended(s.refuseIfNew(ctx, entries, call.ProblemOf(err).At(forms.Transfers.At(i, "returns"))))
		}
	}
	if err := admission.Submitting(ctx, entries...); err != nil {
		s.metrics.refused.Add(float64(count))
		return ended(nil, err)
	}
	if hasReturns {
		return ended(s.commitWithReturns(ctx, entries))
	}
	start, committed := time.Now(), s.Writers.BeginCommit(ctx, deadline, entries)
	return func() ([]client.Result, error) {
		results, err := committed()
		if len(results) != count { // otherwise the error only says why some are pending
			s.metrics.refused.Add(float64(count))
			return nil, err
		}
		s.metrics.answered(results, time.Since(start))
		return results, nil
	}
}
