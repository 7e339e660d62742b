package history

import (
	"slices"
	"sync"
)

// A Watch is told of the ends of some holds as they are added. A hundred thousand payments can wait at once, and if each searched
// the history after every block, the searches would grow with the backlog and leave no time to end it.
type Watch struct {
	// News has a value when Take may have something.
	News chan struct{}

	of     *watches
	holds  []uint64
	ends   []Event
	missed bool
}

// watches has them by the positions of their holds. Its lock also guards what each has been told.
type watches struct {
	sync.Mutex
	byHold map[uint64][]*Watch

	// Only Append uses these.
	ended []Event // in the block that is being added
	loads int     // of the view that had the last block
}

// WatchEnds begins a Watch. An end that End does not find after this call is sure to be told, or to be reported as missed.
func (s *Store) WatchEnds(holds []uint64) *Watch {
	w := &Watch{News: make(chan struct{}, 1), of: &s.watches, holds: slices.Compact(slices.Sorted(slices.Values(holds)))}
	alone := []*Watch{w} // has no room, so append copies it
	w.of.Lock()
	defer w.of.Unlock()
	for _, hold := range w.holds {
		if others := w.of.byHold[hold]; others != nil {
			w.of.byHold[hold] = append(others, w)
		} else {
			w.of.byHold[hold] = alone
		}
	}
	return w
}

// Take returns the ends since the last call, and whether others may have been missed, since the history has been rebuilt.
func (w *Watch) Take() (ends []Event, missed bool) {
	w.of.Lock()
	defer w.of.Unlock()
	ends, missed, w.ends, w.missed = w.ends, w.missed, nil, false
	return ends, missed
}

// Stop ends a Watch.
func (w *Watch) Stop() {
	w.of.Lock()
	defer w.of.Unlock()
	for _, hold := range w.holds {
		if all := w.of.byHold[hold]; len(all) > 1 {
			w.of.byHold[hold] = slices.DeleteFunc(all, func(other *Watch) bool { return other == w })
		} else if len(all) == 1 && all[0] == w {
			delete(w.of.byHold, hold)
		}
	}
}

func (w *Watch) wake() {
	select {
	case w.News <- struct{}{}:
	default:
	}
}

// tell passes on the ends in a block, once its view is published. Nothing is told that is not proved.
func (ws *watches) tell(v *view) {
	ws.Lock()
	defer ws.Unlock()
	if !v.proved || v.loads != ws.loads {
		for _, all := range ws.byHold {
			for _, w := range all {
				w.missed = true
				w.wake()
			}
		}
	}
	for i := 0; v.proved && i < len(ws.ended); i++ {
		end := &ws.ended[i]
		for _, w := range ws.byHold[end.Hold.Position] {
			if w.ends == nil { // the holds of one message mostly end together
				w.ends = make([]Event, 0, min(len(w.holds), len(ws.ended)-i))
			}
			w.ends = append(w.ends, *end)
			w.wake()
		}
		delete(ws.byHold, end.Hold.Position)
	}
	clear(ws.ended)
	ws.ended, ws.loads = ws.ended[:0], v.loads
}
