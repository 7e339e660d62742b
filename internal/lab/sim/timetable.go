package sim

import "time"

// This file has leaders of the seal whose headers are all valid, punctual and empty. They leave out no batch that a
// voter holds, because they keep the log's rounds away from the rounds that the committees are ordering.

// offTimetable has the seal's first leader do so in one of two ways.
func offTimetable(w *world) {
	w.corrupt(w.sealLeaders()[:1], pick(w.random, liar{"dawdler", dawdler}, liar{"sprinter", sprinter}))
}

// lastClosable returns the last round that voters would let a header of its time close.
func (f *forgery) lastClosable() uint64 {
	at := f.referee.head().Epoch
	return min(at.RoundAt(*f.params(), time.Unix(0, f.header.Time)), at.Gate(at.Round), at.Plan.LastRound)
}

// dawdler closes no round, or only one in each header.
func dawdler(m *machine) {
	rounds := pick[uint64](m.w.random, 0, 0, 1)
	m.config.Timing.Heartbeat = 3 * m.w.params().Round
	m.recompose(func(f *forgery) bool {
		f.header.Round, f.closings = min(f.header.Round, f.referee.head().Epoch.Round+rounds), nil
		return true
	})
}

// sprinter closes rounds before they are due. Its headers are dated just beyond the skew, so voters wait a moment.
func sprinter(m *machine) {
	m.config.Timing.Heartbeat = 3 * m.w.params().Round
	m.recompose(func(f *forgery) bool {
		head := f.referee.head()
		if head.Block == nil {
			return false
		}
		at := m.now().Add(m.config.Timing.Skew + 120*time.Millisecond)
		f.header.Time = max(at.UnixNano(), head.Block.Header.Time+1)
		f.header.Round, f.closings = f.lastClosable(), nil
		return true
	})
}

// freezer holds the log's time still for as long as the skew allows, and then moves it on as far as that allows. It
// passes over the rounds between, most of which were never due at any committee.
func freezer(m *machine) {
	m.config.Timing.Heartbeat = m.w.params().Round / 2
	m.recompose(func(f *forgery) bool {
		head, reach := f.referee.head(), m.config.Timing.Skew-200*ms
		if head.Block == nil {
			return false
		}
		if last := head.Block.Header; m.now().Sub(time.Unix(0, last.Time)) < reach {
			f.header.Time, f.header.Round, f.closings = last.Time+1, last.Round, nil
			return true
		}
		f.header.Time = m.now().Add(reach).UnixNano()
		f.header.Round = f.lastClosable()
		return true
	})
}
