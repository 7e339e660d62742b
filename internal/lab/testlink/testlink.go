// Package testlink is a narrow link for tests in simulated time.
package testlink

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Link brings one program its messages, and stands in for package mesh as its inflow.Link. The senders share it equally, and each
// sends in order.
type Link struct {
	Rate    int                        // bytes a second
	Slow    map[ledger.ValidatorID]int // those who send at most so many
	Deliver func(from ledger.ValidatorID, m wire.Message)
	// Break is told of a connection that has been broken, with all that was on its way.
	Break func(from ledger.ValidatorID)
	// Carried counts bytes.
	Carried int

	queues  map[ledger.ValidatorID][]*parcel
	arrived map[ledger.ValidatorID]uint64
}

type parcel struct {
	message  wire.Message
	frame    []byte
	missing  int
	arriving time.Duration
	forgone  bool
}

// New returns a link of so many megabits a second.
func New(megabits float64) *Link {
	return &Link{
		Rate: int(megabits * 1e6 / 8), Slow: map[ledger.ValidatorID]int{},
		queues: map[ledger.ValidatorID][]*parcel{}, arrived: map[ledger.ValidatorID]uint64{},
	}
}

// Post sends a message, which is taken to be so many bytes larger than it is.
func (l *Link) Post(from ledger.ValidatorID, m wire.Message, padding int) {
	frame := wire.Append(nil, m)
	l.queues[from] = append(l.queues[from], &parcel{message: m, frame: frame, missing: len(frame) + padding})
}

// Needs returns how long some bytes take.
func (l *Link) Needs(bytes int) time.Duration {
	return time.Duration(bytes) * time.Second / time.Duration(l.Rate)
}

// Carry lets a short time pass.
func (l *Link) Carry(length time.Duration) {
	senders := slices.Sorted(maps.Keys(l.queues))
	for _, from := range senders {
		room := int(float64(min(l.Rate/len(senders), cmp.Or(l.Slow[from], l.Rate))) * length.Seconds())
		for room > 0 && len(l.queues[from]) > 0 {
			p := l.queues[from][0]
			bytes := min(room, p.missing)
			room, p.missing, p.arriving = room-bytes, p.missing-bytes, p.arriving+length
			l.Carried, l.arrived[from] = l.Carried+bytes, l.arrived[from]+uint64(bytes)
			if p.missing == 0 {
				l.queues[from] = l.queues[from][1:]
				l.Deliver(from, p.message)
			} else if p.forgone && p.arriving > 500*time.Millisecond && p.missing > 64<<10 {
				l.queues[from] = nil
				l.Break(from)
			}
		}
		if len(l.queues[from]) == 0 {
			delete(l.queues, from)
		}
	}
}

// Arrived implements inflow.Link.
func (l *Link) Arrived(id ledger.ValidatorID) uint64 { return l.arrived[id] }

// Forgo implements inflow.Link.
func (l *Link) Forgo(id ledger.ValidatorID, request uint64) {
	for _, p := range l.queues[id] {
		if answers, ok := wire.Answers(p.frame); ok && answers == request {
			p.forgone = true
		}
	}
}

// Clear loses all that is on its way, as the end of the program does.
func (l *Link) Clear() { clear(l.queues) }
