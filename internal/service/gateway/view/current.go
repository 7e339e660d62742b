package view

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/call"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A gateway is either current or says that it is not. It is current if the last sealed header in its history is recent
// by the log's own clock. That blocks keep coming is not enough, since they may be old ones. Whatever tells a caller
// that there is nothing more, such as a silent stream or the last page of a statement, must ask here first.

// pollEvery is how often a call that waits for the history's time looks again. On an idle log nothing else wakes it.
const pollEvery = 20 * time.Millisecond

// RecheckEvery is how often a call that waits asks whether the gateway is still current.
const RecheckEvery = time.Second

// MaxLag is how far behind a current gateway may be. Even an idle network seals a header in a fifth of that.
func (v *View) MaxLag() time.Duration { return max(10*time.Second, 50*v.Genesis.Params.Round) }

// lag returns the most by which the history is behind the log. That is not known until the present has been reached.
func (v *View) lag() (lag time.Duration, known bool) {
	now, known := v.Client.LogTime()
	return max(0, now.Sub(time.Unix(0, v.History.Cursor().Time))), known
}

// IsLearning reports whether the gateway is still comparing its folder with the log, or rebuilding it from there.
func (v *View) IsLearning() bool {
	return v.Client.Progress().State == client.Learning || v.History.Rebuilding()
}

// CheckCurrent returns a problem unless the gateway is current. One that is unable is not, since it cannot follow the log.
func (v *View) CheckCurrent() *api.Problem {
	if p := v.WrongKey(); p != nil {
		return p
	}
	lag, known := v.lag()
	if !known || v.IsLearning() {
		return call.Learning()
	}
	if p := v.Unable(); p != nil {
		return p
	}
	if lag > v.MaxLag() {
		return api.Problemf(api.Unavailable, "this gateway may be %v behind the log: it is catching up or cut off from the "+
			"validators, or the log is stalled; the console shows which. Ask again, or ask another", lag.Round(time.Second))
	}
	return nil
}

// NoteBehind marks a refusal that would otherwise keep its caller waiting here. A gateway that is cut off fills up and
// stays full, and never sees its pending keys commit.
func (v *View) NoteBehind(p *api.Problem) *api.Problem {
	if p.Code == api.Overloaded || p.Code == api.NotCommitted {
		p.Behind = v.CheckCurrent() != nil
	}
	return p
}

// WhileCurrent returns a context that ends once the gateway is found not to be current, with that problem as its cause.
// The first look is after RecheckEvery, so even a gateway that is behind already gets to do what it can.
func (v *View) WhileCurrent(ctx context.Context) (context.Context, context.CancelFunc) {
	return While(ctx, v.CheckCurrent)
}

// CheckInTime is CheckCurrent for work that is due at a time of the log. If that would pass before a cut is noticed, two missed seals suffice.
func (v *View) CheckInTime(due int64) *api.Problem {
	now, _ := v.Client.LogTime()
	if lag, known := v.lag(); known && lag > v.MaxLag()*2/5 && time.Unix(0, due).Sub(now) < v.MaxLag() {
		return api.Problemf(api.Unavailable, "this gateway has seen no seal for %v, and a payment is about to lapse; ask another", lag.Round(time.Second))
	}
	return v.CheckCurrent()
}

// While is WhileCurrent for any check.
func While(ctx context.Context, check func() *api.Problem) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	var checking sync.Mutex // so that no check outlasts the call
	var timer *time.Timer
	checking.Lock()
	defer checking.Unlock()
	timer = time.AfterFunc(RecheckEvery, func() { // few calls last so long, and the others need no goroutine
		checking.Lock()
		defer checking.Unlock()
		if ctx.Err() != nil {
			return
		}
		if p := check(); p != nil {
			cancel(p)
		} else {
			timer.Reset(RecheckEvery)
		}
	})
	return ctx, func() {
		cancel(nil)
		checking.Lock()
		defer checking.Unlock()
		timer.Stop()
	}
}

// AwaitPeriod returns once the history can speak for the time before end, which is zero for no end. It must have all of
// a period that may be over, and for any other it must be current.
func (v *View) AwaitPeriod(ctx context.Context, end int64) error {
	for {
		now, known := v.Client.LogTime()
		over := end != 0 && known && end <= now.UnixNano()
		// Each header is later than the last, so one of the period's last nanosecond completes it.
		if over && v.History.Cursor().Time >= end-1 || !over && v.CheckCurrent() == nil {
			return nil
		}
		select {
		case <-time.After(pollEvery):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// CatchUp returns once the history has all that was logged before the call. That a key is not in the log is said only
// after a seal that is younger than the question. The key is dated by the log's clock, by which a horizon goes, and is made anew if it grows too old.
func (v *View) CatchUp(ctx context.Context) error {
	for {
		key := client.NewKey()
		if now, known := v.Client.LogTime(); known {
			key = ledger.DatedKey(now, key)
		}
		_, err := v.Client.Lookup(ctx, key)
		if errors.Is(err, client.ErrForgotten) {
			select {
			case <-time.After(pollEvery):
				continue
			case <-ctx.Done():
				return ctx.Err()
			}
		} else if !errors.Is(err, client.ErrNotFound) {
			return err
		}
		if at := v.Client.Progress(); at.State != client.Learning { // or it has begun again meanwhile, from an earlier position
			return v.History.Await(ctx, at.Position)
		}
	}
}
