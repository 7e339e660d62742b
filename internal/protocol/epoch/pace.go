package epoch

import (
	"errors"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// This file is the part of pacing that is replayed, and so is a format. From protocol 4 on, a header states its pace, and
// the state keeps only facts for the next leader to go by. What an honest leader chooses is in flight.go.

// keptBeats is how many of the last headers the state remembers.
const keptBeats = 32

// beat is a header's time, and its last round.
type beat struct {
	time  int64
	round uint64
}

// Code implements canon.Value.
func (b *beat) Code(c *canon.Codec) {
	canon.U64(c, &b.time)
	canon.U64(c, &b.round)
}

// CheckPace holds a header's pace to the bounds on which every program relies, however it is tuned.
func (s *State) CheckPace(params ledger.Params, h *proof.Header) error {
	p := h.Pace
	switch {
	case p.Flight == 0 || uint64(p.Flight) > params.Window:
		return errors.New("its flight is empty, or longer than the window")
	case p.Origin < s.Origin || p.Origin > h.Time-int64(h.Round)*int64(params.Round) || h.Height == 1 && p.Origin != h.Time:
		return errors.New("its timetable moves forward, or leaves a closed round not yet due")
	case h.Height > 1 && h.Round+uint64(p.Flight) < s.Round+uint64(s.Flight):
		return errors.New("it takes back a round that was open")
	}
	return nil
}

// pace moves the timetable and the flight on by a header. S is a copy of the state before it.
func (s *State) pace(params ledger.Params, h *proof.Header) {
	p := h.Pace
	if h.Version >= ledger.Protocol4 {
		s.flow, s.beats = flow{}, s.beatsWith(h)
	} else if t := tuning3(params); h.Height == 1 {
		s.flow, p = t.fullFlow(h.Time), t.first(h)
	} else {
		s.flow = t.flowAfter(s.flow, h.Time, h.Round-s.Round)
		p = t.choose(s, h, s.flow)
	}
	s.Origin, s.Flight = p.Origin, p.Flight
}

func (s *State) beatsWith(h *proof.Header) []beat {
	return append(slices.Clip(s.beats[max(len(s.beats)+1-keptBeats, 0):]), beat{h.Time, h.Round})
}

// tuning3 is the tuning that protocol 3 replays. It must never change.
func tuning3(params ledger.Params) Tuning {
	return Tuning{params: params, Most: max(params.Window*5/12, min(params.Window, 8)), Span: max(700*time.Millisecond, 8*params.Round), Spare: 2}
}
