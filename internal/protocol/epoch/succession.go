package epoch

import (
	"cmp"
	"math/bits"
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

// sealOrder returns the order in which the fleet leads the seal in an epoch. It depends on nothing but the
// roster and the epoch's number, so no leader has any say in who follows it. Operators take turns, so that one
// operator's outage costs one view, and each epoch starts one place further on.
func sealOrder(roster *ledger.Roster, epoch uint64) []ledger.ValidatorID {
	random := newRandom(roster.Network, "seal", 0)
	operatorLuck := make([]uint64, len(roster.Genesis.Operators))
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
	order := ranked(candidates)
	first := epoch % uint64(len(order))
	return slices.Concat(order[first:], order[:first])
}

// succession orders a committee's members for leadership. An incumbent stays first. Then come those that are
// present, and among them the quick before the tardy, since one slow leader delays every slot after its own.
func (s *State) succession(roster *ledger.Roster, members, incumbent []ledger.ValidatorID, random *rand.ChaCha8) []ledger.ValidatorID {
	candidates := make([]candidate, len(members))
	for i, id := range members {
		a := s.attendanceOf(id)
		c := candidate{id: id, rank: 1, tardy: uint64(bits.Len16(a.tardiness / tardyStep)), luck: random.Uint64()}
		if a.missed >= missingAfter {
			c.rank = 2
		} else if slices.Contains(incumbent, id) {
			c.rank = 0
		}
		candidates[i] = c
	}
	dealTurns(roster, candidates)
	return ranked(candidates)
}

// candidate is a validator with the keys by which it is ranked, most significant first.
type candidate struct {
	id                      ledger.ValidatorID
	rank, tardy, turn, luck uint64
}

func sortCandidates(candidates []candidate) {
	slices.SortFunc(candidates, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.tardy, b.tardy), cmp.Compare(a.turn, b.turn),
			cmp.Compare(a.luck, b.luck), cmp.Compare(a.id, b.id))
	})
}

// dealTurns numbers each operator's candidates, best first.
func dealTurns(roster *ledger.Roster, candidates []candidate) {
	sortCandidates(candidates)
	turns := make([]uint64, len(roster.Genesis.Operators))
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
