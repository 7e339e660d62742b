package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testlink"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// withUsualWindow lets a writer book as far ahead as it can in a real network.
func withUsualWindow(random *rand.Rand) Shape {
	shape := small(random)
	shape.Window, shape.EpochRounds, shape.Storm = 48, pick[uint64](random, 60, 120, 1200), 6*time.Second
	return shape
}

// narrowLink gives the client a link that is far narrower than its quota, and at some time in a storm, a backlog that takes
// the link some seconds. After the healing, that must drain in a few times as long.
func narrowLink(w *world) {
	const needs, memoBytes = 4 * time.Second, 2000
	c, rate := w.clients[0], pick(w.random, 1_000_000, 3_000_000, 10_000_000)/8
	c.uplink = &uplink{rate: rate}
	w.storm(processFaults, networkFaults)
	submitted := false
	w.after(w.between(2*time.Second, w.shape.Storm), func() {
		w.every(beat, func() bool {
			if submitted = c.up() && !c.process.paused; !submitted {
				return true
			}
			for range rate * int(needs/time.Second) / memoBytes {
				entry := w.randomTransfer(c.processor)
				entry.Memo = ledger.Memo(make([]byte, memoBytes))
				w.referee.model.offer(c.processor, entry)
				c.submit(entry)
			}
			return false
		})
	})
	w.every(beat, func() bool {
		if !w.calm || !submitted {
			return true
		}
		began, allowed := w.now, time.Duration(faults(w.shape.Size)+2)*w.tenure()+5*needs
		w.after(allowed, func() {
			if slices.ContainsFunc(c.requests, func(r *request) bool { return r.asked <= began }) {
				w.fail("no progress: after %v, %d requests still wait behind a narrow link", allowed, len(c.requests))
			}
		})
		return false
	})
}

// narrowDownlinks has a storm in which the client and one validator get all but the messages of agreement through narrow links.
func narrowDownlinks(w *world) {
	w.narrow(w.clients[0].host, pick(w.random, 1., 4))
	w.narrow(pick(w.random, w.machines...).host, pick(w.random, 2., 8))
	w.storm(processFaults, networkFaults)
}

// narrow gives a host a link of so many megabits a second. Its program sees that from its next start.
func (w *world) narrow(h *host, megabits float64) {
	h.downlink = testlink.New(megabits)
	h.downlink.Deliver = func(from ledger.ValidatorID, m wire.Message) {
		if h.up() {
			h.process.deliver(w.byID[from].host, m)
		}
	}
	h.downlink.Break = func(from ledger.ValidatorID) {
		if p := h.process; p != nil {
			p.after(0, func() { p.hint(from, broken) })
			w.topologyChanged()
		}
	}
	last := w.now
	w.every(5*ms, func() bool {
		h.downlink.Carry(w.now - last)
		last = w.now
		return true
	})
}
