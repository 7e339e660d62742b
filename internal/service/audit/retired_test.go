package audit_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/service/audit"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// rekeyed returns a log in which every validator has been given a new vote key, and every operator a new key.
func rekeyed() *testnet.Sealer {
	s, traffic := payments(1, 10)
	amendments := newVoteKeys(s, 100)
	a := amendments[len(amendments)-1] // the founders' keys approve them all
	for id, operator := range s.Network.Genesis.Operators {
		party, _ := s.Network.Party(operator.Name + " again")
		a.Operators = append(a.Operators, ledger.OperatorKey{ID: uint16(id), Key: party.Key})
	}
	amend(s, traffic, amendments, 10)
	return s
}

func TestALongerLogOfRetiredKeysDoesNotDistractAnAudit(t *testing.T) {
	t.Parallel()
	s := rekeyed()
	forged, _ := payments(2, 100)
	o := auditOf(s, fleet(t, s, honestly(forged, forged.Blocks), honestly(s, s.Blocks)).Sources()...)
	o.State = t.TempDir()
	o.Until = &s.Blocks[5].Header.Position
	if report := mustAudit(t, o); report.LogHash != audit.LogHash(s.Blocks[5].Header.Hash(), *o.Until) {
		t.Errorf("got %+v", report)
	}
	o.Until = nil
	mustSeeAll(t, s, o)
	mustSeeAll(t, s, o)
}

// The liar is the source, because it is named.
func TestALogOfRetiredKeysConvincesNoAuditThatHearsTheTrueOne(t *testing.T) {
	t.Parallel()
	s := rekeyed()
	byValidators, _ := payments(2, 100)
	byOperators, traffic := payments(2, 3)
	amend(byOperators, traffic, newVoteKeys(byOperators, 200), 100)
	for name, forged := range map[string]*testnet.Sealer{"validators": byValidators, "operators": byOperators} {
		for how, change := range map[string]func(*audit.Options){
			"to its end":    func(*audit.Options) {},
			"to a position": func(o *audit.Options) { o.Until = &forged.Blocks[3].Header.Position },
			"following":     func(o *audit.Options) { o.Follow, o.Patience = true, time.Nanosecond },
		} {
			t.Run(name+" "+how, func(t *testing.T) {
				t.Parallel()
				o := auditOf(s, fleet(t, s, honestly(forged, forged.Blocks), honestly(s, s.Blocks)).Sources(0)...)
				change(&o)
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				o.Progress = func(p audit.Progress) {
					if o.Follow && p.Height == forged.State.Height() {
						cancel()
					}
				}
				if report, err := audit.Run(ctx, o); !errors.Is(err, audit.ErrTwoLogs) {
					t.Errorf("got %+v and %v", report, err)
				}
			})
		}
	}
}

func TestAnAuditThatHasSeenTheTrueLogTakesNoOther(t *testing.T) {
	t.Parallel()
	s := rekeyed()
	forged, _ := payments(2, len(s.Blocks))
	o := auditOf(s, networkOf(t, s, s.Blocks))
	o.State = t.TempDir()
	mustAudit(t, o)
	o.Sources = []audit.Source{fileOf(t, rawOf(t, forged, forged.Blocks[:len(s.Blocks)]))}
	_ = mustFail(t, o)
	network := fleet(t, s, honestly(forged, forged.Blocks[:len(s.Blocks)]))
	o.Sources = network.Sources()
	_ = mustFail(t, o)
}
