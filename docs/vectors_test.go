// Package docs has the tests that keep the published formats true.
package docs

import (
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/service/audit"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

var update = flag.Bool("update", false, "rewrite the test vectors; only for a new version of the formats")

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// story seals the history that the vectors tell, and returns the blocks of the receipts.
func story() (s *testnet.Sealer, busy, amended, answers *proof.Block) {
	s = testnet.New(testnet.Shape{Accounts: 3, EpochRounds: 4, BLS: true, Protocol: ledger.Protocol3}).Sealer()
	n := s.Network
	zero, one, authority := n.Writer(0, 1), n.Writer(1, 1), n.Writer(ledger.Authority, 1)
	s.Seal(zero.Swap, one.Swap, authority.Swap)

	var payments []ledger.Entry
	for i := range uint64(17) {
		payments = append(payments, testnet.Transfer(i, "0:1", "1:2", 60))
	}
	payments[16].Key = must(ledger.ParseKey("123e4567-e89b-12d3-a456-426614174000"))
	_, next := n.Party("next key")
	joiner, _, _ := n.Validator(8)
	operator, _ := n.Party("next operator key")
	found, foundKey := n.Party("the authority's next key")
	found.Name = n.Genesis.Authority.Name
	raised := n.Genesis.Quota
	raised.NewAccounts *= 2
	paying := zero.Bundle(payments...)
	busy = s.Commit(testnet.Content{Nonces: []ledger.Nonce{{1, 2, 3}}, Bundles: []*ledger.Bundle{paying, paying, one.Bundle(
		ledger.Entry{Kind: ledger.Open, Key: ledger.KeyOf(1), Body: []byte("a profile")},
		testnet.Transfer(2, "1:0", "1:3", 300), testnet.Transfer(3, "1:0", "0:9", 1), testnet.Transfer(4, "1:0", "65535:0", 40),
		testnet.Rotation(n.Roster.Network, 1, ledger.KeyOf(5), n.Processors[1], next),
		n.Approve(n.Roster, ledger.KeyOf(6), &ledger.Amendment{
			Validators: []ledger.Change{{ID: 8, Validator: joiner}},
			Quotas:     []ledger.QuotaChange{{Processor: 1, Quota: raised}},
			Operators:  []ledger.OperatorKey{{ID: 3, Key: operator.Key}}, Threshold: 4,
			Suspensions: []ledger.Suspension{{Processor: 1}}, ProcessorKeys: []ledger.ProcessorKey{{Processor: ledger.Authority, Party: found}},
		}),
	)}}).Block
	s.Commit(testnet.Content{Rounds: 2, Fenced: []int{0}, Passed: []int{1}})
	n.Authority = foundKey
	authority = s.Writer(ledger.Authority)
	s.EndEpoch() // the plan of this epoch was drawn before the amendment was logged

	own := testnet.Account("65535:0")
	amended = s.Seal(authority.Bundle(
		ledger.Entry{Kind: ledger.Embargo, Key: ledger.KeyOf(3), To: testnet.Account("1:1"), Reference: "court order 12"},
		ledger.Entry{Kind: ledger.Lift, Key: ledger.KeyOf(4), To: testnet.Account("1:1")},
		ledger.Entry{Kind: ledger.Redeem, Key: ledger.KeyOf(1), From: own, To: own, Amount: 40},
		ledger.Entry{Kind: ledger.Issue, Key: ledger.KeyOf(2), From: own, To: testnet.Account("0:0"), Amount: 1 << 40},
	))
	return s, busy, amended, holdsAndAnswers(s, zero, one)
}

// holdsAndAnswers seals a block with every optional field, and returns the next, in which its holds end.
func holdsAndAnswers(s *testnet.Sealer, zero, one *testnet.Writer) *proof.Block {
	now, first := s.State.Time(), s.State.Books().Position+1
	payment := func(key uint64, edit func(*ledger.Entry)) ledger.Entry {
		e := testnet.Transfer(key, "0:0", "1:0", int64(key))
		edit(&e)
		return e
	}
	holdFor := func(d time.Duration) func(*ledger.Entry) {
		return func(e *ledger.Entry) { e.HoldUntil = now + int64(d) }
	}
	s.Seal(zero.Bundle(
		payment(21, holdFor(time.Minute)), payment(22, holdFor(time.Minute)), payment(23, holdFor(300*time.Millisecond)),
		payment(24, holdFor(time.Hour)),
		payment(25, func(e *ledger.Entry) { e.Deadline = now }),
		payment(26, func(e *ledger.Entry) { e.Linked = true }), payment(27, func(e *ledger.Entry) { e.Amount = 1 << 50 }),
		ledger.Entry{Kind: ledger.Claim, Key: ledger.KeyOf(29), Linked: true},
		payment(28, func(e *ledger.Entry) {
			e.Deadline, e.Returns, e.Reference = now+int64(time.Minute), 4, `Invoice "7", café`
			e.Memo = "\x00\xff"
		}),
	))
	account := testnet.Account("1:0")
	ahead := func(years int) ledger.Key { // which its tip notes
		return ledger.DatedKey(time.Unix(0, now).UTC().AddDate(years, 0, 0), [16]byte{})
	}
	return s.Seal(one.Bundle(
		ledger.Entry{Kind: ledger.Accept, Key: ledger.KeyOf(21), Resolves: first, Reference: "thanks"},
		ledger.Entry{Kind: ledger.Refuse, Key: ledger.KeyOf(22), Resolves: first + 1},
		ledger.Entry{Kind: ledger.Accept, Key: ledger.KeyOf(23), Resolves: first + 2},
		ledger.Entry{Kind: ledger.Freeze, Key: ahead(1), From: account}, testnet.Transfer(25, "1:0", "0:0", 1),
		ledger.Entry{Kind: ledger.Attest, Key: ledger.KeyOf(26), From: account},
		ledger.Entry{Kind: ledger.Unfreeze, Key: ahead(20), From: account},
	))
}

// sealed serves a sealer's blocks to an audit.
type sealed struct{ *testnet.Sealer }

func (sealed) String() string                           { return "the story" }
func (sealed) Origin() string                           { return "the story" }
func (sealed) Reject(string) bool                       { return false }
func (s sealed) Height(context.Context) (uint64, error) { return s.State.Height(), nil }

func (s sealed) Block(_ context.Context, height uint64) (*proof.Block, error) {
	return s.Blocks[height-1], nil
}

func steps(r *proof.Receipt, report *audit.Report) map[string]any {
	e, encoding := &r.Proof, func(v canon.Value) canon.Hex { return canon.Encode(v) }
	return map[string]any{
		"network": report.Network, "last_position": report.Position, "log_hash": report.LogHash,
		"entry": canon.Hex(r.Entry.Append(nil)), "run_leaf": ledger.RunLeaf(e.Run),
		"label": encoding(&e.Bundle), "label_hash": e.Bundle.Digest(), "result": encoding(&e.Result), "result_leaf": e.Result.Leaf(&e.Bundle),
		"slot": encoding(&e.Slot), "endorsement": encoding(e.Endorsement), "endorsement_vote_message": e.Endorsement.Message(report.Network),
		"header": encoding(&e.Header), "header_hash": e.Header.Hash(), "seal": encoding(&e.Seal), "seal_vote_message": e.Seal.Message(report.Network),
	}
}

// vectorsFolder returns where a test is to write the vectors of a subfolder. They are compared with the published ones when it ends.
func vectorsFolder(t *testing.T, subfolder string) string {
	if *update {
		return filepath.Join("vectors", subfolder)
	}
	dir := t.TempDir()
	t.Cleanup(func() {
		for _, file := range must(os.ReadDir(dir)) {
			if !bytes.Equal(must(os.ReadFile(filepath.Join(dir, file.Name()))), vector(filepath.Join(subfolder, file.Name()))) {
				t.Errorf("%s has changed. If that is meant, change formats.md too, and run: go test ./docs -update", file.Name())
			}
		}
	})
	return dir
}

func writeVectors(t *testing.T, dir string, values map[string]any) {
	for name, value := range values {
		if err := os.WriteFile(filepath.Join(dir, name), append(must(json.MarshalIndent(value, "", "  ")), '\n'), 0o600); err != nil {
			t.Fatal(err)
		}
	}
}

func TestVectorsAreWhatTheCodeWrites(t *testing.T) {
	dir := vectorsFolder(t, "")
	s, busy, amended, answers := story()
	files := audit.Files{History: filepath.Join(dir, "history.csv"), Balances: filepath.Join(dir, "balances.csv"), Raw: filepath.Join(dir, "log.raw")}
	files.Entries = filepath.Join(dir, "entries.csv")
	report := must(audit.Run(t.Context(), audit.Options{Genesis: s.Network.Genesis, Trust: s.Network.Trust(), Sources: []audit.Source{sealed{s}}, Files: files}))
	var rejected uint64
	busy.Each(func(_ *ledger.Bundle, l *ledger.Logged) {
		if l.Outcome == ledger.InsufficientFunds {
			rejected = l.Position
		}
	})
	history, answer := s.State.Roster().Amendments, s.Blocks[len(s.Blocks)-2].Header.Position+1
	transfer := must(proof.NewProver(busy).Receipt(rejected, history))
	byValidators, byOperators := retired(s, transfer)
	writeVectors(t, dir, map[string]any{
		"retired-validators.json": byValidators, "retired-operators.json": byOperators,
		"genesis.json": s.Network.Genesis, "receipt-transfer.json": transfer, "steps.json": steps(transfer, report),
		"receipt-amended.json": must(proof.NewProver(amended).Receipt(amended.Header.Position, history)),
		"receipt-embargo.json": must(proof.NewProver(amended).Receipt(amended.Header.Position-3, history)),
		"receipt-return.json":  must(proof.NewProver(s.Blocks[len(s.Blocks)-2]).Receipt(answer-1, history)),
		"receipt-lapse.json":   must(proof.NewProver(answers).Receipt(report.Position, history)),
		"receipt-accept.json":  must(proof.NewProver(answers).Receipt(answer, history)),
		"receipt-balance.json": must(proof.NewProver(answers).Receipt(answer+5, history)),
	})
	lapse := must(proof.NewProver(answers).Receipt(report.Position, history))
	if err := os.WriteFile(filepath.Join(dir, "cases.jsonl"), cases(s, transfer, lapse), 0o600); err != nil {
		t.Fatal(err)
	}
	later := map[string]any{}
	for name, r := range ownTime(s, transfer) {
		if later[name] = r; name == "rekeyed-two.json" {
			sealer, h := must(r.Sealer(keys.BLS, s.Network.Roster)), &r.Proof.Header
			later["anchor.json"] = proof.Trust{Roster: sealer, Since: h.Mark(), AsOf: time.Unix(0, h.Time).Add(30 * 24 * time.Hour)}.Anchor()
		}
	}
	writeVectors(t, dir, later)
}

func vector(name string) []byte { return must(os.ReadFile(filepath.Join("vectors", name))) }
