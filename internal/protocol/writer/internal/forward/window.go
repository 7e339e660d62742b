package forward

import (
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/send"
)

// window bounds the bytes that have been forwarded and are not logged. Without it a backlog would fill a narrow link, and the swap that
// replaces a dead holder would wait behind that. It doubles with each trip for as long as it is full and messages do not queue up.
type window struct {
	used     int
	extra    int           // beyond one usual payload
	filled   bool          // it has kept entries waiting
	quickest time.Duration // of all trips
}

func (w *window) hasRoom() bool {
	w.filled = w.used >= send.UsualPayload+w.extra
	return !w.filled
}

// logged takes a message's trip, which may be longer than the quickest by some slack.
func (w *window) logged(size int, trip, slack time.Duration) {
	if w.used -= size; w.quickest == 0 || trip < w.quickest {
		w.quickest = trip
	}
	if w.filled && trip <= w.quickest+slack {
		w.extra += size
	}
}

// narrow makes room for the copies of a retry.
func (w *window) narrow() { w.extra /= 4 }
