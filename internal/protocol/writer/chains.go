package writer

import (
	"bytes"
	"fmt"
	"slices"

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
// A key is therefore not certain to be logged just because it is pending as part of a chain. So whatever meets
// such a key, and any chain that meets a pending key, is parked with its contents until that key is answered.

// parked is a chain, or a single entry, that waits to be submitted again.
type parked struct {
	entries []ledger.Entry
	askers  []asker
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
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	start := 0
	for i := range entries {
		for j := start; j < i; j++ {
			if entries[j].Key == entries[i].Key {
				return fmt.Errorf("%w: entries %d and %d are in one chain, and have the same key", ErrInvalid, j, i)
			}
		}
		if !entries[i].Linked {
			start = i + 1
		}
	}
	return nil
}

func (w *Writer) submitChain(chain []ledger.Entry, askers []asker) {
	for i := range chain {
		if w.pending(chain[i].Key) {
			w.entries.park(chain[i].Key, chain, askers)
			return
		}
	}
	records, broken := w.findChain(chain)
	for i := range chain {
		switch {
		case !broken:
			w.entries.enqueue(&chain[i], askers[i])
		case records[i].Position != 0:
			w.tell(askers[i], &records[i])
		default:
			w.tellBroken(askers[i], chain[i].Key)
		}
	}
}

// findChain returns the record of each key, which is zero if it is not logged, and whether any is. While the
// Writer is not current it cannot tell the two apart, and says that none is: the queue will be sifted.
func (w *Writer) findChain(chain []ledger.Entry) (records []Record, broken bool) {
	records = make([]Record, len(chain))
	for i := range chain {
		record, logged := w.find(chain[i].Key)
		if logged {
			records[i], broken = record, true
		}
	}
	return records, broken && w.log.current
}

// tellBroken answers for a key that is not logged, in a chain that never can be.
func (w *Writer) tellBroken(a asker, key ledger.Key) {
	w.entries.askers--
	w.out.Answers = append(w.out.Answers, Answer{a.request, int(a.index), Result{Key: key, Status: Conflict}})
}

// siftChain puts a chain back in the queue, or answers for all that is left of it.
func (w *Writer) siftChain(chain []ledger.Entry, askers []asker) {
	e := &w.entries
	if !slices.ContainsFunc(chain, func(entry ledger.Entry) bool { return w.pending(entry.Key) }) {
		return
	}
	records, broken := w.findChain(chain)
	for i := range chain {
		key := chain[i].Key
		first, pending := e.firstAsker(key)
		switch {
		case !broken:
			e.queue.add(&chain[i], askers[i])
		case records[i].Position != 0:
			w.answer(&records[i])
		case pending && first == askers[i]:
			w.tellBroken(first, key)
			e.settle(key)
		}
	}
}

func (e *entries) park(key ledger.Key, chain []ledger.Entry, askers []asker) {
	kept := slices.Clone(chain)
	kept[0].Body = bytes.Clone(kept[0].Body) // only a single entry can have one
	e.parked[key] = append(e.parked[key], parked{kept, slices.Clone(askers)})
}

// settle ends a key's time as a pending one, and releases what was parked behind it.
func (e *entries) settle(key ledger.Key) {
	e.told = append(e.told, key)
	if len(e.parked) > 0 {
		e.released = append(e.released, e.parked[key]...)
		delete(e.parked, key)
	}
}

// stepReleased submits again what was parked. That cannot be done in the middle of a block, when the index
// has only a part of its keys.
func (w *Writer) stepReleased() {
	released := w.entries.released
	w.entries.released = nil
	for _, p := range released {
		if len(p.entries) == 1 {
			w.submit(&p.entries[0], p.askers[0])
		} else {
			w.submitChain(p.entries, p.askers)
		}
	}
}

// abandonParked returns a Pending answer for everything that is parked or released.
func (e *entries) abandonParked() (answers []Answer) {
	all := e.released
	for _, some := range e.parked {
		all = append(all, some...)
	}
	for _, p := range all {
		for i, a := range p.askers {
			answers = append(answers, Answer{a.request, int(a.index), Result{Key: p.entries[i].Key, Status: Pending}})
		}
	}
	return answers
}
