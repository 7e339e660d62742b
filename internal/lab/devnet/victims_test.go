package devnet

import (
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestEveryMachineFindsTheSameTolerableVictims(t *testing.T) {
	plan := &node.Plan{Epoch: 3, SealLeader: 77, Committees: make([]node.Committee, 32)}
	for id := range ledger.ValidatorID(960) {
		plan.Committees[id%32].Members = append(plan.Committees[id%32].Members, id)
	}
	for want, choose := range map[int]func(*node.Plan, uint64) []ledger.ValidatorID{288: Minority, 240: Quarter} {
		ids, each := choose(plan, 1), make([]int, 32)
		for _, id := range ids {
			each[id%32]++
		}
		if !slices.Equal(ids, choose(plan, 1)) || !slices.Contains(ids, plan.SealLeader) || slices.Max(each) > 9 || len(slices.Compact(ids)) != want {
			t.Errorf("for %d victims, the committees lose %v", want, each)
		}
	}
}
