package ledger

import (
	"errors"
	"fmt"
	"maps"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
)

// Limits bound the money that one processor, or whoever has stolen its key, can move. Zero is no limit, which is how every processor begins.
// A hold counts when it is placed, whatever becomes of it, so that no answer to it can fail for a limit.
type Limits struct {
	// LargestPayment bounds each transfer and hold.
	LargestPayment int64 `json:"largest_payment,string,omitzero"`
	// DailyOutflow bounds the sum of its transfers and holds to other processors in a day of UTC, by the log's clock.
	DailyOutflow int64 `json:"daily_outflow,string,omitzero"`
	// DailyIssue likewise bounds what the authority issues.
	DailyIssue int64 `json:"daily_issue,string,omitzero"`
}

// LimitChange replaces a processor's limits.
type LimitChange struct {
	Processor ProcessorID `json:"processor"`
	Limits
}

// Code implements canon.Value.
func (l *LimitChange) Code(c *canon.Codec) {
	canon.U16(c, &l.Processor)
	canon.U64(c, &l.LargestPayment)
	canon.U64(c, &l.DailyOutflow)
	canon.U64(c, &l.DailyIssue)
}

// Limits returns a processor's limits. Those of Books.Pending are the ones in force.
func (r *Roster) Limits(p ProcessorID) Limits { return r.limits[p] }

// amendLimits applies an amendment's limits to a roster that is being made.
func (r *Roster) amendLimits(a *Amendment) error {
	if len(a.Limits) == 0 {
		return nil
	}
	limits := map[ProcessorID]Limits{}
	maps.Copy(limits, r.limits)
	r.limits = limits
	for _, change := range a.Limits {
		switch {
		case change.Processor.Book() > len(r.Processors):
			return fmt.Errorf("there is no processor %d to give limits", change.Processor)
		case change.LargestPayment|change.DailyOutflow|change.DailyIssue < 0:
			return errors.New("a limit is negative")
		case change.DailyIssue != 0 && change.Processor != Authority:
			return fmt.Errorf("processor %d cannot have a daily issue, since only the authority issues", change.Processor)
		}
		limits[change.Processor] = change.Limits
	}
	return nil
}

// daily returns the daily limit against which an entry counts, or zero. Nothing is counted while there is no limit.
func (l *Limits) daily(e *row) int64 {
	switch {
	case e.Kind == Issue:
		return l.DailyIssue
	case e.From.Processor != e.To.Processor:
		return l.DailyOutflow
	}
	return 0
}

func (k *Controls) usedOn(day int64, kind Kind) int64 {
	switch {
	case day != k.Day:
		return 0
	case kind == Issue:
		return k.Issued
	}
	return k.Outflow
}

func (k *Controls) use(day int64, kind Kind, amount int64) {
	if day != k.Day {
		k.Day, k.Outflow, k.Issued = day, 0, 0
	}
	if kind == Issue {
		k.Issued += amount
	} else {
		k.Outflow += amount
	}
}

// day returns the day of UTC. A draft that has asked can move to no other.
func (c *clock) day() int64 {
	const length = int64(24 * time.Hour)
	day := c.now / length
	c.reached(day * length)
	c.reached((day + 1) * length)
	return day
}
