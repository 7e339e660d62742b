package reads

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/follow"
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
	reads    *Reads
	env      *env.Env
	position uint64
	ticket   follow.Ticket
	request  follow.Request

	unasked []ledger.ValidatorID // in this pass
	passes  int
	gone    map[ledger.ValidatorID]bool // who has said that it lacks the block
	asked   int
	askedAt time.Time
}

// Receipt asks for the verified receipt of a position.
func (rs *Reads) Receipt(request, position uint64) {
	q := &receiptRead{reads: rs, env: rs.env, position: position, gone: map[ledger.ValidatorID]bool{}}
	rs.begin(&read{request: request, step: q.step, asking: &q.request})
}

func (q *receiptRead) step() (env.Reply, bool) {
	p, answers := &q.reads.parts, q.request.TakeAnswers()
	if q.position == 0 {
		return env.Reply{Err: env.ErrNotFound}, true
	}
	if q.position > p.Head.Cursor().Position {
		if q.ticket == 0 {
			q.ticket = p.Nonces.Take()
		}
		return env.Reply{Err: env.ErrNotFound}, p.Head.Current() && p.Nonces.Reached(q.ticket)
	}
	more := 0
	for _, answer := range answers {
		switch m := answer.Message.(type) {
		case *wire.Receipt:
			if q.genuine(m.Receipt) {
				q.noteArchive(answer.From)
				return env.Reply{Receipt: m.Receipt}, true
			}
			q.env.Event("false_receipt", "from validator %d, for position %d", answer.From, q.position)
		case *wire.Refusal:
			if m.Reason == wire.Gone && !q.gone[answer.From] {
				q.gone[answer.From] = true
				more += 2 // each such refusal widens the search
			}
		}
	}
	more = min(more, maxAskedAtOnce-q.request.Awaited(), len(q.unasked))
	wait := q.env.Unit / 8 // after any other refusal
	if q.request.Awaited() > 0 {
		wait = q.env.Unit << min((q.asked-len(q.gone))/4, 3)
	}
	if more <= 0 && q.env.Await(q.askedAt.Add(wait)) {
		if len(q.unasked) == 0 && !q.beginPass() {
			return env.Reply{Err: env.ErrUnavailable}, true
		}
		more = 1
	}
	for range more {
		p.Fetcher.Ask(&q.request, q.unasked[0], &wire.GetReceipt{Request: q.request.Number(), Position: q.position})
		q.unasked, q.asked, q.askedAt = q.unasked[1:], q.asked+1, q.env.Now
		q.env.WakeAfter(q.env.Unit)
	}
	return env.Reply{}, false
}

// beginPass lists whom to ask: a source, which is connected and has any recent block, then the known archives,
// and then everyone else at random. It reports whether there is anyone left.
func (q *receiptRead) beginPass() bool {
	p := &q.reads.parts
	if q.passes == 0 {
		p.Fetcher.Open(&q.request)
	}
	sources := p.Sources.IDs()
	split := min(1, len(sources))
	fleet := slices.Clone(p.Head.Newest().Fleet)
	q.env.Random.Shuffle(len(fleet), func(i, j int) { fleet[i], fleet[j] = fleet[j], fleet[i] })
	listed := map[ledger.ValidatorID]bool{}
	for _, id := range slices.Concat(sources[:split], q.reads.archives, sources[split:], fleet) {
		if !listed[id] && !q.gone[id] && p.Head.Newest().Has(id) {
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

func (q *receiptRead) genuine(receipt *proof.Receipt) bool {
	return receipt.Position == q.position && receipt.Verify(q.env.Config.Scheme, q.env.Config.Founding) == nil
}
