package writer

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// stepSources replaces sources that are silent, lagging or slow. Since the slower of the two keeps giving
// way to a random one, a Writer comes to follow validators that are near it and not busy.
func (w *Writer) stepSources() {
	f := &w.following
	for _, s := range slices.Clone(f.sources) {
		if fault := w.fault(s); fault != "" {
			w.drop(s, fault)
		}
	}
	busy := w.entries.askers > 0 || w.fresh.awaited() || w.generation.wanted
	if busy && !f.busy {
		f.quietSince = w.now
	}
	f.busy = busy
	patience := w.longestSilence()
	if busy {
		patience = 5 * w.unit << min(f.failures, 1)
	}
	if len(f.sources) > 0 && w.due(f.quietSince.Add(patience)) {
		f.quietSince, f.failures = w.now, f.failures+1
		w.drop(f.sources[0], "no seal has come") // the older; if the network has stalled, nothing is lost
	}
	if len(f.sources) < sourceCount && w.due(f.nextPick) {
		f.nextPick = w.now.Add(w.unit / 4) // so that a fleet that is all down is not dialled in a tight loop
		for len(f.sources) < sourceCount {
			w.addSource(w.pick(w.sourceIDs()...))
		}
	}
	w.stepAudition()
}

// longestSilence is longer than even an idle network goes without a seal: two heartbeats and more.
func (w *Writer) longestSilence() time.Duration { return 12 * w.unit }

// stepAudition follows a third validator now and then while there is work, and sooner when a bundle has
// been slow. Two sources that hold updates back in step would otherwise pass for a slow network.
func (w *Writer) stepAudition() {
	f, length := &w.following, (paceSamples+4)*w.unit
	if len(f.sources) > sourceCount {
		if w.due(f.auditionAt.Add(length)) {
			w.drop(f.sources[sourceCount], "it is no quicker than the others")
		}
		return
	}
	interval := 8 * length
	if w.outbox.troubled || w.fresh.retries > 0 {
		interval = length
	}
	if f.busy && w.log.current && len(f.sources) == sourceCount && w.due(f.auditionAt.Add(interval)) {
		f.auditionAt, w.outbox.troubled = w.now, false
		w.addSource(w.pick(w.sourceIDs()...))
	}
}

func (w *Writer) addSource(id ledger.ValidatorID) {
	if w.source(id) != nil {
		return
	}
	s := &source{id: id, height: w.log.cursor.Height}
	w.following.sources, w.routes.changed = append(w.following.sources, s), true
	w.follow(s)
	w.repeatNonce(id)
	w.after(w.openingPatience())
}

func (w *Writer) openingPatience() time.Duration { return 3 * w.unit << min(w.following.failures, 3) }

// fault says why a source should be replaced, if it should.
func (w *Writer) fault(s *source) string {
	if s.height >= s.owed {
		s.owed, s.owedSince = w.log.cursor.Height, w.now
	}
	switch {
	case !s.heard && w.due(s.asked.Add(w.openingPatience())):
		return "it does not answer"
	case s.height < s.owed && w.due(s.owedSince.Add(5*w.unit)):
		return "it lags"
	case !w.log.newest.Has(s.id):
		return "it has left the fleet"
	case s.samples < paceSamples && s.lateness <= 2*w.unit: // too soon to tell
		return ""
	}
	mean := s.lateness / time.Duration(s.samples)
	s.lateness, s.samples = 0, 0
	if w.log.current && mean > w.unit/16 {
		return "it is slower than the other"
	}
	return ""
}
