package audit_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/service/audit"
)

// Each validator needs five seconds to gather the first block's shards. Within the audit's patience, one of the small fleet
// must have a second turn. None of the large one can: fifteen waits use up two validators each.
func TestAnAuditWaitsForABlockThatEveryValidatorIsSlowToGather(t *testing.T) {
	for name, committees := range map[string]int{"of 7": 1, "of 56": 8} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(t *testing.T) {
				s := testnet.New(testnet.Shape{Committees: committees, Size: 7}).Sealer()
				traffic := s.Traffic(1)
				for range 3 {
					s.Seal(traffic.Transfers(1, 5)...)
				}
				network := fleet(t, s, func(request wire.Message) (wire.Message, time.Duration) {
					answer, delay := honestly(s, s.Blocks)(request)
					if m, ok := request.(*wire.GetBlocks); ok && m.From == 1 {
						delay = 5 * time.Second
					}
					return answer, delay
				})
				report, err := audit.Run(t.Context(), auditOf(s, network.Sources()...))
				if err != nil && !errors.Is(err, audit.ErrUnavailable) {
					t.Fatal(err)
				} else if err == nil && report.Height != s.State.Height() {
					t.Fatalf("it came to height %d", report.Height)
				}
				expected.Require(t, err == nil, "it ends with the error %v", err)
			})
		})
	}
}
