package epoch

import (
	"cmp"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// From protocol 5 on, an epoch is cut short when a lane has stopped, so that a draw can give its committees members that are there.
// The next epoch has only the rounds that were cut off, and cannot be cut. So liars gain one draw for each that is due anyway.

// cutIfStarved ends the epoch with the present window, if some lane has had no working committee for the last.
// No member can have voted beyond that. The log's first window does not count, since members that miss the first blocks abstain for that long.
func (s *State) cutIfStarved(params ledger.Params) {
	if !s.starved(params) {
		s.starvedSince = 0
		return
	}
	s.starvedSince = cmp.Or(s.starvedSince, s.Round)
	whole, end := s.Plan.LastRound-s.Plan.FirstRound+1 == params.EpochRounds, s.Round+params.Window
	if whole && s.Next == nil && s.Round >= max(s.starvedSince, params.Window)+params.Window && end+2*params.Window <= s.Plan.LastRound {
		cut := *s.Plan
		cut.LastRound = end
		s.Plan = &cut
	}
}

func (s *State) starved(params ledger.Params) bool {
	for c := range s.Stalled().All() {
		if s.StandIns(params, c) == 0 {
			return true
		}
	}
	return false
}
