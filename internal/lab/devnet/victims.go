package devnet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Plan asks who sits and leads where, of that validator in the group whose log is longest.
func (g Group) Plan(ctx context.Context) (plan node.Plan, err error) {
	statuses := Statuses(ctx, g)
	longest := Count(statuses).Height
	for i, status := range statuses {
		if status != nil && status.Height == longest {
			err = node.Get(ctx, g[i].StatusURL, "/plan", &plan)
			return plan, err
		}
	}
	return plan, errors.New("no validator runs on this machine")
}

// Minority returns as many of each committee as it tolerates faults, with the seal's leader. Like Quarter, it goes by the plan
// and the number of the draw alone, so that every machine finds the same victims by itself.
func Minority(plan *node.Plan, draw uint64) []ledger.ValidatorID {
	return victims(plan, draw, func(_, size int) int { return ledger.Faults(size) })
}

// Quarter returns a quarter of those who have seats, spread evenly over the committees, with the seal's leader.
func Quarter(plan *node.Plan, draw uint64) []ledger.ValidatorID {
	return victims(plan, draw, func(committee, size int) int { return (committee+1)*size/4 - committee*size/4 })
}

// victims gives each validator a lot of its own, so that machines which see different leaders differ in two committees at most.
func victims(plan *node.Plan, draw uint64, count func(committee, size int) int) []ledger.ValidatorID {
	lot := func(id ledger.ValidatorID) uint64 { return rand.NewPCG(draw, uint64(id)).Uint64() }
	chosen := []ledger.ValidatorID{plan.SealLeader}
	for i, c := range plan.Committees {
		others := slices.DeleteFunc(slices.Clone(c.Members), func(id ledger.ValidatorID) bool { return id == plan.SealLeader })
		slices.SortFunc(others, func(a, b ledger.ValidatorID) int { return cmp.Compare(lot(a), lot(b)) })
		chosen = append(chosen, others[:max(0, count(i, len(c.Members))-(len(c.Members)-len(others)))]...)
	}
	slices.Sort(chosen)
	return chosen
}

// InRegion lists the founding validators of a region.
func InRegion(g *ledger.Genesis, region string) (ids []ledger.ValidatorID, err error) {
	for id, v := range g.Validators {
		if v.Region == region {
			ids = append(ids, ledger.ValidatorID(id))
		}
	}
	if ids == nil {
		return nil, fmt.Errorf("no validator is in region %q", region)
	}
	return ids, nil
}
