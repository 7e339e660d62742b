package node

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
)

// Sixty keys stop reading at once, so none is known to be heavy yet.
func TestManyKeysThatStopReadingDelayAnotherOnlyOnce(t *testing.T) {
	var waited time.Duration
	synctest.Test(t, func(t *testing.T) {
		line := newPlaces(maxAnswers)
		var readers sync.WaitGroup
		defer readers.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
		defer cancel()
		for range 60 * maxAnswersOfKey {
			readers.Go(func() {
				if line.take(ctx) != nil {
					return
				}
				leaving, abandon := context.WithCancel(ctx)
				defer abandon()
				d := &departure{abandon: abandon}
				defer line.release(d)
				line.depart(d)
				d.move()
				<-leaving.Done()
			})
		}
		synctest.Wait()
		began := time.Now()
		must(t, line.take(ctx))
		waited = time.Since(began)
	})
	expected.Require(t, waited <= 2*answerPatience, "it waited %v", waited)
}
