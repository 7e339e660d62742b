package epoch

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Seating is a grid: each row is a committee, and each column is the same seat in every committee.
//
// Batches spread along columns. A column is filled from one region and validators move only within
// theirs, so nearly all of the log's traffic stays inside a region, on connections that never change.
type Seating struct {
	Committees [][]ledger.ValidatorID
	Reserves   []ledger.ValidatorID // longest waiting first
}

// What a draw tries to avoid, worst first. Each weight outweighs any sum of the ones below it.
const (
	costOperator = 1 << 50 // for each seat over an operator's share of a committee
	costDead     = 1 << 44 // for each missing member beyond those that a committee can do without
	costRegion   = 1 << 37 // for each seat over a region's share
	costStaying  = 1 << 30
	costAbsent   = 1 << 13 // for each pair of validators in a committee, times both their absences
	costLuck     = 1 << 7
)

// absence is what the log shows of a validator lately, as a weight.
type absence int64

const (
	present absence = iota
	unheard         // its committee is stalled, so nobody reports on it
	missing         // the draw does not count on it
	lost            // and it has missed several batches since it last signed, so it is not merely slow; from protocol 5 on
)

func allPresent(ledger.ValidatorID) absence { return present }

func firstSeating(roster *ledger.Roster, seed canon.Hash) Seating {
	params := roster.Genesis.Params
	seated := slices.Clone(roster.Fleet[:params.Seats()])
	slices.SortStableFunc(seated, func(a, b ledger.ValidatorID) int {
		va, vb := &roster.Validators[a], &roster.Validators[b]
		return cmp.Or(cmp.Compare(va.Region, vb.Region), cmp.Compare(va.Operator, vb.Operator))
	})
	s := Seating{Committees: make([][]ledger.ValidatorID, params.Committees), Reserves: roster.Fleet[params.Seats():]}
	for i, id := range seated {
		c := i % len(s.Committees)
		s.Committees[c] = append(s.Committees[c], id)
	}
	d := newDraw(roster, newRandom(seed, "seating", 0), allPresent)
	for range 3 { // later passes mend what the order of columns forced on the first
		for seat := range int(params.CommitteeSize) {
			d.deal(s, seat, 0)
		}
	}
	for d.level(s) { // dealing a column never raises an operator over its share again
	}
	return s
}

// level takes one seat from an operator that has more than its share of a committee, and reports whether
// there was one. Dealing changes one column at a time, and this may need several at once.
func (d *draw) level(s Seating) bool {
	seats := make([][]int, len(s.Committees)) // by committee, then by operator
	for c, members := range s.Committees {
		seats[c] = make([]int, len(d.operatorShare))
		for _, id := range members {
			seats[c][d.traits[id].operator]++
		}
	}
	for operator, share := range d.operatorShare {
		over := slices.IndexFunc(seats, func(held []int) bool { return held[operator] > share })
		if over < 0 {
			continue
		}
		under := slices.IndexFunc(seats, func(held []int) bool { return held[operator] < share })
		// Each swap brings another operator in, which gives up a seat in turn, until one comes that had
		// fewer seats here than there. An operator that had at least as many always has one left to give.
		here, there, swapped := s.Committees[over], s.Committees[under], make([]bool, len(s.Committees[over]))
		for seats[over][operator] >= seats[under][operator] {
			seat := 0
			for swapped[seat] || d.traits[here[seat]].operator != operator {
				seat++
			}
			here[seat], there[seat], swapped[seat] = there[seat], here[seat], true
			operator = d.traits[here[seat]].operator
		}
		return true
	}
	return false
}

// shuffled returns the seating of an epoch. The quarter of the columns that has sat longest is dealt
// again, so a quarter of every committee moves. Each of those columns also takes in one reserve, as far as they go.
//
// Nobody reports on reserves, or on a committee that orders nothing, so what the log shows of both may be long out of date.
// A committee that has been stuck for a whole epoch may stay so for ever otherwise, so in time every reserve is tried in every seat of it.
func (s Seating) shuffled(d *draw, epoch uint64, stuck proof.Committees) Seating {
	s = s.clone()
	quarter, columns := s.due(epoch)
	first := 0
	if stuck != 0 && len(s.Reserves) > 0 && len(s.Reserves) < columns {
		first = int(d.random.Uint64() % uint64(columns))
	}
	for i := range columns {
		seat := quarter + 4*((first+i)%columns)
		if i < len(s.Reserves) {
			d.relieve(&s, seat, stuck)
		}
		d.deal(s, seat, costStaying)
	}
	return s
}

// due returns the first of the columns that an epoch deals, which are every fourth, and their number.
func (s Seating) due(epoch uint64) (first, columns int) {
	first = int((epoch - 1) % 4)
	return first, (len(s.Committees[0]) - first + 3) / 4
}

// fitted returns the seating with a new roster's joiners as reserves, and its leavers replaced.
func (s Seating) fitted(d *draw) Seating {
	s, roster := s.clone(), d.roster
	placed := make([]bool, len(roster.Validators))
	for _, id := range slices.Concat(append([][]ledger.ValidatorID{s.Reserves}, s.Committees...)...) {
		placed[id] = true
	}
	s.Reserves = slices.DeleteFunc(s.Reserves, func(id ledger.ValidatorID) bool { return !roster.Has(id) })
	for _, id := range roster.Fleet {
		if !placed[id] {
			s.Reserves = append(s.Reserves, id)
		}
	}
	for _, members := range s.Committees {
		for seat, id := range members {
			if !roster.Has(id) { // a roster always has enough validators for the seats
				cost := d.costs(members, seat)
				members[seat] = slices.MinFunc(s.Reserves, func(a, b ledger.ValidatorID) int {
					return cmp.Compare(cost(a), cost(b))
				})
				s.Reserves = slices.DeleteFunc(s.Reserves, func(r ledger.ValidatorID) bool { return r == members[seat] })
			}
		}
	}
	return s
}

func (s Seating) clone() Seating {
	clone := Seating{Reserves: slices.Clone(s.Reserves)}
	for _, members := range s.Committees {
		clone.Committees = append(clone.Committees, slices.Clone(members))
	}
	return clone
}

type draw struct {
	roster *ledger.Roster
	random *rand.ChaCha8
	traits []traits // by validator
	// The most seats that each operator and region should have in one committee.
	operatorShare, regionShare []int
	// spare is how many more members a committee must be able to do without, once it has seated a missing reserve.
	spare int
}

type traits struct {
	operator, region int
	absent           absence
}

func newDraw(roster *ledger.Roster, random *rand.ChaCha8, absent func(ledger.ValidatorID) absence) *draw {
	d := &draw{roster: roster, random: random, traits: make([]traits, len(roster.Validators))}
	d.operatorShare = make([]int, len(roster.Operators))
	regions := map[string]int{}
	for _, id := range roster.Fleet {
		v := &roster.Validators[id]
		if _, known := regions[v.Region]; !known {
			regions[v.Region], d.regionShare = len(regions), append(d.regionShare, 0)
		}
		d.traits[id] = traits{int(v.Operator), regions[v.Region], absent(id)}
		d.operatorShare[v.Operator]++
		d.regionShare[regions[v.Region]]++
	}
	committees := int(roster.Genesis.Params.Committees)
	for _, shares := range [][]int{d.operatorShare, d.regionShare} {
		for i, total := range shares {
			shares[i] = (total + committees - 1) / committees
		}
	}
	return d
}

// costs returns a function that says how bad it would be for a validator to take a seat among members.
func (d *draw) costs(members []ledger.ValidatorID, seat int) func(ledger.ValidatorID) int64 {
	operators, regions, absent := make([]int, len(d.operatorShare)), make([]int, len(d.regionShare)), present
	dead := 0
	for i, id := range members {
		if t := d.traits[id]; i != seat && d.roster.Has(id) {
			operators[t.operator]++
			regions[t.region]++
			absent += t.absent
			dead += int(t.absent / missing)
		}
	}
	return func(id ledger.ValidatorID) int64 {
		t := d.traits[id]
		return costOperator*int64(max(0, operators[t.operator]+1-d.operatorShare[t.operator])) +
			costDead*int64(t.absent/missing)*int64(max(0, dead+1-ledger.Faults(len(members)))) +
			costRegion*int64(max(0, regions[t.region]+1-d.regionShare[t.region])) + costAbsent*int64(t.absent*absent)
	}
}

// dead returns how many of some validators are missing.
func (d *draw) dead(ids ...ledger.ValidatorID) (n int) {
	for _, id := range ids {
		n += int(d.traits[id].absent / missing)
	}
	return n
}

// deal rearranges one column at the least total cost.
func (d *draw) deal(s Seating, seat int, staying int64) {
	var column []ledger.ValidatorID
	var costIn []func(ledger.ValidatorID) int64
	for _, members := range s.Committees {
		column, costIn = append(column, members[seat]), append(costIn, d.costs(members, seat))
	}
	costs := make([][]int64, len(column))
	for from, id := range column {
		costs[from] = make([]int64, len(column))
		for to, cost := range costIn {
			costs[from][to] = cost(id) + int64(d.random.Uint64()%costLuck)
		}
		costs[from][from] += staying
	}
	for to, from := range assign(costs) {
		s.Committees[to][seat] = column[from]
	}
}

// relieve seats the longest-waiting reserve in a column, in place of an absent member if there is one.
// It stays a reserve if it could only sit where its operator has its share already, or would be one dead too many
// in a committee that is not stuck.
func (d *draw) relieve(s *Seating, seat int, stuck proof.Committees) {
	reserve := s.Reserves[0]
	best, bestCost := 0, int64(math.MaxInt64)
	for c, members := range s.Committees {
		cost := d.costs(members, seat)(reserve) + int64(d.random.Uint64()%costLuck)
		if d.traits[members[seat]].absent == present {
			cost += costStaying
		}
		if d.spare > 0 && cost < costDead && d.dead(reserve) > 0 && d.dead(members...)-d.dead(members[seat])+1+d.spare > ledger.Faults(len(members)) {
			cost += costDead
		}
		if stuck.Has(c) && cost < costOperator {
			cost = min(cost, costDead-1)
		}
		if cost < bestCost {
			best, bestCost = c, cost
		}
	}
	if bestCost < costDead {
		reserve, s.Committees[best][seat] = s.Committees[best][seat], reserve
	}
	s.Reserves = append(s.Reserves[1:], reserve)
}

// assign gives each column of a square matrix its own row, at the least total cost. It adds rows one at
// a time along shortest augmenting paths (the Hungarian method). It is written out because ties must
// break the same way on every validator for as long as the log is replayed.
func assign(costs [][]int64) (rowOf []int) {
	n := len(costs)
	rowOf = slices.Repeat([]int{-1}, n+1) // the last column holds the row being added
	rowPrice, columnPrice := make([]int64, n), make([]int64, n+1)
	for row := range n {
		distance := slices.Repeat([]int64{math.MaxInt64}, n+1)
		via, reached := make([]int, n+1), make([]bool, n+1)
		at := n
		for rowOf[n] = row; rowOf[at] >= 0; {
			reached[at] = true
			r, nearest := rowOf[at], -1
			for c := range n {
				if reached[c] {
					continue
				}
				if d := costs[r][c] - rowPrice[r] - columnPrice[c]; d < distance[c] {
					distance[c], via[c] = d, at
				}
				if nearest < 0 || distance[c] < distance[nearest] {
					nearest = c
				}
			}
			step := distance[nearest]
			for c := range n + 1 {
				if reached[c] {
					rowPrice[rowOf[c]] += step
					columnPrice[c] -= step
				} else {
					distance[c] -= step
				}
			}
			at = nearest
		}
		for ; at != n; at = via[at] {
			rowOf[at] = rowOf[via[at]]
		}
	}
	return rowOf[:n]
}
