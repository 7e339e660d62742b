package devnet

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/runtime/node"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Plan asks the group's validators in turn who sits and leads where.
func (g Group) Plan(ctx context.Context) (plan node.Plan, err error) {
	err = errors.New("no validator runs on this machine")
	for _, v := range g {
		if err = node.Get(ctx, v.StatusURL, "/plan", &plan); err == nil {
			break
		}
	}
	return plan, err
}

// Minority returns as many of each committee as it tolerates faults, with the seal's leader. Like Quarter, it goes by the plan
// alone, so that every machine finds the same victims by itself.
func Minority(plan *node.Plan) []ledger.ValidatorID {
	return victims(plan, func(_, size int) int { return ledger.Faults(size) })
}

// Quarter returns a quarter of those who have seats, spread evenly over the committees, with the seal's leader.
func Quarter(plan *node.Plan) []ledger.ValidatorID {
	return victims(plan, func(committee, size int) int { return (committee+1)*size/4 - committee*size/4 })
}

func victims(plan *node.Plan, count func(committee, size int) int) []ledger.ValidatorID {
	random, chosen := rand.New(rand.NewPCG(plan.Epoch, 0)), []ledger.ValidatorID{plan.SealLeader}
	for i, c := range plan.Committees {
		others := slices.DeleteFunc(slices.Clone(c.Members), func(id ledger.ValidatorID) bool { return id == plan.SealLeader })
		random.Shuffle(len(others), func(a, b int) { others[a], others[b] = others[b], others[a] })
		chosen = append(chosen, others[:max(0, count(i, len(c.Members))-(len(c.Members)-len(others)))]...)
	}
	slices.Sort(chosen)
	return chosen
}
