package pending

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// A chain is linked transfers, which post together or not at all. Validators link an entry to the next one in
// its bundle, so a chain that lost a member would swallow whatever stood behind it. Hence three rules:
//
//   - A chain enters the queue whole, and only if none of its keys is taken.
//   - It leaves the queue whole: in one bundle, or because one of its keys has been logged by someone else.
//   - Once one of its keys is logged, it can never be. Its logged keys then get their records' answers, as any
//     retry does, and its other keys get Conflict and stay free.
//
// A key beyond the horizon also keeps its chain out of the queue. But it may be free, and another Writer may log the
// chain yet. So the chain's other keys then get Forgotten too: Conflict says never.
//
// A key is therefore not certain to be logged just because it is pending as part of a chain. So whatever meets
// such a key, and any chain that meets a pending key, is parked with its contents until that key is answered.

// parked is a chain, or a single entry, that waits to be submitted again.
type parked struct {
	entries []ledger.Entry
	waiters []Waiter
}

// chainLength returns how many of the entries belong with the first.
func chainLength(entries []ledger.Entry) int {
	length := 1
	for entries[length-1].Linked {
		length++
	}
	return length
}

func checkChains(entries []ledger.Entry) error {
	if err := ledger.CheckChains(entries); err != nil {
		return fmt.Errorf("%w: %w", env.ErrInvalid, err)
	}
	start := 0
	for i := range entries {
		if entries[i].Linked && entries[i].Condition != nil {
			return fmt.Errorf("%w: entry %d has a condition, and does not end its chain", env.ErrInvalid, i)
		}
		for j := start; j < i; j++ {
			if entries[j].Key == entries[i].Key {
				return fmt.Errorf("%w: entries %d and %d are in one chain, and have the same key", env.ErrInvalid, j, i)
			}
		}
		if !entries[i].Linked {
			start = i + 1
		}
	}
	return nil
}

func (s *Set) submitChain(chain []ledger.Entry, waiters []Waiter) {
	if key, found := s.awaited(chain); found {
		s.park(key, chain, waiters)
		return
	}
	last := &chain[len(chain)-1]
	records, broken := s.findChain(chain, last.Condition)
	if goesWithoutFirst(chain, records, last.Condition) {
		s.tell(waiters[0], &records[0])
		s.submitChain(chain[1:], waiters[1:])
		return
	}
	if broken == env.Pending && last.Condition != nil {
		s.keepCondition(last)
	}
	for i := range chain {
		switch {
		case broken == env.Pending:
			s.enqueue(&chain[i], waiters[i])
		case records[i].Position != 0:
			s.tell(waiters[i], &records[i])
		default:
			s.tellBroken(waiters[i], chain[i].Key, broken)
		}
	}
}

// findChain returns the record of each key, which is zero if it is not logged, and the status that such keys get:
// Pending, if the chain may be queued. So it is while the index is not ready, since the queue will be checked again.
func (s *Set) findChain(chain []ledger.Entry, condition *ledger.Condition) (records []env.Record, broken env.Status) {
	records = make([]env.Record, len(chain))
	for i := range chain {
		record, found := s.keys.Find(chain[i].Key)
		if !found {
			continue
		}
		records[i] = record
		if !record.Forgotten() {
			broken = env.Conflict
		} else if broken == env.Pending {
			broken = env.Forgotten
		}
	}
	if last := &records[len(chain)-1]; condition != nil && last.Position == 0 {
		var status env.Status
		if *last, status = s.unmet(condition); broken == env.Pending {
			broken = status
		}
	}
	if !s.keys.Ready() || broken == env.Forgotten && !s.swapped {
		return records, env.Pending
	}
	return records, broken
}

// tellBroken answers for a key that is not logged, in a chain that is not submitted.
func (s *Set) tellBroken(w Waiter, key ledger.Key, status env.Status) {
	s.give(w, env.Result{Key: key, Status: status})
}

// deduplicateChain puts a chain back in the queue, or answers for all that is left of it.
func (s *Set) deduplicateChain(chain []ledger.Entry, waiters []Waiter) {
	if !slices.ContainsFunc(chain, func(entry ledger.Entry) bool { return s.isPending(entry.Key) }) {
		return
	}
	condition := s.conditions[chain[len(chain)-1].Key]
	records, broken := s.findChain(chain, condition)
	if goesWithoutFirst(chain, records, condition) {
		s.Answer(&records[0])
		s.deduplicateChain(chain[1:], waiters[1:])
		return
	}
	taken := false
	for i := range chain {
		taken = taken || records[i].Position != 0 && records[i].Key == chain[i].Key && !records[i].Forgotten()
	}
	if s.recalled && !taken { // neither a horizon nor a condition stops a copy that is on its way
		broken = env.Pending
	}
	for i := range chain {
		key := chain[i].Key
		first, pending := s.firstWaiter(key)
		switch {
		case broken == env.Pending:
			s.queue.add(&chain[i], waiters[i])
		case records[i].Position != 0 && records[i].Key == key:
			s.Answer(&records[i])
		case !pending || !first.is(waiters[i]):
		case records[i].Position != 0:
			s.tell(first, &records[i])
			s.settle(key)
		default:
			s.tellBroken(first, key, broken)
			s.settle(key)
		}
	}
}

func (s *Set) park(key ledger.Key, chain []ledger.Entry, waiters []Waiter) {
	kept := slices.Clone(chain)
	kept[0].Body = bytes.Clone(kept[0].Body) // only a single entry can have one
	s.parked[key] = append(s.parked[key], parked{kept, slices.Clone(waiters)})
}

// settle ends a key's time as a pending one, and releases what was parked behind it.
func (s *Set) settle(key ledger.Key) {
	s.answered = append(s.answered, key)
	if len(s.conditions) > 0 {
		s.dropCondition(key)
	}
	if len(s.parked) > 0 {
		s.released = append(s.released, s.parked[key]...)
		delete(s.parked, key)
	}
}

// resubmitReleased submits again what was parked.
func (s *Set) resubmitReleased() {
	released := s.released
	s.released = nil
	for _, p := range released {
		if !p.waiters[0].chained {
			s.submit(&p.entries[0], p.waiters[0])
		} else {
			s.submitChain(p.entries, p.waiters)
		}
	}
}

// abandonParked returns a Pending answer for everything that is parked or released.
func (s *Set) abandonParked() (answers []env.Answer) {
	all := s.released
	for _, some := range s.parked {
		all = append(all, some...)
	}
	for _, p := range all {
		for i, w := range p.waiters {
			answers = append(answers, w.answer(env.Result{Key: p.entries[i].Key, Status: env.Pending}))
		}
	}
	return answers
}
