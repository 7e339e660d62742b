package pending

import (
	"maps"
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Withdraw answers Pending for those entries of some requests that nobody else has submitted too. Whoever waits behind one with other
// contents gets Pending as well, since those are not kept. One that may have left the Writer is answered only once it is logged or void.
func (s *Set) Withdraw(requests map[uint64]bool) {
	maps.Copy(s.withdrawn, requests)
	s.dropWithdrawn()
}

// NeedsSwap reports whether a withdrawn entry can be logged until the generation ends.
func (s *Set) NeedsSwap() bool { return s.needsSwap }

func (s *Set) dropWithdrawn() {
	if s.dropUnqueued(s.withdrawn); !s.recalled {
		s.dropQueued()
	}
	s.Sweep()
	s.needsSwap = false
	for key, first := range s.first.All {
		s.needsSwap = s.needsSwap || !s.isWanted(key, first)
	}
	if !s.needsSwap {
		clear(s.withdrawn)
	}
}

// isWanted reports whether anyone who has not been withdrawn waits for an entry.
func (s *Set) isWanted(key ledger.Key, first Waiter) bool {
	return !s.withdrawn[first.request] || !first.chained && slices.ContainsFunc(s.again[key], func(other Waiter) bool {
		return !s.withdrawn[other.request] && other.contents == first.contents
	})
}

func (s *Set) dropUnqueued(requests map[uint64]bool) {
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
	s.released = slices.DeleteFunc(s.released, withdrawn)
}

func (s *Set) dropQueued() {
	old := s.queue
	s.queue = Entries{}
	for i, entry := range ledger.Entries(s.env.Config.Processor, old.Payload) {
		if w := old.Waiters[i]; s.isWanted(entry.Key, w) {
			s.queue.add(entry, w)
		} else if first, pending := s.firstWaiter(entry.Key); pending && first.is(w) {
			for _, each := range append(s.again[entry.Key], w) {
				s.tellBroken(each, entry.Key, env.Pending)
			}
			delete(s.again, entry.Key)
			s.settle(entry.Key)
		}
	}
}
