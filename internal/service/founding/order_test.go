package founding_test

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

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
func approvedOrder(t *testing.T, s *testnet.Sealer, order founding.Restart) (p *founding.Proposal, approvals []*founding.Approval) {
	order.Last, order.Now = s.State.Head(), testnet.Start
	p, err := founding.Propose(s.Network.Roster, founding.Changes{Restart: &order})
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

	paysAfter := func(order founding.Restart) bool {
		restored := backup.Backup(backup.State.Height())
		p, approvals := approvedOrder(t, restored, order)
		ordered, err := p.Approved(n.Genesis, approvals)
		if err != nil {
			t.Fatal(err)
		} else if err := restored.State.Obey(ordered); err != nil {
			t.Fatal(err)
		}
		restored.Seal()
		return formerKeyPays(restored)
	}
	if paysAfter(founding.Restart{LostKeys: map[ledger.ProcessorID]keys.Public{0: s.State.Books().Of(0).Key}}) {
		t.Error("the former key has paid, although a gateway has told of the later one")
	}
	t.Run("no gateway tells of it", func(t *testing.T) { expected.Require(t, !paysAfter(founding.Restart{}), "the former key has paid") })
}

func TestAnOrderSuspendsOnlyThoseWhoseKeysItWouldSetBack(t *testing.T) {
	s := sealedLog()
	roster, other := s.Network.Roster, keys.Generate().Public()
	changes := founding.Changes{Reinstate: []ledger.ProcessorID{2}, Restart: &founding.Restart{LostKeys: map[ledger.ProcessorID]keys.Public{
		0: roster.Party(0).Key, 1: other, 2: other, 3: other, ledger.Authority: other,
	}}}
	if got := changes.Unconfirmed(roster); !slices.Equal(got, []ledger.ProcessorID{1, ledger.Authority}) {
		t.Errorf("it suspends %v", got)
	}
	changes.RekeyProcessors = []founding.Member{{Role: founding.Processor, Party: roster.Party(1)}}
	if got := changes.Unconfirmed(roster); !slices.Equal(got, []ledger.ProcessorID{ledger.Authority}) {
		t.Errorf("with a new key for processor 1, it suspends %v", got)
	}
}

// Each processor's gateway is old or not, and the proposer suspends it, reinstates it, or says nothing of it.
func TestNoOrderPassesOverAGatewayThatCannotTellOfALostKey(t *testing.T) {
	s, random := sealedLog(), rand.New(rand.NewPCG(1243, 0))
	for range 30 {
		changes, unheard := founding.Changes{Restart: &founding.Restart{Last: s.State.Head(), Now: time.Now()}}, false
		for p := range ledger.ProcessorID(len(s.Network.Processors)) {
			old := random.IntN(2) == 0
			if old {
				changes.Restart.OldClients = append(changes.Restart.OldClients, p)
			}
			switch random.IntN(3) {
			case 0:
				changes.Suspend = append(changes.Suspend, p)
			case 1:
				changes.Reinstate = append(changes.Reinstate, p)
			default:
				unheard = unheard || old
			}
		}
		if _, err := founding.Propose(s.Network.Roster, changes); (err != nil) != unheard {
			t.Errorf("with old gateways of %v, suspending %v and reinstating %v gives %v", changes.Restart.OldClients, changes.Suspend, changes.Reinstate, err)
		}
	}
}

// Votes are signed under the hash of the order's roster, so validators with different ones cannot make a quorum together.
func TestOneProposalMakesOnlyOneOrder(t *testing.T) {
	s, random := sealedLog(), rand.New(rand.NewPCG(894, 0))
	g := s.Network.Genesis
	// orders makes them of random approvals, and at last of all.
	orders := func(order founding.Restart, fromCopies bool) int {
		p, approvals := approvedOrder(t, s, order)
		made, path := map[canon.Hash]bool{}, filepath.Join(t.TempDir(), "proposal.json")
		for try := range 20 {
			if try == 0 || !fromCopies {
				if err := founding.Write(path, p); err != nil {
					t.Fatal(err)
				}
			}
			var err error
			if p, err = founding.Read[founding.Proposal](path); err != nil {
				t.Fatal(err)
			}
			random.Shuffle(len(approvals), func(i, j int) { approvals[i], approvals[j] = approvals[j], approvals[i] })
			atHand := approvals
			if try < 19 {
				atHand = approvals[:int(g.Threshold)-random.IntN(2)]
			}
			if ordered, err := p.Approved(g, atHand); err == nil {
				made[ordered.Incarnation()] = true
			} else if !errors.Is(err, ledger.ErrUnapproved) || try == 19 {
				t.Fatal(err)
			}
		}
		return len(made)
	}
	var names []string
	for _, operator := range random.Perm(len(g.Operators))[:g.Threshold] {
		names = append(names, g.Operators[operator].Name)
	}
	if named, one := orders(founding.Restart{Approvers: names}, true), orders(founding.Restart{}, false); named != 1 || one != 1 {
		t.Errorf("copies of a proposal that names its approvers make %d orders, and one file that names none makes %d", named, one)
	}
	t.Run("copies that name no approvers", func(t *testing.T) {
		count := orders(founding.Restart{}, true)
		expected.Require(t, count == 1, "they make %d orders", count)
	})
	for _, wrong := range [][]string{names[1:], append(names[1:len(names):len(names)], names[1]), append(names[1:len(names):len(names)], "nobody")} {
		if _, err := founding.Propose(s.Network.Roster, founding.Changes{Restart: &founding.Restart{Last: s.State.Head(), Now: testnet.Start, Approvers: wrong}}); err == nil {
			t.Errorf("the approvers %q are taken", wrong)
		}
	}
}

func TestNothingIsProposedBeyondTheLastAmendment(t *testing.T) {
	n := testnet.New(testnet.Shape{Committees: 1, Size: 4, BLS: true})
	roster := n.Roster
	for range ledger.MaxAmendments {
		roster = n.Amended(roster, ledger.Amendment{})
	}
	if _, err := founding.Propose(roster, founding.Changes{Suspend: []ledger.ProcessorID{1}}); err == nil || !strings.Contains(err.Error(), "the most") {
		t.Errorf("it gives %v", err)
	}
}

// The second proposal may come before the first one's repairs are done, and its submitter can override the check of that.
func TestRemovalsThatStrandBlocksOnlyTogetherAreChecked(t *testing.T) {
	n := testnet.New(testnet.Shape{Committees: 1, Reserves: 12, BLS: true})
	first, err := founding.Propose(n.Roster, founding.Changes{Remove: n.Roster.Fleet[11:]})
	if err != nil {
		t.Fatal(err)
	}
	second, err := founding.Propose(n.Amended(n.Roster, first.Amendment), founding.Changes{Remove: n.Roster.Fleet[8:11]})
	if err != nil {
		t.Fatal(err)
	}
	review, err := second.Review(n.Genesis)
	if err != nil {
		t.Fatal(err)
	}
	expected.Require(t, review.MayStrand(), "8 of 16 validators leave in two steps, and no approver need ask the fleet")
}
