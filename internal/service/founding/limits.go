package founding

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// noLimit is the text of a limit that is not set. Zero is not taken for it, since whoever types that may mean to allow nothing.
const noLimit = "none"

var limitNames = []string{"largest_payment", "daily_outflow", "daily_issue"}

func limitsByName(l *ledger.Limits) map[string]*int64 {
	return map[string]*int64{limitNames[0]: &l.LargestPayment, limitNames[1]: &l.DailyOutflow, limitNames[2]: &l.DailyIssue}
}

// ParseLimits returns limits with some replaced, as in "largest_payment:10000000,daily_outflow:none".
func ParseLimits(limits ledger.Limits, changes string) (ledger.Limits, error) {
	places, given := limitsByName(&limits), map[string]bool{}
	for change := range strings.SplitSeq(changes, ",") {
		name, text, _ := strings.Cut(change, ":")
		amount, err := strconv.ParseUint(text, 10, 63)
		switch {
		case places[name] == nil:
			return limits, fmt.Errorf("%q does not begin with one of %s", change, strings.Join(limitNames, ", "))
		case given[name]:
			return limits, fmt.Errorf("%s is given twice", name)
		case text != noLimit && (err != nil || amount == 0):
			return limits, fmt.Errorf("%s must be a whole number of minor units from 1 to 2^63-1, or %s; to stop all payments, suspend the processor", name, noLimit)
		}
		*places[name], given[name] = int64(amount), true
	}
	return limits, nil
}

// FormatLimits returns those that are set, as ParseLimits reads them.
func FormatLimits(limits ledger.Limits) string {
	var set []string
	places := limitsByName(&limits)
	for _, name := range limitNames {
		if *places[name] != 0 {
			set = append(set, fmt.Sprint(name, ":", *places[name]))
		}
	}
	return strings.Join(set, ",")
}

// describeLimits compares the two rosters, as describeRules does.
func (r *Review) describeLimits(p ledger.ProcessorID) {
	text := func(amount int64) string {
		if amount == 0 {
			return noLimit
		}
		return fmt.Sprint(amount)
	}
	before, after := limitsByName(new(r.Before.Limits(p))), limitsByName(new(r.After.Limits(p)))
	for _, name := range limitNames {
		if *before[name] != *after[name] {
			r.say("change the %s of processor %d, %q, from %s to %s, at once", name, p, r.After.Party(p).Name, text(*before[name]), text(*after[name]))
		}
	}
}
