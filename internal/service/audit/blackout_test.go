package audit_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/service/audit"
	"github.com/tidewater-ledger/tidewater/proof"
)

// restarted is the reply of a validator that holds some blocks, and has not reached the present.
func restarted(s *testnet.Sealer, blocks []*proof.Block) reply {
	return func(request wire.Message) (wire.Message, time.Duration) {
		if m, ok := request.(*wire.GetBlocks); ok && m.From > uint64(len(blocks)) {
			return notCurrent(request)
		}
		answer, _ := honestly(s, blocks)(request)
		if routes, ok := answer.(*wire.Routes); ok {
			routes.Height = audit.Unknown
		}
		return answer, 0
	}
}

func TestAfterABlackoutAnAuditReadsTheLogUpToAPosition(t *testing.T) {
	t.Parallel()
	s, traffic := payments(1, 5)
	amend(s, traffic, newVoteKeys(s, 100), 5)
	network, position := fleet(t, s, restarted(s, s.Blocks), notCurrent), s.State.Books().Position
	for _, sources := range [][]audit.Source{network.Sources(), network.Sources(0)} {
		o := auditOf(s, sources...)
		o.Until = &position
		mustSeeAll(t, s, o)
	}
}

func TestValidatorsThatAreNotCurrentAreNoWitnessesOfTheEnd(t *testing.T) {
	t.Parallel()
	s, _ := payments(1, 10)
	network, position := fleet(t, s, restarted(s, s.Blocks[:5])), s.State.Books().Position
	network.Patience = time.Second
	o := auditOf(s, network.Sources()...)
	o.Patience = time.Second
	for _, o.Until = range []*uint64{nil, &position} {
		if err := mustFail(t, o); !errors.Is(err, audit.ErrUnavailable) {
			t.Error(err)
		}
	}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	o.Until, o.Follow, o.Progress = nil, true, func(audit.Progress) { cancel() }
	if report, err := audit.Run(ctx, o); err == nil {
		t.Errorf("a follower passed with %+v", report)
	}
}

// The audit begins when all that answer are far behind. Reading on from their height then takes longer than its patience.
func TestALaggardsHeightMakesNoPositionMissing(t *testing.T) {
	t.Parallel()
	s, _ := payments(1, 30)
	var healed atomic.Bool
	o := auditOf(s, fleet(t, s, func(request wire.Message) (wire.Message, time.Duration) {
		if healed.Load() {
			return honestly(s, s.Blocks)(request)
		}
		return restarted(s, s.Blocks[:5])(request)
	}).Sources()...)
	position := s.State.Books().Position
	o.Until, o.Patience, o.Progress = &position, time.Nanosecond, func(audit.Progress) { healed.Store(true) }
	mustSeeAll(t, s, o)
}

func TestRetiredKeysAreFoundOutByAValidatorThatIsNotCurrent(t *testing.T) {
	t.Parallel()
	s, traffic := payments(1, 5)
	amend(s, traffic, newVoteKeys(s, 100), 5)
	forged, _ := payments(2, 8)
	o, position := auditOf(s, fleet(t, s, honestly(forged, forged.Blocks), restarted(s, s.Blocks)).Sources(0)...), forged.State.Books().Position
	o.Until = &position
	if err := mustFail(t, o); !errors.Is(err, audit.ErrTwoLogs) {
		t.Error(err)
	}
}
