package founding_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/service/founding"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func sealedLog() *testnet.Sealer {
	s := testnet.New(testnet.Shape{Committees: 1, Size: 4, Processors: 3, BLS: true, Protocol: ledger.Protocol6}).Sealer()
	s.Seal()
	s.Seal()
	return s
}

func TestAnOrderNamesOnlyAHeaderWhoseSealVerifies(t *testing.T) {
	s := sealedLog()
	roster, madeUp := s.Network.Roster, *s.State.Head()
	madeUp.Header.Height++
	if _, err := founding.Propose(roster, founding.Changes{Restart: &founding.Restart{Last: &madeUp}}); err == nil {
		t.Error("a made-up header is proposed")
	}
	for name, spoil := range map[string]func(*founding.Proposal){
		"nothing":      func(*founding.Proposal) {},
		"the height":   func(p *founding.Proposal) { p.Amendment.Restart.Height++ },
		"the position": func(p *founding.Proposal) { p.Amendment.Restart.Position++ },
		"the hash":     func(p *founding.Proposal) { p.Amendment.Restart.Header[0]++ },
		"the seal":     func(p *founding.Proposal) { p.Last = nil },
		"the header as well": func(p *founding.Proposal) {
			p.Last, p.Amendment.Restart.Header, p.Amendment.Restart.Height = &madeUp, madeUp.Header.Hash(), madeUp.Header.Height
		},
		"another's true seal": func(p *founding.Proposal) { p.Last = new(proof.Sealed); *p.Last = s.Blocks[0].Sealed },
	} {
		p, err := founding.Propose(roster, founding.Changes{Restart: &founding.Restart{Last: s.State.Head(), Now: testnet.Start}})
		if err != nil {
			t.Fatal(err)
		}
		file := filepath.Join(t.TempDir(), "proposal.json")
		if err := founding.Write(file, p); err != nil {
			t.Fatal(err)
		} else if p, err = founding.Read[founding.Proposal](file); err != nil {
			t.Fatal(err)
		}
		spoil(p)
		if _, err := p.Review(roster.Genesis); (err == nil) != (name == "nothing") {
			t.Errorf("after a change of %s, the review gives %v", name, err)
		}
	}
}

func TestAnOrderLeavesOutWhatTheQuotasAllowed(t *testing.T) {
	s := sealedLog()
	n, usual := s.Network, s.Network.Genesis.Quota
	withQuota := func(roster *ledger.Roster, accounts uint32) *ledger.Roster {
		quota := usual
		quota.NewAccounts = accounts
		return n.Amended(roster, ledger.Amendment{Quotas: []ledger.QuotaChange{{Processor: 1, Quota: quota}}})
	}
	order := &founding.Restart{Last: s.State.Head(), Now: testnet.Start, Opened: map[ledger.ProcessorID]uint32{2: 0}}
	p, err := founding.Propose(withQuota(withQuota(n.Roster, 2*usual.NewAccounts), 1), founding.Changes{Restart: order})
	if err != nil {
		t.Fatal(err)
	}
	for processor, want := range map[ledger.ProcessorID]uint32{0: usual.NewAccounts, 1: 2 * usual.NewAccounts, 2: 0, ledger.Authority: usual.NewAccounts} {
		if got := p.Amendment.LeftOut.AccountsOf(processor); got != want || p.Amendment.Protocol != ledger.Protocol7 {
			t.Errorf("under protocol %d, processor %d loses %d numbers, and not %d", p.Amendment.Protocol, processor, got, want)
		}
	}
	large := withQuota(n.Roster, ledger.MaxAccounts)
	if _, err := founding.Propose(large, founding.Changes{Restart: order}); err == nil || !strings.Contains(err.Error(), "--opened") {
		t.Errorf("a quota that would take gigabytes gives %v", err)
	}
	order.Opened[1] = 1000
	if _, err := founding.Propose(large, founding.Changes{Restart: order}); err != nil {
		t.Error(err)
	}
}
