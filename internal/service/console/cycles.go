package console

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// keptCycles is the width of the widest grid.
const keptCycles = 100

// cycle is a column of the grid: the few rounds in which every committee has one slot. Committees take their
// turns in order of number, so the column is in the log's order too.
type cycle struct {
	Round     uint64   `json:"round"` // the first
	Epoch     uint64   `json:"epoch"`
	Slots     []int    `json:"slots"`     // by committee: the batch's entries, or one of the constants below
	Positions []uint64 `json:"positions"` // by committee: of the batch's first entry
}

// The slots without a batch. page/grid.js has the same numbers.
const (
	passedSlot   = -1
	fencedSlot   = -2
	withheldSlot = -3
	unseenSlot   = -4 // it is not sealed yet, or the console missed its block
)

func missed(slot int) bool { return slot == fencedSlot || slot == withheldSlot }

// grid is the latest cycles, oldest first.
type grid struct {
	params ledger.Params
	cycles []cycle
	round  uint64 // the last that is closed
}

// add takes a block. A block does not list the slots that were passed, so they are known only if the block before
// was seen too. It returns how many slots were missed.
func (g *grid) add(b *node.Block, follows bool) (misses int) {
	if b.Round <= g.round {
		return 0
	}
	closed := uint64(1)
	if follows {
		closed = min(b.Round-g.round, keptCycles*g.params.Cycle())
	}
	for _, slot := range b.Slots {
		if slot.Round > g.round && slot.Round <= b.Round {
			closed = max(closed, min(b.Round-slot.Round+1, keptCycles*g.params.Cycle()))
		}
	}
	for before := closed; before > 0; before-- {
		round := b.Round - before + 1
		column := g.column(round, b.Epoch)
		for lane := range int(g.params.Wave) {
			column.Slots[g.params.CommitteeAt(round, lane)] = passedSlot
		}
		for _, slot := range b.Slots {
			if slot.Round == round && g.params.HasSlot(int(slot.Committee), round) {
				column.Slots[slot.Committee], column.Positions[slot.Committee] = cell(slot), slot.First
				if missed(cell(slot)) {
					misses++
				}
			}
		}
	}
	g.round, g.cycles = b.Round, g.cycles[max(0, len(g.cycles)-keptCycles):]
	return misses
}

func cell(slot node.Slot) int {
	switch slot.Kind {
	case "fence":
		return fencedSlot
	case "withheld":
		return withheldSlot
	}
	return max(slot.Entries, 0)
}

// column returns the cycle of a round that is later than any so far.
func (g *grid) column(round, epoch uint64) *cycle {
	first := round - round%g.params.Cycle()
	if len(g.cycles) == 0 || g.cycles[len(g.cycles)-1].Round != first {
		g.cycles = append(g.cycles, cycle{
			Round: first, Epoch: epoch,
			Slots: slices.Repeat([]int{unseenSlot}, int(g.params.Committees)), Positions: make([]uint64, g.params.Committees),
		})
	}
	return &g.cycles[len(g.cycles)-1]
}

// snapshot returns cycles that later blocks do not change. Only the last can still be filled in.
func (g *grid) snapshot() []cycle {
	cycles := append([]cycle{}, g.cycles...)
	if len(cycles) > 0 {
		last := &cycles[len(cycles)-1]
		last.Slots, last.Positions = slices.Clone(last.Slots), slices.Clone(last.Positions)
	}
	return cycles
}

// misses counts those of a committee's last few slots that were fenced or withheld.
func (g *grid) misses(committee int) (misses, slots int) {
	for _, c := range slices.Backward(g.cycles) {
		if slots == lately {
			break
		}
		if c.Slots[committee] != unseenSlot {
			slots++
		}
		if missed(c.Slots[committee]) {
			misses++
		}
	}
	return misses, slots
}
