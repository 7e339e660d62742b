// Package inflow is the rule for all who fetch things that may be large. A timer cannot tell a silent source from a narrow link,
// and on a narrow link each further source makes the answer later. So a source is judged by the bytes that arrive from it.
package inflow

import (
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// Link is a fetcher's connections. Where messages come in one piece it is nil, and nothing is ever seen to be on its way.
type Link interface {
	// Arrived counts the bytes of answers that have come from a validator, whole or not.
	Arrived(id ledger.ValidatorID) uint64
	// Forgo says that an answer is no longer wanted. Its connection is broken if it would go on filling the link. Request 0 stands for
	// a stream of updates. Sending the request again undoes this.
	Forgo(id ledger.ValidatorID, request uint64)
}

// Pace is what a source must keep up.
type Pace struct {
	Bytes   int           // in a second
	Silence time.Duration // the longest that it can save up for
}

// Flow turns one source's bytes into time.
type Flow struct {
	LateAt, Looked time.Time
	Arrived        uint64 // as the Link last said
	Credit         uint64 // how many more bytes can put off LateAt
}

// Advance takes the Link's latest count.
func (f *Flow) Advance(now time.Time, arrived uint64, pace Pace) {
	if more := min(arrived-f.Arrived, f.Credit); more > 0 {
		left := f.LateAt.Sub(now)
		earned := max(left, f.Looked.Sub(now)) + time.Duration(more)*time.Second/time.Duration(pace.Bytes)
		f.LateAt, f.Credit = now.Add(max(left, min(earned, pace.Silence))), f.Credit-more
	}
	f.Arrived, f.Looked = arrived, now
}
