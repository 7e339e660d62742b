package founding_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/expected"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/service/founding"
	"github.com/tidewater-ledger/tidewater/keys"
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

// approvedOrder proposes to go on from a log's head, and returns the approval of every operator.
func approvedOrder(t *testing.T, s *testnet.Sealer) (p *founding.Proposal, approvals []*founding.Approval) {
	p, err := founding.Propose(s.Network.Roster, founding.Changes{Restart: &founding.Restart{Last: s.State.Head(), Now: testnet.Start}})
	if err != nil {
		t.Fatal(err)
	}
	review, err := p.Review(s.Network.Genesis)
	if err != nil {
		t.Fatal(err)
	}
	for _, key := range s.Network.Operators {
		approval, err := review.Approve(key)
		if err != nil {
			t.Fatal(err)
		}
		approvals = append(approvals, approval)
	}
	return p, approvals
}

// Votes are signed under the hash of the order's roster, so validators with different ones cannot make a quorum together.
func TestOneProposalMakesOnlyOneOrder(t *testing.T) {
	s := sealedLog()
	p, approvals := approvedOrder(t, s)
	orders, threshold := map[canon.Hash]bool{}, int(s.Network.Genesis.Threshold)
	for _, atHand := range [][]*founding.Approval{approvals, approvals[:threshold], approvals[len(approvals)-threshold:]} {
		if ordered, err := p.Approved(s.Network.Genesis, atHand); err == nil {
			orders[ordered.Incarnation()] = true
		}
	}
	if len(orders) == 0 {
		t.Fatal("all the approvals make no order")
	}
	expected.Require(t, len(orders) == 1, "its approvals make %d orders", len(orders))
}

func TestAKeyThatTheLostBlocksReplacedCannotSpendAfterAnOrder(t *testing.T) {
	s := sealedLog()
	n, w := s.Network, s.Writer(0)
	backup := s.Backup(s.State.Height())
	formerKeyPays := func(s *testnet.Sealer) (paid bool) {
		thief := n.Writer(0, s.State.Books().Of(0).Generation+1)
		s.Seal(thief.Swap)
		block := s.Seal(thief.Bundle(testnet.Transfer(2, "0:1", "1:1", 1)))
		for i := range block.Slots {
			for j, bundle := range block.Slots[i].Bundles() {
				block.Slots[i].Results[j].Each(bundle, func(l *ledger.Logged) { paid = paid || l.Outcome == ledger.Posted })
			}
		}
		return paid
	}
	if !formerKeyPays(s.Backup(s.State.Height())) {
		t.Fatal("the key cannot pay before it is replaced")
	}
	s.Seal(w.Bundle(testnet.Rotation(n.Roster.Network, 0, ledger.KeyOf(1), n.Processors[0], keys.Generate())))
	if formerKeyPays(s) {
		t.Fatal("the key has not been replaced")
	}

	p, approvals := approvedOrder(t, backup)
	ordered, err := p.Approved(n.Genesis, approvals)
	if err != nil {
		t.Fatal(err)
	} else if err := backup.State.Obey(ordered); err != nil {
		t.Fatal(err)
	}
	backup.Seal()
	paid := formerKeyPays(backup)
	expected.Require(t, !paid, "the former key has paid: %v", paid)
}
