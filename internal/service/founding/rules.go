package founding

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// ParseQuota returns a quota with some bounds replaced, as in "open_holds:100000,new_accounts:5000000".
func ParseQuota(quota ledger.Quota, bounds string) (ledger.Quota, error) {
	narrow := map[string]*uint32{
		"new_accounts": &quota.NewAccounts, "open_holds": &quota.OpenHolds, "frozen_accounts": &quota.FrozenAccounts,
		"costly_entries": &quota.CostlyEntries, "batch_work": &quota.BatchWork, "hold_seconds": &quota.HoldSeconds,
	}
	given := map[string]bool{}
	for bound := range strings.SplitSeq(bounds, ",") {
		name, text, _ := strings.Cut(bound, ":")
		value, err := strconv.ParseUint(text, 10, 64)
		switch {
		case err != nil:
			return quota, fmt.Errorf("%q is not a name and a number, such as open_holds:100000", bound)
		case given[name]:
			return quota, fmt.Errorf("%s is given twice", name)
		case name == "profile_bytes":
			quota.ProfileBytes = value
		case narrow[name] == nil:
			return quota, fmt.Errorf("a quota has no bound %q", name)
		case value != uint64(uint32(value)):
			return quota, fmt.Errorf("%s cannot be %d", name, value)
		default:
			*narrow[name] = uint32(value)
		}
		given[name] = true
	}
	return quota, quota.CheckUpTo(ledger.MaxFoundedHolds) // the roster has the last word
}

// changeRules adds the changes of quotas and limits, of operators' keys and of the threshold to an amendment.
func (c *Changes) changeRules(a *ledger.Amendment, roster *ledger.Roster) error {
	a.Threshold = c.Threshold
	for _, p := range slices.Sorted(maps.Keys(c.Quotas)) {
		a.Quotas = append(a.Quotas, ledger.QuotaChange{Processor: p, Quota: c.Quotas[p]})
	}
	for _, p := range slices.Sorted(maps.Keys(c.Limits)) {
		a.Limits = append(a.Limits, ledger.LimitChange{Processor: p, Limits: c.Limits[p]})
	}
	for _, m := range c.RekeyOperators {
		if err := m.Check(); err != nil {
			return err
		}
		id := slices.IndexFunc(roster.Operators, func(p ledger.Party) bool { return p.Name == m.Name })
		if m.Role != Operator || id < 0 {
			return fmt.Errorf("%s %q is not one of this network's operators", m.Role, m.Name)
		}
		a.Operators = append(a.Operators, ledger.OperatorKey{ID: uint16(id), Key: m.Key})
	}
	return nil
}

// changeProcessors adds the suspensions and the processors' new keys to an amendment.
func (c *Changes) changeProcessors(a *ledger.Amendment, roster *ledger.Roster) error {
	for _, p := range slices.Concat(c.Suspend, c.Unconfirmed(roster)) {
		if slices.Contains(c.Reinstate, p) {
			return fmt.Errorf("processor %d cannot be both suspended and reinstated", p)
		}
		a.Suspensions = append(a.Suspensions, ledger.Suspension{Processor: p, Suspended: true})
	}
	for _, p := range c.Reinstate {
		a.Suspensions = append(a.Suspensions, ledger.Suspension{Processor: p})
	}
	for _, m := range c.RekeyProcessors {
		if err := m.Check(); err != nil {
			return err
		}
		var named []ledger.ProcessorID
		for book := range len(roster.Processors) + 1 {
			p := ledger.BookOwner(book)
			if roster.Party(p).Name == m.Name && (m.Role == Authority && p == ledger.Authority || m.Role == Processor && p != ledger.Authority) {
				named = append(named, p)
			}
		}
		if len(named) != 1 {
			return fmt.Errorf("%s %q is not the name of exactly one of this network's processors, nor of its authority", m.Role, m.Name)
		}
		a.ProcessorKeys = append(a.ProcessorKeys, ledger.ProcessorKey{Processor: named[0], Party: m.Party})
	}
	return nil
}

// describeProcessors compares the two rosters, as describeRules does.
func (r *Review) describeProcessors() {
	for book := range len(r.After.Processors) + 1 {
		p := ledger.BookOwner(book)
		party := r.After.Party(p)
		switch was, is := r.Before.Suspended(p), r.After.Suspended(p); {
		case is && !was:
			r.say("suspend processor %d, %q, at once", p, party.Name)
		case was && !is:
			r.say("reinstate processor %d, %q, at once", p, party.Name)
		}
		if book <= len(r.Before.Processors) && party != r.Before.Party(p) {
			r.say("hand all accounts of processor %d, %q, to key %x and memo key %x, at once", p, party.Name, party.Key, party.MemoKey)
		}
	}
}

// describeRules compares the two rosters, so it tells the outcome even of an amendment that names someone twice.
func (r *Review) describeRules() {
	for book := range len(r.After.Processors) + 1 {
		p := ledger.BookOwner(book)
		r.describeLimits(p)
		before, after := r.Before.Quota(p), r.After.Quota(p)
		for _, bound := range []struct {
			name          string
			before, after uint64
		}{
			{"new_accounts", uint64(before.NewAccounts), uint64(after.NewAccounts)},
			{"profile_bytes", before.ProfileBytes, after.ProfileBytes},
			{"open_holds", uint64(before.OpenHolds), uint64(after.OpenHolds)},
			{"frozen_accounts", uint64(before.FrozenAccounts), uint64(after.FrozenAccounts)},
			{"costly_entries", uint64(before.CostlyEntries), uint64(after.CostlyEntries)},
			{"batch_work", uint64(before.BatchWork), uint64(after.BatchWork)},
			{"hold_seconds", uint64(before.HoldSeconds), uint64(after.HoldSeconds)},
		} {
			if bound.before != bound.after {
				r.say("change the quota of processor %d for %s from %d to %d", p, bound.name, bound.before, bound.after)
			}
		}
	}
	if r.After.Protocol != r.Before.Protocol {
		r.say("switch from protocol %d to %d for good, which stops every program that does not know it", r.Before.Protocol, r.After.Protocol)
	}
}

func (r *Review) describeOperators() {
	before, after := r.Before.Approvers(), r.After.Approvers()
	for id, operator := range r.After.Operators {
		if id >= len(r.Before.Operators) {
			r.say("add operator %d, %q, with key %x", id, operator.Name, operator.Key)
			continue
		}
		if operator.Key != r.Before.Operators[id].Key {
			r.say("re-key operator %q, to key %x", operator.Name, operator.Key)
		}
		switch did, does := slices.Contains(before, uint16(id)), slices.Contains(after, uint16(id)); {
		case did && !does:
			r.say("stop counting the approvals of operator %q, which has no validator left", operator.Name)
		case does && !did:
			r.say("count the approvals of operator %q again", operator.Name)
		}
	}
	if r.After.Threshold != r.Before.Threshold {
		r.say("require %d approvals of later amendments, in place of %d", r.After.Threshold, r.Before.Threshold)
	}
}
