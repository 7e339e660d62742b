package writer

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// MaxReads bounds the reads that are under way. One more is refused with ErrOverloaded.
const MaxReads = 4096

// reads is the questions that have no reply yet. A read keeps trying until it is cancelled.
type reads struct {
	open   []*read
	serial uint64 // of the last request to validators
	// archives have lately given receipts from blocks that others had pruned.
	archives []ledger.ValidatorID
}

// read is one question. Its step is called at every Step, after what validators said has been noted.
type read struct {
	request uint64
	step    func(*read) (reply Reply, done bool)

	serial  uint64               // of its present request to validators
	awaited []ledger.ValidatorID // who have been asked and have not answered
	heard   []heard              // since its last step
}

// heard is a validator's answer; the message is nil if the link broke instead.
type heard struct {
	from    ledger.ValidatorID
	message wire.Message
}

func (w *Writer) begin(request uint64, step func(*read) (Reply, bool)) {
	if len(w.reads.open) >= MaxReads {
		w.out.Replies = append(w.out.Replies, Reply{Request: request, Err: ErrOverloaded})
		return
	}
	w.reads.open = append(w.reads.open, &read{request: request, step: step})
}

// Cancel forgets a read.
func (w *Writer) Cancel(request uint64) {
	w.reads.open = slices.DeleteFunc(w.reads.open, func(r *read) bool { return r.request == request })
}

func (w *Writer) stepReads() {
	w.reads.open = slices.DeleteFunc(w.reads.open, func(r *read) bool {
		reply, done := r.step(r)
		if r.heard = nil; done {
			reply.Request = r.request
			w.out.Replies = append(w.out.Replies, reply)
		}
		return done
	})
}

// renew gives a read a new serial, so that answers to what it asked before are ignored.
func (w *Writer) renew(r *read) {
	w.reads.serial++
	r.serial, r.awaited = w.reads.serial, nil
}

func (w *Writer) ask(r *read, id ledger.ValidatorID, m wire.Message) {
	if !slices.Contains(r.awaited, id) {
		r.awaited = append(r.awaited, id)
	}
	w.send(id, m)
}

// hear notes an answer. Each validator that was asked is heard once, and no other at all.
func (r *read) hear(from ledger.ValidatorID, m wire.Message) {
	if i := slices.Index(r.awaited, from); i >= 0 {
		r.awaited, r.heard = slices.Delete(r.awaited, i, i+1), append(r.heard, heard{from, m})
	}
}

func (w *Writer) onReadAnswer(from ledger.ValidatorID, serial uint64, m wire.Message) {
	for r := range w.allReads {
		if r.serial == serial {
			r.hear(from, m)
			return
		}
	}
}

// allReads yields the callers' reads and the Writer's own.
func (w *Writer) allReads(yield func(*read) bool) {
	for _, r := range w.reads.open {
		if !yield(r) {
			return
		}
	}
	if s := w.log.seek; s != nil && s.probe != nil && !yield(&s.probe.read) {
		return
	}
	if l := w.mirroring.load; l != nil {
		for _, e := range l.errands {
			if !yield(&e.read) {
				return
			}
		}
	}
}

func (w *Writer) onReadsLinkDown(peer ledger.ValidatorID) {
	for r := range w.allReads {
		r.hear(peer, nil)
	}
}

// Lookup asks what became of a key: it is Committed, or Pending here, or ErrNotFound, or
// ErrForgotten. Like every read, it ends with one Reply unless it is cancelled.
func (w *Writer) Lookup(request uint64, key ledger.Key) {
	var ticket, searched uint64
	w.begin(request, func(*read) (Reply, bool) {
		if !w.log.current || searched == w.log.cursor.Height {
			return Reply{}, false
		}
		record, logged := w.find(key)
		pending := w.pending(key) || w.horizon.earlyKeys[key] > 0
		switch {
		case logged && record.Position == forgottenPosition && !pending:
			return Reply{Err: ErrForgotten}, true
		case logged && record.Position != forgottenPosition:
			return Reply{Result: record.result(record.Contents), Entry: record.entry(w.config.Processor)}, true
		case !w.log.current: // the index has just failed
			return Reply{}, false
		case pending:
			return Reply{Result: Result{Key: key, Status: Pending}}, true
		case ticket == 0: // even the holder of the generation may have been deposed
			ticket = w.fresh.ticket()
		}
		searched = w.log.cursor.Height
		return Reply{Err: ErrNotFound}, w.fresh.reached(ticket)
	})
}
