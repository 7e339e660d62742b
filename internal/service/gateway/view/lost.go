package view

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
)

// A hold may be in no block that a running validator has, as when the one archive is down. Its end is then shown without it, and says
// so. Otherwise it would hold up every later event.

const (
	// lostFor is how long a hold counts as lost before validators are asked again, and the longest pause within one outage.
	lostFor = time.Minute
	// askFor outlasts the client's patience with a silent validator.
	askFor = 5 * time.Minute
)

// lostHolds is safe for concurrent use.
type lostHolds struct {
	positions sync.Map // a set
	asking    singleflight.Group

	mu          sync.Mutex
	since, last time.Time // of the failures since the last success
}

func (l *lostHolds) has(position uint64) bool {
	_, lost := l.positions.Load(position)
	return lost
}

type question func(context.Context) (history.Event, error)

// fetch returns the zero event for a lost hold. The asking outlives the call, so a caller with a short wait gets there by repeating it.
func (l *lostHolds) fetch(ctx context.Context, position uint64, patience time.Duration, ask question) (history.Event, error) {
	answer := l.asking.DoChan(strconv.FormatUint(position, 10), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), askFor)
		defer cancel()
		return l.persist(ctx, position, patience, ask)
	})
	select {
	case a := <-answer:
		return a.Val.(history.Event), a.Err
	case <-ctx.Done():
		return history.Event{}, ctx.Err()
	}
}

// persist asks again while that gives client.ErrUnavailable. Once all such questions have failed for some time, the hold is lost.
func (l *lostHolds) persist(ctx context.Context, position uint64, patience time.Duration, ask question) (history.Event, error) {
	for ; ; time.Sleep(RecheckEvery) {
		asked := time.Now()
		hold, err := ask(ctx)
		unavailable := errors.Is(err, client.ErrUnavailable)
		if outage := l.note(asked, unavailable); !unavailable {
			return hold, err
		} else if outage >= patience || errors.Is(err, client.ErrGone) {
			l.positions.Store(position, true)
			time.AfterFunc(lostFor, func() { l.positions.Delete(position) })
			return history.Event{}, nil
		}
	}
}

// note returns how long the outage has lasted.
func (l *lostHolds) note(asked time.Time, failed bool) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	if asked.Sub(l.last) > lostFor {
		l.since = asked
	}
	if l.last = (time.Time{}); failed {
		l.last = time.Now()
	}
	return time.Since(l.since)
}
