package writer

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

const (
	// maxPasses is how often a validator is asked for one receipt, unless it says that the block is gone.
	maxPasses = 3
	// maxAskedAtOnce bounds how wide the search for an old block grows.
	maxAskedAtOnce = 16
	// maxArchives is how many validators that have had old blocks are remembered.
	maxArchives = 4
)

// receiptRead asks validators until one gives a receipt that verifies. An old block may be left at only two
// archives in the whole fleet, and nothing sealed says which. So the search goes through every validator, and
// remembers who had what others lacked.
type receiptRead struct {
	*Writer
	position uint64
	ticket   uint64

	unasked []ledger.ValidatorID // in this pass
	passes  int
	gone    map[ledger.ValidatorID]bool // who has said that it lacks the block
	asked   int
	askedAt time.Time
}

// Receipt asks for the verified receipt of a position, whoever's entry holds it.
func (w *Writer) Receipt(request, position uint64) {
	w.begin(request, (&receiptRead{Writer: w, position: position, gone: map[ledger.ValidatorID]bool{}}).step)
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
	more := 0
	for _, h := range r.heard {
		goneBefore := len(q.gone)
		if receipt := q.check(h); receipt != nil {
			q.noteArchive(h.from)
			return Reply{Receipt: receipt}, true
		}
		if len(q.gone) > goneBefore { // each such refusal widens the search
			more += 2
		}
	}
	more = min(more, maxAskedAtOnce-len(r.awaited), len(q.unasked))
	wait := q.unit / 8 // after any other refusal
	if len(r.awaited) > 0 {
		wait = q.unit << min((q.asked-len(q.gone))/4, 3)
	}
	if more <= 0 && q.due(q.askedAt.Add(wait)) {
		if len(q.unasked) == 0 && !q.beginPass(r) {
			return Reply{Err: ErrUnavailable}, true
		}
		more = 1
	}
	for range more {
		q.ask(r, q.unasked[0], &wire.GetReceipt{Request: r.serial, Position: q.position})
		q.unasked, q.asked, q.askedAt = q.unasked[1:], q.asked+1, q.now
		q.after(q.unit)
	}
	return Reply{}, false
}

// beginPass lists whom to ask: a source, which is connected and has any recent block, then the known archives,
// and then everyone else at random. It reports whether there is anyone left.
func (q *receiptRead) beginPass(r *read) bool {
	if q.passes == 0 {
		q.renew(r)
	}
	sources := q.sourceIDs()
	split := min(1, len(sources))
	fleet := slices.Clone(q.log.newest.Fleet)
	q.random.Shuffle(len(fleet), func(i, j int) { fleet[i], fleet[j] = fleet[j], fleet[i] })
	listed := map[ledger.ValidatorID]bool{}
	for _, id := range slices.Concat(sources[:split], q.reads.archives, sources[split:], fleet) {
		if !listed[id] && !q.gone[id] && q.log.newest.Has(id) {
			listed[id], q.unasked = true, append(q.unasked, id)
		}
	}
	q.passes++
	return len(q.unasked) > 0 && q.passes <= maxPasses
}

// noteArchive remembers a validator that has given the receipt, if another no longer could.
func (q *receiptRead) noteArchive(id ledger.ValidatorID) {
	archives := q.reads.archives
	if len(q.gone) > 0 && !slices.Contains(archives, id) {
		q.reads.archives = append([]ledger.ValidatorID{id}, archives[:min(len(archives), maxArchives-1)]...)
	}
}

func (q *receiptRead) check(h heard) *proof.Receipt {
	switch m := h.message.(type) {
	case *wire.Receipt:
		if m.Receipt.Position == q.position && m.Receipt.Verify(q.config.Scheme, q.config.Founding) == nil {
			return m.Receipt
		}
		q.event("false_receipt", "from validator %d, for position %d", h.from, q.position)
	case *wire.Refusal:
		if m.Reason == wire.Gone {
			q.gone[h.from] = true
		}
	}
	return nil
}
