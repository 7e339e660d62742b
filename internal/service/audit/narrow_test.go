package audit_test

import (
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

// narrowLink returns a maker of proxies, which together bring so many bytes a second.
func narrowLink(t *testing.T, pace int) func(address string) string {
	const piece = 4 << 10
	limiter := rate.NewLimiter(rate.Limit(pace), piece)
	carry := func(near net.Conn, address string) {
		defer near.Close()
		far, err := net.Dial("tcp", address)
		if err != nil {
			return
		}
		defer far.Close()
		go func() { _, _ = io.Copy(far, near) }()
		for data, n := make([]byte, piece), 0; err == nil; {
			if n, err = far.Read(data); err == nil && limiter.WaitN(t.Context(), n) == nil {
				_, err = near.Write(data[:n])
			}
		}
	}
	return func(address string) string {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { listener.Close() })
		go func() {
			for near, err := listener.Accept(); err == nil; near, err = listener.Accept() {
				go carry(near, address)
			}
		}()
		return listener.Addr().String()
	}
}

// Each of the last two blocks needs six seconds.
func TestAnAuditGetsLargeBlocksThroughANarrowLink(t *testing.T) {
	t.Parallel()
	s, traffic := payments(1, 2)
	s.Seal(traffic.Transfers(20, 1000)...)
	last := s.Seal(traffic.Transfers(20, 1000)...)
	network := fleetBehind(t, s, narrowLink(t, catchup.BlockSize(last)/6), func(request wire.Message) (wire.Message, time.Duration) {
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
func TestTheTrialOfASilentValidatorIsShort(t *testing.T) {
	t.Parallel()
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
