package pending

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// usualReturns fill a bundle. A quota counts each as much work, and several such bundles fit in the smallest.
const usualReturns = ledger.MaxChain / 4

// Waiter is one submitted entry that has not been answered.
type Waiter struct {
	_        [0]func() // so that only is can compare two
	request  uint64
	index    int32
	contents env.Contents
	chained  bool // its entry is part of a chain
	returns  bool // its entry names a payment
}

// is reports whether two wait for the same entry of one request. Only a queue's copy knows whether that is a return.
func (w Waiter) is(other Waiter) bool {
	return w.request == other.request && w.index == other.index && w.contents == other.contents && w.chained == other.chained
}

func (w Waiter) answer(result env.Result) env.Answer {
	return env.Answer{Request: w.request, Index: int(w.index), Result: result}
}

// Entries is encoded entries, oldest first, each with its first waiter.
type Entries struct {
	Payload []byte
	Waiters []Waiter
	returns int // of the waiters that were added, and not dropped
}

func (q *Entries) add(entry *ledger.Entry, w Waiter) {
	const usualEntry = 128 // bytes at most
	if w.returns = entry.Returns != 0; w.returns {
		q.returns++
	}
	q.Payload, q.Waiters = entry.Append(env.RoomFor(q.Payload, usualEntry)), append(env.RoomFor(q.Waiters, 1), w)
}

// Extend appends a copy of more.
func (q *Entries) Extend(more Entries) {
	q.Payload, q.Waiters = append(q.Payload, more.Payload...), append(q.Waiters, more.Waiters...)
	q.returns += returnsAmong(more.Waiters)
}

// drop removes the first entries.
func (q *Entries) drop(size, count int) {
	*q = Entries{q.Payload[size:], q.Waiters[count:], q.returns - returnsAmong(q.Waiters[:count])}
}

func returnsAmong(waiters []Waiter) (count int) {
	for i := range waiters {
		if waiters[i].returns {
			count++
		}
	}
	return count
}

// measure returns how much fits in a bundle of the given size. It never ends inside a chain, and one entry or one
// chain always fits.
func (q *Entries) measure(limit int) (size, count int) {
	if len(q.Payload) <= limit && len(q.Waiters) <= ledger.MaxEntries && q.returns <= usualReturns {
		return len(q.Payload), len(q.Waiters)
	}
	var entry ledger.Entry
	for end, returns, read := 0, 0, 1; read <= min(len(q.Waiters), ledger.MaxEntries); read++ {
		if q.Waiters[read-1].chained {
			end += entry.Read(0, q.Payload[end:])
		} else {
			end += ledger.EntryLength(q.Payload[end:])
		}
		if returns += returnsAmong(q.Waiters[read-1 : read]); count > 0 && (end > limit || returns > usualReturns) {
			break
		}
		if !entry.Linked {
			size, count = end, read
		}
	}
	return size, count
}

// Sendable reports whether there are entries to bundle, all of which are known not to be logged.
func (s *Set) Sendable() bool { return len(s.queue.Waiters) > 0 && !s.unchecked && s.keys.Ready() }

// Queued returns the bytes of the entries that wait for a bundle.
func (s *Set) Queued() int { return len(s.queue.Payload) }

// Fills reports whether the queue would fill a bundle of the given size.
func (s *Set) Fills(limit int) bool {
	return len(s.queue.Waiters) >= ledger.MaxEntries || len(s.queue.Payload) >= limit || s.queue.returns >= usualReturns
}

// Take removes from the queue as much as fits in a bundle of the given size.
func (s *Set) Take(limit int) (front Entries) {
	q := &s.queue
	size, count := q.measure(limit)
	front.Extend(Entries{Payload: q.Payload[:size], Waiters: q.Waiters[:count]})
	if count == len(q.Waiters) {
		*q = Entries{Payload: q.Payload[:0], Waiters: q.Waiters[:0]}
	} else {
		q.drop(size, count)
		s.passed += roomOf(size, count)
	}
	if spare := s.passed + roomOf(cap(q.Payload)-len(q.Payload), cap(q.Waiters)-len(q.Waiters)); spare > max(mostSpare, 2*roomOf(len(q.Payload), len(q.Waiters))) {
		s.compact()
	}
	return front
}

// mostSpare is the room that a short queue may keep. A backlog would leave it ten times that, while its bundles need as much again.
const mostSpare = 8 << 20

func roomOf(payload, waiters int) int {
	const waiterBytes = 32
	return payload + waiterBytes*waiters
}

// compact moves the queue into room of its own size.
func (s *Set) compact() {
	queued := s.queue
	s.queue, s.passed = Entries{}, 0
	s.queue.Extend(queued)
}

// PutBack returns entries that were taken to the front of the queue.
func (s *Set) PutBack(unlogged Entries) {
	if len(unlogged.Waiters) > 0 {
		unlogged.Extend(s.queue)
		s.queue, s.recalled = unlogged, true
	}
}

// Hurry has a request's entries go ahead of the others, if they are still queued in a moment. Moving them copies the queue, so that
// is done for many requests together.
func (s *Set) Hurry(request uint64) {
	if len(s.hurried) == 0 {
		s.hurryAt = s.env.Now.Add(2 * s.env.Unit)
	}
	s.hurried[request] = true
}

func (s *Set) hurry() {
	if len(s.hurried) == 0 || !s.env.Await(s.hurryAt) {
		return
	}
	defer clear(s.hurried)
	if !slices.ContainsFunc(s.queue.Waiters, func(w Waiter) bool { return s.hurried[w.request] }) {
		return
	}
	var front, rest Entries
	for i, entry := range ledger.Entries(s.env.Config.Processor, s.queue.Payload) {
		if w := s.queue.Waiters[i]; s.hurried[w.request] {
			front.add(entry, w)
		} else {
			rest.add(entry, w)
		}
	}
	front.Extend(rest)
	s.queue = front
}

// Voided notes that no bundle whose entries were put back can be logged any more.
func (s *Set) Voided() { s.recalled, s.needsSwap = false, false }

// Swapped notes that the Writer's own swap has been logged.
func (s *Set) Swapped() { s.swapped = true }

// Recheck notes that the queue may have entries whose keys are logged. Nothing is Sendable until the next Step.
func (s *Set) Recheck() { s.unchecked = true }

// deduplicate takes from the queue what is logged: in history that has only now been learnt, or by an earlier
// generation. It also bounds a queue whose entries a rival keeps logging.
func (s *Set) deduplicate() {
	if !s.unchecked && len(s.queue.Waiters) <= 2*s.waiters {
		return
	}
	old := s.queue
	s.queue, s.unchecked = Entries{}, false
	var chain []ledger.Entry
	for i, entry := range ledger.Entries(s.env.Config.Processor, old.Payload) {
		if old.Waiters[i].chained {
			chain = append(chain, *entry)
			if !entry.Linked {
				s.deduplicateChain(chain, old.Waiters[i+1-len(chain):i+1])
				chain = chain[:0]
			}
			continue
		}
		if !s.isPending(entry.Key) {
			continue
		}
		record, found := s.keys.Find(entry.Key)
		if found && (!record.Forgotten() || s.swapped && !s.recalled) {
			s.Answer(&record)
		} else {
			s.queue.add(entry, old.Waiters[i])
		}
	}
}
