package dial

import (
	"context"
	"errors"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

func TestASilentAddressCostsItsHeadStartAndARefusingOneNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, spare := time.Now(), make(chan int)
		won, err := race(t.Context(), 4, func(ctx context.Context, i int) (int, error) {
			switch i {
			case 0:
				<-ctx.Done() // and it connects just then
			case 1:
				return 0, syscall.ECONNREFUSED
			}
			return i, nil
		}, func(i int) { spare <- i })
		if won != 2 || err != nil || time.Since(began) != headStart {
			t.Errorf("attempt %d won after %v: %v", won, time.Since(began), err)
		}
		if closed := <-spare; closed != 0 {
			t.Errorf("attempt %d was discarded", closed)
		}
		_, err = race(t.Context(), 3, func(context.Context, int) (int, error) { return 0, syscall.ECONNREFUSED }, nil)
		if !errors.Is(err, syscall.ECONNREFUSED) {
			t.Errorf("when all fail, the error is %v", err)
		}
	})
}
