package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
)

// This file chooses among a processor's gateways, and keeps one from speaking for a copy that another holds.

// errBehind stands for results that another gateway might better, or a stream that a gateway has ended.
var errBehind = errors.New("the gateway is not current")

func (c *Caller) urls() []string { return append([]string{c.URL}, c.Standbys...) }

// Gateway returns the URL at which the next call begins.
func (c *Caller) Gateway() string { return c.urls()[c.current.Load()] }

// isGatewaysFault reports whether another gateway might do better. One that is only busy, or wants a smaller request, is kept,
// since a standby would depose it.
func isGatewaysFault(err error) bool {
	var problem *Problem
	return err != nil && !isBusy(err) && !IsTooLarge(err) &&
		(!errors.As(err, &problem) || problem.Status >= http.StatusInternalServerError || problem.Behind || isHorizons(err))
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

// inTurn tries the gateways until one gives an answer that another would not better. The next call begins with that one.
func (c *Caller) inTurn(ctx context.Context, method string, try func(url string) error) error {
	var err, doubt, horizon, unheard error
	urls, first := c.urls(), c.current.Load()
	for i := range int64(len(urls)) {
		turn := (first + i) % int64(len(urls))
		if err = c.checkPastOrder(ctx, urls[turn]); err == nil {
			err = try(urls[turn])
		}
		if err == nil && (horizon == nil || method != http.MethodGet) { // an old read must not change the writer
			c.current.CompareAndSwap(first, turn)
		}
		if !isGatewaysFault(err) {
			break
		}
		if isHorizons(err) {
			horizon = err
		} else if unheard = err; method != http.MethodGet && !SubmittedNothing(err) {
			doubt = err
		}
		if ctx.Err() != nil {
			unheard = cmp.Or(unheard, ctx.Err())
			break
		}
	}
	if horizon != nil && unheard != nil && isGatewaysFault(err) {
		err = unconfirmed{unheard, horizon}
	}
	if err == nil || doubt == nil || errors.Is(err, doubt) {
		return err
	}
	return afterDoubt{doubt, err}
}

// unconfirmed is a refusal for one gateway's horizon. It unwraps only to the failure of another, which may hold an earlier copy.
type unconfirmed struct{ unheard, refusal error }

func (e unconfirmed) Error() string {
	return fmt.Sprintf("%v; another gateway said: %v", e.unheard, e.refusal)
}
func (e unconfirmed) Unwrap() error { return e.unheard }

// MetHorizon reports whether any gateway has refused for its horizon. That is enough only for an entry which is safe under any key.
func MetHorizon(err error) bool {
	return isHorizons(err) || errors.As(lastOf(err), new(unconfirmed))
}

// afterDoubt is a failure that follows an attempt which may have arrived. It unwraps only to that attempt: a refusal would say that
// nothing was submitted, but speaks only for its own gateway.
type afterDoubt struct{ doubt, last error }

func (e afterDoubt) Error() string { return fmt.Sprintf("%v; and then %v", e.doubt, e.last) }
func (e afterDoubt) Unwrap() error { return e.doubt }

// lastOf returns the failure that says how to go on.
func lastOf(err error) error {
	if e, joined := errors.AsType[afterDoubt](err); joined {
		return e.last
	}
	return err
}

// Submit posts entries. A gateway that has forgotten a key speaks only for itself, and another may yet log a copy that it holds.
// That may be of any earlier call, by any program. So such a key stays pending until every gateway has forgotten it. Not even a
// refused connection excuses one: it may run behind a proxy or a firewall.
func (c *Caller) Submit(ctx context.Context, path string, request any, answer *Results) error {
	return c.submit(ctx, path, request, answer, true)
}

// Offer is Submit, but takes one gateway's word that a key is forgotten. Such a key must then be submitted.
func (c *Caller) Offer(ctx context.Context, path string, request any, answer *Results) error {
	return c.submit(ctx, path, request, answer, false)
}

func (c *Caller) submit(ctx context.Context, path string, request any, answer *Results, askAll bool) error {
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	last, err := outlast(ctx, path, usualWait, func(path string) (Results, bool, error) {
		latest, err := c.submitInTurn(ctx, path, body, askAll)
		return latest, latest.Behind, err
	})
	if err == nil {
		*answer = last
	}
	return err
}

func (c *Caller) submitInTurn(ctx context.Context, path string, body []byte, askAll bool) (answer Results, err error) {
	var said [][]Result // by each gateway that has answered
	unheard := c.urls()
	err = c.inTurn(ctx, http.MethodPost, func(url string) error {
		var latest Results
		if err := c.fetch(ctx, http.MethodPost, url, path, body, &latest); err != nil {
			return err
		}
		if len(said) > 0 && len(said[0]) != len(latest.Results) {
			return errors.New("two gateways gave different numbers of results")
		}
		unheard = slices.DeleteFunc(unheard, func(other string) bool { return other == url })
		// Shared receipts must all be of one answer.
		if said = append(said, latest.Results); answer.Shared == nil || latest.Shared != nil {
			answer = latest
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
		return answer, err
	}
	for i := range answer.Results {
		if askAll && len(unheard) > 0 && answer.Results[i].Status == Forgotten {
			answer.Results[i].Status = Pending
			answer.Unheard = fmt.Errorf("one gateway has forgotten a key, and %s may hold a copy; it must answer, or be left out of the list "+
				"once you know that it has stopped", strings.Join(unheard, " or "))
		}
	}
	return answer, nil // at worst pending results, which no other gateway bettered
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
