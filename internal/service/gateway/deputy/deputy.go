// Package deputy lets a gateway take fresh dated keys while its own client is still learning the log.
//
// A key's date says in which blocks it could be, so a second client with a short horizon can take such keys after it has read only
// the latest blocks. To the log the two are like two gateways of one processor: one writes at a time, and no key is logged twice.
// Whatever the deputy gives no final result for goes to the gateway's own client, and waits there.
package deputy

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	// Horizon is the age up to which a deputy takes keys.
	Horizon = time.Minute
	// patience is how long the gateway's client may learn before a deputy is worth its connections.
	patience  = 2 * time.Second
	pollEvery = 20 * time.Millisecond
)

// Clients are a gateway's own client and, at times, its deputy. They are safe for concurrent use.
type Clients struct {
	own  *client.Client
	open func() (*client.Client, error)
	log  *slog.Logger

	deputy   atomic.Pointer[client.Client]
	answered atomic.Uint64
	wanted   chan struct{}
	stop     context.CancelFunc
	running  sync.WaitGroup

	failed  chan struct{}
	failure error // set before failed is closed
}

// Start calls open whenever a deputy is needed. That must give a client with a horizon.
func Start(own *client.Client, open func() (*client.Client, error), log *slog.Logger) *Clients {
	ctx, stop := context.WithCancel(context.Background())
	c := &Clients{own: own, open: open, log: log, wanted: make(chan struct{}, 1), stop: stop, failed: make(chan struct{})}
	c.running.Go(func() {
		for ctx.Err() == nil && c.failure == nil {
			select {
			case <-c.wanted:
				c.serve(ctx)
			case <-ctx.Done():
			}
		}
	})
	return c
}

// Stop closes the deputy, if there is one.
func (c *Clients) Stop() {
	c.stop()
	c.running.Wait()
}

// Failed is closed once a deputy has found that the log lacks what it may have answered from. The gateway must then end,
// since its own client has not seen those blocks, and would go on.
func (c *Clients) Failed() <-chan struct{} { return c.failed }

// Failure says why, or is nil. Call it only after Stop.
func (c *Clients) Failure() error { return c.failure }

// Answered returns the last position that has been given out here. The gateway's reads must not be of an earlier one.
func (c *Clients) Answered() uint64 {
	if c == nil {
		return 0
	}
	return c.answered.Load()
}

// give must be told each position before it leaves this package. It returns the highest so far.
func (c *Clients) give(position uint64) uint64 {
	for {
		if had := c.answered.Load(); had >= position || c.answered.CompareAndSwap(had, position) {
			return max(had, position)
		}
	}
}

// Foremost returns the deputy, or else the gateway's own client.
func (c *Clients) Foremost() *client.Client { return cmp.Or(c.deputy.Load(), c.own) }

func (c *Clients) learning() bool { return c.own.Progress().State == client.Learning }

// await reports whether a condition came true before ctx ended.
func await(ctx context.Context, condition func() bool) bool {
	for !condition() {
		select {
		case <-time.After(pollEvery):
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// serve keeps a deputy until the gateway's own client has caught up with it, unless that has learnt the log soon.
func (c *Clients) serve(ctx context.Context) {
	brief, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if await(brief, func() bool { return !c.learning() }) || ctx.Err() != nil {
		return
	}
	deputy, err := c.open()
	if err == nil {
		c.log.Info("taking fresh dated keys while the older keys are learnt")
		err = c.keep(ctx, deputy)
	}
	if isOfAnotherLog(err) {
		c.failure = err
		close(c.failed)
	} else if err != nil {
		c.log.Warn("dated keys had to wait until all keys were learnt", "error", err)
	}
}

func isOfAnotherLog(err error) bool {
	return errors.Is(err, client.ErrContradicted) || errors.Is(err, client.ErrFalseLog)
}

// keep gives a deputy work until it is relieved, and closes it once the gateway's own client stands for all that it has answered.
func (c *Clients) keep(ctx context.Context, deputy *client.Client) error {
	stopped := func() bool {
		select {
		case <-deputy.Done():
			return true
		default:
			return false
		}
	}
	before := c.Answered()
	c.deputy.Store(deputy)
	// The own client stops learning at the block that was new when it began, which may be long ago.
	await(ctx, func() bool {
		return !c.learning() && c.own.Progress().Time >= deputy.Progress().Time-int64(time.Second) || stopped() && isOfAnotherLog(deputy.Close())
	})
	c.deputy.Store(nil)
	if c.Answered() > before {
		await(ctx, func() bool { return c.own.Progress().Position >= c.Answered() || stopped() })
		reached := c.own.Progress().Time // of the same log only if the deputy gets there too
		await(ctx, func() bool { return deputy.Progress().Time >= reached || stopped() })
	}
	return deputy.Close()
}

func mustWait(e ledger.Entry) bool {
	_, dated := e.Key.Date()
	return !dated
}

// deputyFor returns the deputy that should get some entries, or nil. If one is needed, it waits for it.
func (c *Clients) deputyFor(ctx context.Context, deadline time.Time, entries []ledger.Entry) (deputy *client.Client) {
	if c.deputy.Load() == nil && !c.learning() || slices.ContainsFunc(entries, mustWait) {
		return nil
	}
	await(ctx, func() bool {
		if deputy = c.deputy.Load(); deputy != nil || !c.learning() {
			return true
		}
		select {
		case c.wanted <- struct{}{}:
		default:
		}
		return !deadline.IsZero() && time.Now().After(deadline)
	})
	return deputy
}

// Memory is that of both clients.
func (c *Clients) Memory() int64 {
	if deputy := c.deputy.Load(); deputy != nil {
		return c.own.Memory() + deputy.Memory()
	}
	return c.own.Memory()
}

// BeginCommit is that of a client. With a deputy, the first half does all the waiting.
func (c *Clients) BeginCommit(ctx context.Context, deadline time.Time, entries []ledger.Entry) (wait func() ([]client.Result, error)) {
	deputy := c.deputyFor(ctx, deadline, entries)
	if deputy == nil {
		return c.own.BeginCommit(ctx, deadline, entries)
	}
	results, err := c.commitThrough(ctx, deputy, deadline, entries)
	return func() ([]client.Result, error) { return results, err }
}

func (c *Clients) commitThrough(ctx context.Context, deputy *client.Client, deadline time.Time, entries []ledger.Entry) ([]client.Result, error) {
	results, err := deputy.CommitBy(ctx, deadline, entries...)
	if errors.Is(err, client.ErrOverloaded) {
		return nil, err
	} else if len(results) == 0 {
		return c.own.CommitBy(ctx, deadline, entries...)
	}
	c.give(slices.MaxFunc(results, func(a, b client.Result) int { return cmp.Compare(a.Position, b.Position) }).Position)
	if !slices.ContainsFunc(results, isOpen) {
		return results, nil
	}
	own, err := c.own.CommitBy(ctx, deadline, entries...) // all of them, so that chains stay whole
	for i := range results {
		switch {
		case !isOpen(results[i]):
		case len(own) == 0 || own[i].Status == client.Forgotten && results[i].Status == client.Pending: // the deputy's copy may yet be logged
			results[i].Status = client.Pending
		default:
			results[i] = own[i]
		}
	}
	return results, err
}

func isOpen(r client.Result) bool { return r.Status == client.Pending || r.Status == client.Forgotten }
