package testnet

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/proof"
)

func history(shape Shape) *Sealer {
	s := New(shape).Sealer()
	w := s.Writer(0)
	for key := range uint64(20) {
		s.Commit(Content{Bundles: append(s.Blocks[1].Slots[0].Bundles(), w.Bundle(Transfer(key, "0:1", "1:2", 60))), Rounds: key % 3})
	}
	return s
}

func TestSealedBlocksVerifyAndReplay(t *testing.T) {
	for _, bls := range []bool{false, true} {
		s := history(Shape{BLS: bls})
		n := s.Network
		if err := n.Genesis.CheckPossession(n.Scheme); err != nil {
			t.Fatal(err)
		}
		state := chain.New(n.Roster, n.Scheme)
		for _, sealed := range s.Blocks {
			var b proof.Block
			must(canon.Decode(canon.Encode(sealed), &b))
			must(proof.VerifyClaims(n.Scheme, state.Claims(&b.Header)...))
			must(b.Verify(n.Scheme, state.Roster()))
			_, err := state.Replay(&b)
			must(err)
		}
		if got := state.AllBalances()[1][1]; got != 40 || state.Books().Position != 21 {
			t.Errorf("the payer has %d at position %d", got, state.Books().Position)
		}
	}
}

func TestTheSeedDecidesEveryByte(t *testing.T) {
	head := func(seed uint64) canon.Hash { return history(Shape{Seed: seed}).State.HeadHash() }
	if first, again, other := head(1), head(1), head(2); first != again || first == other {
		t.Errorf("seeds 1, 1 and 2 give %s, %s and %s", first, again, other)
	}
}

func TestModelRefusesOtherSignersAndMessages(t *testing.T) {
	n := New(Shape{})
	fleet := proof.FleetOf(n.Roster)
	c := n.Certify(fleet, proof.Statement{}, 6)
	claim, err := fleet.Claim(c, 6)
	must(err)
	for bit := range 256 {
		wrong := claim
		if wrong.Message[bit/8] ^= 1 << (bit % 8); Model.Verify(wrong) {
			t.Errorf("accepted a message with bit %d flipped", bit)
		}
	}
	if c.Signers.Add(6); !Model.Verify(claim) || fleet.Verify(Model, c, 6) == nil {
		t.Error("refused the true signers, or accepted one more")
	}
}
