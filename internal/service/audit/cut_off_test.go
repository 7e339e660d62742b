package audit_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/service/audit"
)

func TestAFollowerThatNobodyAnswersSaysSoInEachPatience(t *testing.T) {
	s, _ := payments(1, 5)
	for _, fromTheStart := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			var shutOut atomic.Bool
			shutOut.Store(fromTheStart)
			o := auditOf(s, fleet(t, s, func(request wire.Message) (wire.Message, time.Duration) {
				if shutOut.Load() {
					return nil, 0
				}
				return honestly(s, s.Blocks)(request)
			}).Sources()...)
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute)
			defer cancel()
			said := 0
			o.Follow, o.Progress = true, func(p audit.Progress) { shutOut.Store(p.Height == s.State.Height()) }
			o.CutOff = func(err error) {
				if said++; !errors.Is(err, audit.ErrUnavailable) {
					t.Error(err)
				}
			}
			if report, err := audit.Run(ctx, o); said < 7 || said > 10 || err == nil && len(report.Warnings) == 0 {
				t.Errorf("in ten minutes it complained %d times, and ended with %+v and %v", said, report, err)
			}
		})
	}
}
