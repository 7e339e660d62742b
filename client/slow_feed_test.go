package client

import (
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
	"github.com/tidewater-ledger/tidewater/proof"
)

// The preset for instant payments lets one payer send more than a gateway's history was measured to take. The loop that gives each
// block to the feed also sends and answers the payee's own payments, so those would wait for as long as it was late.
func TestAPayersFloodDoesNotHoldUpItsPayeesOwnWork(t *testing.T) {
	const sent, stored = 900_000, 750_000 // a second
	const blockEvery, blocks = 50 * time.Millisecond, 2400
	var late time.Duration
	synctest.Test(t, func(t *testing.T) {
		l := &loop{Client: idleClient(t)}
		l.options.RawFeed = true
		l.options.Feed = func(*News) error {
			time.Sleep(blockEvery * sent / stored)
			return nil
		}
		var feeding sync.WaitGroup
		feeding.Go(newFeeder(l.Client, newMemoryIndex()).run)
		t.Cleanup(feeding.Wait)
		due := time.Now()
		for height := range uint64(blocks) {
			due = due.Add(blockEvery)
			time.Sleep(time.Until(due))
			news := News{Update: new(proof.Update)}
			news.Cursor.Height = height + 1
			if !l.offer(delivery{news: news}) {
				t.Fatal("the client has stopped")
			}
			late = max(late, time.Since(due))
		}
	})
	if late > time.Second {
		t.Errorf("after %v of simulated time the loop was %v behind the log", blocks*blockEvery, late)
	}
}

// Otherwise a client that learns a long log would read most of it twice.
func TestTheLoopWaitsOnlyForAFeedThatGainsOnTheLog(t *testing.T) {
	const blockEvery, blocks = 50 * time.Millisecond, 1000
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			gains, takes := seed%2 == 0, 1+time.Duration(rand.New(rand.NewPCG(seed, 0)).Int64N(int64(blockEvery/2)))
			if !gains {
				takes = blockEvery + 40*takes
			}
			l, fed := &loop{Client: idleClient(t)}, atomic.Uint64{}
			l.options.RawFeed = true
			l.options.Feed = func(n *News) error {
				if time.Sleep(takes); n.Cursor.Height != fed.Add(1) {
					t.Errorf("seed %d: block %d is out of order", seed, n.Cursor.Height)
				}
				return nil
			}
			var feeding sync.WaitGroup
			feeding.Go(newFeeder(l.Client, newMemoryIndex()).run)
			t.Cleanup(feeding.Wait)
			for height := range uint64(blocks) {
				news := News{Update: new(proof.Update)}
				news.Cursor.Height, news.Update.Header.Time = height+1, int64(height)*int64(blockEvery)
				l.offer(delivery{news: news})
			}
			if waited := blocks-fed.Load() <= feedBacklog+2; waited != gains {
				t.Errorf("seed %d: the loop is done when a feed of %v a block has had %d", seed, takes, fed.Load())
			}
			time.Sleep(blocks * takes)
			if synctest.Wait(); fed.Load() != blocks {
				t.Errorf("seed %d: the feed has had only %d blocks", seed, fed.Load())
			}
		})
	}
}

// A feed is so slow that validators prune some of the blocks that it must read again.
func TestASlowFeedSkipsOnlyPrunedBlocksBeyondItsHorizon(t *testing.T) {
	const blocks, horizon = 400, time.Minute
	for seed := range uint64(40) {
		synctest.Test(t, func(t *testing.T) {
			random, c, fed := rand.New(rand.NewPCG(seed, 0)), idleClient(t), atomic.Uint64{}
			every, pruned := writer.Retention(horizon)/100, uint64(150+random.IntN(blocks-200))
			newsAt := func(height uint64) News {
				news := News{Update: new(proof.Update)}
				news.Cursor.Height, news.Cursor.Time = height, int64(height)*int64(every)
				news.Cursor.Header[0], news.Update.Header.Previous[0] = byte(height), byte(height-1+min(height%10, 1)-1) // ten make a stretch
				return news
			}
			c.options = Options{RawFeed: true, Horizon: horizon, FeedMaySkip: seed%4 > 0, arrearsBytes: 1, Logger: slog.New(slog.DiscardHandler)}
			c.progress.Time = newsAt(blocks).Cursor.Time
			c.options.Feed = func(n *News) error {
				after := fed.Swap(n.Cursor.Height)
				if n.Start != nil {
					after = n.Start.Height
				}
				if n.Cursor.Height != after+1 || n.Start != nil && (after >= pruned+10 || after > blocks-100) {
					t.Errorf("seed %d: it gets block %d after %d", seed, n.Cursor.Height, after)
				}
				return nil
			}
			f := newFeeder(c, newMemoryIndex())
			f.reread = func(s stretch) (all []News, _ error) {
				if s.after < pruned {
					return nil, ErrGone
				}
				for height := s.after + 1; height <= s.through.Height; height++ {
					all = append(all, newsAt(height))
				}
				return all, nil
			}
			for height := range uint64(blocks) {
				f.owe(delivery{news: newsAt(height + 1)})
			}
			var feeding sync.WaitGroup
			feeding.Go(f.run)
			t.Cleanup(feeding.Wait)
			time.Sleep(time.Minute + time.Millisecond)
			if goesOn := c.options.FeedMaySkip && pruned < blocks-100; goesOn != (fed.Load() == blocks) {
				t.Errorf("seed %d: with %d blocks pruned, it has come to %d", seed, pruned, fed.Load())
			}
		})
	}
}
