package founding

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/shares"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// What an amendment would put at risk, with the fleet as it is now.
var (
	ErrStall = errors.New("the log could stop")
	ErrLoss  = errors.New("old blocks could be lost")
)

// MayStrand reports whether so many validators leave that they could have the only copies of a block. None is dropped unless it would
// outlast as many as may be faulty. A restart order is not judged: its fleet cannot be asked, and no submitter can override anything.
func (r *Review) MayStrand() bool {
	leavers := slices.DeleteFunc(slices.Clone(r.Before.Fleet), r.After.Has)
	return len(leavers) > ledger.Faults(len(r.Before.Fleet)) && r.After.Order().Height == 0
}

// Readiness judges whether the running fleet can bear an amendment, which no offline review can tell.
//
// It goes by validators' own word. One that falsely says that it votes, or holds the log, is among the faulty for whom
// the counts allow. One that keeps silent counts as down: it may be removed or replaced without its help, and
// any other validator can be made an archive in its place.
type Readiness struct {
	Review                  *Review
	AcceptStall, AcceptLoss bool

	// needed is the height up to which blocks may have been pruned. Once above zero it stays, so that a busy archive can reach it.
	needed uint64
}

// Matters reports whether there is anything to judge.
func (r *Readiness) Matters() bool {
	before, after := r.Review.Before, r.Review.After
	mayStall := before.Protocol != after.Protocol || !slices.Equal(before.Validators, after.Validators)
	return !r.AcceptStall && mayStall || !r.AcceptLoss && r.mayLose()
}

// mayLose reports whether archives or shares may go. An archive that is moved or re-keyed is taken to keep its disk.
func (r *Readiness) mayLose() bool {
	before, after := r.Review.Before, r.Review.After
	_, coded := shares.CodeOf(after.Genesis)
	return !slices.Equal(before.Fleet, after.Fleet) || coded && !slices.Equal(before.Validators, after.Validators)
}

// Check takes a call of the roll under the roster in force. The amendment may come into force together with all that
// are pending, so it counts only validators that stay as they are through those too.
func (r *Readiness) Check(inForce *ledger.Roster, present []client.Presence) error {
	before, after := r.Review.Before, r.Review.After
	var errs []error
	var absent []ledger.ValidatorID
	voting := 0
	for _, id := range after.Fleet {
		if after.Keeps(inForce, id) && after.Keeps(before, id) && slices.ContainsFunc(present, func(p client.Presence) bool { return p.Validator == id }) {
			voting++
		} else {
			absent = append(absent, id)
		}
	}
	if quorum := ledger.Quorum(len(after.Fleet)); voting < quorum && !r.AcceptStall {
		errs = append(errs, fmt.Errorf("%w: a seal would need %d validators, and only %d of the new fleet are voting now (not %v)",
			ErrStall, quorum, voting, absent))
	}
	if !r.AcceptStall && len(errs) == 0 {
		errs = append(errs, r.checkCommittees(inForce, present))
	}
	if !r.AcceptStall && before.Protocol != after.Protocol {
		errs = append(errs, r.checkPrograms(inForce, present))
	}
	if !r.AcceptLoss && (!slices.Equal(before.Fleet, after.Fleet) || r.mayLose() && originOf(inForce, present) > 0) {
		errs = append(errs, r.checkArchives(inForce, present))
	}
	return errors.Join(errs...)
}

// checkCommittees refuses to take a quorum from a committee as it sits now. A leaver's seat may go to a joiner, which has yet to start.
func (r *Readiness) checkCommittees(inForce *ledger.Roster, present []client.Presence) error {
	after := r.Review.After
	params, joiners := after.Genesis.Params, len(slices.DeleteFunc(slices.Clone(after.Fleet), inForce.Has))
	for c := range int(params.Committees) {
		var lost []ledger.ValidatorID
		voting, replaced := 0, 0
		for _, p := range present {
			switch leaves := !after.Has(p.Validator); {
			case p.Committee != c:
			case leaves && replaced < joiners:
				lost, replaced = append(lost, p.Validator), replaced+1
			case leaves || after.Keeps(inForce, p.Validator):
				voting++
			default:
				lost = append(lost, p.Validator)
			}
		}
		if quorum := ledger.Quorum(int(params.CommitteeSize)); len(lost) > 0 && voting < quorum {
			return fmt.Errorf("%w: committee %d needs %d validators, and would have %d that are voting now; change fewer of %v at a time",
				ErrStall, c, quorum, voting, lost)
		}
	}
	return nil
}

// quorumWithSlack is a quorum of n and half of the rest, so that the group still bears a fault.
func quorumWithSlack(n int) int { return n - (n-ledger.Quorum(n))/2 }

// checkPrograms counts the validators that would go on after a switch of protocol, in the fleet and in each committee as it sits now.
func (r *Readiness) checkPrograms(inForce *ledger.Roster, present []client.Presence) error {
	after := r.Review.After
	params, unready, seated := after.Genesis.Params, slices.Clone(after.Fleet), map[int]int{}
	for _, p := range present {
		if i := slices.Index(unready, p.Validator); i >= 0 && p.LatestProtocol >= after.Protocol && after.Keeps(inForce, p.Validator) {
			unready = slices.Delete(unready, i, i+1)
			seated[p.Committee]++
		}
	}
	check := func(group string, ready, size int) error {
		if ready >= quorumWithSlack(size) {
			return nil
		}
		return fmt.Errorf("%w: %d of %s's %d validators are voting and know protocol %d, and it takes %d; upgrade or start validators %v",
			ErrStall, ready, group, size, after.Protocol, quorumWithSlack(size), unready)
	}
	err := check("the fleet", len(after.Fleet)-len(unready), len(after.Fleet))
	for c := 0; c < int(params.Committees) && err == nil; c++ {
		err = check(fmt.Sprint("committee ", c), seated[c], int(params.CommitteeSize))
	}
	return err
}

// checkArchives asks of the new fleet what validators ask of the present one before they prune: enough archives or,
// for coded history, enough shares.
func (r *Readiness) checkArchives(inForce *ledger.Roster, present []client.Presence) error {
	if r.needed == 0 {
		if quorum := ledger.Quorum(len(inForce.Fleet)); len(present) < quorum {
			return fmt.Errorf("%w: only %d validators said what they hold, and it takes %d", ErrLoss, len(present), quorum)
		}
		var heights []uint64
		for _, p := range present {
			heights = append(heights, p.Checkpoint)
		}
		slices.Sort(heights)
		// Liars can move this neither above nor below all honest answers.
		r.needed = heights[len(heights)-1-ledger.Faults(len(inForce.Fleet))]
	}
	origin := originOf(inForce, present)
	if err := r.checkWhole(present, r.needed); err == nil || origin == 0 {
		return err
	}
	return errors.Join(r.checkShares(inForce, present), r.checkWhole(present, min(origin-1, r.needed)))
}

// originOf returns the height at which coded history begins, if more name one than may be faulty.
func originOf(inForce *ledger.Roster, present []client.Presence) uint64 {
	named := map[uint64]int{}
	for _, p := range present {
		if named[p.Origin]++; p.Origin > 0 && named[p.Origin] > ledger.Faults(len(inForce.Fleet)) {
			return p.Origin
		}
	}
	return 0
}

func (r *Readiness) checkShares(inForce *ledger.Roster, present []client.Presence) error {
	after, holders := r.Review.After, 0
	staying, stayingOn := shares.Staying(inForce, after), shares.Staying(r.Review.Before, after)
	for _, p := range present {
		if p.Shared >= r.needed && staying[p.Validator] && stayingOn[p.Validator] {
			holders++
		}
	}
	if code, _ := shares.CodeOf(after.Genesis); holders < code.Enough(len(after.Fleet)) {
		return fmt.Errorf("%w: only %d validators hold all their shares of coded history and would keep them, and it takes %d",
			ErrLoss, holders, code.Enough(len(after.Fleet)))
	}
	return nil
}

// checkWhole counts those who keep every block up to a height.
func (r *Readiness) checkWhole(present []client.Presence, height uint64) error {
	after := r.Review.After
	var holders []ledger.ValidatorID
	for _, p := range present {
		if after.Has(p.Validator) && p.Archived >= height {
			holders = append(holders, p.Validator)
		}
	}
	if height > 0 && !(catchup.Retention{}).Suffice(after, holders) {
		return fmt.Errorf("%w: of the new fleet only %v keep the whole log, and all of those could be faulty: it takes %d validators, "+
			"of a third of the operators", ErrLoss, holders, ledger.Faults(len(after.Fleet))+1)
	}
	return nil
}
