package catchup

import (
	"errors"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/fetch"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	pageWindow    = 12
	blockWindow   = 2
	backfillTries = 8 // then a piece waits for the next sweep
	// maxLag is how many sealed blocks the validator may be behind before backfill waits for it.
	maxLag = 2
	// pageSweeps is how many heartbeats pass between looks at every page's hash.
	pageSweeps = 10
	// A block is checked on the protocol's goroutine, so blocks may take only this fraction of the highest pace. A small one counts
	// as blockToll for its seal, or as batchedToll if that is checked together with another's. By default that allows 32 MiB or about 200 blocks a second.
	blockFraction          = 16
	blockToll, batchedToll = 256 << 10, 152 << 10
	// A seal that the next header names needs no check, which allows 1,024 blocks a second.
	namedBlockToll = 32 << 10
)

// backfill fetches the profiles, blocks and hashes that a running validator lacks, whether it never had them or
// found them damaged. It sweeps over all that should be held, again and again, so it needs no memory of
// why something is missing, and a restart loses nothing.
type backfill struct {
	from          uint64         // the height at which the validator started
	blocks, pages *fetch.Fetcher // nil until needed. Blocks cost computing and pages writing, so neither waits for the other
	roster        canon.Hash     // whose fleet is asked for blocks
	holes         []Span         // of this sweep, that have not been begun
	descent       *descent       // into the hole in hand, or nil
	hashes        hashFill
	sightings     sightings
	missingBlocks uint64
	missingPages  int
	stateless     bool                 // the disk has neither the whole log nor a sound checkpoint
	lackedPages   map[wire.PageID]bool // at the last sweep
	pagesCoded    bool                 // then

	swept      bool
	nextSweep  time.Time
	untilPages int // sweeps
}

func (b *backfill) step(r *Replica, now time.Time) {
	if !b.swept && (!r.core.Status().Current || r.disk.Height() < b.from) {
		return // reaching the present comes first
	}
	if !now.Before(b.nextSweep) {
		b.swept, b.nextSweep = true, now.Add(r.config.Timing.Heartbeat)
		b.sweepBlocks(r)
		b.sweepPages(r)
	}
	r.wake(b.nextSweep)
	b.hashes.plan(r, now)
	if b.descend(r, now); b.blocks.Idle() && b.pages.Idle() && b.hashes.fetcher.Idle() && b.sightings.idle() {
		return
	}
	pace := r.writable(now, r.pace(now))
	if status := r.core.Status(); status.KnownHeight > status.Height+maxLag || r.yielding.rests(r, now) {
		pace = 0
	}
	if !b.pages.Idle() {
		b.pages.Step(now, pace)
		pace /= 4 // the profiles come first
	}
	if !b.blocks.Idle() {
		b.blocks.Step(now, min(pace, r.config.MaxPace/blockFraction))
	}
	if !b.hashes.fetcher.Idle() {
		b.hashes.fetcher.Step(now, min(pace, r.config.MaxPace/blockFraction))
	}
	b.sightings.step(r, now, pace)
}

// Within returns the parts of some spans that lie in another.
func Within(bounds Span, spans []Span) (inside []Span) {
	for _, span := range spans {
		if span = (Span{max(span.First, bounds.First), min(span.Last, bounds.Last)}); span.First <= span.Last {
			inside = append(inside, span)
		}
	}
	return inside
}

func (b *backfill) sweepBlocks(r *Replica) {
	holes := r.disk.Holes()
	b.stateless, holes = len(holes) > 0 && !hasSoundCheckpoint(r.disk), r.wanted(holes)
	b.holes, b.missingBlocks = r.wanted(b.holes), 0
	for _, hole := range holes {
		b.missingBlocks += hole.Last - hole.First + 1
	}
	if d := b.descent; d != nil && !slices.Contains(r.wanted([]Span{d.hole}), d.hole) { // archives or shares have been shown since
		b.descent.abandon()
		b.descent = nil
	}
	if len(b.holes) > 0 || b.descent != nil || r.coded().Unsettled && !r.config.Retention.Whole {
		return
	}
	if b.holes = holes; len(holes) == 0 {
		b.blocks, b.sightings = nil, sightings{}
	} else if b.blocks == nil || b.roster != r.books.Roster.Hash { // it scouts, since with retention only the archives have old blocks
		b.blocks, b.roster = r.newFetcher(fetch.Config{Window: blockWindow, Tries: backfillTries, Scouts: true}), r.books.Roster.Hash
		b.sightings.fetcher = nil // it has the former fleet
		r.note("backfill", "%d blocks", b.missingBlocks)
	}
}

// descend works on the newest hole, since those are the blocks that clients and peers ask for. One that cannot be
// filled waits for the next sweep.
func (b *backfill) descend(r *Replica, now time.Time) {
	for b.descent == nil || !b.descent.step(now) {
		if b.descent = nil; len(b.holes) == 0 {
			return
		}
		last := len(b.holes) - 1
		if b.descent, b.holes = newDescent(r, b.blocks, b.holes[last]), b.holes[:last]; b.descent == nil {
			r.wake(now) // one read of the disk in a step
			return
		}
	}
}

// sweepPages compares every page with the books. The disk may be a block behind them, which at worst
// fetches a book's last page needlessly. Damaged chunks are fetched with the pages.
func (b *backfill) sweepPages(r *Replica) {
	if b.pagesCoded != r.pagesCoded() {
		b.pagesCoded, b.pages, b.untilPages = !b.pagesCoded, nil, 0
	}
	if !b.pages.Idle() {
		return
	} else if b.untilPages > 0 {
		b.untilPages--
		return
	}
	var tasks, salvages []*fetch.Task
	lacked, spare := b.lackedPages, r.sparePages()
	b.untilPages, b.lackedPages = pageSweeps, map[wire.PageID]bool{}
	for i := range r.books.Books {
		book := &r.books.Books[i]
		var coded uint64
		if p, founders := int(ledger.BookOwner(i)), r.books.Roster.Genesis.Processors; b.pagesCoded && p < len(founders) {
			coded = min(spare, FoundingPages(founders[p:p+1]))
		}
		spare -= coded
		for number, hash := range book.Profiles {
			id := wire.PageID{Book: uint16(i), Number: uint32(number)}
			if uint64(number) < coded || hash.IsZero() || r.disk.PageHash(id) == hash {
				continue
			}
			count := min(book.Accounts-id.First(), ledger.ProfilePage)
			if tasks, b.lackedPages[id] = append(tasks, b.pageTask(r, id, count, hash)), true; lacked[id] {
				salvages = append(salvages, b.salvageTask(r, id, count, hash))
			}
		}
	}
	b.missingPages = len(tasks)
	for _, chunk := range r.disk.DamagedChunks() {
		tasks = append(tasks, mendTask(r, chunk))
	}
	if len(tasks) == 0 {
		b.pages = nil
		return
	} else if b.pages == nil {
		b.pages = r.newFetcher(fetch.Config{Window: pageWindow, Tries: backfillTries})
	}
	r.note("backfill", "%d pages of profiles, and %d chunks of checkpoints", b.missingPages, len(tasks)-b.missingPages)
	r.random.Shuffle(len(salvages), func(i, j int) { salvages[i], salvages[j] = salvages[j], salvages[i] })
	for _, t := range append(tasks, salvages[:min(len(salvages), maxSalvages)]...) {
		b.pages.Add(t)
	}
}

// pageTask asks for a page as it is now. Profiles never change, so any later page begins with it.
func (b *backfill) pageTask(r *Replica, id wire.PageID, count uint32, hash canon.Hash) *fetch.Task {
	return &fetch.Task{
		Request: func(number uint64) wire.Message { return &wire.GetPage{Request: number, ID: id, Count: uint16(count)} },
		Accept: func(_ ledger.ValidatorID, m wire.Message) (v fetch.Verdict, err error) {
			page, ok := m.(*wire.Page)
			if !ok || page.ID != id || len(page.Profiles) != int(count) || page.Hash() != hash {
				return v, errors.New("not the sealed profiles")
			}
			r.effects.Keep.Pages = append(r.effects.Keep.Pages, page)
			b.missingPages--
			return fetch.Verdict{Bytes: int(count) * ledger.MaxProfile, Done: true}, nil
		},
	}
}
