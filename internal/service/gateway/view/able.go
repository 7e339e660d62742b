package view

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
)

// A gateway is unable if its key is wrong, it is cut off, or its disk stalls. Waiting here is then in vain, and its standby may
// do better, so every wait ends. A log that is only slow ends none: a standby would depose the writer, and gain nothing.

// unableWait is how long a call may wait even so, for what the gateway has already. It also paces a caller that has no standby.
const unableWait = 1500 * time.Millisecond

// standbyRest lets the writer recover from a fault of the fleet before its standby takes work.
const standbyRest = time.Second

// recheckAbleEvery is for a call that has outlasted one fault.
const recheckAbleEvery = 200 * time.Millisecond

// Need is what a call must have of its gateway, to be worth waiting for. Each includes those before it.
type Need int

// The needs.
const (
	NeedsKey     Need = iota // for a call that no other gateway can finish
	NeedsLog                 // so the gateway must not be unable
	NeedsPresent             // for payments that have a time limit: nor may it be over MaxLag behind
	needs
)

// ability is written only by Watch.
type ability struct {
	fault   atomic.Pointer[error] // of the client's Monitor
	met     [needs]condition
	refuses [needs]atomic.Bool // see RefusesWork
}

// condition lets any number of calls wait until something no longer holds.
type condition struct {
	while atomic.Pointer[context.Context] // ends then
	end   context.CancelFunc              // nil while it does not hold
}

func (c *condition) set(holds bool) {
	if holds && c.end == nil {
		while, end := context.WithCancel(context.Background())
		c.end = end
		c.while.Store(&while)
	} else if !holds && c.end != nil {
		c.end()
		c.end = nil
	}
}

func (c *condition) context() context.Context { return *c.while.Load() }

// Watch keeps Unable up to date until ctx ends. Call it once, before the first request.
func (v *View) Watch(ctx context.Context) {
	monitor := v.Client.Monitor()
	for need := range needs {
		v.ability.met[need].set(true)
	}
	v.checkKey()
	go func() {
		var doubtedAt, laggedAt time.Time
		for tick, a := time.Tick(monitor.Interval()), &v.ability; ; {
			select {
			case <-tick:
			case <-ctx.Done():
				return
			}
			v.checkKey()
			doubtful, fault := monitor.Step()
			a.fault.Store(&fault)
			lag, known := v.lag()
			able, lags := v.Unable() == nil, known && lag > v.MaxLag() && !v.IsLearning()
			a.met[NeedsKey].set(v.WrongKey() == nil)
			a.met[NeedsLog].set(able)
			a.met[NeedsPresent].set(able && !lags)
			if doubtful {
				doubtedAt = time.Now()
			}
			if doubtful || known && lag > v.MaxLag()-standbyRest && !v.IsLearning() { // a little before the writer says that it is behind
				laggedAt = time.Now()
			}
			standsBy := v.Standby && v.Client.Progress().State == client.Standby
			a.refuses[NeedsPresent].Store(standsBy && time.Since(doubtedAt) < standbyRest)
			a.refuses[NeedsLog].Store(standsBy && time.Since(laggedAt) < standbyRest)
		}
	}()
}

// Unable returns a problem while the gateway is.
func (v *View) Unable() *api.Problem {
	p := v.WrongKey()
	if fault := v.ability.fault.Load(); p == nil && fault != nil && *fault != nil {
		p = api.Problemf(api.Unavailable, "this gateway may be behind the log, since %v; ask another, or ask again", *fault)
		p.Behind = true
	}
	return p
}

// EndedEarly returns the problem for which a call's wait has been ended, if any. Its caller must be told even if the gateway has
// recovered since, or it would take its wait to have run out.
func EndedEarly(ctx context.Context) *api.Problem {
	p, _ := errors.AsType[*api.Problem](context.Cause(ctx))
	return p
}

// IsBehind reports whether a call's pending results are to say so.
func (v *View) IsBehind(ctx context.Context) bool {
	return EndedEarly(ctx) != nil || v.CheckCurrent() != nil
}

// WhyUnavailable names the cause of a call's problem if the gateway is unable, or has ended that call.
func (v *View) WhyUnavailable(ctx context.Context, p *api.Problem) *api.Problem {
	return cmp.Or(v.Unable(), EndedEarly(ctx), p)
}

// whyUnmet is the cause with which WhileAble ends a call.
func (v *View) whyUnmet() *api.Problem {
	p := cmp.Or(v.CheckCurrent(), api.Problemf(api.Unavailable, "this gateway has been behind the log for a moment; ask another, or ask again"))
	p.Behind = p.Code == api.Unavailable
	return p
}

// RefusesWork returns a problem if the gateway must take no entry. A standby takes none while it gets nothing from the log. The fault
// may be the fleet's, and it would later depose a sound writer for them. Payments that have a time limit are still queued in a mere stall.
func (v *View) RefusesWork(need Need) *api.Problem {
	if p := v.WrongKey(); p != nil || !v.ability.refuses[need].Load() {
		return p
	}
	p := api.Problemf(api.Unavailable, "this standby may be behind the log too, and so does not take over; ask another, or ask again")
	p.Behind = true
	return p
}

// WhileAble returns a context that ends with a call's wait, or once its need is not met and it has had unableWait.
func (v *View) WhileAble(ctx context.Context, wait time.Duration, need Need) (context.Context, context.CancelFunc) {
	began, needed := time.Now(), &v.ability.met[need]
	whole, cancel := context.WithCancelCause(ctx) // so that its overtime ends too
	ctx, expire := context.WithTimeout(call.Begin(whole), wait)
	stop := context.AfterFunc(needed.context(), func() {
		// It may have recovered meanwhile, and the call then keeps its whole wait.
		for pause := unableWait - time.Since(began); whole.Err() == nil; pause = recheckAbleEvery {
			if api.Pause(whole, nil, pause); needed.context().Err() != nil {
				cancel(v.whyUnmet())
			}
		}
	})
	return ctx, func() { stop(); expire(); cancel(nil) }
}
