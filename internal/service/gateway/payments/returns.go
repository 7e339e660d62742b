package payments

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/forms"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// returnsAtOnce bounds the returns of one request that are under way together.
const returnsAtOnce = 256

// Returns returns the way to log returns, with the deadline of view.Overtime.
func (s *Service) Returns(deadline time.Time) client.Returns {
	return client.Returns{Client: s.Client, Deadline: deadline, Known: func(position uint64) (ledger.Logged, bool) {
		event, found, _ := s.History.Event(position)
		return event, found
	}}
}

func isReturn(e ledger.Entry) bool { return e.Returns != 0 }

func (s *Service) hasFetchedPayment(e ledger.Entry) bool {
	_, found := s.Client.EntryAtHand(e.Returns)
	return found
}

// checkReturns leaves a quarter of the wait for refuseIfNew.
func (s *Service) checkReturns(ctx, overtime context.Context, entries []ledger.Entry) (index int, err error) {
	end, ends := ctx.Deadline()
	if ends {
		end = end.Add(-time.Until(end) / 4)
	}
	return s.Returns(end).Check(overtime, entries)
}

// refuseIfNew is for a request whose payments cannot be read now, though they may have been for an earlier copy. A refusal says
// that nothing was submitted, so it is given only if no key is logged or pending. Otherwise a chain gets its first answer, if it
// has one, and is pending if not. So it is if there is no refusal to give. Nothing is submitted.
func (s *Service) refuseIfNew(ctx context.Context, entries []ledger.Entry, refusal error) ([]client.Result, error) {
	results := make([]client.Result, len(entries))
	var known atomic.Bool
	var group errgroup.Group
	group.SetLimit(returnsAtOnce)
	for start, end := range chains(entries) {
		group.Go(func() error {
			status := client.Pending
			for _, e := range entries[start:end] {
				result, err := s.Client.Lookup(ctx, e.Key)
				if !errors.Is(err, client.ErrNotFound) {
					known.Store(true) // or it may be
				}
				if errors.Is(err, client.ErrForgotten) {
					status = client.Forgotten
				}
				// A chain with a logged key is never submitted, so this needs no claims.
				if err == nil && result.Status == client.Committed {
					if answers, _ := s.Client.Commit(ctx, entries[start:end]...); copy(results[start:end], answers) > 0 {
						return nil
					}
				}
			}
			for i := start; i < end; i++ {
				results[i] = client.Result{Key: entries[i].Key, Status: status}
			}
			return nil
		})
	}
	_ = group.Wait() // they return no errors
	if !known.Load() && refusal != nil {
		return nil, refusal
	}
	return results, nil
}

// chains yields where each chain starts and ends. An entry that is not linked to another is a chain of one.
func chains(entries []ledger.Entry) iter.Seq2[int, int] {
	return func(yield func(start, end int) bool) {
		for start, i := 0, 0; i < len(entries); i++ {
			if entries[i].Linked {
				continue
			}
			if !yield(start, i+1) {
				return
			}
			start = i + 1
		}
	}
}

// refusalOf chooses among the refusals of all of a request's parts. Only ErrNotReturnable shows that a part is not logged, and
// it is final. So any other comes first: that part may have been paid, and must be sent again.
func refusalOf(refusals []error) error {
	return refusals[max(0, slices.IndexFunc(refusals, func(err error) bool { return !errors.Is(err, client.ErrNotReturnable) }))]
}

// commitWithReturns is commit for entries of which some are returns. Each chain that has one waits for its payment's turn,
// and only then is it known whether enough is left to return. If it is not, and the request cannot be refused whole any
// more, the chain is a conflict: a key that it needs is taken, and it was not submitted.
func (s *Service) commitWithReturns(ctx context.Context, entries []ledger.Entry) ([]client.Result, error) {
	parts := [][]int{nil} // the first has all that is in no such chain
	var chain []int
	for i := range entries {
		if chain = append(chain, i); entries[i].Linked {
			continue
		}
		if slices.ContainsFunc(entries[chain[0]:i+1], isReturn) {
			parts = append(parts, chain)
		} else {
			parts[0] = append(parts[0], chain...)
		}
		chain = nil
	}

	start, results, refusals := time.Now(), make([]client.Result, len(entries)), make([]error, len(parts))
	var group errgroup.Group
	group.SetLimit(returnsAtOnce)
	overtime, deadline, cancel := s.Overtime(ctx)
	defer cancel()
	for n, part := range parts {
		partCtx, commit := overtime, s.Returns(deadline).Commit
		if n == 0 {
			partCtx, commit = ctx, s.Client.Commit
		}
		group.Go(func() error {
			some := make([]ledger.Entry, len(part))
			for j, i := range part {
				some[j], results[i] = entries[i], client.Result{Key: entries[i].Key, Status: client.Pending}
			}
			if call.BrokenOff(ctx) != nil { // most parts have waited for their place
				return nil
			}
			answers, err := commit(partCtx, some...)
			for j, i := range part {
				if len(answers) > 0 {
					results[i] = answers[j]
				} else if refusals[n] = err; errors.Is(err, client.ErrNotReturnable) {
					results[i].Status = client.Conflict
				}
			}
			return nil
		})
	}
	_ = group.Wait() // they return no errors
	if parts[0] == nil {
		refusals = refusals[1:]
	}
	if !slices.Contains(refusals, nil) {
		s.metrics.refused.Add(float64(len(entries)))
		switch refusal := refusalOf(refusals); {
		case errors.Is(refusal, client.ErrNotReturnable):
			return nil, call.ProblemOf(refusal).At(forms.Transfers.At(slices.IndexFunc(entries, isReturn), "returns"))
		case errors.Is(refusal, client.ErrOverloaded): // look-ups would add to the load
			return nil, refusal
		default:
			return s.refuseIfNew(ctx, entries, refusal)
		}
	}
	s.metrics.answered(results, time.Since(start))
	return results, nil
}
