package validator

import "time"

// offClockFor is longer than a lying leader of the seal, or a slow link, keeps a sound clock from fitting the headers.
const offClockFor = 10 * time.Second

// offClock notices that this validator's clock keeps it from voting on headers that the fleet then seals. It then casts no votes in its
// committee either. Its batches could not be endorsed with it, and its attendance would pass for a vote in draws and in the fleet's margin.
type offClock struct {
	since   time.Time // of the first such seal; zero once a seal has fitted
	lasting bool
}

// sealed takes the time of a new block, and whether the validator had refused a header for its time.
func (o *offClock) sealed(now, header time.Time, skew time.Duration, refused bool) {
	switch {
	case now.Sub(header).Abs() <= skew && !refused:
		*o = offClock{}
	case o.since.IsZero() && refused:
		o.since = now
	case refused:
		o.lasting = o.lasting || now.Sub(o.since) >= offClockFor
	}
}
