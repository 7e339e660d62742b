package ledger

import (
	"cmp"
	"fmt"
	"slices"
)

// Approvers returns the operators whose approvals count, in ascending order. From protocol 4 on, those are the ones that have a
// validator in the fleet. So an operator leaves with its last validator, and keeps its ID.
func (r *Roster) Approvers() (ids []uint16) {
	active := map[uint16]bool{}
	for _, id := range r.Fleet {
		active[r.Validators[id].Operator] = true
	}
	for id := range r.Operators {
		if active[uint16(id)] || r.Protocol < Protocol4 {
			ids = append(ids, uint16(id))
		}
	}
	return ids
}

func (r *Roster) checkApprovals(a *Amendment) error {
	if len(a.Approvals) < int(r.Threshold) {
		return fmt.Errorf("%w: %d of %d", ErrUnapproved, len(a.Approvals), r.Threshold)
	}
	terms, approvers, seen := a.Terms(), r.Approvers(), map[uint16]bool{}
	for _, approval := range a.Approvals {
		id := approval.Operator
		if _, counts := slices.BinarySearch(approvers, id); !counts {
			return fmt.Errorf("%w: operator %d is unknown, or has no validator", ErrUnapproved, id)
		}
		if seen[id] || !r.Operators[id].Key.Verify(terms, approval.Signature) {
			return fmt.Errorf("%w: the approval of operator %d is repeated or forged", ErrUnapproved, id)
		}
		seen[id] = true
	}
	return nil
}

// amendOperators applies an amendment's operators and threshold to a roster that is being made, and has its fleet.
func (r *Roster) amendOperators(a *Amendment) error {
	r.Operators, r.Threshold = slices.Concat(r.Operators, a.NewOperators), cmp.Or(a.Threshold, r.Threshold)
	for _, operator := range a.Operators {
		if int(operator.ID) >= len(r.parent.Operators) {
			return fmt.Errorf("there is no operator %d to give a key", operator.ID)
		}
		r.Operators[operator.ID].Key = operator.Key
	}
	if int(a.Threshold) > len(r.Approvers()) {
		return r.errThreshold()
	}
	return nil
}

func (r *Roster) errThreshold() error {
	return fmt.Errorf("the threshold must be a majority of the %d operators, not %d", len(r.Approvers()), r.Threshold)
}

// fitThreshold lowers a threshold that too few operators are left to reach, or no amendment could ever follow.
func (r *Roster) fitThreshold() {
	if int(r.Threshold) <= len(r.Operators) { // a higher one is for check to refuse
		r.Threshold = min(r.Threshold, uint16(len(r.Approvers())))
	}
}
