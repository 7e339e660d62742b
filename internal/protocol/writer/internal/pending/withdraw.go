package pending

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Withdraw answers Pending for those entries of some requests that have not left the Writer, and that nobody else has submitted too.
// Whoever waits behind one with other contents gets Pending as well, since those are not kept. It does
// nothing, and returns false, while the queue may have entries that can still be logged from an earlier bundle.
func (s *Set) Withdraw(requests map[uint64]bool) (done bool) {
	if s.recalled {
		return false
	}
	s.early.requests = slices.DeleteFunc(s.early.requests, func(r earlyRequest) bool {
		if requests[r.request] {
			s.early.forget(r)
			s.env.Out.Answers = r.appendPending(s.env.Out.Answers)
		}
		return requests[r.request]
	})
	withdrawn := func(p parked) bool {
		for i, w := range p.waiters {
			if requests[w.request] {
				s.tellBroken(w, p.entries[i].Key, env.Pending)
			}
		}
		return requests[p.waiters[0].request]
	}
	for key, some := range s.parked {
		if s.parked[key] = slices.DeleteFunc(some, withdrawn); len(s.parked[key]) == 0 {
			delete(s.parked, key)
		}
	}
	old := s.queue
	s.queue, s.released = Entries{}, slices.DeleteFunc(s.released, withdrawn)
	stays := func(w Waiter) bool { return !requests[w.request] }
	for i, entry := range ledger.Entries(s.env.Config.Processor, old.Payload) {
		w := old.Waiters[i]
		wantsIt := func(other Waiter) bool { return stays(other) && other.contents == w.contents }
		if stays(w) || slices.ContainsFunc(s.again[entry.Key], wantsIt) && !w.chained {
			s.queue.add(entry, w)
		} else if first, pending := s.firstWaiter(entry.Key); pending && first == w {
			for _, each := range append(s.again[entry.Key], w) {
				s.tellBroken(each, entry.Key, env.Pending)
			}
			delete(s.again, entry.Key)
			s.settle(entry.Key)
		}
	}
	return true
}
