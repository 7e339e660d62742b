package docs

import (
	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// ownTime goes on with the story. The founders' vote keys are replaced: first the two that a fleet of eight tolerates, and then
// the rest. With the old keys, someone seals another payment at the position of a true receipt.
func ownTime(s *testnet.Sealer, transfer *proof.Receipt) map[string]*proof.Receipt {
	w := s.Writer(0)
	_, fourth := s.Network.Party("next operator key") // the story has raised the threshold
	replace := func(from, to int) *proof.Receipt {
		a := &ledger.Amendment{}
		for id := from; id < to; id++ {
			v, _, _ := s.Network.Validator(200 + id)
			a.Validators = append(a.Validators, ledger.Change{ID: ledger.ValidatorID(id), Validator: v})
		}
		entry := s.Network.Approve(s.State.Roster(), ledger.KeyOf(uint64(200+from)), a)
		a.Approvals = append(a.Approvals, ledger.Approval{Operator: 3, Signature: fourth.Sign(a.Terms())})
		entry.Body = canon.Encode(a)
		s.Seal(w.Bundle(entry))
		s.EndEpoch()
		s.EndEpoch()
		b := s.Seal(w.Bundle(testnet.Transfer(uint64(300+from), "0:0", "0:1", 1)))
		return must(proof.NewProver(b).Receipt(b.Header.Position, s.State.Roster().Amendments))
	}
	two, all := replace(0, 2), replace(2, 8)

	forged := testnet.New(testnet.Shape{Accounts: 3, EpochRounds: 4, BLS: true, Protocol: ledger.Protocol3}).Sealer()
	var payments []ledger.Entry
	for key := range transfer.Position {
		payments = append(payments, testnet.Transfer(key, "0:0", "1:0", 9))
	}
	b := forged.Seal(forged.Writer(0).Bundle(payments...))
	return map[string]*proof.Receipt{
		"rekeyed-two.json": two, "rekeyed-all.json": all, "retired-own-time.json": must(proof.NewProver(b).Receipt(transfer.Position, nil)),
	}
}
