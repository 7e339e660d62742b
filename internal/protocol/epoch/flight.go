package epoch

import (
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// This file closes the loop between what the fleet seals and what it is asked to do.
//
// Only a seal opens rounds, and the rounds that are open and unsealed are the flight. While the fleet keeps up, a round
// is open long before it is due, and none of this shows. When it does not, the timetable slips, so that slots come
// later and keep their bookings, and the flight shrinks to what the fleet has lately sealed in 0.7 s. So a
// slow fleet does fewer rounds with fuller batches, and whatever else waits stays with its writers.
//
// All of it follows from sealed headers. A lying leader of the seal can shrink the flight only by being slow, which voters
// allow only so far. Once it is replaced, the flight doubles with each one that is sealed in time.

const (
	// leastFlight lets one round spread while another is being sealed.
	leastFlight = 2
	// roundParts is the unit of flow.lately.
	roundParts = 256
)

// MostFlight returns the flight of a fleet that keeps up.
func MostFlight(params ledger.Params) uint64 {
	return max(params.Window*5/12, min(params.Window, 8))
}

// flightTime is how long a flight should take in a fleet that does not keep up.
func flightTime(params ledger.Params) time.Duration {
	return max(700*time.Millisecond, 8*params.Round)
}

// flow is what the fleet has shown that it can do.
type flow struct {
	time   int64  // of the last header
	lately uint32 // a moving count of the rounds sealed in flightTime
}

// pace moves the timetable and the flight on by a header. S is a copy of the state before it.
func (s *State) pace(params ledger.Params, h *proof.Header) {
	most, span := MostFlight(params), flightTime(params)
	if h.Height == 1 {
		s.Origin, s.flow = h.Time, flow{h.Time, uint32(min(uint64(span/params.Round), most) * roundParts)}
		return
	}
	closed, took := min(h.Round-s.Round, most), time.Duration(max(h.Time-s.flow.time, 1))
	kept := uint64(s.flow.lately) * uint64(max(span-took, 0)) / uint64(span)
	added := closed * roundParts * uint64(min(span, took)) / uint64(took)
	s.flow = flow{h.Time, uint32(min(kept+added, most*roundParts))}

	// The first round that this header opens is not due before the header's time.
	slip := h.Time - s.Due(params, max(s.Gate(s.Round)+1, h.Round)).UnixNano()
	flight, shown := uint64(s.Flight), uint64(s.flow.lately/roundParts)+leastFlight
	if slip > 0 {
		s.Origin += slip
		flight = max(shown, flight-min(flight, closed)) // a round that is open stays so
	} else {
		flight = max(shown, flight+1)
	}
	s.Flight = uint8(min(flight, most))
}
