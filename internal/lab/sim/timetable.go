package sim

import "time"

// This file has leaders of the seal whose headers are all valid, punctual and empty. They leave out no batch that a
// voter holds, because they keep the log's rounds away from the rounds that the committees are ordering.

// offTimetable has the seal's first leader do so in one of two ways.
func offTimetable(w *world) {
	w.corrupt(w.sealLeaders()[:1], pick(w.random, liar{"dawdler", dawdler}, liar{"sprinter", sprinter}))
}

// dawdler closes no round, or only one in each header. Its epoch may thus never end.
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
		f.header.Round, f.closings = head.Epoch.RoundAt(*f.params(), time.Unix(0, f.header.Time)), nil
		return true
	})
}
