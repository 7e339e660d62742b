package store

import (
	"cmp"
	"errors"
	"sort"
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/spare"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	// The scrub works for scrubBurst and then rests, so that it keeps to its budget, and takes at most half of the disk's time.
	scrubBurst = 2 * time.Millisecond
	// scrubRetry is the pause before it returns to what it could not open.
	scrubRetry = 5 * time.Second
)

// scrubber reads the folder back: once after a start, and from then on in patrols.
type scrubber struct {
	*holdings
	flush func() error
	scrub scrub
}

// scrub reads back what was on the disk at the start. Until then only an index says that a block or a page is there,
// and the files may have been cut short, restored badly or left to rot. Reading turns damage into a hole, which the replica
// repairs. Nothing of this is remembered across a start, so a start cannot hide damage that an earlier process had found.
type scrub struct {
	mu     sync.Mutex
	begun  bool
	blocks catchup.Span // covers all that are unread; empty if First is above Last
	pages  int          // unread

	// For its own goroutine, of which there is only ever one.
	once sync.Once
	woke time.Time
	job  *spare.Job
}

// Unchecked returns how many blocks, at most, and how many pages of profiles have yet to be read back.
func (s *scrubber) Unchecked() (blocks uint64, pages int) {
	s.scrub.mu.Lock()
	defer s.scrub.mu.Unlock()
	if unread := s.scrub.blocks; s.scrub.begun && unread.First <= unread.Last {
		blocks = unread.Last - unread.First + 1
	}
	return blocks, s.scrub.pages
}

// Checked reports whether all has been read back since Load, no block has been found damaged since a given time, and
// every damaged page has been replaced durably, unless it is spare. Whether a block that is gone is still wanted is for the replica to say.
func (s *scrubber) Checked(since time.Time, spare func(wire.PageID) bool) bool {
	s.scrub.mu.Lock()
	done := s.scrub.begun && s.scrub.blocks.First > s.scrub.blocks.Last && s.scrub.pages == 0
	s.scrub.mu.Unlock()
	s.blocks.mu.Lock() // only now, since the scrub records damage before progress
	quiet := s.blocks.damaged.Before(since)
	s.blocks.mu.Unlock()
	return done && quiet && s.profiles.unsettled.Load() == 0 && s.profiles.mended(spare)
}

// Sound returns the height up to which every block is held, and has been written or read back by this process.
func (s *scrubber) Sound() uint64 {
	height := s.Height()
	s.scrub.mu.Lock()
	if unread := s.scrub.blocks; !s.scrub.begun {
		height = 0
	} else if unread.First <= unread.Last {
		height = min(height, unread.First-1)
	}
	s.scrub.mu.Unlock()
	if holes := s.Holes(); len(holes) > 0 { // only now, as in Checked
		height = min(height, holes[0].First-1)
	}
	return height
}

func (s *scrubber) startScrub(own lineage) {
	pages := s.profiles.indexed()
	blocks := catchup.Span{First: 1, Last: s.Height()}
	s.scrub.update(func() { s.scrub.begun, s.scrub.blocks, s.scrub.pages = true, blocks, len(pages) })
	s.background.Go(s.patrol)
	s.background.Go(s.patrolCheckpoints)
	s.background.Go(func() {
		compared := map[uint64]bool{}
		for s.Err() == nil {
			var blockErr, pageErr error
			s.scrub.woke = time.Now()
			hashErr := s.scrubHashes()
			s.checkBelowHoles(compared)
			blocks, blockErr = s.scrubBlocks(blocks, own)
			pages, pageErr = s.scrubPages(pages)
			err := errors.Join(hashErr, blockErr, pageErr, s.scrubHoles(), s.stopIfUnknown(s.blocks.rescan()), s.resumPages())
			if err != nil && s.Err() == nil {
				s.log.Warn("part of the disk cannot be read, and this validator is not complete until it can", "error", err)
			}
			if s.profiles.unsettled.Load() > 0 {
				_ = s.flush() // Failed reports it
			}
			s.pause(scrubRetry) // even if all has been read, since a read can fail at any time
		}
	})
}

func (c *scrub) update(change func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change()
}

// undecided reports whether a read left it open whether the thing is there, as when the process is out of descriptors.
func undecided(err error) bool {
	return err != nil && !errors.Is(err, catchup.ErrGone) && !errors.Is(err, catchup.ErrFuture)
}

// scrubBlocks goes oldest first, since an archive's claim begins at block 1. It returns a span that covers
// the blocks that it could not read, and why it could not read the first.
func (s *scrubber) scrubBlocks(span catchup.Span, own lineage) (left catchup.Span, failure error) {
	left = catchup.Span{First: 1}
	var last *segment
	for height := span.First; ; height++ {
		var g *segment
		if height, g = s.blocks.nextHeld(height); g == nil || height > span.Last {
			s.scrub.update(func() { s.scrub.blocks = left })
			return left, failure
		}
		if failure == nil {
			s.scrub.update(func() { s.scrub.blocks.First = height })
		}
		if last != nil && last != g {
			s.blocks.dir.uncache(last.name()) // an archive's log would otherwise fill the page cache
		}
		last = g
		b, err := s.Block(height)
		if err == nil {
			if err := own.admit(b, s.blocks.dir.join(g.name())); err != nil {
				s.stop(err)
			}
		} else if undecided(err) {
			if left.Last = height; failure == nil {
				left.First, failure = height, err
			}
		}
		if !s.restScrub() {
			return span, s.Err()
		}
	}
}

// scrubHoles returns to the blocks whose reads have failed. They are being fetched, but a fault that all copies met
// leaves nobody to fetch them from.
func (s *scrubber) scrubHoles() (failure error) {
	s.blocks.mu.Lock()
	unread := s.blocks.unread
	s.blocks.unread, s.blocks.retrying = nil, len(unread) > 0
	defer s.blocks.endRetries()
	for _, g := range s.blocks.segments {
		if g.again {
			g.entries, g.again = nil, false // so that its index is tried again
		}
	}
	s.blocks.mu.Unlock()
	for _, r := range unread {
		for height := r.First; height <= r.Last; height++ {
			if err := s.blocks.reread(r.segment, height); err != nil {
				failure = err
			}
			if !s.restScrub() {
				return s.Err()
			}
		}
	}
	return failure
}

// scrubPages returns the pages that it could not read, and why it could not read the last.
func (s *scrubber) scrubPages(pages []wire.PageID) (left []wire.PageID, failure error) {
	for _, id := range pages {
		if err := s.profiles.check(id); undecided(err) {
			left, failure = append(left, id), err
		} else {
			s.scrub.update(func() { s.scrub.pages-- })
		}
		if !s.restScrub() {
			return pages, s.Err()
		}
	}
	return left, failure
}

// resumPages returns to the pages that could not be read when they had to be summed.
func (s *scrubber) resumPages() (failure error) {
	p := s.profiles
	s.keeping.Lock()
	failure = p.measure()
	s.keeping.Unlock()
	for _, id := range p.toSum() {
		s.keeping.Lock()
		p.cells.Lock()
		if p.unsummed[id] { // still
			failure = cmp.Or(failure, p.resum(id, ledger.ProfilePage))
		}
		p.cells.Unlock()
		s.keeping.Unlock()
		if !s.restScrub() {
			break
		}
	}
	return failure
}

// restScrub rests if that is due, and reports whether to go on.
func (s *scrubber) restScrub() bool {
	if now := time.Now(); now.Sub(s.scrub.woke) >= scrubBurst {
		s.scrub.job.Did(s.scrub.woke, now)
		for rest := min(now.Sub(s.scrub.woke), 10*scrubBurst); rest > 0 && s.Err() == nil; rest = s.scrub.job.Due(now).Sub(now) {
			s.pause(rest)
			now = time.Now()
		}
		s.scrub.woke = now
	}
	return s.Err() == nil
}

// nextHeld returns the first block from a height on that a segment has, and that segment, or nil.
func (c *catalog) nextHeld(height uint64) (uint64, *segment) {
	c.mu.Lock()
	defer c.mu.Unlock()
	i := sort.Search(len(c.runs), func(i int) bool { return c.runs[i].Last >= height })
	if i == len(c.runs) {
		return 0, nil
	}
	return max(height, c.runs[i].First), c.runs[i].segment
}
