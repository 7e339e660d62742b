package epoch

import "github.com/tidewater-ledger/tidewater/ledger"

// maxBench is the longest bench, in windows.
const maxBench = 64

func (s *State) sentenced(committee int) bool { return s.records[committee].benchedUntil > s.Round }

// Benched reports whether a committee's slots are to be left out for now. They are not while no other of its lane works.
// Replay takes a benched committee's batches, so leaders can go by this under every protocol.
func (s *State) Benched(params ledger.Params, committee int) bool {
	return s.sentenced(committee) && s.StandIns(params, committee) > 0
}

// BenchedUntil returns the round in which a committee's last bench ends or has ended, or 0.
func (s *State) BenchedUntil(committee int) uint64 { return s.records[committee].benchedUntil }

// StandIns returns how many other committees of a committee's lane are working.
func (s *State) StandIns(params ledger.Params, committee int) int {
	return s.othersOfLane(params, committee, func(c int) bool { return s.records[c].health == working })
}

func (s *State) othersOfLane(params ledger.Params, committee int, counts func(int) bool) (n int) {
	for c := range s.records {
		if c != committee && params.Lane(c) == params.Lane(committee) && counts(c) {
			n++
		}
	}
	return n
}

// bench sets a committee aside, unless it is the last of its lane: somebody must own the buckets.
func (s *State) bench(params ledger.Params, committee int) {
	r := &s.records[committee]
	if s.sentenced(committee) || s.othersOfLane(params, committee, func(c int) bool { return !s.sentenced(c) }) == 0 {
		return
	}
	if r.benchLength > 0 && s.Round <= r.benchedUntil+maxBench*params.Window {
		r.benchLength = min(2*r.benchLength, maxBench*params.Window)
	} else {
		r.benchLength = params.Window
	}
	r.benchedUntil = s.Round + r.benchLength
}

// endNeedlessBenches lets a committee that its lane needs count as working again, so that writers turn to it.
// Its next bench is still twice as long.
func (s *State) endNeedlessBenches(params ledger.Params) {
	for c := range s.records {
		if s.sentenced(c) && !s.Benched(params, c) {
			s.records[c].benchedUntil = s.Round
		}
	}
}
