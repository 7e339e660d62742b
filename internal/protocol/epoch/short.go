package epoch

import (
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// A header needs a quorum of each committee under it. If one of those has no vote to spare, the whole log stands still whenever any
// of its members does. So while its lane has others, writers go round it. That is only advice: what it orders is sealed as usual.

// Absent reports whether a validator has missed its committee's last batch, and has signed none of the last seals.
// No leader alone can make it seem so, and its first vote in a seal ends that.
func (s *State) Absent(id ledger.ValidatorID) bool {
	return int(id) < len(s.signed) && s.signed[id] == 0 && s.missed[id] > 0
}

// Avoided returns the committees that writers should go round: the stalled, and from protocol 6 on those that have no vote to spare,
// if enough of their lane is better off.
func (s *State) Avoided(params ledger.Params, rules ledger.Protocol) proof.Committees {
	avoided := s.Stalled()
	if rules < ledger.Protocol6 {
		return avoided
	}
	// The longer wait for a slot must be worth it: most of all if the committee is a vote short.
	for _, level := range [...]struct{ spare, quarters int }{{-1, 2}, {0, 3}} {
		worse := s.Stalled()
		for c := range s.Plan.Committees {
			if s.short(c, level.spare) {
				worse = worse.With(c)
			}
		}
		for c := range worse.All() {
			if 4*s.othersOfLane(params, c, func(other int) bool { return !worse.Has(other) }) >= level.quarters*int(params.Cycle()) {
				avoided = avoided.With(c)
			}
		}
	}
	return avoided
}

// short reports whether a committee has at most so many votes to spare. Only seals show who can commit, since a member that is too slow
// to execute may still prepare. But they also leave out members that are not needed, so half of those that it tolerates must be absent.
func (s *State) short(committee, spare int) bool {
	members := s.Plan.Committees[committee].Members
	absent := 0
	for _, id := range members {
		if s.Absent(id) {
			absent++
		}
	}
	return 2*absent >= max(ledger.Faults(len(members)), 1) && s.signers(committee) <= ledger.Quorum(len(members))+spare
}

// signers counts the members of a committee that have signed any of the last seals.
func (s *State) signers(committee int) (count int) {
	for _, id := range s.Plan.Committees[committee].Members {
		if int(id) < len(s.signed) && s.signed[id] > 0 {
			count++
		}
	}
	return count
}

// Tight reports whether so many are absent that a quorum of the fleet needs nearly all of the others.
func (s *State) Tight(fleet proof.Group) bool {
	absent := 0
	for _, id := range fleet.Members {
		if s.Absent(id) {
			absent++
		}
	}
	return 3*absent >= 2*fleet.Blocking()
}
