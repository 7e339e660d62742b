package writer

import (
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// fetch asks one validator after another for something that proves itself, until one of them gives it.
// Whoever has been asked may still answer after the next has been.
type fetch struct {
	question func(request uint64) wire.Message
	// accept verifies an answer, and takes it in if it is right.
	accept func(wire.Message) error
	// patience is how long a validator has at first, before another is asked as well.
	patience time.Duration
	// first, if not nil, is the validator to begin with.
	first *ledger.ValidatorID

	asked   int
	askedAt time.Time
}

// pursue steps a fetch. Once an answer has been accepted, it returns who gave it.
func (w *Writer) pursue(f *fetch, r *read) (from ledger.ValidatorID, done bool) {
	for _, h := range r.heard {
		if _, refused := h.message.(*wire.Refusal); refused || h.message == nil {
			continue
		}
		err := f.accept(h.message)
		if err == nil {
			return h.from, true
		}
		w.event("false_answer", "from validator %d: %v", h.from, err)
	}
	wait := w.unit / 8 // after a refusal or a lie
	if len(r.awaited) > 0 {
		wait = f.patience << min(f.asked/4, 3)
	}
	if !w.due(f.askedAt.Add(wait)) {
		return 0, false
	}
	// The sources are passed over, since a large answer would hold up their updates.
	to := w.pick(append(w.sourceIDs(), r.awaited...)...)
	if f.asked == 0 {
		w.renew(r)
		if f.first != nil {
			to = *f.first
		}
	}
	w.ask(r, to, f.question(r.serial))
	f.asked, f.askedAt = f.asked+1, w.now
	w.after(f.patience)
	return 0, false
}

// expect turns a check of one kind of answer into one that refuses all other kinds.
func expect[M wire.Message](accept func(M) error) func(wire.Message) error {
	return func(m wire.Message) error {
		answer, ok := m.(M)
		if !ok {
			return errWrongAnswer
		}
		return accept(answer)
	}
}
