package mesh

import (
	"slices"
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

// wrappings are the buffers of bulk frames. Unlike prompt frames, those have one reader and a known end.
var wrappings = sync.Pool{New: func() any { return new(wrapping) }}

// oversizeKept is how long a wrapping keeps room that its frames do not need. The pool drops only what is unused, so a
// trickle of small frames would otherwise keep the room of the largest for good.
const oversizeKept = 10 * time.Second

type wrapping struct {
	frame  []byte
	filled time.Time // when a frame last took a quarter of its room
}

// encode returns a message's frame, which is valid until the next call.
func (w *wrapping) encode(m wire.Message) []byte {
	w.frame = encodeInto(w.frame, m)
	if now := time.Now(); len(w.frame) >= cap(w.frame)/4 {
		w.filled = now
	} else if now.Sub(w.filled) > oversizeKept {
		w.frame, w.filled = slices.Clone(w.frame), now
	}
	return w.frame
}
