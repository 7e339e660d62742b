package docs

import (
	"bytes"
	"encoding/json"
	"fmt"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func TestEachPartyCutsAReceiptOfOneEntry(t *testing.T) {
	s := testnet.New(testnet.Shape{Accounts: 3, Protocol: ledger.Protocol4}).Sealer()
	same(t, "the lapses", len(holdsAndAnswers(s, s.Writer(0), s.Writer(1)).Lapses), 1)
	for party := range ledger.ProcessorID(2) {
		at := proof.Cursor{Header: s.Network.Roster.Network}
		for _, block := range s.Blocks {
			prover, u := proof.NewProver(block), new(proof.Update)
			at = must(must(u, canon.Decode(canon.Encode(prover.Update(party, true)), u)).Check(at, party, true))
			u.EachWithCredits(func(l *ledger.Logged) {
				text, r := must(json.Marshal(must(u.Receipt(l.Position, nil)))), new(proof.Receipt)
				must(must(r, json.Unmarshal(text, r)).Sealer(s.Network.Scheme, s.Network.Roster))
				same(t, "the statement", []any{r.Entry, r.Outcome, r.Balance}, []any{l.Entry, l.Outcome, l.Balance})
				if l.Processor == party {
					same(t, "the receipt", canon.Encode(r), canon.Encode(must(prover.Receipt(l.Position, nil))))
				}
				block.Each(func(_ *ledger.Bundle, other *ledger.Logged) {
					same(t, "whether an entry shows", bytes.Contains(canon.Encode(r), other.Bytes), other.Position == l.Position)
				})
				r.Proof.Leaf[1]++
				_, err := r.Sealer(s.Network.Scheme, s.Network.Roster)
				same(t, "whether another salt is refused", err != nil, true)
			})
		}
	}
}

// leafCases returns each party's receipts for holds and their ends, and forgeries of the last, which is a payee's of a lapse.
func leafCases(s *testnet.Sealer) []receiptCase {
	f, block := &forger{Network: s.Network}, holdsAndAnswers(s, s.Writer(0), s.Writer(1))
	var last *proof.Receipt
	for party := range ledger.ProcessorID(2) {
		u := proof.NewProver(block).Update(party, true)
		u.EachWithCredits(func(l *ledger.Logged) {
			last = must(u.Receipt(l.Position, nil))
			f.add(fmt.Sprintf("%v at %d, for processor %d", l.Kind, l.Position, party), "", last, func(*proof.Evidence) {})
		})
	}
	f.restate("another amount", "claims", last, func(r *proof.Receipt) { r.Hold.Amount++ })
	f.add("a byte left over", "claims", last, func(e *proof.Evidence) { e.Leaf = append(e.Leaf, 0) })
	f.add("another salt", "inclusion", last, func(e *proof.Evidence) { e.Leaf[1]++ })
	f.add("another tip", "inclusion", last, func(e *proof.Evidence) { e.Hidden[0]++ })
	f.add("a sibling left over", "inclusion", last, func(e *proof.Evidence) { e.LeafPath.Siblings = append(e.LeafPath.Siblings, e.Hidden) })
	f.add("a run beside the leaf", "form", last, func(e *proof.Evidence) { e.Run = e.Leaf })
	hold := testnet.Transfer(40, "0:1", "1:1", 9)
	hold.HoldUntil = s.State.Time() + int64(time.Minute)
	held := s.Seal(s.Writer(0).Bundle(hold)).Header.Position
	part := s.Seal(s.Writer(1).Bundle(ledger.Entry{Kind: ledger.Accept, Resolves: held, Amount: 4, Memo: "\x01"}))
	f.add("part of a hold", "", lastReceipt(s, part), func(*proof.Evidence) {})
	return f.cases
}

func TestLeavesVerifyAndTheirForgeriesDoNot(t *testing.T) {
	var cases []receiptCase
	roster := ledger.NewRoster(must(ledger.ParseGenesis(vector("switch/dated-genesis.json"))))
	for _, c := range *must(&cases, json.Unmarshal(vector("switch/dated-cases.json"), &cases)) {
		r := new(proof.Receipt)
		_, err := must(r, json.Unmarshal(c.Receipt, r)).Sealer(keys.BLS, roster)
		same(t, c.Name, err == nil, c.Fails == "")
	}
}
