package audit_test

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

// narrowLink returns a wrapper of connections, which together bring so many bytes a second.
func narrowLink(pace int) func(net.Conn) net.Conn {
	limiter := rate.NewLimiter(rate.Limit(pace), 4<<10)
	return func(c net.Conn) net.Conn { return narrowed{c, limiter} }
}

type narrowed struct {
	net.Conn
	limiter *rate.Limiter
}

func (c narrowed) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), c.limiter.Burst())])
	time.Sleep(c.limiter.ReserveN(time.Now(), n).Delay())
	return n, err
}

// simulate runs a test in simulated time, and then lets sleeping goroutines end.
func simulate(t *testing.T, test func(*testing.T)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() { time.Sleep(time.Minute) })
		test(t)
	})
}

// Each of the last two blocks needs six seconds.
func TestAnAuditGetsLargeBlocksThroughANarrowLink(t *testing.T) { simulate(t, getLargeBlocks) }

func getLargeBlocks(t *testing.T) {
	s, traffic := payments(1, 2)
	s.Seal(traffic.Transfers(20, 1000)...)
	last := s.Seal(traffic.Transfers(20, 1000)...)
	network := fleetBehind(t, s, narrowLink(catchup.BlockSize(last)/6), func(request wire.Message) (wire.Message, time.Duration) {
		if m, ok := request.(*wire.GetBlocks); ok {
			m.Count = min(m.Count, 1)
		}
		return honestly(s, s.Blocks)(request)
	})
	if report := mustAudit(t, auditOf(s, network.Sources()[0])); report.Height != last.Header.Height {
		t.Errorf("it came to height %d", report.Height)
	}
}

// The log grows only when the silent validator is asked, so the block is there for all the time that it is waited for.
func TestTheTrialOfASilentValidatorIsShort(t *testing.T) { simulate(t, trySilentValidator) }

func trySilentValidator(t *testing.T) {
	s, _ := payments(1, 3)
	last, grown := s.State.Height(), make(chan time.Time, 1)
	honest := func(request wire.Message) (wire.Message, time.Duration) {
		return honestly(s, s.Blocks[:len(s.Blocks)-1+len(grown)])(request)
	}
	source := fleet(t, s, func(request wire.Message) (wire.Message, time.Duration) {
		if m, ok := request.(*wire.GetBlocks); !ok || m.From < last {
			return notCurrent(request)
		} else if len(grown) == 0 {
			grown <- time.Now()
		}
		return nil, 0
	}, honest, notCurrent).Sources()[0]
	for height := uint64(1); height <= last; height++ {
		if _, err := source.Block(t.Context(), height); err != nil {
			t.Fatal(err)
		}
	}
	if took := time.Since(<-grown); took > 3800*time.Millisecond {
		t.Errorf("it held the audit back for %v", took)
	}
}
