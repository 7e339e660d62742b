package blocksync

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/env"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator/internal/grid"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// awayFactor is for how many heartbeats a replay looks elsewhere, once its own machine has kept it waiting.
const awayFactor = 8

// home is the other validators of this machine, as sources of a replay. They spare the network, which voters need.
// They are judged by whether the replay runs dry. Their answers' times would say little, since a replay gives way to all else.
type home struct {
	mates []ledger.ValidatorID
	// dry is by how much longer the replay has lately been without blocks than with some. It was without at watchedAt if empty is set.
	dry       time.Duration
	empty     bool
	watchedAt time.Time
	awayUntil time.Time
}

// newHome has no sources if all neighbours are on this machine, since those are then as good.
func newHome(e *env.Env, g *grid.Grid) home {
	away := func(id ledger.ValidatorID) bool { return g.Machine(id) != g.Machine(e.Self) }
	if !slices.ContainsFunc(g.Near, away) {
		return home{}
	}
	return home{mates: slices.DeleteFunc(slices.Clone(e.Log.Roster().Fleet), func(id ledger.ValidatorID) bool { return id == e.Self || away(id) })}
}

// watch notes whether the replay has a block to go on with.
func (h *home) watch(e *env.Env, empty bool) {
	if len(h.mates) == 0 {
		return
	}
	if passed := e.Now.Sub(h.watchedAt); h.empty && !h.watchedAt.Before(h.awayUntil) {
		h.dry += passed
	} else {
		h.dry -= min(passed, h.dry)
	}
	if h.empty, h.watchedAt = empty, e.Now; h.dry > e.Timing.Heartbeat {
		h.dry, h.awayUntil = 0, e.Now.Add(awayFactor*e.Timing.Heartbeat)
		e.Event("replay_ran_dry", "at height %d, with sources on this machine", e.Log.Height())
	}
}

func (h *home) sources(now time.Time) []ledger.ValidatorID {
	if now.Before(h.awayUntil) {
		return nil
	}
	return h.mates
}
