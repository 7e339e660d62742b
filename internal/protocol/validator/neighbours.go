package validator

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/epoch"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// neighbours is what decided the last set of connections to keep warm.
type neighbours struct {
	announced bool
	present   present
	warming   bool
	near      bool // to leading the seal
}

// reviewNeighbours returns the validators to stay connected to, or nil if they are as before.
func (v *Validator) reviewNeighbours() []ledger.ValidatorID {
	// While the whole fleet is starting, most peers are gone and there is nothing to choose.
	newSources := v.abreast() && v.spreader.ReviewSources()
	now := neighbours{announced: true, present: v.present(), warming: v.warming(), near: v.sealer.Near()}
	now.present.height = 0 // heights come and go without changing anything
	if now == v.neighbours && !newSources {
		return nil
	}
	v.neighbours = now
	ids := slices.Concat(v.grids.Current.Near, v.spreader.Sources())
	if now.near {
		ids = append(ids, v.sealer.Neighbours()...)
	}
	if now.warming {
		ids = append(ids, v.grids.Next.Near...)
	}
	for _, m := range v.seats.members {
		if m.Leader() == v.env.Self {
			ids = append(ids, now.present.sealLeader)
		}
	}
	slices.Sort(ids)
	return slices.DeleteFunc(slices.Compact(ids), func(id ledger.ValidatorID) bool { return id == v.env.Self })
}

// warming reports whether it is time to meet the next committee. Each validator has a time of its own, before the
// window reaches the next epoch, so that the handshakes do not fall on the same rounds.
func (v *Validator) warming() bool {
	notice := epoch.Notice(v.env.Params)
	spare := notice - min(notice, v.env.Params.Window)
	return v.grids.Next != nil && v.env.Round()+notice >= v.grids.Current.Plan.LastRound+uint64(v.env.Self)%(spare+1)
}
