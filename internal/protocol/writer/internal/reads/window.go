package reads

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// window is how many requests for receipts one line may have at one validator. A validator serves a key's requests in
// order, at the cost of a whole block each, so this is how many blocks one line can put ahead of another's request.
const window = 4

// windows has the requests for receipts that each validator has not answered. They outlast their reads, since a
// validator serves a request although another has answered it. A silent validator fills only its own windows.
type windows map[ledger.ValidatorID][]unanswered

type unanswered struct {
	line    any
	request uint64
	until   time.Time // when it is taken to be lost
}

// hasRoom reports whether a line may send a validator another request.
func (w windows) hasRoom(now time.Time, id ledger.ValidatorID, line any) bool {
	w[id] = slices.DeleteFunc(w[id], func(u unanswered) bool { return !now.Before(u.until) })
	count := 0
	for _, u := range w[id] {
		if u.line == line {
			count++
		}
	}
	return count < window
}

// OnAnswer notes that a validator has answered a request, in whatever way, or was never sent it.
func (rs *Reads) OnAnswer(from ledger.ValidatorID, request uint64) {
	rs.windows[from] = slices.DeleteFunc(rs.windows[from], func(u unanswered) bool { return u.request == request })
}

// OnLinkDown notes that a validator will answer none of the requests that it has.
func (rs *Reads) OnLinkDown(id ledger.ValidatorID) { delete(rs.windows, id) }
