package validator

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// grid is the epoch's plan, arranged for finding peers. A row is a committee, plus its share of the
// reserves; seal votes are added up by row. A column is one seat of every committee, plus its share of
// the reserves; batches spread by column.
type grid struct {
	rows   [][]ledger.ValidatorID
	places []place // by validator
	self   place
	column []ledger.ValidatorID // this validator's, without itself
	// working is the number of committees that are not benched.
	working int
	byWave  []int
	// near is who to stay connected to, apart from the seal's leader.
	near []ledger.ValidatorID
	// upcoming is this validator's committee in the next epoch, and warming whether to connect to it yet.
	upcoming []ledger.ValidatorID
	warming  bool
}

type place struct {
	row, column int
	seated      bool
}

func newGrid(plan *proof.Plan, next [][]ledger.ValidatorID, validators int, self ledger.ValidatorID) grid {
	g := grid{places: make([]place, max(validators, int(self)+1))}
	size := len(plan.Committees[0].Members)
	g.byWave = make([]int, ledger.Waves)
	for c, committee := range plan.Committees {
		g.rows = append(g.rows, slices.Clip(committee.Members))
		for seat, id := range committee.Members {
			g.places[id] = place{c, seat, true}
		}
		if !committee.Benched {
			g.working++
			g.byWave[uint64(c)%ledger.Waves]++
		}
	}
	g.working /= int(ledger.Waves)
	for i, id := range plan.Reserves {
		row := i % len(g.rows)
		g.places[id], g.rows[row] = place{row, i % size, false}, append(g.rows[row], id)
	}
	g.self = g.places[self]
	for _, row := range g.rows {
		for _, id := range row {
			if id != self && g.places[id].column == g.self.column {
				g.column = append(g.column, id)
			}
		}
	}
	g.near = slices.Concat(g.column, g.rows[g.self.row])
	for _, members := range next {
		if slices.Contains(members, self) {
			g.upcoming = members
		}
	}
	slices.Sort(g.near)
	g.near = slices.DeleteFunc(slices.Compact(g.near), func(id ledger.ValidatorID) bool { return id == self })
	return g
}

// sits reports whether a validator is a member of a committee.
func (g *grid) sits(id ledger.ValidatorID, committee int) bool {
	return int(id) < len(g.places) && g.places[id].seated && g.places[id].row == committee
}

func (g *grid) on(round uint64) int { return g.byWave[round%ledger.Waves] }

// third is the least number of working committees that makes a third of them.
func (g *grid) third() int { return (g.working + 2) / 3 }

// warmUp has this validator meet its next committee, at a time of its own in the middle of the epoch. If all
// did so at the start, the handshakes would fall on the very rounds that have least time to spare.
func (v *Validator) warmUp() {
	turn := v.params.EpochRounds/8 + uint64(v.Self)%(v.params.EpochRounds/2)
	if !v.grid.warming && v.sealedRound() >= v.plan().FirstRound+turn {
		v.grid.warming = true
		v.announceNeighbours()
	}
}

// announceNeighbours tells the caller which connections to keep warm.
func (v *Validator) announceNeighbours() {
	near := slices.Concat(v.grid.near, v.spread.sources)
	if v.grid.warming {
		near = append(near, v.grid.upcoming...)
	}
	if v.lane != nil && v.lane.leader() == v.Self {
		// The next committee takes over this one's buckets.
		near = append(near, v.state.Epoch().SealLeader, v.leaderOf((int(v.lane.committee)+1)%len(v.grid.rows)))
	}
	slices.Sort(near)
	v.out.Neighbours = slices.DeleteFunc(slices.Compact(near), func(id ledger.ValidatorID) bool { return id == v.Self })
}
