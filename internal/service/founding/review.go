package founding

import (
	"fmt"
	"slices"

	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// The log takes whatever enough operators have signed. The checks here are what they can rely on when they sign.

// checkChanges refuses what Propose would never write, and whose effect a sentence could hide.
func checkChanges(before, after *ledger.Roster, a *ledger.Amendment) error {
	changed := map[ledger.ValidatorID]bool{}
	for _, change := range a.Validators {
		id, v := change.ID, change.Validator
		if changed[id] {
			return fmt.Errorf("validator %d is changed twice", id)
		}
		changed[id] = true
		if !before.Has(id) {
			if v.Removed {
				return fmt.Errorf("validator %d is not in the fleet", id)
			}
			continue
		}
		old := before.Validators[id]
		switch old.Removed = v.Removed; {
		case v.Removed && v != old:
			return fmt.Errorf("validator %d is both changed and removed", id)
		case v.Operator != old.Operator:
			return fmt.Errorf("validator %d cannot pass to another operator: remove it, and add a new one", id)
		case !v.Removed:
			if err := checkPlace(v.Region, v.Address); err != nil {
				return err
			}
		}
	}
	for i, p := range a.Auditors {
		if slices.Contains(a.Auditors[:i], p) {
			return fmt.Errorf("auditor %q is changed twice", p.Name)
		}
		namesake := func(other ledger.Party) bool { return other.Name == p.Name && other != p }
		if slices.Contains(after.Auditors, p) && slices.ContainsFunc(after.Auditors, namesake) { // a stolen key is removed by name
			return fmt.Errorf("auditor %q has the name of another: remove that one too, or choose a new name", p.Name)
		}
	}
	for i, p := range a.Processors { // a lost key is replaced by name
		if slices.ContainsFunc(after.Processors[:len(before.Processors)+i], func(other ledger.Party) bool { return other.Name == p.Name }) {
			return fmt.Errorf("processor %q has the name of another", p.Name)
		}
	}
	return checkAddresses(after)
}

// checkOperators is checkChanges for operators, who are known by their names.
func checkOperators(before, after *ledger.Roster, a *ledger.Amendment) error {
	for i, p := range a.NewOperators {
		id := len(before.Operators) + i
		if slices.ContainsFunc(after.Operators[:id], func(other ledger.Party) bool { return other.Name == p.Name }) {
			return fmt.Errorf("operator %q has the name of another", p.Name)
		}
		if !slices.Contains(after.Approvers(), uint16(id)) {
			return fmt.Errorf("operator %q must join with a validator", p.Name)
		}
	}
	for i, k := range a.Operators {
		if slices.ContainsFunc(a.Operators[:i], func(other ledger.OperatorKey) bool { return other.ID == k.ID }) {
			return fmt.Errorf("operator %q is given two keys", after.Operators[k.ID].Name)
		}
	}
	return nil
}

// checkKeys makes sure that each key that the amendment brings is new, and comes with its owner's descriptor for this network.
func (p *Proposal) checkKeys(before, after *ledger.Roster) error {
	used := keysEverHeld(before)
	check := func(what string, key keys.Public, describes func(*Member) bool) error {
		i := slices.IndexFunc(p.Members, func(m Member) bool { return m.Key == key })
		switch {
		case i < 0 || !describes(&p.Members[i]):
			return fmt.Errorf("the owner of %s has not endorsed it as it is proposed", what)
		case used[key]: // a descriptor never expires, and its key may have been replaced because it was stolen
			return fmt.Errorf("the key of %s has been used on this network before: make a new one", what)
		case p.Members[i].Network != before.Network: // an operator may use one key on several, and guard some of them less
			return fmt.Errorf("the key of %s was not made for this network: make one with keygen --genesis", what)
		}
		return p.Members[i].Check()
	}
	for _, change := range p.Amendment.Validators {
		id, v := change.ID, change.Validator
		if before.Has(id) && sameKeys(&before.Validators[id], &v) {
			continue
		}
		if int(v.Operator) < len(before.Operators) && after.Operators[v.Operator] != before.Operators[v.Operator] {
			return fmt.Errorf("the amendment replaces the key that endorsed validator %d: re-key its operator first", id)
		}
		if err := check(fmt.Sprint("validator ", id), v.Identity, func(m *Member) bool {
			described, err := m.validator(after.Operators)
			return err == nil && m.Role == Validator && described == v
		}); err != nil {
			return err
		}
	}
	for _, holder := range newHolders(before, after) {
		if err := check(fmt.Sprintf("%s %q", holder.Role, holder.Name), holder.Key, func(m *Member) bool {
			return m.Role == holder.Role && m.Party == holder.Party
		}); err != nil {
			return err
		}
	}
	return nil
}

func sameKeys(a, b *ledger.Validator) bool { return a.Identity == b.Identity && a.VoteKey == b.VoteKey }

// newHolders returns the role, name and keys of everyone but validators who has joined, or has another key.
func newHolders(before, after *ledger.Roster) (holders []Member) {
	add := func(role Role, old, now []ledger.Party) {
		for i, party := range now {
			if role == Auditor && !slices.Contains(old, party) || role != Auditor && (i >= len(old) || old[i] != party) {
				holders = append(holders, Member{Role: role, Party: party})
			}
		}
	}
	add(Operator, before.Operators, after.Operators)
	add(Processor, before.Processors, after.Processors)
	add(Authority, []ledger.Party{before.Authority}, []ledger.Party{after.Authority})
	add(Auditor, before.Auditors, after.Auditors)
	return holders
}

// keysEverHeld returns the keys that genesis or an amendment has given out. Vote keys go with their validators' own.
func keysEverHeld(roster *ledger.Roster) map[keys.Public]bool {
	first := roster.After(0)
	held, parties := map[keys.Public]bool{}, slices.Concat(first.Operators, first.Processors, first.Auditors, []ledger.Party{first.Authority})
	for _, v := range first.Validators {
		held[v.Identity] = true
	}
	for _, a := range roster.Amendments {
		parties = append(parties, slices.Concat(a.Processors, a.Auditors, a.NewOperators)...)
		for _, k := range a.ProcessorKeys {
			held[k.Key] = true
		}
		for _, operator := range a.Operators {
			held[operator.Key] = true
		}
		for _, change := range a.Validators {
			held[change.Identity] = true
		}
	}
	for _, party := range parties {
		held[party.Key] = true
	}
	return held
}
