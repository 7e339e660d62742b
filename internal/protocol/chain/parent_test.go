package chain_test

import (
	"errors"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/proof"
)

type countedScheme struct {
	keys.Scheme
	checks int
}

func (s *countedScheme) Verify(claims ...keys.Claim) bool {
	s.checks += len(claims)
	return s.Scheme.Verify(claims...)
}

func TestAParentsVotesAreCheckedOnlyIfTheyAreNew(t *testing.T) {
	n := testnet.New(testnet.Shape{})
	s, scheme, fleet := n.Sealer(), &countedScheme{Scheme: n.Scheme}, proof.FleetOf(n.Roster)
	replica := chain.New(n.Roster, scheme)
	for range 4 {
		s.Seal()
	}
	for i, checks := range []int{0, 0, 0, 2, 2} {
		b := *s.Blocks[i]
		if i == 2 {
			b.Seal = *n.Certify(fleet, b.Header.Statement(proof.Commit, 4), len(fleet.Members))
		}
		if _, err := replica.Replay(&b); err != nil || scheme.checks != checks {
			t.Fatalf("block %d: %d checks so far, and %v", i+1, scheme.checks, err)
		}
	}

	head := replica.Head()
	unsigned := head.Votes()
	unsigned.Seal.View++
	lopsided := n.Certify(fleet, head.Endorsement.Statement, len(fleet.Members))
	lopsided.Signers = proof.NewSigners(len(fleet.Members))
	var signatures []keys.VoteSignature
	slot := s.Blocks[4].Slots[0]
	for _, id := range append(slot.Members[2:4:4], s.State.Epoch().Plan.Committees[1-slot.Committee].Members...) {
		lopsided.Signers.Add(fleet.Seat(id))
		signatures = append(signatures, n.Voters[id].Sign(lopsided.Message(n.Roster.Network)))
	}
	lopsided.Signature, _ = n.Scheme.Combine(signatures)
	must(t, fleet.Verify(n.Scheme, lopsided, fleet.Quorum()))
	for name, votes := range map[string]*proof.Votes{
		"a false seal": unsigned, "no endorsement": {Seal: head.Seal}, "an older header's votes": s.Blocks[3].Votes(),
		"half a committee": {Seal: head.Seal, Endorsement: lopsided},
	} {
		h := s.Execute(testnet.Content{}).Header
		h.ParentVotes = votes.Hash()
		taken := replica.TakeVotes(votes)
		if _, executed := replica.Execute(h, nil, nil); !errors.Is(taken, chain.ErrRejected) || !errors.Is(executed, chain.ErrRejected) {
			t.Errorf("%s: %v, and then %v", name, taken, executed)
		}
	}
}
