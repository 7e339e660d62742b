package docs

import (
	"encoding/json"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/service/audit"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// pay seals a transfer, and returns its receipt.
func pay(s *testnet.Sealer) *proof.Receipt {
	w := s.Writer(1)
	return lastReceipt(s, s.Seal(w.Bundle(testnet.Transfer(s.State.Height(), "1:1", "0:2", 60))))
}

func lastReceipt(s *testnet.Sealer, b *proof.Block) *proof.Receipt {
	return must(proof.NewProver(b).Receipt(b.Header.Position, s.State.Roster().Amendments))
}

// resealed returns a copy of a receipt that a whole fleet has signed under another roster or version.
func resealed(n *testnet.Network, r proof.Receipt, roster *ledger.Roster, version ledger.Protocol) *proof.Receipt {
	e, fleet := &r.Proof, proof.FleetOf(roster)
	e.Header.Version, e.Header.Roster, e.Amendments = version, roster.Hash, roster.Amendments
	e.Seal = *n.Certify(fleet, e.Header.Statement(proof.Commit, 0), len(fleet.Members))
	e.Endorsement = n.Certify(fleet, e.Header.Statement(proof.Prepare, 0), len(fleet.Members))
	return &r
}

// switchStory takes a network from protocol 3 to 4, and then has a new operator take the place of operator 0.
func switchStory() (*testnet.Sealer, map[string]any) {
	n := testnet.New(testnet.Shape{Accounts: 3, EpochRounds: 4, BLS: true, Protocol: ledger.Protocol3})
	s := n.Sealer()
	before := pay(s)
	upgrade := lastReceipt(s, s.Switch(ledger.Protocol4))
	after, switched := pay(s), s.State.Roster()

	newcomer, key := n.Party("newcomer")
	replacement := &ledger.Amendment{NewOperators: []ledger.Party{newcomer}}
	for i, leaver := range []ledger.ValidatorID{0, 4} {
		old := n.Genesis.Validators[leaver]
		joiner, _, _ := n.Validator(8 + i)
		old.Removed, joiner.Operator = true, 4
		replacement.Validators = append(replacement.Validators, ledger.Change{ID: leaver, Validator: old},
			ledger.Change{ID: ledger.ValidatorID(8 + i), Validator: joiner})
	}
	w := s.Writer(0)
	s.Seal(w.Bundle(n.Approve(switched, ledger.KeyOf(1), replacement)))
	replaced, byLeaver := s.State.Books().Pending, &ledger.Amendment{Threshold: 4}
	byLeaver.Previous = replaced.Hash
	for id, operator := range n.Operators[:3] {
		byLeaver.Approvals = append(byLeaver.Approvals, ledger.Approval{Operator: uint16(id), Signature: operator.Sign(byLeaver.Terms())})
	}
	byNewcomer := *byLeaver
	byNewcomer.Approvals = []ledger.Approval{byLeaver.Approvals[1], byLeaver.Approvals[2], {Operator: 4, Signature: key.Sign(byLeaver.Terms())}}
	s.Seal(w.Bundle(byNewcomer.Entry(ledger.KeyOf(2))))
	s.EndEpoch()
	s.EndEpoch()
	operators := pay(s)
	reissued := must(after.Reissue(s.State.Head(), s.State.Roster(), s.Block))
	backdated := *after
	backdated.Time, backdated.Proof.Header.Time = after.Time-1, after.Time-1
	stray := resealed(n, backdated, switched, ledger.Protocol4)
	stray.Proof.Later, stray.Proof.Amendments = reissued.Proof.Later, reissued.Proof.Amendments
	return s, map[string]any{
		"receipt-reissued.json": reissued, "receipt-abridged.json": reissued.Abridged(1), "forged-history.json": stray,
		"receipt-before.json": before, "receipt-upgrade.json": upgrade, "receipt-after.json": after, "receipt-operators.json": operators,
		"forged-early.json":  resealed(n, *after, n.Roster, ledger.Protocol4),
		"forged-late.json":   resealed(n, *before, switched, ledger.Protocol3),
		"forged-leaver.json": resealed(n, *operators, must(replaced.Preview(keys.BLS, byLeaver)), ledger.Protocol4),
	}
}

func TestTheSwitchsVectorsAreWhatTheCodeWrites(t *testing.T) {
	dir := vectorsFolder(t, "switch")
	s, values := switchStory()
	files := audit.Files{Raw: filepath.Join(dir, "log.raw"), History: filepath.Join(dir, "history.csv")}
	must(audit.Run(t.Context(), audit.Options{Genesis: s.Network.Genesis, Trust: s.Network.Trust(), Sources: []audit.Source{sealed{s}}, Files: files}))
	dated := testnet.New(testnet.Shape{Accounts: 3, EpochRounds: 4, BLS: true, Protocol: ledger.Protocol4})
	values["dated-genesis.json"], values["dated-receipt.json"] = dated.Genesis, pay(dated.Sealer())
	values["dated-cases.json"] = leafCases(dated.Sealer())
	writeVectors(t, dir, values)
}

func TestReceiptsVerifyAcrossTheSwitchAndForgeriesDoNot(t *testing.T) {
	for name, reason := range map[string]string{
		"receipt-before": "", "receipt-upgrade": "", "receipt-after": "", "receipt-operators": "",
		"receipt-reissued": "", "receipt-abridged": "leaves out amendments", "forged-history": "is not in the history",
		"forged-early": "its roster's protocol is 3", "forged-late": "its roster's protocol is 4", "forged-leaver": "has no validator",
	} {
		var r proof.Receipt
		if err := json.Unmarshal(vector("switch/"+name+".json"), &r); err != nil {
			t.Fatal(err)
		}
		founding := ledger.NewRoster(must(ledger.ParseGenesis(vector("genesis.json"))))
		err := proof.Trust{Roster: founding, AsOf: testnet.Start}.Verify(keys.BLS, &r, testnet.Start)
		if (err == nil) != (reason == "") || err != nil && !strings.Contains(err.Error(), reason) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
