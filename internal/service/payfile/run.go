package payfile

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
)

// This file sends rows as fast as the link and the gateway take them.

const (
	requestsAtOnce = 16
	leastPause     = 100 * time.Millisecond
	// askFor is the wait of one request. One that takes much longer has spent its time on the way.
	askFor = 10 * time.Second
	// firstWindow is few enough rows for a link of 200 kbit/s.
	firstWindow = 256
	// maxGrowth bounds what one quick answer is taken to show.
	maxGrowth = 8
)

// Timeout returns how long one gateway may take over a request of a run that has so much patience.
func Timeout(wait time.Duration) time.Duration { return min(askFor, wait) + askFor }

// patience is the time that a run may get nowhere. Each gateway that it turns to gets all of it, once.
type patience struct {
	caller *api.Caller
	wait   time.Duration
	since  time.Time
	tried  []string
	// notBefore is when the last row is due. No time counts until then.
	notBefore time.Time
}

func newPatience(c *api.Caller, wait time.Duration) *patience {
	return &patience{caller: c, wait: wait, since: time.Now(), tried: []string{c.Gateway()}}
}

func (p *patience) renew() { p.since, p.tried = time.Now(), []string{p.caller.Gateway()} }

func (p *patience) spent() bool {
	if gateway := p.caller.Gateway(); !slices.Contains(p.tried, gateway) {
		p.since, p.tried = time.Now(), append(p.tried, gateway)
	}
	return min(time.Since(p.since), time.Since(p.notBefore)) >= p.wait
}

// lasting reports whether a gateway would refuse the same request again.
func lasting(err error) bool {
	problem, refused := errors.AsType[*api.Problem](err)
	return refused && !problem.Passing() && problem.Status != http.StatusInternalServerError && problem.Code != api.BodyTimeout
}

// persist repeats a call that submits nothing.
func persist(ctx context.Context, c *api.Caller, wait time.Duration, call func() error) error {
	for p := newPatience(c, wait); ; {
		err := call()
		if err == nil || lasting(err) || ctx.Err() != nil || p.spent() || api.RetryAfter(err) > wait {
			return err
		}
		api.Pause(ctx, err, leastPause)
	}
}

// scaled returns how many rows would take some time, if count have taken another.
func scaled(count int, took, target time.Duration) int {
	return max(1, int(math.Round(float64(count)*min(maxGrowth, target.Seconds()/took.Seconds()))))
}

// run is one call of Pay.
type run struct {
	*File
	caller   *api.Caller
	patience *patience
	window   int // the most rows that may be under way, since they share one link
	underWay int
	welcome  bool // a gateway has answered for some row
	orders   orderWatch
	// passBegan is the log's position as the run began, or as it last found that an order had come.
	passBegan uint64

	longestPause time.Duration // a longer Retry-After ends the run
}

// span is the rows from start until end.
type span struct{ start, end int }

func (s span) size() int { return s.end - s.start }

// attempt is a request that has ended.
type attempt struct {
	span
	among    int    // the rows that were under way as it began, with its own
	answered []*Row // those that it has made final
	open     bool   // others remain
	took     time.Duration
	err      error
}

// part is rows that are still to be sent. They wait when their turn comes, so that a run which has waited always asks again.
type part struct {
	span
	notBefore time.Time
}

// finish sends some rows until all are final, and passes each to answered then. The run's first request goes alone, so a gateway that
// refuses the file's kind of request has taken none. After a failure, requests that are under way still get their results.
func (r *run) finish(ctx context.Context, wait time.Duration, answered func(*Row), rows ...span) (failure error) {
	ended, requests, todo := make(chan attempt), 0, make([]part, len(rows))
	for i := range rows {
		todo[i].span = rows[i]
	}
	for {
		todo = slices.DeleteFunc(todo, func(p part) bool { return p.size() == 0 })
		doubtful := r.orders.due()
		if failure == nil && len(todo) > 0 && doubtful && requests == 0 {
			api.Pause(ctx, nil, time.Until(todo[0].notBefore))
			failure = r.checkForOrder(ctx)
			continue
		}
		if failure == nil && len(todo) > 0 && !doubtful {
			start, size := todo[0].start, min(todo[0].size(), r.batch, r.window)
			if requests == 0 || r.welcome && requests < requestsAtOnce && r.underWay+size <= r.window {
				send, count := r.request(start, start+size)
				todo[0].start, r.underWay, requests = start+count, r.underWay+count, requests+1
				a, wait := attempt{span: span{start, start + count}, among: r.underWay}, min(wait, r.patience.wait)
				go func(notBefore time.Time) {
					api.Pause(ctx, nil, time.Until(notBefore))
					ended <- r.try(ctx, a, send, wait)
				}(todo[0].notBefore)
				continue
			}
		}
		if requests == 0 {
			return failure
		}
		a := <-ended
		for _, row := range a.answered {
			answered(row)
		}
		if a.open {
			todo = slices.Insert(todo, 0, part{a.span, time.Now().Add(api.Delay(a.err, leastPause))})
		}
		failure = cmp.Or(failure, r.judge(ctx, a))
		r.underWay, requests = r.underWay-a.size(), requests-1
	}
}

// try makes an attempt, and touches no other rows than its own.
func (r *run) try(ctx context.Context, a attempt, send sender, wait time.Duration) attempt {
	var open []*Row
	for i := a.start; i < a.end; i++ {
		if !r.Rows[i].Final() {
			open = append(open, &r.Rows[i])
		}
	}
	began := time.Now()
	a.err = send(ctx, r.caller, wait)
	a.took = time.Since(began)
	inDoubt := !api.SubmittedNothing(a.err)
	for _, row := range open {
		if row.Final() {
			a.answered = append(a.answered, row)
		} else if a.open = true; inDoubt {
			row.Status = api.Pending
		}
	}
	return a
}

// judge learns from an attempt, and returns an error if the run must end.
func (r *run) judge(ctx context.Context, a attempt) error {
	if len(a.answered) > 0 {
		r.answered.Add(int64(len(a.answered)))
		r.patience.renew()
		r.orders.hear()
		r.welcome = true
	}
	fitting := scaled(max(a.among, r.underWay), a.took, askFor/2)
	switch {
	case api.IsTooLarge(a.err) && a.size() > 1:
		r.batch = min(r.batch, (a.size()+1)/2)
		return nil
	case api.IsTooSlow(a.err):
		r.window = min(r.window, fitting, (a.among+1)/2)
	case a.took > askFor+askFor/4:
		r.window = min(r.window, fitting)
	case !a.open && len(a.answered) > 0:
		r.window = max(r.window, fitting)
	}
	switch {
	case !a.open:
		return nil
	case lasting(a.err):
		return fmt.Errorf("the gateway refuses the rows from line %d on: %w", r.Rows[a.start].Line, a.err)
	case r.patience.spent() || api.RetryAfter(a.err) > r.longestPause:
		return cmp.Or(a.err, fmt.Errorf("no result has come for %v", r.patience.wait))
	}
	return ctx.Err()
}
