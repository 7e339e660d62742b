package mesh

import (
	"errors"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// No message takes a request back, so only breaking the connection stops an answer. That is done once one that is no longer wanted
// has been arriving for forgoneTime, and over freeBytes of it are still to come. On a wide link it never comes to that.
const forgoneTime = 500 * time.Millisecond

var errForgone = errors.New("its answer was filling the link, and is no longer wanted")

// Arrived counts the bytes of bulk answers that have come from a validator, those of an unfinished one included.
func (h *hub) Arrived(id ledger.ValidatorID) uint64 {
	if l := h.linkTo(wire.ToValidator(id)); l != nil {
		return l.arrived.Load()
	}
	return 0
}

// Streamed is Arrived for only the updates of blocks that are being followed.
func (h *hub) Streamed(id ledger.ValidatorID) uint64 {
	if l := h.linkTo(wire.ToValidator(id)); l != nil {
		return l.streamed.Load()
	}
	return 0
}

// Forgo implements inflow.Link.
func (h *hub) Forgo(id ledger.ValidatorID, request uint64) {
	if l := h.linkTo(wire.ToValidator(id)); l != nil {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.forgone = append(l.forgone[max(0, len(l.forgone)+1-maxOwed):], request)
	}
}

// want undoes Forgo for a request that is sent again. The caller holds the link's lock.
func (l *link) want(frame []byte) {
	if request, ok := wire.Asks(frame[lengthBytes:]); ok {
		l.forgone = slices.DeleteFunc(l.forgone, func(other uint64) bool { return other == request })
	}
}

// progress is told of each few bytes of an answer. An error ends the connection.
func (l *link) progress(a *arriving, bytes int) error {
	request, answers := wire.Answers(a.data)
	if answers && request == 0 {
		l.streamed.Add(uint64(bytes))
	}
	if l.arrived.Add(uint64(bytes)); a.missing <= freeBytes || time.Since(a.since) < forgoneTime {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if answers && slices.Contains(l.forgone, request) {
		return errForgone
	}
	return nil
}
