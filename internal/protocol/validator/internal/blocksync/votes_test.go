package blocksync

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/env"
	"github.com/tidewater-ledger/tidewater/proof"
)

func TestAReplayTakesNoFalseVotesThoughItChecksFew(t *testing.T) {
	n := testnet.New(testnet.Shape{EpochRounds: 80})
	sealer, fleet := n.Sealer(), proof.FleetOf(n.Roster)
	for sealer.Begin(); len(sealer.Blocks) < 5; {
		sealer.Seal(sealer.Traffic(1).Transfers(1, 2)...)
	}
	verify := func(edit func(queue []fetched)) error {
		s := &Syncer{env: &env.Env{Scheme: n.Scheme}, state: chain.New(n.Roster, n.Scheme)}
		for _, b := range sealer.Blocks {
			s.queue = append(s.queue, fetched{Block: new(*b)})
		}
		edit(s.queue)
		return s.verifyNext()
	}
	for at := range sealer.Blocks {
		for name, c := range map[string]struct{ other, forged, named bool }{
			"other true votes": {other: true},
			"a false seal":     {forged: true},
			"a false seal that forged headers lead to": {forged: true, named: true},
		} {
			err := verify(func(queue []fetched) {
				if b := queue[at]; c.other {
					b.Seal = *n.Certify(fleet, b.Header.Statement(proof.Commit, 2), fleet.Quorum())
				} else {
					b.Seal.Signature[0]++
				}
				for i := at + 1; c.named && i < len(queue); i++ {
					b := queue[i]
					b.Header.Previous, b.Header.ParentVotes = queue[i-1].Header.Hash(), queue[i-1].Votes().Hash()
					b.Seal.Statement = b.Header.Statement(proof.Commit, b.Seal.View)
				}
			})
			if (err != nil) != c.forged {
				t.Errorf("block %d has %s, and the check says: %v", at+1, name, err)
			}
		}
	}
}
