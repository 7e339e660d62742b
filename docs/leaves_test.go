package docs

import (
	"bytes"
	"encoding/json"
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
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
