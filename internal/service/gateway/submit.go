package gateway

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/tokens"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// maxDiscarded is how much of a refused body is read anyway. Many clients report a broken connection,
// and never the answer, if it comes while they are still sending.
const maxDiscarded = 256 << 20

// upload is the input of a call with a body.
type upload struct {
	Deadline
	request *http.Request
}

// Resolve implements huma.Resolver.
func (u *upload) Resolve(ctx huma.Context) []error {
	u.request, _ = humago.Unwrap(ctx)
	if u.request.URL.Path == messagesPath && ctx.Query("wait") == "" {
		u.Wait = messageWait
	}
	return nil
}

// receive has parse read the body. The wait for a turn ends with ctx, but a free place is taken even then.
func receive[T any](ctx context.Context, g *gateway, in *upload, parse func(io.Reader) (T, *api.Problem)) (value T, p *api.Problem) {
	r := in.request
	defer func() {
		if p != nil && r.Header.Get("Expect") == "" {
			_, _ = io.CopyN(io.Discard, r.Body, maxDiscarded) // only a courtesy
		}
	}()
	if r.ContentLength > api.MaxBody {
		return value, tooLarge()
	}
	turn, cancel := context.WithTimeout(ctx, readTimeout/2)
	defer cancel()
	uploads := callerOf(r).uploads
	if !uploads.TryAcquire(1) && uploads.Acquire(turn, 1) != nil {
		return value, api.Problemf(api.Overloaded,
			"%d other bodies of this token are still arriving; send this again shortly", maxUploads)
	}
	defer uploads.Release(1)
	value, p = parse(http.MaxBytesReader(nil, r.Body, api.MaxBody))
	if p == nil && g.tokens.Find(r.Header.Get("Authorization")) == nil { // it was revoked while the body came
		p = unauthenticated()
	}
	return value, p
}

// submitter returns the handler that takes a form.
func (g *gateway) submitter(f *form) func(context.Context, *upload) (*answer[api.Results], error) {
	return func(ctx context.Context, in *upload) (*answer[api.Results], error) {
		drafts, p := receive(ctx, g, in, func(body io.Reader) ([]draft, *api.Problem) {
			return f.read(body, in.request.ContentLength)
		})
		if p != nil {
			return nil, p
		}
		entries := make([]ledger.Entry, len(drafts))
		for i := range drafts {
			entries[i] = drafts[i].Entry
			// The gateway cannot judge a roll call, since it knows nothing of the pending amendments that this one may follow.
			if client.ChangesValidators(&entries[i]) && !drafts[i].acceptRisks {
				return nil, api.Problemf(api.MissingField, "a change of validators could stop the log or lose old blocks; "+
					"use tidewater amend submit, which asks the fleet first, or set this to true").At(f.at(i, acceptRisksField.name))
			}
		}
		// Anyone can guess a position, and whether a return is taken tells if its accounts and amount fit that payment.
		if slices.ContainsFunc(entries, isReturn) {
			if p := g.authorize(in.request, tokens.Read); p != nil {
				p.Detail = "a return names its payment by position, so pay alone is not enough: " + p.Detail
				return nil, p
			}
		}
		if p := g.complete(f, entries); p != nil {
			return nil, p
		}
		results, err := g.commit(ctx, entries)
		if err != nil {
			return nil, err
		}
		out := make([]api.Result, len(results))
		for i, result := range results {
			out[i] = g.resultOf(f.kind, result)
			out[i].KeyAsGiven = drafts[i].keyAsGiven
		}
		behind := slices.ContainsFunc(results, isPending) && g.checkCurrent() != nil
		return &answer[api.Results]{api.Results{Results: out, Behind: behind}}, nil
	}
}

func isPending(r client.Result) bool { return r.Status == client.Pending }

// commit submits all of the entries or none. Those that have no answer when ctx ends are pending.
func (g *gateway) commit(ctx context.Context, entries []ledger.Entry) ([]client.Result, error) {
	return g.commitBy(ctx, time.Time{}, entries)
}

// commitBy is commit with the deadline of overtime, for entries that are no returns. Those take their own.
func (g *gateway) commitBy(ctx context.Context, deadline time.Time, entries []ledger.Entry) ([]client.Result, error) {
	if room := cmp.Or(g.MaxPending, DefaultMaxPending); len(entries) > room { // no wait would help
		g.metrics.refused.Add(float64(len(entries)))
		return nil, api.Problemf(api.TooLarge, "this gateway takes at most %d entries at once, by its --max-pending; split the request", room)
	}
	hasReturns := slices.ContainsFunc(entries, isReturn)
	if hasReturns {
		if i, err := g.checkReturns(ctx, entries); errors.Is(err, client.ErrNotReturnable) { // so no copy has been submitted either
			return nil, problemOf(err).At(transferForm.at(i, "returns"))
		} else if errors.Is(err, context.DeadlineExceeded) && slices.ContainsFunc(entries[:i], g.hasFetchedPayment) {
			return g.refuseIfNew(ctx, entries, nil) // the reading goes on, and a retry gets further
		} else if err != nil {
			return g.refuseIfNew(ctx, entries, problemOf(err).At(transferForm.at(i, "returns")))
		}
	}
	if err := brokenOff(ctx); err != nil { // its token may have been revoked while it waited
		return nil, err
	}
	if hasReturns {
		return g.commitWithReturns(ctx, entries)
	}
	start := time.Now()
	results, err := g.client.CommitBy(ctx, deadline, entries...)
	if len(results) != len(entries) { // otherwise the error only says why some are pending
		g.metrics.refused.Add(float64(len(entries)))
		return nil, err
	}
	g.metrics.answered(results, time.Since(start))
	return results, nil
}

func learning() *api.Problem {
	return api.Problemf(api.Learning, "the gateway is still reading the log, and cannot tell yet; ask again shortly")
}

var statuses = [...]api.Status{
	client.Pending: api.Pending, client.Committed: api.Committed, client.Conflict: api.Conflict, client.Forgotten: api.Forgotten,
}

// resultOf gives a conflict no position or outcome: those are the other entry's, and a careless reader
// would take them for this one's.
func (g *gateway) resultOf(kind ledger.Kind, r client.Result) api.Result {
	result := api.Result{Key: r.Key, Status: statuses[r.Status]}
	if r.Status == client.Committed {
		result.Position, result.Outcome, result.Time = r.Position, r.Outcome.String(), timeOf(r.Time)
		if kind == ledger.Open && r.Outcome == ledger.Posted {
			result.Account = &ledger.Account{Processor: g.Processor, Index: r.Opened}
		}
	}
	return result
}
