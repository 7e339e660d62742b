package founding

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// An amendment's hash covers its approvals, and votes are signed under an order's hash. The log takes only one twin of an ordinary
// amendment, but nothing chooses between two of an order. So its proposal names the approvers: from the start, or once it has made an order.

// approversNamed returns the IDs of some operators, in ascending order.
func approversNamed(roster *ledger.Roster, names []string) (ids []uint16, err error) {
	for _, name := range names {
		id := slices.IndexFunc(roster.Operators, func(p ledger.Party) bool { return p.Name == name })
		if id < 0 {
			return nil, fmt.Errorf("there is no operator %q", name)
		}
		ids = append(ids, uint16(id))
	}
	slices.Sort(ids)
	return ids, nil
}

func namesOf(roster *ledger.Roster, operators []uint16) (names []string) {
	for _, id := range operators {
		names = append(names, roster.Operators[id].Name)
	}
	return names
}

func (p *Proposal) checkApprovers(before *ledger.Roster) error {
	counted := slices.DeleteFunc(before.Approvers(), func(id uint16) bool { return !slices.Contains(p.Approvers, id) })
	switch {
	case len(p.Approvers) == 0:
		return nil
	case !p.Amendment.IsOrder():
		return errors.New("only a restart order names its approvers")
	case len(p.Approvers) != int(before.Threshold) || !slices.Equal(counted, p.Approvers):
		return fmt.Errorf("a restart order's approvers must be just %d different operators that have a validator", before.Threshold)
	}
	return nil
}

// chooseApprovers takes the ascending IDs of those whose approvals are at hand. It returns no more than are needed, since every receipt carries them.
func (p *Proposal) chooseApprovers(before *ledger.Roster, atHand []uint16) ([]uint16, error) {
	if len(p.Approvers) == 0 {
		return atHand[:min(len(atHand), int(before.Threshold))], nil
	}
	if missing := slices.DeleteFunc(slices.Clone(p.Approvers), func(id uint16) bool { return slices.Contains(atHand, id) }); len(missing) > 0 {
		return nil, fmt.Errorf("%w: it lacks the approvals of %q, and others would make a second order, which could split the fleet; "+
			"if no order has been made of this proposal and they cannot approve, propose again with other approvers", ledger.ErrUnapproved, namesOf(before, missing))
	}
	return p.Approvers, nil
}
