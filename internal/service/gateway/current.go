package gateway

import (
	"context"
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/api"
)

// A gateway is either current or says that it is not. It is current if the last sealed header in its history is recent
// by the log's own clock. That blocks keep coming is not enough, since they may be old ones. Whatever tells a caller
// that there is nothing more, such as a silent stream or the last page of a statement, must ask here first.

// pollEvery is how often a call that waits for the history's time looks again. On an idle log nothing else wakes it.
const pollEvery = 20 * time.Millisecond

// maxLag is how far behind a current gateway may be. Even an idle network seals a header in a fifth of that.
func (g *gateway) maxLag() time.Duration { return max(10*time.Second, 50*g.Genesis.Params.Round) }

// lag returns the most by which the history is behind the log. That is not known until the present has been reached.
func (g *gateway) lag() (lag time.Duration, known bool) {
	now, known := g.client.LogTime()
	return max(0, now.Sub(time.Unix(0, g.history.Cursor().Time))), known
}

// isLearning reports whether the gateway is still comparing its folder with the log, or rebuilding it from there.
func (g *gateway) isLearning() bool {
	return g.client.Progress().State == client.Learning || g.history.Rebuilding()
}

// checkCurrent returns a problem unless the gateway is current. One with a wrong key is not, since it cannot follow the log.
func (g *gateway) checkCurrent() *api.Problem {
	if p := g.wrongKey(); p != nil {
		return p
	}
	lag, known := g.lag()
	if !known || g.isLearning() {
		return learning()
	}
	if lag > g.maxLag() {
		return api.Problemf(api.Unavailable, "this gateway may be %v behind the log: it is catching up or cut off from the "+
			"validators, or the log is stalled; the console shows which. Ask again, or ask another", lag.Round(time.Second))
	}
	return nil
}

// noteBehind marks a refusal that would otherwise keep its caller waiting here. A gateway that is cut off fills up and
// stays full, and never sees its pending keys commit.
func (g *gateway) noteBehind(p *api.Problem) *api.Problem {
	p.Behind = (p.Code == api.Overloaded || p.Code == api.NotCommitted) && g.checkCurrent() != nil
	return p
}

// whileCurrent returns a context that ends once the gateway is found not to be current, with that problem as its cause.
// The first look is after recheckEvery, so even a gateway that is behind already gets to do what it can.
func (g *gateway) whileCurrent(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for {
			select {
			case <-ctx.Done():
				return
			case <-time.After(recheckEvery):
			}
			if p := g.checkCurrent(); p != nil {
				cancel(p)
			}
		}
	})
	return ctx, func() { cancel(nil); watcher.Wait() }
}

// awaitPeriod returns once the history can speak for the time before end, which is zero for no end. It must have all of
// a period that may be over, and for any other it must be current.
func (g *gateway) awaitPeriod(ctx context.Context, end int64) error {
	for {
		now, known := g.client.LogTime()
		over := end != 0 && known && end <= now.UnixNano()
		// Each header is later than the last, so one of the period's last nanosecond completes it.
		if over && g.history.Cursor().Time >= end-1 || !over && g.checkCurrent() == nil {
			return nil
		}
		select {
		case <-time.After(pollEvery):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// headerDelay is about the most that a header of a healthy network takes to reach a gateway.
const headerDelay = 500 * time.Millisecond

// awaitTime returns the log's time, for counting a time limit from. That is at most headerDelay too late, so nothing can be paid long
// after its limit. Too early a time would make a payment expire for good. So if it could be early by a tenth of the limit, a fresh
// nonce is sealed first, which makes both bounds as tight as the network allows: a quarter of maxLag, unless it is failing.
func (g *gateway) awaitTime(ctx context.Context) (time.Time, error) {
	for doubt := headerDelay + g.scheme.TimeLimit/10; ; doubt = max(doubt, g.maxLag()/4) {
		if earliest, latest, known := g.client.LogTimeRange(); known && latest.Sub(earliest) <= doubt {
			return earliest.Add(min(latest.Sub(earliest), headerDelay)), nil
		}
		if err := g.catchUp(ctx); err != nil {
			return time.Time{}, err
		}
	}
}

func (g *gateway) ready(context.Context, *struct{}) (*answer[string], error) {
	if p := g.checkCurrent(); p != nil {
		return nil, p
	}
	return &answer[string]{"ready"}, nil
}
