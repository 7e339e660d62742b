package audit_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/service/audit"
)

// A survey is due after every block, and one validator answers only the first. The log stays one block ahead of the audit.
func TestAFollowerReadsOnWhileItsSurveyWaitsForASilentValidator(t *testing.T) {
	t.Parallel()
	s, _ := payments(1, 8)
	var grown atomic.Bool
	var ignored atomic.Int32
	var height atomic.Uint64
	height.Store(2)
	honest := func(request wire.Message) (wire.Message, time.Duration) {
		return honestly(s, s.Blocks[:height.Load()])(request)
	}
	o := auditOf(s, fleet(t, s, func(request wire.Message) (wire.Message, time.Duration) {
		if _, surveyed := request.(*wire.Follow); surveyed && grown.Load() {
			ignored.Add(1)
			return nil, 0
		}
		return honest(request)
	}, honest).Sources(1)...)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	o.Follow, o.Patience, o.Progress = true, time.Nanosecond, func(p audit.Progress) {
		grown.Store(true)
		if height.Store(min(p.Height+1, s.State.Height())); p.Height == s.State.Height() {
			cancel()
		}
	}
	if _, err := audit.Run(ctx, o); err != nil || ignored.Load() > 1 {
		t.Errorf("it waited for the silent one %d times, and ended with %v", ignored.Load(), err)
	}
}
