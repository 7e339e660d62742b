package api

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"syscall"

	"github.com/go-json-experiment/json"
)

// This file chooses among a processor's gateways, and keeps one from speaking for a copy that another holds.

// errBehind stands for results that another gateway might better, or a stream that a gateway has ended.
var errBehind = errors.New("the gateway is not current")

func (c *Caller) urls() []string { return append([]string{c.URL}, c.Standbys...) }

// Gateway returns the URL at which the next call begins.
func (c *Caller) Gateway() string { return c.urls()[c.current.Load()] }

// isGatewaysFault reports whether another gateway might do better. One that is only busy is kept, since a standby would depose it.
func isGatewaysFault(err error) bool {
	var problem *Problem
	return err != nil && !isBusy(err) && (!errors.As(err, &problem) || problem.Status >= http.StatusInternalServerError || problem.Behind || isHorizons(err))
}

// isBusy reports whether a gateway that is current, or a proxy before it, has answered 429.
func isBusy(err error) bool {
	problem, refused := errors.AsType[*Problem](err)
	return hasStatus(err, http.StatusTooManyRequests) && (!refused || !problem.Behind)
}

// isHorizons reports whether a refusal rests on the gateway's horizon, which another need not have.
func isHorizons(err error) bool {
	problem, refused := errors.AsType[*Problem](err)
	return refused && slices.Contains([]Code{UndatedKey, FutureKey, BeyondHorizon}, problem.Code)
}

// SubmittedNothing reports whether a gateway has said so.
func SubmittedNothing(err error) bool {
	problem, refused := errors.AsType[*Problem](err)
	return refused && problem.Code != Internal
}

// mayHaveArrived reports whether one attempt that failed may have left its entries at a gateway.
func mayHaveArrived(err error) bool {
	op, broken := errors.AsType[*net.OpError](err)
	return !SubmittedNothing(err) && (!broken || op.Op != "dial")
}

// inTurn tries the gateways until one gives an answer that another would not better. The next call begins with that one.
func (c *Caller) inTurn(ctx context.Context, method string, try func(url string) error) error {
	var err, doubt, horizon error
	urls, first := c.urls(), c.current.Load()
	for i := range int64(len(urls)) {
		turn := (first + i) % int64(len(urls))
		if err = try(urls[turn]); err == nil && (horizon == nil || method != http.MethodGet) { // an old read must not change the writer
			c.current.CompareAndSwap(first, turn)
		}
		if !isGatewaysFault(err) || ctx.Err() != nil {
			break
		}
		if isHorizons(err) {
			horizon = err
		} else if horizon != nil && doubt == nil && errors.Is(err, syscall.ECONNREFUSED) {
			err = horizon
		} else if method != http.MethodGet && !SubmittedNothing(err) {
			doubt = err
		}
	}
	if horizon != nil && isGatewaysFault(err) && !isHorizons(err) {
		err = fmt.Errorf("%w; another gateway said: %s", err, horizon.Error())
	}
	if err == nil || doubt == nil || errors.Is(err, doubt) {
		return err
	}
	// A refusal would say that nothing was submitted, but speaks only for its own gateway.
	return delayed{fmt.Errorf("%w; and then %s", doubt, err.Error()), RetryAfter(err)}
}

// Submit posts entries. A gateway that has forgotten a key speaks only for itself, and another may yet log a copy that it holds.
// That may be of any earlier call, by any program. So such a key stays pending until every gateway has forgotten it, or does not run.
// Set arrived if a copy was sent just now: a gateway may have passed that on before it ended.
func (c *Caller) Submit(ctx context.Context, path string, request any, answer *Results, arrived bool) error {
	_, err := c.submit(ctx, path, request, answer, arrived, true)
	return err
}

// Offer is Submit, but takes one gateway's word that a key is forgotten. Such a key must then be submitted, with the arrived that is returned.
func (c *Caller) Offer(ctx context.Context, path string, request any, answer *Results) (arrived bool, err error) {
	return c.submit(ctx, path, request, answer, false, false)
}

func (c *Caller) submit(ctx context.Context, path string, request any, answer *Results, arrived, askAll bool) (elsewhere bool, err error) {
	body, err := json.Marshal(request)
	if err != nil {
		return false, err
	}
	last, err := outlast(ctx, path, usualWait, func(path string) (latest Results, behind bool, err error) {
		elsewhere, err = c.submitInTurn(ctx, path, body, &latest, arrived, askAll)
		arrived = elsewhere || err == nil
		return latest, latest.Behind, err
	})
	if err == nil {
		*answer = last
	}
	return elsewhere, err
}

func (c *Caller) submitInTurn(ctx context.Context, path string, body []byte, answer *Results, arrived, askAll bool) (elsewhere bool, err error) {
	var said [][]Result // by each gateway that has answered
	absent := 0
	err = c.inTurn(ctx, http.MethodPost, func(url string) error {
		var latest Results
		if err := c.fetch(ctx, http.MethodPost, url, path, body, &latest); err != nil {
			if arrived = arrived || mayHaveArrived(err); errors.Is(err, syscall.ECONNREFUSED) {
				absent++
			}
			return err
		}
		if len(said) > 0 && len(said[0]) != len(latest.Results) {
			return errors.New("two gateways gave different numbers of results")
		}
		// Shared receipts must all be of one answer.
		if said = append(said, latest.Results); answer.Shared == nil || latest.Shared != nil {
			*answer = latest
			answer.Results = slices.Clone(latest.Results)
		}
		doubted := false
		for i, r := range answer.Results {
			if r.Status == Forgotten || r.Status == Pending {
				answer.Results[i] = bestOf(r, said, i, answer.Shared != nil)
				doubted = doubted || latest.Results[i].Status != Committed && slices.ContainsFunc(said, func(all []Result) bool { return all[i].Status == Forgotten })
			}
		}
		if latest.Behind || doubted && askAll {
			return errBehind
		}
		return nil
	})
	if len(said) == 0 {
		return arrived, err
	}
	if arrived {
		absent = 0
	}
	// While any entry is pending, the whole request will be sent again, and perhaps to a gateway that does not run now.
	open := slices.ContainsFunc(answer.Results, func(r Result) bool { return r.Status == Pending })
	if silent := len(c.urls()) - len(said); askAll && (silent > absent || silent > 0 && open) {
		for i := range answer.Results {
			if answer.Results[i].Status == Forgotten {
				answer.Results[i].Status = Pending
			}
		}
	}
	return arrived || len(said) > 1, nil // at worst pending results, which no other gateway bettered
}

// bestOf returns what any gateway knows of an entry that is pending or forgotten at one.
func bestOf(r Result, said [][]Result, i int, shared bool) Result {
	for _, results := range said {
		switch status := results[i].Status; {
		case status == Conflict, status == Committed && !shared:
			return results[i]
		case status != Forgotten:
			r.Status = Pending
		}
	}
	return r
}
