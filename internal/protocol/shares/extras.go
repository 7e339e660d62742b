package shares

import (
	"encoding/binary"
	"math/big"
	"math/rand/v2"
	"slices"
	"sort"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// If a third of a fleet is silent, another third lies and a region is lost, only a twelfth is left. Its shares may be twins, so they need
// not decode. But if each validator also keeps a few shards that a lot has drawn for it, then any twelfth has enough different ones.

// The lots of one volume in 2^riskBits, at most, leave some twelfth short. Nobody has a say in them.
const riskBits = 64

// Extras returns the shards that a validator keeps of a volume beside its own. A larger count only adds to them.
func (c Code) Extras(volume uint64, id ledger.ValidatorID, own, count int) []int {
	lot := canon.Sum("extra shards", binary.BigEndian.AppendUint16(binary.BigEndian.AppendUint64(nil, volume), uint16(id)))
	random, extras := rand.NewChaCha8(lot), make([]int, 0, count)
	for len(extras) < count {
		if index := int(random.Uint64() % uint64(c.Shards)); index != own && !slices.Contains(extras, index) {
			extras = append(extras, index)
		}
	}
	return extras
}

// ExtraCount returns the fewest extra shards with which the claims of all but the faulty are roomy. It is 5 among 960.
func (c Code) ExtraCount(fleet int) int {
	left := fleet - 2*ledger.Faults(fleet) - fleet/4
	return sort.Search(c.Needed-1, func(extras int) bool { return c.decode(left, extras, fleet) })
}

// enoughWith is Enough for validators that each keep so many extra shards.
func (c Code) enoughWith(extras, fleet int) int {
	if extras == 0 {
		return c.Enough(fleet)
	}
	return sort.Search(c.tooFew(fleet)+1, func(holders int) bool { return c.decode(holders, extras, fleet) }) + ledger.Faults(fleet)
}

// decode reports whether any so many of a fleet have Needed different shards. Otherwise some Needed-1 shards are all that they have. It
// adds up the chance of that over all such shards, and over all such holders, whose own shards must be among those.
func (c Code) decode(holders, extras, fleet int) bool {
	if holders > c.tooFew(fleet) {
		return true
	} else if holders < 1 {
		return false
	}
	choose := func(n, k int) *big.Int { return new(big.Int).Binomial(int64(n), int64(k)) }
	ofEach := func(ways *big.Int) *big.Int { return ways.Exp(ways, big.NewInt(int64(holders)), nil) }
	short := ofEach(choose(c.Needed-2, extras))
	short.Mul(short, choose(c.Shards, c.Needed-1)).Mul(short, choose(c.tooFew(fleet), holders))
	return short.Lsh(short, riskBits).Cmp(ofEach(choose(c.Shards-1, extras))) <= 0
}
