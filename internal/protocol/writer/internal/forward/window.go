package forward

import (
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/send"
)

// tripsKept is how long the quickest trip stands for the link.
const tripsKept = 10 * time.Second

// window bounds the bytes that have been forwarded and are not logged. Without it a backlog would fill a narrow link, and the swap that
// replaces a dead holder would wait behind that. It doubles with each trip for as long as it is full and messages do not queue up.
type window struct {
	used   int
	extra  int  // beyond one usual payload
	filled bool // it has kept entries waiting

	quickest   time.Duration // of the recent trips
	quickestAt time.Time

	// So many bytes are still to be sent again. Either copy may be the one that is logged, so their trips count from the first.
	copies   int
	copiesOf time.Time
}

func (w *window) hasRoom() bool {
	w.filled = w.used >= send.UsualPayload+w.extra
	return !w.filled
}

// take notes a message, and returns when its trip began.
func (w *window) take(size int, now time.Time) (began time.Time) {
	if w.used += size; w.copies <= 0 {
		return now
	}
	w.copies -= size
	return w.copiesOf
}

// logged ends a message's trip, which may be longer than the quickest by some slack.
func (w *window) logged(size int, began, now time.Time, slack time.Duration) {
	trip := now.Sub(began)
	if w.used -= size; trip <= w.quickest || now.Sub(w.quickestAt) > tripsKept {
		w.quickest, w.quickestAt = trip, now
	}
	if w.filled && trip <= w.quickest+slack {
		w.extra += size
	}
}

// narrow makes room for the copies of all that has been on its way since some time.
func (w *window) narrow(since time.Time) { w.extra, w.copies, w.copiesOf = w.extra/4, w.used, since }
