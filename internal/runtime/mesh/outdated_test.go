package mesh

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func (f *fixture) amended(roster *ledger.Roster, a *ledger.Amendment) *ledger.Roster {
	f.Approve(roster, ledger.Key{}, a)
	next, err := roster.Amend(keys.BLS, a)
	must(f.t, err)
	return next
}

func TestAPeerThatIsConnectedHearsOfASwitchThatItCannotFollow(t *testing.T) {
	f := newFixture(t)
	m, ears := f.start(0)
	outdated := make(chan error, 1)
	p := NewPool(PoolOptions{Roster: f.Roster, Key: f.Auditor, Outdated: func(err error) { outdated <- err }})
	defer p.Close()
	p.Keep([]ledger.ValidatorID{0})
	p.Send(note(1), 0)
	ears.expect(1)

	known := f.amended(f.Roster, &ledger.Amendment{Protocol: ledger.LatestProtocol})
	m.SetBooks(ledger.NewBooks(known))
	p.Send(note(2), 0)
	ears.expect(2)
	if len(outdated) > 0 {
		t.Fatal("it was stopped for a version that it knows: ", <-outdated)
	}
	m.SetBooks(ledger.NewBooks(f.amended(known, &ledger.Amendment{Protocol: ledger.LatestProtocol + 1})))
	select {
	case err := <-outdated:
		if !errors.Is(err, ledger.ErrOutdated) {
			t.Error(err)
		}
	case <-time.After(patience):
		t.Error("it never heard")
	}
}

func TestOnlyTheOperatorsCanMakeAProgramStop(t *testing.T) {
	f := newFixture(t)
	p := NewPool(PoolOptions{Roster: f.Roster, Key: f.Auditor, Outdated: func(err error) { t.Error(err) }})
	defer p.Close()
	approved := f.amended(f.Roster, &ledger.Amendment{Protocol: ledger.LatestProtocol + 1}).Amendments
	short := *approved[0]
	short.Approvals = short.Approvals[:f.Roster.Threshold-1]
	for name, amendments := range map[string][]*ledger.Amendment{
		"nothing": nil, "an approval too few": {&short},
		"a version that it knows": f.amended(f.Roster, &ledger.Amendment{Protocol: ledger.LatestProtocol}).Amendments,
	} {
		if err := p.onOutdated(wire.ToValidator(0), &wire.Outdated{Amendments: amendments}); !errors.Is(err, errAbuse) {
			t.Errorf("%s: %v", name, err)
		}
	}
	if err := p.onOutdated(wire.Peer{Role: wire.Processor}, &wire.Outdated{Amendments: approved}); !errors.Is(err, errAbuse) {
		t.Errorf("from a processor: %v", err)
	}
}
