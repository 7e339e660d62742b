package pending

import (
	"math"
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/keytable"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A guest is an entry that another of the processor's Writers has forwarded. It is checked and bundled like any other, but nobody
// here waits for it, and it does not outlive the generation. So its key is not certain to be logged, and counts as a chain's.

const guestRequest = math.MaxUint64

func (w Waiter) isGuest() bool { return w.request == guestRequest }

// Host queues those of the entries that Submit would queue at once, and drops the others. The generation must be held.
func (s *Set) Host(entries []ledger.Entry) {
	if Check(s.env.Config.Processor, entries) != nil || s.guests+len(entries) > s.env.Config.MaxPending || !s.ripe(entries) {
		return
	}
	for i, warmed := 0, 0; i < len(entries); {
		if i >= warmed {
			warmed = min(i+keytable.Stride, len(entries))
			s.warm(entries[i:warmed])
		}
		chain := entries[i:][:chainLength(entries[i:])]
		s.hostChain(chain)
		i += len(chain)
	}
}

func (s *Set) hostChain(chain []ledger.Entry) {
	// Validators would refuse the whole bundle for an entry of a later protocol.
	early := func(e ledger.Entry) bool { return e.Kind.Since() > s.head.Newest().Protocol }
	if _, found := s.awaited(chain); found || slices.ContainsFunc(chain, early) {
		return
	}
	last := &chain[len(chain)-1]
	records, broken := s.findChain(chain, last.Condition)
	if goesWithoutFirst(chain, records, last.Condition) {
		s.hostChain(chain[1:])
		return
	}
	if broken != env.Pending || !s.keys.Ready() {
		return
	}
	if last.Condition != nil {
		s.keepCondition(last)
	}
	s.waiters, s.guests = s.waiters+len(chain), s.guests+len(chain)
	for i := range chain {
		s.enqueue(&chain[i], Waiter{request: guestRequest, contents: env.ContentsOf(&chain[i]), chained: true})
	}
}

// DropGuests forgets the guests, once the generation is lost and its bundles have been put back.
func (s *Set) DropGuests() {
	if s.guests == 0 {
		return
	}
	old := s.queue
	s.queue = Entries{}
	for i, entry := range ledger.Entries(s.env.Config.Processor, old.Payload) {
		if w := old.Waiters[i]; !w.isGuest() {
			s.queue.add(entry, w)
		} else if first, pending := s.firstWaiter(entry.Key); pending && first.is(w) {
			s.give(w, env.Result{})
			s.settle(entry.Key)
		}
	}
	s.env.Check(s.guests == 0, "no guest outlives its generation")
}

// Waiting takes from the front of some entries the chains and single entries that have all been answered, and reports whether any is left.
func (s *Set) Waiting(q *Entries) bool {
	var entry ledger.Entry
	for size, count := 0, 1; len(q.Waiters) > 0; count++ {
		if size += entry.Read(0, q.Payload[size:]); s.isPending(entry.Key) {
			return true
		}
		if !entry.Linked {
			q.drop(size, count)
			size, count = 0, 0
		}
	}
	return false
}

// Conditions yields the conditions of entries that have been taken, each with its index.
func (s *Set) Conditions(taken Entries, yield func(index int, condition *ledger.Condition)) {
	if len(s.conditions) == 0 {
		return
	}
	for i, entry := range ledger.Entries(0, taken.Payload) {
		if condition := s.conditions[entry.Key]; condition != nil {
			yield(i, condition)
		}
	}
}
