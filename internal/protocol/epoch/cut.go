package epoch

import (
	"cmp"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// From protocol 5 on, an epoch is cut short when a lane has stopped, so that a draw can give its committees members that are there.
// From protocol 6 on, so it is when several committees have lost their quorums, as after many deaths between a draw and its epoch.
// As many others then have no vote to spare, and every header waits for each of their members.
// The next epoch has only the rounds that were cut off, and cannot be cut. So liars gain one draw for each that is due anyway.

// leastLost committees without a quorum are worth a draw, if they are also a sixteenth of all. Protocol 6 asks for one more.
const leastLost = 2

// cutIfStarved ends the epoch with the present window, if it has been starved for the last.
// No member can have voted beyond that. The log's first window does not count, since members that miss the first blocks abstain for that long.
func (s *State) cutIfStarved(params ledger.Params, rules ledger.Protocol) {
	if !s.starved(params, rules) {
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

// starved counts a fenced committee as lost only if no quorum of it has signed lately. A fleet that is only busy is spared the draw.
func (s *State) starved(params ledger.Params, rules ledger.Protocol) bool {
	lost := 0
	for c := range s.Stalled().All() {
		if s.StandIns(params, c) == 0 {
			return true
		}
		if s.signers(c) < ledger.Quorum(len(s.Plan.Committees[c].Members)) {
			lost++
		}
	}
	least := leastLost
	if rules == ledger.Protocol6 {
		least++
	}
	return rules >= ledger.Protocol6 && lost >= max(least, len(s.Plan.Committees)/16)
}
