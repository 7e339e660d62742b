package writer

import (
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/proof"
)

// maxGone is how many validators in a row must lack a block before its receipt is unavailable.
const maxGone = 32

// receiptRead asks one validator after another until one gives a receipt that verifies.
type receiptRead struct {
	*Writer
	position uint64
	ticket   uint64
	asked    int
	askedAt  time.Time
	gone     int
}

// Receipt asks for the verified receipt of a position, whoever's entry holds it.
func (w *Writer) Receipt(request, position uint64) {
	w.begin(request, (&receiptRead{Writer: w, position: position}).step)
}

func (q *receiptRead) step(r *read) (Reply, bool) {
	if q.position == 0 {
		return Reply{Err: ErrNotFound}, true
	}
	if q.position > q.log.cursor.Position {
		if q.ticket == 0 {
			q.ticket = q.fresh.ticket()
		}
		return Reply{Err: ErrNotFound}, q.log.current && q.fresh.reached(q.ticket)
	}
	for _, h := range r.heard {
		if receipt := q.check(h); receipt != nil {
			return Reply{Receipt: receipt}, true
		}
	}
	if q.gone >= maxGone {
		return Reply{Err: ErrUnavailable}, true
	}
	wait := q.unit / 8 // after a refusal
	if len(r.awaited) > 0 {
		wait = q.unit << min(q.asked/4, 3)
	}
	if q.due(q.askedAt.Add(wait)) {
		q.askNext(r)
	}
	return Reply{}, false
}

// askNext turns first to the sources, which are connected and have the block, and then to anyone.
func (q *receiptRead) askNext(r *read) {
	if q.asked == 0 {
		q.renew(r)
	}
	to := q.pick(r.awaited...)
	if sources := q.following.sources; q.asked < len(sources) {
		to = sources[q.asked].id
	}
	q.ask(r, to, &wire.GetReceipt{Request: r.serial, Position: q.position})
	q.asked, q.askedAt = q.asked+1, q.now
	q.after(q.unit)
}

func (q *receiptRead) check(h heard) *proof.Receipt {
	switch m := h.message.(type) {
	case *wire.Receipt:
		if m.Receipt.Position == q.position && m.Receipt.Verify(q.config.Scheme, q.config.Founding) == nil {
			return m.Receipt
		}
		q.event("false_receipt", "from validator %d, for position %d", h.from, q.position)
	case *wire.Refusal:
		if q.gone++; m.Reason != wire.Gone {
			q.gone = 0
		}
	}
	return nil
}
