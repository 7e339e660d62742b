package catchup

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Samples is how many blocks an archive must produce to be believed. The first is the highest, which shows that it has this log and no
// other. The rest catch one that has lost much of what it claims. No question catches one that lies with care, since it can delete
// a block after any answer. Against those, the defence is that more archives must answer than may be faulty: see Suffice.
const Samples = 3

// pruner decides what may be deleted. About once for each checkpoint it asks every archive what it holds,
// and then for a few of those blocks, chosen at random. Nothing is believed from an earlier inquiry: the
// archive may have lost its disk since.
//
// What the archives have shown holds only for the fleet of that time. Another may lack some of them, or tolerate more faults.
type pruner struct {
	roster *ledger.Roster // the last that it has seen in force
	fleet  uint64         // fleetOf that roster

	next    time.Time
	settled uint64 // the oldest checkpoint's From, when an inquiry last allowed all that it could
	below   uint64 // what has been allowed so far

	oldest, target uint64 // of the inquiry under way
	inquiries      []*inquiry
}

// inquiry is the questioning of one archive.
type inquiry struct {
	archive ledger.ValidatorID
	request uint64 // zero once it is over
	through uint64 // its claim, cut down to the target
	sample  uint64 // the height asked for; zero until it has claimed
	shown   int
}

// fetchFrom returns the lowest height that this validator must fetch if it lacks it. It may do without a block only
// if enough archives have shown it that block, or each lost disk would leave the log a copy short, and at last with none.
func (r *Replica) fetchFrom() uint64 {
	pruned, fleet := r.disk.Pruned()
	if fleet != r.pruner.fleet {
		pruned = 0
	}
	return min(r.keepFrom(), max(r.pruner.below, pruned, 1))
}

// fleetOf names a roster's fleet by the number of the last amendment that changed who is in it, or whose they are.
func fleetOf(roster *ledger.Roster) uint64 {
	for n := len(roster.Amendments); n > 0; n-- {
		before := roster.After(n - 1)
		if !slices.EqualFunc(before.Fleet, roster.Fleet, func(a, b ledger.ValidatorID) bool {
			return a == b && before.Validators[a].Operator == roster.Validators[b].Operator
		}) {
			return uint64(n)
		}
		roster = before
	}
	return 0
}

// review forgets what was shown for an earlier fleet. The archives are then asked at once, and backfill fetches what too few show.
func (p *pruner) review(r *Replica, now time.Time) {
	if !r.config.Retention.prunes() || p.roster == r.books.Roster {
		return
	}
	p.roster = r.books.Roster
	if fleet := fleetOf(p.roster); fleet != p.fleet {
		*p = pruner{roster: p.roster, fleet: fleet, next: now}
		r.backfill.nextSweep = now
	}
}

// keepFrom returns the lowest height that this validator holds whatever the archives show.
func (r *Replica) keepFrom() uint64 {
	if !r.config.Retention.prunes() {
		return 1
	}
	recent := uint64(r.config.Retention.Keep / r.books.Roster.Genesis.Params.Round) // no block is shorter than a round
	from := r.height() - min(recent, r.height())
	if held := r.disk.Checkpoints(); len(held) > 0 {
		from = min(from, held[0].First)
	}
	if next := r.coded().Next; next > 0 {
		from = min(from, next)
	}
	return max(from, 1)
}

func getHoldings(request uint64) wire.Message { return &wire.GetHoldings{Request: request} }

func getBlock(height uint64) func(uint64) wire.Message {
	return func(request uint64) wire.Message { return &wire.GetBlocks{Request: request, From: height, Count: 1} }
}

// holdings claims nothing above the newest checkpoint, before which the disk is known to be synced.
func (r *Replica) holdings(to wire.Peer, request uint64) *wire.Holdings {
	answer := &wire.Holdings{Request: request, Head: r.head, Amendments: r.books.Roster.Amendments}
	var synced uint64
	if held := r.disk.Checkpoints(); len(held) > 0 {
		synced = held[len(held)-1].Last
	}
	if !r.config.Retention.prunes() {
		answer.Archived = synced
		if holes := r.disk.Holes(); len(holes) > 0 {
			answer.Archived = min(answer.Archived, holes[0].First-1)
		}
	}
	r.addCoded(answer, to, synced)
	return answer
}

func (p *pruner) step(r *Replica, now time.Time) {
	if !r.config.Retention.prunes() {
		return
	}
	if !now.Before(p.next) {
		params := r.books.Roster.Genesis.Params
		epoch := max(time.Duration(params.EpochRounds)*params.Round, r.config.Timing.Resume)
		p.next = now.Add(epoch/2 + time.Duration(r.random.Int64N(int64(epoch)))) // so that the fleet does not ask at once
		p.begin(r)
	}
	r.wake(p.next)
}

func (p *pruner) begin(r *Replica) {
	held := r.disk.Checkpoints()
	if p.inquiries, p.below = nil, max(p.below, 1); len(held) == 0 || held[0].First == p.settled || r.keepFrom() <= p.below {
		return
	}
	if coded := r.coded(); coded.Origin > 0 && p.below >= coded.Origin && r.keepFrom() <= coded.Safe+1 {
		return // the archives could allow nothing that is not safely coded
	}
	if roster := r.books.Roster; !r.config.Retention.Suffice(roster, r.config.Retention.Archives) {
		r.note("too_few_archives", "nothing is pruned, since these archives could all be faulty: name %d of the fleet, of %d operators, "+
			"or set retention.accept_risk_of_loss", ledger.Faults(len(roster.Fleet))+1, ledger.Faults(operatorsOf(roster, roster.Fleet))+1)
		return
	}
	p.oldest, p.target = held[0].First, r.keepFrom()
	for _, archive := range r.config.Retention.Archives {
		p.inquiries = append(p.inquiries, &inquiry{archive: archive, request: r.ask(archive, getHoldings)})
	}
}

func (p *pruner) receive(r *Replica, from ledger.ValidatorID, request uint64, m wire.Message) {
	i := slices.IndexFunc(p.inquiries, func(q *inquiry) bool { return q.archive == from && q.request == request })
	if i < 0 {
		return
	}
	q := p.inquiries[i]
	q.request = 0
	if holdings, ok := m.(*wire.Holdings); ok && q.sample == 0 {
		q.through = min(holdings.Archived, p.target-1)
	} else if blocks, ok := m.(*wire.Blocks); ok && len(blocks.Blocks) == 1 &&
		blocks.Blocks[0].Header.Height == q.sample && r.verify(blocks.Blocks[0]) == nil && !r.contradicts(&blocks.Blocks[0].Header) {
		q.shown++
	} else {
		r.note("archive_failed", "validator %d did not show what it was asked for", from)
		return
	}
	switch {
	case q.through < p.below:
	case q.shown < Samples:
		if q.sample = q.through; q.shown > 0 {
			q.sample = p.below + r.random.Uint64N(q.through-p.below+1)
		}
		q.request = r.ask(from, getBlock(q.sample))
	default:
		p.conclude(r)
	}
}

// contradicts reports whether the disk knows of another header at that height. Where it has neither the block nor its hash, it has
// nothing to lose.
func (r *Replica) contradicts(h *proof.Header) bool {
	if hash, proved := r.disk.HeaderHash(h.Height); proved {
		return hash != h.Hash()
	}
	own, err := r.disk.Block(h.Height)
	return err == nil && own.Header.Hash() != h.Hash() || err != nil && !errors.Is(err, ErrGone)
}

// sawFetch ends the questioning of an archive that asks for a block that it has claimed.
func (p *pruner) sawFetch(r *Replica, from ledger.ValidatorID, height uint64) {
	p.inquiries = slices.DeleteFunc(p.inquiries, func(q *inquiry) bool {
		fetches := q.archive == from && q.sample > 0 && height <= q.through
		if fetches {
			r.note("archive_failed", "validator %d asked for block %d, which it claims to hold", from, height)
		}
		return fetches
	})
}

// conclude allows pruning up to the highest block that enough archives have shown. They must be enough for the fleet
// that is to come too: whoever submitted its amendment could look only at what had been pruned by then.
func (p *pruner) conclude(r *Replica) {
	shown := slices.DeleteFunc(slices.Clone(p.inquiries), func(q *inquiry) bool { return q.shown < Samples || q.through < p.below })
	slices.SortStableFunc(shown, func(a, b *inquiry) int { return cmp.Compare(b.through, a.through) })
	var holders []ledger.ValidatorID
	for _, q := range shown {
		holders = append(holders, q.archive)
		if !r.config.Retention.Suffice(r.books.Roster, holders) || !r.config.Retention.Suffice(r.books.Pending, holders) {
			continue
		}
		if p.below = q.through + 1; p.below == p.target {
			p.settled = p.oldest
		}
		r.effects.Keep.PruneBelow, r.effects.Keep.PruneFleet = p.below, p.fleet
		r.note("prune", "below block %d, which %d archives hold", p.below, len(holders))
		return
	}
}

// Suffice reports whether a block is safe with these holders alone. Any third of the fleet may be faulty, and an
// operator's validators may fail together, so one of the holders is honest only if they are too many for either.
func (r Retention) Suffice(roster *ledger.Roster, holders []ledger.ValidatorID) bool {
	holders = slices.DeleteFunc(slices.Clone(holders), func(id ledger.ValidatorID) bool { return !roster.Has(id) })
	if len(holders) < r.copies() {
		return false
	}
	return r.AcceptRiskOfLoss ||
		len(holders) > ledger.Faults(len(roster.Fleet)) && operatorsOf(roster, holders) > ledger.Faults(operatorsOf(roster, roster.Fleet))
}

func operatorsOf(roster *ledger.Roster, validators []ledger.ValidatorID) int {
	operators := map[uint16]bool{}
	for _, id := range validators {
		operators[roster.Validators[id].Operator] = true
	}
	return len(operators)
}
