package epoch

import (
	"cmp"
	"math/rand/v2"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// newRandom returns a stream that every validator computes alike. ChaCha8's output is specified; the
// helpers of math/rand are not, so callers use Uint64 alone.
func newRandom(seed canon.Hash, purpose string, epoch uint64) *rand.ChaCha8 {
	return rand.NewChaCha8(canon.SumOf("draw", canon.Func(func(c *canon.Codec) {
		seed.Code(c)
		canon.U64(c, &epoch)
		canon.String(c, &purpose, len(purpose))
	})))
}

// sealOrder returns the order in which the fleet leads the seal. It depends on nothing but the roster, so no leader has
// any say in who follows it. Operators take turns, so that one operator's outage costs one view.
func sealOrder(roster *ledger.Roster) []ledger.ValidatorID {
	random := newRandom(roster.Seed, "seal", 0)
	operatorLuck := make([]uint64, len(roster.Operators))
	for i := range operatorLuck {
		operatorLuck[i] = random.Uint64()
	}
	candidates := make([]candidate, len(roster.Fleet))
	for i, id := range roster.Fleet {
		candidates[i] = candidate{id: id, luck: random.Uint64()}
	}
	dealTurns(roster, candidates)
	for i := range candidates {
		candidates[i].luck = operatorLuck[roster.Validators[candidates[i].id].Operator]
	}
	return ranked(candidates)
}

// succession orders a committee's members for leadership. Those who stay keep their places in its line, which begins
// with its leader, and newcomers go to the back. So one that was deposed comes first again only after all the others.
func succession(roster *ledger.Roster, members, line []ledger.ValidatorID, random *rand.ChaCha8) []ledger.ValidatorID {
	var newcomers []candidate
	for _, id := range members {
		if !slices.Contains(line, id) {
			newcomers = append(newcomers, candidate{id: id, luck: random.Uint64()})
		}
	}
	dealTurns(roster, newcomers)
	staying := slices.DeleteFunc(line, func(id ledger.ValidatorID) bool { return !slices.Contains(members, id) })
	return append(staying, ranked(newcomers)...)
}

// candidate is a validator with the keys by which it is ranked, most significant first.
type candidate struct {
	id         ledger.ValidatorID
	turn, luck uint64
}

func sortCandidates(candidates []candidate) {
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.turn, b.turn), cmp.Compare(a.luck, b.luck), cmp.Compare(a.id, b.id))
	})
}

// dealTurns numbers each operator's candidates, best first.
func dealTurns(roster *ledger.Roster, candidates []candidate) {
	sortCandidates(candidates)
	turns := make([]uint64, len(roster.Operators))
	for i := range candidates {
		operator := roster.Validators[candidates[i].id].Operator
		candidates[i].turn = turns[operator]
		turns[operator]++
	}
}

func ranked(candidates []candidate) []ledger.ValidatorID {
	sortCandidates(candidates)
	ids := make([]ledger.ValidatorID, len(candidates))
	for i, c := range candidates {
		ids[i] = c.id
	}
	return ids
}
