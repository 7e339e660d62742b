package writer

import (
	"fmt"

	"github.com/tidewater-ledger/tidewater/ledger"
)

// entries is what has been submitted and not answered.
//
// Each pending key has its first asker's entry in the queue or in one unlogged bundle. While the
// generation is held and the queue is sifted, the converse holds too, and none of those keys is logged.
type entries struct {
	first map[ledger.Key]asker
	// again has later askers of a pending key. One with other contents also waits for the log: until then
	// a rival writer might yet log its contents, and "conflict" would have been a lie.
	again  map[ledger.Key][]asker
	askers int

	queue    []byte // encoded entries, oldest first
	queued   int
	unsifted bool // the queue may have entries whose keys are logged
}

type asker struct {
	request  uint64
	index    int32
	contents Contents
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
	return nil
}

// Submit accepts all of the entries or none, and does not keep the slice. Each entry gets one Answer,
// however long that takes.
func (w *Writer) Submit(request uint64, entries []ledger.Entry) error {
	if err := CheckEntries(w.config.Processor, entries); err != nil {
		return err
	}
	if w.entries.askers+len(entries) > w.config.MaxPending {
		return ErrOverloaded
	}
	for i := range entries {
		w.submit(&entries[i], asker{request, int32(i), contentsOf(&entries[i])})
	}
	return nil
}

func (w *Writer) submit(entry *ledger.Entry, a asker) {
	e := &w.entries
	e.askers++
	if w.pending(entry.Key) {
		e.again[entry.Key] = append(e.again[entry.Key], a)
	} else if record, logged := w.find(entry.Key); logged {
		w.tell(a, &record)
	} else {
		e.first[entry.Key] = a
		e.queue, e.queued = entry.Append(e.queue), e.queued+1
	}
}

func (w *Writer) pending(key ledger.Key) bool {
	_, pending := w.entries.first[key]
	return pending
}

// answer tells everyone who waits for a key how it was logged.
func (w *Writer) answer(record *Record) {
	e := &w.entries
	first, pending := e.first[record.Key]
	if !pending {
		return
	}
	delete(e.first, record.Key)
	w.tell(first, record)
	for _, a := range e.again[record.Key] {
		w.tell(a, record)
	}
	delete(e.again, record.Key)
}

func (w *Writer) tell(a asker, record *Record) {
	w.entries.askers--
	w.out.Answers = append(w.out.Answers, Answer{a.request, int(a.index), record.result(a.contents)})
}

// sift takes from the queue what is logged: in history that has only now been learnt, or by an earlier
// generation. It also bounds a queue whose entries a rival keeps logging.
func (w *Writer) sift() {
	e := &w.entries
	if !e.unsifted && e.queued <= 2*e.askers {
		return
	}
	old := e.queue
	e.queue, e.queued, e.unsifted = nil, 0, false
	for _, entry := range ledger.Entries(w.config.Processor, old) {
		if !w.pending(entry.Key) {
			continue
		}
		if record, logged := w.find(entry.Key); logged {
			w.answer(&record)
		} else {
			e.queue, e.queued = entry.Append(e.queue), e.queued+1
		}
	}
}

// requeue puts the entries of bundles at the front of the queue.
func (e *entries) requeue(bundles []*ledger.Bundle) {
	if len(bundles) == 0 {
		return
	}
	var front []byte
	for _, b := range bundles {
		front, e.queued = append(front, b.Payload...), e.queued+int(b.Count)
	}
	e.queue = append(front, e.queue...)
}

// measure returns how much of the queue fits in a bundle of the given size. One entry always does.
func (e *entries) measure(limit int) (size, count int) {
	if len(e.queue) <= limit && e.queued <= ledger.MaxEntries {
		return len(e.queue), e.queued
	}
	var entry ledger.Entry
	for count < min(e.queued, ledger.MaxEntries) {
		n := entry.Read(0, e.queue[size:])
		if count > 0 && size+n > limit {
			break
		}
		size, count = size+n, count+1
	}
	return size, count
}

// take removes what measure found, and returns it.
func (e *entries) take(size, count int) []byte {
	payload := append([]byte(nil), e.queue[:size]...)
	if e.queued -= count; e.queued == 0 {
		e.queue = e.queue[:0]
	} else {
		e.queue = e.queue[size:]
	}
	return payload
}

// Abandon returns an Answer, in no particular order, for every entry that Step has not given one. Most are
// Pending. The Writer must not be used again.
func (w *Writer) Abandon() []Answer {
	answers := w.out.Answers
	for key, first := range w.entries.first {
		for _, a := range append(w.entries.again[key], first) {
			answers = append(answers, Answer{a.request, int(a.index), Result{Key: key, Status: Pending}})
		}
	}
	return answers
}
