package reads

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// A validator serves a key's requests in order, at the cost of a whole block each. These bound what one line can put
// ahead of another's request.
const (
	// window is how many requests for receipts one line may always have at one validator.
	window = 4
	// That is too few for a long link. So a validator may also have as many requests as it has given receipts in the
	// last paceUnits, up to widest: it will need about that long for them.
	paceUnits, widest = 8, 64
)

// windows has the requests for receipts that each validator has not answered. They outlast their reads, since a
// validator serves a request although another has answered it. A silent validator fills only its own windows.
//
// Only one validator at a time has requests beyond a line's window. So a line that earns room with small blocks, and
// spends it on large ones, leaves short queues at all the others.
type windows struct {
	asked map[ledger.ValidatorID][]unanswered
	given map[ledger.ValidatorID][]time.Time // until when each of its latest receipts counts
	wide  ledger.ValidatorID                 // the last to be sent an extra request
}

type unanswered struct {
	line    any
	request uint64
	until   time.Time // when it is taken to be lost
	extra   bool      // it was beyond its line's window
}

func newWindows() *windows {
	return &windows{asked: map[ledger.ValidatorID][]unanswered{}, given: map[ledger.ValidatorID][]time.Time{}}
}

// hasRoom reports whether a line may send a validator another request.
func (w *windows) hasRoom(now time.Time, id ledger.ValidatorID, line any) bool {
	w.asked[id] = slices.DeleteFunc(w.asked[id], func(u unanswered) bool { return !now.Before(u.until) })
	if !w.full(id, line) {
		return true
	}
	w.given[id] = slices.DeleteFunc(w.given[id], now.After)
	return len(w.asked[id]) < len(w.given[id]) &&
		(id == w.wide || !slices.ContainsFunc(w.asked[w.wide], func(u unanswered) bool { return u.extra && now.Before(u.until) }))
}

func (w *windows) full(id ledger.ValidatorID, line any) bool {
	count := 0
	for _, u := range w.asked[id] {
		if u.line == line {
			count++
		}
	}
	return count >= window
}

// shared reports whether another line has a request at any validator.
func (w *windows) shared(now time.Time, line any) bool {
	for _, asked := range w.asked {
		if slices.ContainsFunc(asked, func(u unanswered) bool { return u.line != line && now.Before(u.until) }) {
			return true
		}
	}
	return false
}

// noteRequest takes the room that hasRoom has found.
func (w *windows) noteRequest(id ledger.ValidatorID, line any, request uint64, until time.Time) {
	extra := w.full(id, line)
	if extra {
		w.wide = id
	}
	w.asked[id] = append(w.asked[id], unanswered{line, request, until, extra})
}

// noteReceipt credits a validator, until the given time, with a receipt that has verified.
func (w *windows) noteReceipt(id ledger.ValidatorID, until time.Time) {
	latest := w.given[id]
	w.given[id] = append(latest[max(0, len(latest)+1-widest):], until)
}

// HoldsPlace reports whether a request is in a validator's window.
func (rs *Reads) HoldsPlace(id ledger.ValidatorID, request uint64) bool {
	return slices.ContainsFunc(rs.windows.asked[id], func(u unanswered) bool { return u.request == request })
}

// OnAnswer notes that a validator has answered a request, in whatever way, or was never sent it.
func (rs *Reads) OnAnswer(from ledger.ValidatorID, request uint64) {
	asked := rs.windows.asked
	asked[from] = slices.DeleteFunc(asked[from], func(u unanswered) bool { return u.request == request })
}

// OnLinkDown notes that a validator will answer none of the requests that it has.
func (rs *Reads) OnLinkDown(id ledger.ValidatorID) { delete(rs.windows.asked, id) }
