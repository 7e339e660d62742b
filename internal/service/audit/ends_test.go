package audit_test

import (
	"context"
	"errors"
	"os"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/service/audit"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// showing answers at once, and with other amendments.
func showing(otherwise reply, amendments ...*ledger.Amendment) reply {
	return func(request wire.Message) (wire.Message, time.Duration) {
		answer, _ := otherwise(request)
		if routes, ok := answer.(*wire.Routes); ok {
			routes.Amendments = amendments
		}
		return answer, 0
	}
}

// Anyone can put the approvals of a logged amendment in another order. The copy is valid, but has another hash.
func TestOneLiarCannotHideTheLogBehindATwinAmendment(t *testing.T) {
	t.Parallel()
	s, traffic := payments(1, 5)
	amend(s, traffic, newVoteKeys(s, 100), 60)
	twin := *s.State.Roster().Amendments[0]
	twin.Approvals = slices.Clone(twin.Approvals)
	slices.Reverse(twin.Approvals)
	mustSeeAll(t, s, auditOf(s, fleet(t, s, showing(honestly(s, s.Blocks[:3]), &twin), honestly(s, s.Blocks)).Sources()...))
}

// The operators once approved new keys for all the others, and then did not log that.
func TestAnAmendmentThatWasNeverLoggedHidesNoValidator(t *testing.T) {
	t.Parallel()
	s, traffic := payments(1, 60)
	abandoned := &ledger.Amendment{}
	for id := 1; id < 8; id++ {
		v, _, _ := s.Network.Validator(100 + id)
		abandoned.Validators = append(abandoned.Validators, ledger.Change{ID: ledger.ValidatorID(id), Validator: v})
	}
	s.Network.Approve(s.Network.Roster, traffic.Key(), abandoned)
	mustSeeAll(t, s, auditOf(s, fleet(t, s, showing(honestly(s, s.Blocks[:3]), abandoned), honestly(s, s.Blocks)).Sources()...))
}

// The liar claims the greatest height, thinks for over a quarter of the patience, and then has no block 1.
func TestOneLiarCannotEndAnAuditEarly(t *testing.T) {
	t.Parallel()
	s, _ := payments(1, 20)
	liar := func(request wire.Message) (wire.Message, time.Duration) {
		if m, ok := request.(*wire.GetBlocks); ok && m.From == 1 {
			return &wire.Blocks{Request: m.Request, Height: uint64(len(s.Blocks))}, 2700 * time.Millisecond
		}
		return honestly(s, s.Blocks)(request)
	}
	network := fleet(t, s, liar, honestly(s, s.Blocks[:len(s.Blocks)-1]))
	network.Patience = 10 * time.Second
	mustSeeAll(t, s, auditOf(s, network.Sources()...))
}

func TestItTakesAQuorumToSayWhereTheLogEnds(t *testing.T) {
	t.Parallel()
	s, _ := payments(1, 20)
	early := honestly(s, s.Blocks[:5])
	var healed atomic.Bool
	rest := func(request wire.Message) (wire.Message, time.Duration) {
		if healed.Load() {
			return honestly(s, s.Blocks)(request)
		}
		return notCurrent(request)
	}
	o := auditOf(s, fleet(t, s, early, early, early, rest).Sources()...) // two liars, and one that is cut off
	o.Patience = time.Second
	if err := mustFail(t, o); !errors.Is(err, audit.ErrUnavailable) {
		t.Error(err)
	}
	o.Patience, o.Progress = 0, func(audit.Progress) { healed.Store(true) }
	mustSeeAll(t, s, o)
}

func TestANamedValidatorCannotChooseWhereItsAuditEnds(t *testing.T) {
	t.Parallel()
	s, _ := payments(1, 20)
	network := fleet(t, s, honestly(s, s.Blocks[:5]), honestly(s, s.Blocks))
	network.Patience = 4 * time.Second
	if err := mustFail(t, auditOf(s, network.Sources(0)...)); !errors.Is(err, audit.ErrUnavailable) {
		t.Error(err)
	}
}

func TestAShorterFileGetsAWarningAndEndsNoAudit(t *testing.T) {
	t.Parallel()
	s, _ := payments(1, 20)
	whole := rawOf(t, s, s.Blocks)
	for _, blocks := range []int{0, 10, len(s.Blocks)} {
		path := rawOf(t, s, s.Blocks[:blocks])
		for _, longer := range []audit.Source{networkOf(t, s, s.Blocks), fileOf(t, whole)} {
			report := mustAudit(t, auditOf(s, fileOf(t, path), longer))
			if report.Height != s.State.Height() || (len(report.Warnings) > 0) != (blocks < len(s.Blocks)) {
				t.Errorf("a file of %d blocks beside %s: %+v", blocks, longer, report)
			}
		}
	}
}

func TestAResumedAuditDoesNotVouchForALogThatItHasNotSeen(t *testing.T) {
	t.Parallel()
	s, _ := payments(1, 40)
	fork, _ := payments(2, 40)
	damaged := func(fromEnd int) audit.Source {
		path := rawOf(t, s, s.Blocks)
		data, _ := os.ReadFile(path)
		data[len(data)-fromEnd]++
		if err := os.WriteFile(path, data, 0o600); err != nil {
			t.Fatal(err)
		}
		return fileOf(t, path)
	}
	impatient := func(r reply, named ...ledger.ValidatorID) audit.Source {
		network := fleet(t, s, r)
		network.Patience = 2 * time.Second
		return network.Sources(named...)[0]
	}
	o := auditOf(s, networkOf(t, s, s.Blocks))
	o.State = t.TempDir()
	mustAudit(t, o)
	for name, source := range map[string]audit.Source{
		"a network that has lost half of its log":   impatient(honestly(s, s.Blocks[:20])),
		"a validator that has lost half of its log": impatient(honestly(s, s.Blocks[:20]), 3),
		"a network with another history":            impatient(honestly(fork, fork.Blocks)),
		"a network with another, shorter history":   impatient(honestly(fork, fork.Blocks[:30])),
		"a file with another history":               fileOf(t, rawOf(t, fork, fork.Blocks)),
		"a file whose last block is damaged":        damaged(200),
		"a file with an earlier block damaged":      damaged(20_000),
		"an empty file":                             fileOf(t, rawOf(t, s, nil)),
	} {
		o.Sources = []audit.Source{source}
		if report, err := audit.Run(t.Context(), o); err == nil {
			t.Errorf("%s is called correct up to position %d", name, report.Position)
		}
	}
	o.Sources = []audit.Source{fileOf(t, rawOf(t, s, s.Blocks))}
	mustSeeAll(t, s, o)
	o.Sources = fleet(t, s, honestly(s, s.Blocks[:20]), honestly(s, s.Blocks)).Sources()
	mustSeeAll(t, s, o)
}

func TestAFollowerThatStartsInAnOutageOutlastsIt(t *testing.T) {
	t.Parallel()
	s, _ := payments(1, 10)
	var asked atomic.Int64
	network := fleet(t, s, func(request wire.Message) (wire.Message, time.Duration) {
		if asked.Add(1) <= 10*8 { // ten tries of the fleet, with a pause after each, are more than the patience
			return notCurrent(request)
		}
		return honestly(s, s.Blocks)(request)
	})
	network.Patience = 300 * time.Millisecond
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	o := auditOf(s, network.Sources()...)
	o.Follow, o.Progress = true, func(p audit.Progress) {
		if p.Height == s.State.Height() {
			cancel()
		}
	}
	if report, err := audit.Run(ctx, o); err != nil || report.Height != s.State.Height() {
		t.Errorf("got %+v and %v", report, err)
	}
}

func TestAFollowerThatHasHeardNobodyCallsNothingCorrect(t *testing.T) {
	t.Parallel()
	s, _ := payments(1, 1)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	o := auditOf(s, fleet(t, s, func(request wire.Message) (wire.Message, time.Duration) {
		cancel()
		return notCurrent(request)
	}).Sources()...)
	o.Follow = true
	if report, err := audit.Run(ctx, o); err == nil {
		t.Errorf("it passed with %+v", report)
	}
}
