package client

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/proof"
)

// The preset for instant payments lets one payer send more than a gateway's history was measured to take. The loop that gives each
// block to the feed also sends and answers the payee's own payments, so those wait for as long as it is late.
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
	expected.Require(t, late <= time.Second, "after %v of simulated time the loop was %v behind the log", blocks*blockEvery, late)
}
