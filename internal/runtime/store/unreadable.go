package store

import (
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// A start cannot tell a bad sector from a fault that will pass, and that every validator may share. So it goes on without
// a segment that it cannot read, but settles nothing about it: the file gets no index, and is scanned again later.
//
// If that is the newest of the write-ahead log, the validator has no Floor, and casts no vote. Its blocks go to interim
// segments, so the unread one stays the newest, and still has every vote when a later start can read it. Only a new
// Floor, after which no old vote can matter, ends the interim. A start that cannot read whose folder it is, or under which order, does the same.

// rescanShare is how many times longer than a failed scan the wait for the next one is.
const rescanShare = 50

// setAside keeps what a start could read of a segment, and notes it for rescan.
func (c *catalog) setAside(g *segment, found *scanned) {
	c.log.Warn("a segment cannot be read; it is kept, and will be tried again", "segment", g.name(), "error", found.unread)
	c.aside = append(c.aside, g)
}

// leaveNewest keeps the write-ahead log's newest segment as it is, although it has been read whole.
func (c *catalog) leaveNewest() {
	c.unfinished, c.votesBack = slices.DeleteFunc(c.unfinished, func(g *segment) bool { return g == c.newest }), true
}

// disownNewest keeps every later start from trusting the votes that an interim has left in place. An index says that there
// once was a newer segment, and an empty one says nothing else.
func (c *catalog) disownNewest() error { return c.dir.save(c.newest.name() + indexSuffix) }

// rescan takes in the blocks of the segments that can be read at last. It is for the scrub alone.
func (c *catalog) rescan() error {
	began := time.Now()
	if began.Before(c.nextRescan) {
		return nil
	}
	defer func() { c.nextRescan = began.Add(rescanShare * time.Since(began)) }()
	for i, g := range slices.Backward(c.aside) {
		found, err := scan(c.dir, g)
		if err != nil {
			return err
		}
		if found.unread == nil {
			c.log.Info("a segment can be read again", "segment", g.name())
			c.takeBack(g, found.entries)
			c.mu.Lock()
			c.aside, c.retried = slices.Delete(c.aside, i, i+1), time.Now()
			c.mu.Unlock()
		}
	}
	return nil
}

// takeBack prefers copies that have been fetched meanwhile.
func (c *catalog) takeBack(g *segment, entries []entry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !slices.Contains(c.segments, g) {
		return
	}
	g.entries, c.votesBack = entries, c.votesBack || g == c.newest
	for _, e := range entries {
		g.summary.add(e)
		if c.heightBack = max(c.heightBack, e.height); c.holder(e.height) == nil {
			c.place(catchup.Span{First: e.height, Last: e.height}, g)
		}
	}
}

func (c *catalog) endRetries() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.retrying {
		c.retrying, c.retried = false, time.Now()
	}
}

// MayHideBlocks reports whether a block that the store has just called gone may only have been unreadable.
func (s *Store) MayHideBlocks() bool {
	c := s.blocks
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.unread)+len(c.aside) > 0 || c.retrying || time.Since(c.retried) < scrubRetry ||
		slices.ContainsFunc(c.segments, func(g *segment) bool { return g.again })
}

// regained reports whether a rescan has found blocks above a height, or votes that the validator still needs.
func (s *Store) regained(height uint64) bool {
	s.wal.mu.Lock()
	interim := s.wal.series == interimSeries
	s.wal.mu.Unlock()
	interim = interim && !s.owner.staysUnread() && !s.order.staysUnread() && (s.postponed == nil || !s.postponed())
	s.blocks.mu.Lock()
	defer s.blocks.mu.Unlock()
	return height < s.blocks.heightBack || interim && s.blocks.votesBack
}

// outdated reports whether the blocks up to a state may show a vote that the write-ahead log lacks, as after a restore from
// a backup. The validator looks for those in each block that it takes, but cannot during an interim.
func (s *Store) outdated(state *chain.State) bool {
	live := s.Live()
	if live.Floor == nil || s.self == 0 {
		return false
	}
	for height := live.Height + 1; height <= state.Height(); height++ {
		b, err := s.Block(height)
		if err != nil {
			return true
		}
		seat := proof.FleetOf(chain.RosterOf(state.Roster(), &b.Header)).Seat(ledger.ValidatorID(s.self - 1))
		if live.Lacks(seat, &b.Seal) {
			return true
		}
	}
	return false
}
