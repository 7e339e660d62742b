package messages

import (
	"sync"

	"github.com/tidewater-ledger/tidewater/internal/service/gateway/history"
)

// deliveredBytes bounds each half of delivered. One holds a third of a second of the largest processor's payments.
const deliveredBytes = 16 << 20

// delivered keeps the holds that were delivered last, until they are answered. That saves finding each again, perhaps on disk, and decrypting it.
type delivered struct {
	sync.Mutex
	newer, older map[uint64]*opened // by position
	bytes        int                // that have been put in newer
}

// opened is an event, and the text of its memo.
type opened struct {
	history.Event
	text []byte
	read bool
}

func (d *delivered) put(hold *opened) {
	const overhead = 400
	d.Lock()
	defer d.Unlock()
	if d.newer == nil || d.bytes > deliveredBytes {
		d.newer, d.older, d.bytes = map[uint64]*opened{}, d.newer, 0
	}
	d.newer[hold.Position], d.bytes = hold, d.bytes+overhead+len(hold.Memo)+len(hold.text)
}

// take returns nil if the hold is not kept.
func (d *delivered) take(position uint64) *opened {
	d.Lock()
	defer d.Unlock()
	for _, half := range [...]map[uint64]*opened{d.newer, d.older} {
		if hold := half[position]; hold != nil {
			delete(half, position)
			return hold
		}
	}
	return nil
}
