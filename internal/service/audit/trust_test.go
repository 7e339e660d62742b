package audit_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/service/audit"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// anchored is an audit that trusts the roster at the end of a log.
func anchored(s *testnet.Sealer, sources ...audit.Source) audit.Options {
	o := auditOf(s, sources...)
	o.Trust = proof.Trust{Roster: s.State.Roster(), Since: s.State.Head().Header.Mark(), AsOf: time.Now()}
	return o
}

func TestAnAuditThatHearsOnlyTheThiefIsNotDeceived(t *testing.T) {
	t.Parallel()
	s := rekeyed()
	short, _ := payments(2, 3)
	long, _ := payments(2, 100)
	byOperators, traffic := payments(2, 3)
	amend(byOperators, traffic, newVoteKeys(byOperators, 200), 100)
	for name, forged := range map[string]*testnet.Sealer{"short": short, "long": long, "by operators": byOperators} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			thieves := fleet(t, s, honestly(forged, forged.Blocks))
			thieves.Patience = time.Millisecond
			for _, source := range []audit.Source{thieves.Sources()[0], fileOf(t, rawOf(t, forged, forged.Blocks))} {
				for _, until := range []*uint64{nil, &forged.Blocks[3].Header.Position} {
					o := anchored(s, source)
					o.Until = until
					_ = mustFail(t, o)
					o.Trust = proof.Trust{Roster: s.Network.Roster, AsOf: time.Now().Add(-s.Network.Genesis.Trusted() - time.Second)}
					if err := mustFail(t, o); !errors.Is(err, proof.ErrExpired) {
						t.Errorf("%s, from an old genesis: %v", source, err)
					}
				}
			}
		})
	}
}

func TestAnOldExportIsAuditedFromARecentAnchor(t *testing.T) {
	t.Parallel()
	s := rekeyed()
	whole, early := fileOf(t, rawOf(t, s, s.Blocks)), fileOf(t, rawOf(t, s, s.Blocks[:5]))
	mustAudit(t, anchored(s, whole))
	o := anchored(s, whole)
	o.Until = &s.Blocks[4].Header.Position
	hash := mustAudit(t, o).LogHash

	o = anchored(s, early)
	if err := mustFail(t, o); !errors.Is(err, proof.ErrUnconfirmed) {
		t.Errorf("a file that only the former fleet sealed gives: %v", err)
	}
	mustAudit(t, anchored(s, early, networkOf(t, s, s.Blocks)))
	o.LogHash = &hash
	mustAudit(t, o)
	hash[0]++
	_ = mustFail(t, o)
}

func TestAnAuditsStateKeepsItsTrust(t *testing.T) {
	t.Parallel()
	s := testnet.New(testnet.Shape{Edit: func(g *ledger.Genesis) { g.TrustPeriod = ledger.DefaultTrustPeriod }}).Sealer()
	s.Seal(s.Traffic(1).Transfers(1, 5)...)
	o := auditOf(s, networkOf(t, s, s.Blocks))
	o.State = t.TempDir()
	mustAudit(t, o)
	o.Trust = proof.Trust{}
	mustAudit(t, o)
	if o.State = t.TempDir(); !errors.Is(mustFail(t, o), proof.ErrExpired) {
		t.Error("an old genesis was enough")
	}
}
