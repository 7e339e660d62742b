package gateway

import (
	"context"
	"errors"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// returnsAtOnce bounds the returns of one request that are under way together.
const returnsAtOnce = 256

func (g *gateway) returns() client.Returns {
	return client.Returns{Client: g.client, Known: func(position uint64) (ledger.Logged, bool) {
		event, found, _ := g.history.Event(position)
		return event, found
	}}
}

func isReturn(e ledger.Entry) bool { return e.Returns != 0 }

// commitWithReturns is commit for entries of which some are returns. Each chain that has one waits for its payment's turn,
// and only then is it known whether enough is left to return. If it is not, and the request cannot be refused whole any
// more, the chain is a conflict: a key that it needs is taken, and it was not submitted.
func (g *gateway) commitWithReturns(ctx context.Context, entries []ledger.Entry) ([]client.Result, error) {
	if err := g.client.CheckDates(entries...); err != nil {
		return nil, err
	}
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
	for n, part := range parts {
		commit := g.returns().Commit
		if n == 0 {
			commit = g.client.Commit
		}
		group.Go(func() error {
			some := make([]ledger.Entry, len(part))
			for j, i := range part {
				some[j], results[i] = entries[i], client.Result{Key: entries[i].Key, Status: client.Pending}
			}
			answers, err := commit(ctx, some...)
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
		g.metrics.refused.Add(float64(len(entries)))
		if errors.Is(refusals[0], client.ErrNotReturnable) {
			return nil, problemOf(refusals[0]).At(transferForm.at(slices.IndexFunc(entries, isReturn), "returns"))
		}
		return nil, refusals[0]
	}
	g.metrics.answered(results, time.Since(start))
	return results, nil
}
