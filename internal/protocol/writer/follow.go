package writer

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

const (
	// sourceCount validators are followed at once, so that one's pause or lie delays nothing.
	sourceCount = 2
	// A run is verified once it has this many updates or bytes.
	maxRunUpdates = 256
	maxRunBytes   = 8 << 20
	// paceSamples is how many updates a source has to show that it is as quick as the other.
	paceSamples = 16
)

// following is the streams of updates.
type following struct {
	sources  []*source
	shunned  map[ledger.ValidatorID]time.Time // failed sources, and until when others are preferred
	nextPick time.Time

	busy       bool      // something waits for a seal
	quietSince time.Time // of the last verified update, or of the last reason to expect one
	failures   int       // timeouts since the last verified update
	auditionAt time.Time // when a third source was last tried
	// arrivals has, at its height modulo the length, when each recent update was verified.
	arrivals [16]time.Time
}

// source is a validator that is being followed.
type source struct {
	id           ledger.ValidatorID
	asked        time.Time // when it was last sent a Follow
	heard        bool
	routes       *wire.Routes // its latest; nil until it has sent some
	routesAt     time.Time
	scheduleHash canon.Hash

	// Until creditsFrom, updates that were asked for without credits may still be on their way.
	creditsFrom time.Time

	height uint64 // of its latest update
	// run has its updates above the cursor. They are linked by hash, and no signature is checked yet.
	run      []News
	runBytes int
	runSince time.Time

	owed      uint64 // a height that the other source has delivered
	owedSince time.Time
	lateness  time.Duration // summed over samples, behind the other source
	samples   int
}

func (w *Writer) source(id ledger.ValidatorID) *source {
	if i := slices.IndexFunc(w.following.sources, func(s *source) bool { return s.id == id }); i >= 0 {
		return w.following.sources[i]
	}
	return nil
}

func (w *Writer) sourceIDs() (ids []ledger.ValidatorID) {
	for _, s := range w.following.sources {
		ids = append(ids, s.id)
	}
	return ids
}

// end returns the cursor that the source's next update must follow.
func (w *Writer) end(s *source) Cursor {
	if len(s.run) > 0 {
		return s.run[len(s.run)-1].Cursor
	}
	return w.log.cursor
}

func (w *Writer) follow(s *source) {
	s.asked = w.now
	from := w.end(s).Height + 1
	if w.log.seek != nil {
		from = noHeight
	}
	w.send(s.id, &wire.Follow{From: from, Credits: w.wantsCredits()})
}

// followAgain repairs a stream from which a message was lost. What was already on its way may look like
// further losses, so it asks seldom.
func (w *Writer) followAgain(s *source) {
	if w.now.Sub(s.asked) >= w.unit {
		w.follow(s)
	}
}

func (w *Writer) drop(s *source, reason string) {
	f := &w.following
	f.sources = slices.DeleteFunc(f.sources, func(other *source) bool { return other == s })
	f.shunned[s.id], w.routes.changed, s.run = w.now.Add(50*w.unit), true, nil
	if !w.routes.down[s.id] {
		w.send(s.id, &wire.Follow{})
	}
	w.event("source_dropped", "validator %d: %s", s.id, reason)
}

func (w *Writer) onRoutes(from ledger.ValidatorID, m *wire.Routes) {
	s := w.source(from)
	if s == nil {
		return
	}
	s.heard, s.routes, s.scheduleHash, w.routes.changed = true, m, m.Schedule.Hash(), true
	s.routesAt = w.now
	if at := w.log.cursor.Height; at > m.Height && at-m.Height > 2*w.params.Window {
		w.drop(s, "it is far behind")
		w.doubt(from)
	}
}

func (w *Writer) onUpdate(from ledger.ValidatorID, u *proof.Update) {
	s := w.source(from)
	if s == nil || w.log.seek != nil {
		return
	}
	s.heard = true
	end, height := w.end(s), u.Header.Height
	if height <= end.Height {
		w.onDuplicate(s, height)
		return
	}
	if height > end.Height+1 {
		w.followAgain(s)
		return
	}
	next, err := w.advance(end, u)
	if err != nil {
		w.drop(s, err.Error())
		w.doubt(from)
		return
	}
	if w.wantsCredits() && lacksCredits(end, next, u) {
		if !w.now.Before(s.creditsFrom) {
			w.drop(s, "it leaves out the payments to the processor")
		}
		return
	}
	if len(s.run) == 0 {
		s.runSince, s.runBytes = w.now, 0
	}
	s.height, s.samples = height, s.samples+1
	s.run, s.runBytes = append(s.run, News{Update: u, Cursor: next}), s.runBytes+u.Size()
	// A seal vouches for the headers before it only if its own roster is known to be right.
	if len(s.run) >= maxRunUpdates || s.runBytes >= maxRunBytes || next.Roster != end.Roster {
		w.verifyRun(s)
	}
}

// onDuplicate notes how much later than the other this source was. Nothing in the update is used.
func (w *Writer) onDuplicate(s *source, height uint64) {
	arrivals := &w.following.arrivals
	if height > s.height && height <= w.log.cursor.Height && w.log.cursor.Height-height < uint64(len(arrivals)) {
		s.lateness += min(w.now.Sub(arrivals[height%uint64(len(arrivals))]), w.unit)
		s.samples++
	}
	s.height = max(s.height, height)
}

// stepRuns verifies what has arrived. History may wait a little, so that one seal covers more of it.
func (w *Writer) stepRuns() {
	for _, s := range slices.Clone(w.following.sources) {
		if len(s.run) == 0 {
			continue
		}
		history := !w.log.current && s.routes != nil && s.height < s.routes.Height
		if !history || w.due(s.runSince.Add(w.unit)) {
			w.verifyRun(s)
		}
	}
	w.adoptRoutes()
}

// verifyRun checks a run's signatures and learns it. In the present that is every seal and certificate,
// which completes each receipt; in history it is the last update's.
func (w *Writer) verifyRun(s *source) {
	run := s.run
	s.run = nil
	if !w.adoptRoster(s) {
		w.followAgain(s)
		return
	}
	unproven := run
	if !w.log.current {
		unproven = run[len(run)-1:]
	}
	for _, n := range unproven {
		if err := n.Update.Verify(w.config.Scheme, w.log.roster); err != nil {
			w.drop(s, err.Error())
			return
		}
	}
	f := &w.following
	f.quietSince, f.failures = w.now, 0
	for _, n := range run {
		f.arrivals[n.Cursor.Height%uint64(len(f.arrivals))] = w.now
		if !w.learn(n) {
			return
		}
	}
	for _, other := range slices.Clone(f.sources) {
		w.trimRun(other)
	}
}

// trimRun takes from a source's run what has been learnt from the other.
func (w *Writer) trimRun(s *source) {
	for at := &w.log.cursor; len(s.run) > 0 && s.run[0].Cursor.Height <= at.Height; s.run = s.run[1:] {
		if s.run[0].Cursor.Height == at.Height && s.run[0].Cursor != *at {
			w.drop(s, "it sent a header that was not sealed")
			return
		}
		s.runBytes -= s.run[0].Update.Size()
	}
}
