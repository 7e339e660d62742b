package reads

import (
	"maps"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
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
//
// If a key in the receipt's seal has been retired since, something else must show that its header is the log's: more
// validators of the present fleet than may lie, or else a chain of hashes, which works when few have the block.
type receiptRead struct {
	read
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

	witnesses map[ledger.ValidatorID]canon.Hash // the header that each has given under such a seal
	header    canon.Hash                        // the log's, once the search has found it
}

// Receipt asks for the verified receipt of a position.
func (rs *Reads) Receipt(request, position uint64) {
	q := &receiptRead{reads: rs, env: rs.env, position: position, gone: map[ledger.ValidatorID]bool{}}
	q.read = read{request: request, step: q.step, asking: &q.request}
	rs.begin(&q.read)
}

func (q *receiptRead) step() (env.Reply, bool) {
	p, answers := &q.reads.parts, q.request.TakeAnswers()
	if q.position == 0 {
		return env.Reply{Err: env.ErrNotFound}, true
	}
	if !p.Head.Current() || !p.Head.HasBeen(p.Head.Cursor().Roster) { // it is not known yet which keys have been retired
		q.search = nil
		return env.Reply{}, false
	}
	if q.position > p.Head.Cursor().Position {
		if q.ticket == 0 {
			q.ticket = p.Nonces.Take()
		}
		return env.Reply{Err: env.ErrNotFound}, p.Nonces.Reached(q.ticket)
	}
	more := 0
	for _, answer := range answers {
		switch m := answer.Message.(type) {
		case *wire.Receipt:
			switch {
			case !q.plausible(m.Receipt):
				q.env.Event("false_receipt", "from validator %d, for position %d", answer.From, q.position)
			case q.confirmed(answer.From, &m.Receipt.Proof.Sealed):
				q.noteArchive(answer.From)
				return env.Reply{Receipt: m.Receipt}, true
			case q.search.Far(m.Receipt.Proof.Header.Height):
				more += 2
			}
		case *wire.Refusal:
			if m.Reason == wire.Gone && !q.gone[answer.From] {
				q.gone[answer.From] = true
				more += 2 // each such refusal widens the search
			}
		}
	}
	more += q.stepSearch()
	more = min(more, maxAskedAtOnce-q.request.Awaited(), len(q.unasked))
	wait := q.env.Unit / 8 // after any other refusal
	if q.request.Awaited() > 0 {
		wait = q.env.Unit * max(1<<min((q.asked-len(q.gone))/4, 3), q.env.Slowness)
	}
	if more <= 0 && q.env.Await(q.askedAt.Add(wait)) {
		if len(q.unasked) == 0 && !q.beginPass() {
			q.unasked, q.askedAt = nil, q.env.Now
			return env.Reply{Err: env.ErrUnavailable}, q.search == nil || q.search.Stuck()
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

// plausible reports whether a receipt is sealed by a roster that has been in force, and is not known to be false.
func (q *receiptRead) plausible(receipt *proof.Receipt) bool {
	header := &receipt.Proof.Header
	return receipt.Position == q.position && q.reads.parts.Head.HasBeen(header.Roster) &&
		(q.header == canon.Hash{} || q.header == header.Hash()) && receipt.Verify(q.env.Config.Scheme, q.env.Config.Founding) == nil
}

// confirmed reports whether a plausible receipt's header is known to be the log's. If not, a search is under way.
func (q *receiptRead) confirmed(from ledger.ValidatorID, s *proof.Sealed) bool {
	p, header := &q.reads.parts, s.Header.Hash()
	if header == q.header || p.Head.Vouches(s) {
		return true
	}
	if q.search == nil {
		q.search, q.witnesses = p.Fetcher.NewSearch(q.position, from), map[ledger.ValidatorID]canon.Hash{}
	}
	if p.Fetcher.KnowsWhoAnswers() {
		q.witnesses[from] = header
	}
	newest, agreed := p.Head.Newest(), 0
	for id, given := range q.witnesses {
		if given == header && newest.Has(id) {
			agreed++
		}
	}
	return agreed > ledger.Faults(len(newest.Fleet))
}

// stepSearch goes on with the search, if there is one. Once that has found the header, whoever gave it is asked again
// first. It returns how many to ask at once.
func (q *receiptRead) stepSearch() (more int) {
	if q.search == nil {
		return 0
	}
	header, done := q.search.Step()
	if !done {
		return 0
	}
	q.search, q.header, q.passes = nil, header, 1
	for _, id := range slices.Sorted(maps.Keys(q.witnesses)) {
		if q.witnesses[id] == header {
			q.unasked = slices.Insert(q.unasked, 0, id)
		}
	}
	return 1
}
