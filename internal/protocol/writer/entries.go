package writer

import (
	"fmt"
	"slices"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// entries is what has been submitted and not answered.
//
// Each pending key has its first asker's entry in the queue or in one unlogged bundle. While the
// generation is held and the queue is sifted, the converse holds too, and none of those keys is logged.
type entries struct {
	first firstAskers
	// again has later askers of a pending key. One with other contents also waits for the log: until then
	// a rival writer might yet log its contents, and "conflict" would have been a lie.
	again  map[ledger.Key][]asker
	askers int
	// told has keys that are answered but still in first. Taking them out can wait until the answers have left.
	told []ledger.Key
	// parked waits for a pending key, and released has seen it answered. See chains.go.
	parked   map[ledger.Key][]parked
	released []parked

	queue    parcel
	unsifted bool // the queue may have entries whose keys are logged
}

// parcel is encoded entries, oldest first, each with its first asker.
type parcel struct {
	payload []byte
	askers  []asker
}

func (p *parcel) add(entry *ledger.Entry, a asker) {
	p.payload, p.askers = entry.Append(p.payload), append(p.askers, a)
}

func (p *parcel) extend(more parcel) {
	p.payload, p.askers = append(p.payload, more.payload...), append(p.askers, more.askers...)
}

type asker struct {
	request  uint64
	index    int32
	contents Contents
	chained  bool // its entry is part of a chain
}

// CheckEntries reports why a processor could not submit the entries.
func CheckEntries(processor ledger.ProcessorID, entries []ledger.Entry) error {
	for i := range entries {
		if entries[i].Kind == ledger.Generation {
			return fmt.Errorf("%w: entry %d: the client takes generations by itself", ErrInvalid, i)
		}
		if err := entries[i].Check(processor); err != nil {
			return fmt.Errorf("%w: entry %d: %w", ErrInvalid, i, err)
		}
	}
	return checkChains(entries)
}

// Submit accepts all of the entries or none, and does not keep the slice. Each entry gets one Answer,
// however long that takes.
func (w *Writer) Submit(request uint64, entries []ledger.Entry) error {
	if err := CheckEntries(w.config.Processor, entries); err != nil {
		return err
	}
	if w.entries.askers+w.horizon.waiting+len(entries) > w.config.MaxPending {
		return ErrOverloaded
	}
	if !w.horizon.holdBack(request, entries, &w.log) {
		w.accept(request, entries)
	}
	return nil
}

// accept answers the entries whose keys are logged, and queues the others.
func (w *Writer) accept(request uint64, entries []ledger.Entry) {
	w.entries.askers += len(entries)
	for i, warmed := 0, 0; i < len(entries); {
		if i >= warmed {
			warmed = min(i+stride, len(entries))
			w.warm(entries[i:warmed])
		}
		if !entries[i].Linked {
			w.submit(&entries[i], asker{request: request, index: int32(i), contents: contentsOf(&entries[i])})
			i++
			continue
		}
		askers := make([]asker, chainLength(entries[i:]))
		for j := range askers {
			askers[j] = asker{request: request, index: int32(i + j), contents: contentsOf(&entries[i+j]), chained: true}
		}
		w.submitChain(entries[i:i+len(askers)], askers)
		i += len(askers)
	}
}

func (w *Writer) warm(entries []ledger.Entry) {
	for i := range entries {
		w.entries.first.warm(entries[i].Key)
	}
	if index, warms := w.config.Index.(interface{ Warm(ledger.Key) }); warms {
		for i := range entries {
			index.Warm(entries[i].Key)
		}
	}
}

// submit takes an entry that is in no chain.
func (w *Writer) submit(entry *ledger.Entry, a asker) {
	e := &w.entries
	first, pending := e.firstAsker(entry.Key)
	if pending && first.chained {
		e.park(entry.Key, []ledger.Entry{*entry}, []asker{a})
		return
	}
	if pending {
		e.again[entry.Key] = append(e.again[entry.Key], a)
		return
	}
	record, logged := w.find(entry.Key)
	if logged {
		w.tell(a, &record)
		return
	}
	e.enqueue(entry, a)
}

func (e *entries) enqueue(entry *ledger.Entry, a asker) {
	e.first.add(entry.Key, a)
	e.queue.add(entry, a)
}

func (w *Writer) pending(key ledger.Key) bool {
	_, pending := w.entries.firstAsker(key)
	return pending
}

func (e *entries) firstAsker(key ledger.Key) (asker, bool) {
	e.forgetTold()
	return e.first.get(key)
}

func (e *entries) forgetTold() {
	if len(e.told) > 0 {
		e.first.remove(e.told)
		e.told = e.told[:0]
	}
}

// answer tells everyone who waits for a key how it was logged.
func (w *Writer) answer(record *Record) {
	if first, pending := w.entries.firstAsker(record.Key); pending {
		w.answerKnown(first, record)
	}
}

// answerKnown is answer for a pending key whose first asker is at hand, which spares a miss of the cache.
func (w *Writer) answerKnown(first asker, record *Record) {
	e := &w.entries
	e.settle(record.Key)
	w.tell(first, record)
	if again, ok := e.again[record.Key]; ok {
		for _, a := range again {
			w.tell(a, record)
		}
		delete(e.again, record.Key)
	}
}

func (w *Writer) tell(a asker, record *Record) {
	w.entries.askers--
	w.out.Answers = append(w.out.Answers, Answer{a.request, int(a.index), record.result(a.contents)})
}

// sift takes from the queue what is logged: in history that has only now been learnt, or by an earlier
// generation. It also bounds a queue whose entries a rival keeps logging.
func (w *Writer) sift() {
	e := &w.entries
	if !e.unsifted && len(e.queue.askers) <= 2*e.askers {
		return
	}
	old := e.queue
	e.queue, e.unsifted = parcel{}, false
	var chain []ledger.Entry
	for i, entry := range ledger.Entries(w.config.Processor, old.payload) {
		if old.askers[i].chained {
			chain = append(chain, *entry)
			if !entry.Linked {
				w.siftChain(chain, old.askers[i+1-len(chain):i+1])
				chain = chain[:0]
			}
			continue
		}
		if !w.pending(entry.Key) {
			continue
		}
		if record, logged := w.find(entry.Key); logged {
			w.answer(&record)
		} else {
			e.queue.add(entry, old.askers[i])
		}
	}
}

// measure returns how much of the parcel fits in a bundle of the given size. It never ends inside a chain, and
// one entry or one chain always fits.
func (p *parcel) measure(limit int) (size, count int) {
	if len(p.payload) <= limit && len(p.askers) <= ledger.MaxEntries {
		return len(p.payload), len(p.askers)
	}
	var entry ledger.Entry
	for end, read := 0, 1; read <= min(len(p.askers), ledger.MaxEntries); read++ {
		end += entry.Read(0, p.payload[end:])
		if count > 0 && end > limit {
			break
		}
		if !entry.Linked {
			size, count = end, read
		}
	}
	return size, count
}

// take removes what measure found, and returns it.
func (p *parcel) take(size, count int) (front parcel) {
	front.extend(parcel{p.payload[:size], p.askers[:count]})
	if count == len(p.askers) {
		*p = parcel{p.payload[:0], p.askers[:0]}
	} else {
		*p = parcel{p.payload[size:], p.askers[count:]}
	}
	return front
}

// Abandon returns an Answer, in no particular order, for every entry that Step has not given one. Most are
// Pending. The Writer must not be used again.
func (w *Writer) Abandon() []Answer {
	w.entries.forgetTold()
	answers := slices.Concat(w.out.Answers, w.entries.abandonParked(), w.horizon.abandon())
	for key, first := range w.entries.first.all {
		for _, a := range append(w.entries.again[key], first) {
			answers = append(answers, Answer{a.request, int(a.index), Result{Key: key, Status: Pending}})
		}
	}
	return answers
}
