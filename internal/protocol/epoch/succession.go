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

// A certificate holds the first votes to arrive, so whoever is in nearly all of them is on a quick
// machine. Tardiness forgets over about tardyRounds, and grows by tardyStep for each certificate missed.
const (
	tardyRounds = 64
	tardyStep   = 512
)

// succession orders members for leadership. An incumbent stays first. Then come those seen lately
// before the absent, and among each the operators in good standing before those whose leaders failed.
// The quick come before the tardy, since one slow leader delays every round. Operators take turns,
// so that one operator's outage costs one view.
func (s *State) succession(roster *ledger.Roster, members, incumbent []ledger.ValidatorID, epoch uint64, random *rand.ChaCha8) []ledger.ValidatorID {
	type candidate struct {
		id                             ledger.ValidatorID
		rank, until, tardy, turn, luck uint64
	}
	candidates := make([]candidate, len(members))
	for i, id := range members {
		c := candidate{id: id, rank: 1, luck: random.Uint64()}
		if slices.Contains(incumbent, id) {
			c.rank = 0
		} else if s.absent(roster, id) {
			c.rank = 2
		}
		c.until = max(epoch, s.operators[roster.Validators[id].Operator].until)
		c.tardy = uint64(bits.Len16(s.tardiness[id] / tardyStep))
		candidates[i] = c
	}
	order := func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.until, b.until), cmp.Compare(a.tardy, b.tardy),
			cmp.Compare(a.turn, b.turn), cmp.Compare(a.luck, b.luck), cmp.Compare(a.id, b.id))
	}
	slices.SortFunc(candidates, order)
	turns := make([]uint64, len(s.operators))
	for i := range candidates {
		operator := roster.Validators[candidates[i].id].Operator
		candidates[i].turn = turns[operator]
		turns[operator]++
	}
	slices.SortFunc(candidates, order)
	ids := make([]ledger.ValidatorID, len(candidates))
	for i, c := range candidates {
		ids[i] = c.id
	}
	return ids
}
