package epoch

import (
	"math"
	"slices"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// Dealing a quarter of the columns may leave a committee with too many missing members, or with too few new ones.
// From protocol 5 on, such a committee then exchanges members with the others and with the reserves, in any seats.

// What an exchange tries to lessen, worst first. Each weight outweighs what one exchange can change of those below it.
const (
	flawOperator = 1 << 40 // for each seat over an operator's share
	flawNoQuorum = 1 << 35 // for a committee that lacks one, and for each member that it lacks
	flawDead     = 1 << 30 // for each missing member beyond f
	flawRegion   = 1 << 25 // for each seat over a region's share
	flawUnmoved  = 1 << 20 // for each newcomer short of a quarter
	flawNoSpare  = 1 << 15 // for a committee that can do without no further member
	flawColumn   = 1 << 10 // for an exchange between columns, which takes new connections
	flawNotDue   = 1 << 8  // for an exchange of a seat that this epoch does not deal
)

// longestChain is how many exchanges are tried together. Luck decides between equal ones, so up to mostChains are tried.
const longestChain, mostChains = 8, 4

// row is a committee that is being mended, with counts of its members.
type row struct {
	*draw
	members            []ledger.ValidatorID
	sat                []bool // by validator: whether it is a member in the epoch before
	operators, regions []int
	crowding           int64 // the flaws of those two
	missing, unmoved   int
}

// count takes a member in for 1, and out for -1.
func (r *row) count(id ledger.ValidatorID, by int) {
	over := func(held *int, share int) int64 {
		*held += by
		return int64(max(*held, share) - max(*held-by, share))
	}
	t := r.traits[id]
	r.crowding += flawOperator*over(&r.operators[t.operator], r.operatorShare[t.operator]) + flawRegion*over(&r.regions[t.region], r.regionShare[t.region])
	r.missing += by * r.dead(id)
	if !r.sat[id] {
		r.unmoved -= by
	}
}

func (r *row) flaws() int64 {
	size := len(r.members)
	sum := r.crowding + flawUnmoved*int64(max(r.unmoved, 0))
	if beyond := r.missing - ledger.Faults(size); beyond >= 0 {
		sum += flawNoSpare + flawDead*int64(beyond)
	}
	if lacking := ledger.Quorum(size) - (size - r.missing); lacking > 0 {
		sum += flawNoQuorum * int64(1+lacking)
	}
	return sum
}

// replace counts one member in place of another, and returns by how much the flaws grow. The reserves have no counts, and no flaws.
func (r *row) replace(out, in ledger.ValidatorID) int64 {
	if r.draw == nil {
		return 0
	}
	before := r.flaws()
	r.count(out, -1)
	r.count(in, 1)
	return r.flaws() - before
}

// wants reports whether the committee needs a change that replacing a member would help with.
func (r *row) wants(out, in ledger.ValidatorID) bool {
	room := func(id ledger.ValidatorID) int {
		return r.regionShare[r.traits[id].region] - r.regions[r.traits[id].region]
	}
	return r.missing > ledger.Faults(len(r.members)) && r.dead(out) > r.dead(in) ||
		r.unmoved > 0 && r.sat[out] && !r.sat[in] ||
		r.crowding > 0 && room(out) < 0 && room(in) >= 0
}

// exchange is of a seat in one row with a seat in another.
type exchange struct {
	here, there   *row
	seat, another int
}

// flip makes the exchange or undoes it, and returns by how much the flaws grow.
func (e exchange) flip() int64 {
	out, in := e.here.members[e.seat], e.there.members[e.another]
	e.here.members[e.seat], e.there.members[e.another] = in, out
	return e.here.replace(out, in) + e.there.replace(in, out)
}

// mended returns the seating of an epoch once no exchange helps any more.
func (s Seating) mended(d *draw, epoch uint64, before Seating) Seating {
	s = s.clone()
	quarter, columns := s.due(epoch)
	var rows []*row
	for c, members := range s.Committees {
		r := &row{
			draw: d, members: members, sat: make([]bool, len(d.traits)), unmoved: columns,
			operators: make([]int, len(d.operatorShare)), regions: make([]int, len(d.regionShare)),
		}
		for _, id := range before.Committees[c] {
			r.sat[id] = true
		}
		for _, id := range members {
			r.count(id, 1)
		}
		rows = append(rows, r)
	}
	all := append(slices.Clip(rows), &row{members: s.Reserves})
	for helped := true; helped; {
		helped = false
		for _, r := range rows {
			for r.mend(all, quarter) {
				helped = true
			}
		}
	}
	return s
}

// mend makes the best exchange that this committee wants, if that lessens the flaws of all rows together, and reports whether it did.
// A newcomer may crowd its region until a further member has gone. So to get one, it tries a chain of exchanges.
func (r *row) mend(rows []*row, quarter int) bool {
	for try := 0; r.flaws() > flawNoSpare && (try == 0 || r.unmoved > 0 && try < mostChains); try++ {
		if r.tryChain(rows, quarter) {
			return true
		}
	}
	return false
}

func (r *row) tryChain(rows []*row, quarter int) bool {
	var chain []exchange
	var growth int64
	for short := r.unmoved > 0; len(chain) == 0 || short && len(chain) < longestChain; {
		e, found := r.best(rows, quarter, chain)
		if !found {
			break
		}
		if chain, growth = append(chain, e), growth+e.flip(); growth < 0 {
			return true
		}
	}
	for _, e := range slices.Backward(chain) {
		e.flip()
	}
	return false
}

// best returns the wanted exchange that adds the fewest flaws, among the seats that some others have left alone.
func (r *row) best(rows []*row, quarter int, made []exchange) (best exchange, found bool) {
	least := int64(math.MaxInt64)
	for _, there := range rows {
		for seat, out := range r.members {
			for another, in := range there.members {
				overlaps := func(e exchange) bool { return e.seat == seat || e.there == there && e.another == another }
				if there == r || there.draw == nil && r.traits[in].absent == lost || !r.wants(out, in) || slices.ContainsFunc(made, overlaps) {
					continue
				}
				e := exchange{r, there, seat, another}
				growth := e.flip() + int64(r.random.Uint64()%costLuck)
				if e.flip(); there.draw != nil && seat != another {
					growth += flawColumn
				}
				if seat%4 != quarter {
					growth += flawNotDue
				}
				if growth < least {
					best, least, found = e, growth, true
				}
			}
		}
	}
	return best, found
}
