package audit_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/service/audit"
	"github.com/tidewater-ledger/tidewater/ledger"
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

func TestAValidatorThatLacksAPositionDoesNotMakeItMissing(t *testing.T) {
	t.Parallel()
	s, _ := payments(1, 20)
	early, position := honestly(s, s.Blocks[:5]), s.State.Books().Position
	for name, test := range map[string]struct {
		replies []reply
		named   []ledger.ValidatorID
	}{
		"two liars and one that is cut off":  {replies: []reply{early, early, early, notCurrent}},
		"a named one that is behind":         {[]reply{early, honestly(s, s.Blocks)}, []ledger.ValidatorID{0}},
		"a quorum that missed the last seal": {replies: []reply{notCurrent, notCurrent, honestly(s, s.Blocks[:len(s.Blocks)-1])}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := fleet(t, s, test.replies...)
			network.Patience = 8 * time.Second // enough to hear three say that they have no next block
			o := auditOf(s, network.Sources(test.named...)...)
			o.Until, o.Patience = &position, time.Second
			if err := mustFail(t, o); !errors.Is(err, audit.ErrUnavailable) {
				t.Error(err)
			}
		})
	}
}

// A quorum says where the log ends as the audit begins. The position is logged later, and the wait goes on reading the blocks before it.
func TestOldWordsOnTheEndMakeNoPositionMissing(t *testing.T) {
	t.Parallel()
	s, _ := payments(1, 30)
	var grown atomic.Bool
	o := auditOf(s, fleet(t, s, func(request wire.Message) (wire.Message, time.Duration) {
		if grown.Load() {
			return honestly(s, s.Blocks)(request)
		}
		return honestly(s, s.Blocks[:5])(request)
	}).Sources()...)
	position := s.State.Books().Position
	o.Until, o.Patience, o.Progress = &position, time.Nanosecond, func(audit.Progress) { grown.Store(true) }
	mustSeeAll(t, s, o)
}

func TestAPositionIsMissingFromALogThatGoesOnWithoutIt(t *testing.T) {
	t.Parallel()
	s, _ := payments(1, 30)
	var read atomic.Uint64
	o := auditOf(s, fleet(t, s, func(request wire.Message) (wire.Message, time.Duration) {
		return honestly(s, s.Blocks[:read.Load()+1])(request)
	}).Sources()...)
	position := s.State.Books().Position
	o.Until, o.Patience, o.Progress = &position, time.Nanosecond, func(p audit.Progress) { read.Store(p.Height) }
	if err, fault := mustFail(t, o), new(audit.Fault); !errors.As(err, &fault) || !strings.Contains(fault.Problem, "missing") {
		t.Error(err)
	}
}

func TestAFollowerThatIsInterruptedAsAnOutageEndsGivesItsResult(t *testing.T) {
	t.Parallel()
	s, _ := payments(1, 5)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	o := auditOf(s, fleet(t, s, func(request wire.Message) (wire.Message, time.Duration) {
		if ctx.Err() != nil {
			return honestly(s, s.Blocks)(request)
		}
		return restarted(s, s.Blocks)(request)
	}).Sources()...)
	o.Follow, o.Progress = true, func(audit.Progress) { cancel() }
	if _, err := audit.Run(ctx, o); err != nil {
		t.Error(err)
	}
}

// The validators become current while the follower waits for block 6. They seal block 7 once it has asked them again, and then go down.
func TestAFollowerNoticesThatValidatorsHaveBecomeCurrent(t *testing.T) {
	t.Parallel()
	s, _ := payments(1, 10)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	var current, asked atomic.Bool
	network := fleet(t, s, func(request wire.Message) (wire.Message, time.Duration) {
		m, forBlocks := request.(*wire.GetBlocks)
		switch {
		case ctx.Err() != nil:
			return notCurrent(request)
		case !current.Load():
			current.CompareAndSwap(false, forBlocks && m.From == 6)
			return restarted(s, s.Blocks[:5])(request)
		case !forBlocks || asked.Load():
			asked.Store(true)
			return honestly(s, s.Blocks[:7])(request)
		}
		return honestly(s, s.Blocks[:6])(request)
	})
	network.Patience = time.Hour
	o := auditOf(s, network.Sources()...)
	o.Follow, o.Patience, o.Progress = true, time.Hour, func(p audit.Progress) {
		if p.Height == 7 {
			cancel()
		}
	}
	if report, err := audit.Run(ctx, o); err != nil || report.Height != 7 {
		t.Errorf("got %+v and %v", report, err)
	}
}
