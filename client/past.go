package client

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// This file reads many old entries by position. A receipt takes a round trip, and costs the key a whole block of its quota. So
// receipts are fetched side by side, all entries of the run that each proves are kept, and a fetch outlives the call that began
// it: a caller that runs out of time gets further when it asks again. A verified entry is final, so nothing here grows stale.

const (
	// So many receipts are fetched in the background, each for so long, from among so many of a caller's next positions.
	fetchesAtOnce, fetchPatience, lookAhead = 128, time.Minute, 1024
	// A shelf always keeps its latest so many bytes. Those for entries that were asked for suffice for the payments of a gateway's
	// largest request, with the longest memos. Their neighbours are many more, and have a shelf of their own so as not to displace them.
	askedBytes, neighbourBytes = 40 << 20, 8 << 20
	// entryBytes is about what an entry takes besides its text.
	entryBytes = 384
)

// shelf keeps the entries that were put last, in up to twice its room.
type shelf struct {
	recent, older map[uint64]*ledger.Logged
	bytes         int // of recent
}

func (s *shelf) put(l *ledger.Logged, room int) {
	if s.recent[l.Position] != nil {
		return
	}
	if s.recent == nil || s.bytes >= room {
		s.older, s.recent, s.bytes = s.recent, map[uint64]*ledger.Logged{}, 0
	}
	s.recent[l.Position], s.bytes = l, s.bytes+entryBytes+len(l.Reference)+len(l.Memo)
}

// past is what a client has read by position, and is reading. Its methods need mu.
type past struct {
	mu                sync.Mutex
	asked, neighbours shelf
	withheld          shelf // the entries whose receipts only their senders get
	fetches           []*fetch
	alone             bool // the last fetch brought no neighbours: its protocol shows none, or its block is gone

	foreign foreign // it has its own lock
}

type fetch struct {
	position uint64
	done     chan struct{}
	began    time.Time
	err      error // set before done is closed
}

func (p *past) get(position uint64) *ledger.Logged {
	for _, kept := range [...]map[uint64]*ledger.Logged{p.asked.recent, p.asked.older, p.neighbours.recent, p.neighbours.older, p.withheld.recent, p.withheld.older} {
		if l := kept[position]; l != nil {
			p.asked.put(l, askedBytes)
			return l
		}
	}
	return nil
}

// near returns a fetch whose run may have a position.
func (p *past) near(position uint64) *fetch {
	for _, f := range p.fetches {
		if f.position == position || !p.alone && max(f.position, position)-min(f.position, position) < ledger.RunLength {
			return f
		}
	}
	return nil
}

// plain returns what a receipt states of an entry, without a Body or a Balance.
func plain(l ledger.Logged, sender ledger.ProcessorID) *ledger.Logged {
	if !l.EndsHold() {
		l.Hold = ledger.Hold{}
	}
	l.Body = nil
	return &ledger.Logged{Entry: l.Entry, Processor: sender, Position: l.Position, Time: l.Time, Outcome: l.Outcome, Hold: l.Hold}
}

// keepWithheld takes the verified update that has come in place of a position's receipt. It takes mu.
func (p *past) keepWithheld(u *proof.Update, self ledger.ProcessorID, position uint64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	u.EachWithCredits(func(l *ledger.Logged) {
		if u.Header.Withholds(l, self) {
			kept := plain(*l, l.Processor)
			if p.withheld.put(kept, neighbourBytes); l.Position == position {
				p.asked.put(kept, askedBytes)
			}
		}
	})
}

// isWithheld takes mu.
func (p *past) isWithheld(position uint64) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.withheld.recent[position] != nil || p.withheld.older[position] != nil
}

// keep takes a verified receipt, which under protocol 3 proves its whole run and the results of its whole bundle. It returns the receipt's own entry.
func (p *past) keep(r *proof.Receipt) ledger.Logged {
	own := plain(ledger.Logged{Entry: r.Entry, Position: r.Position, Time: r.Time, Outcome: r.Outcome, Hold: r.Hold}, r.Processor())
	p.asked.put(own, askedBytes)
	p.alone = r.Proof.Leaf != nil
	if e := &r.Proof; e.Run != nil {
		start := (r.Position - e.Result.First) / ledger.RunLength * ledger.RunLength
		e.Result.EachFrom(uint16(start), e.Header.Time, r.Processor(), e.Run, func(l *ledger.Logged) {
			p.neighbours.put(plain(*l, r.Processor()), neighbourBytes)
		})
	}
	return *own
}

// EntryAtHand is EntryAt for an entry that the client has kept. It never waits.
func (c *Archive) EntryAtHand(position uint64) (entry ledger.Logged, found bool) {
	c.past.mu.Lock()
	defer c.past.mu.Unlock()
	if l := c.past.get(position); l != nil {
		return *l, true
	}
	return entry, false
}

// knowsEntry reports whether EntryAt would ask no validator about a position.
func (c *Archive) knowsEntry(position uint64) bool {
	_, found := c.EntryAtHand(position)
	return found || c.past.foreign.has(position)
}

// EntryAt returns what the receipt of a position states, without a Body or a Balance, and has the errors of ReceiptAt, but for
// ErrSendersReceipt. If it must
// ask validators, it also begins to read the positions that the caller will want next. The client keeps up to 112 MiB of such entries.
func (c *Archive) EntryAt(ctx context.Context, position uint64, next ...uint64) (ledger.Logged, error) {
	began := time.Now()
	for range 3 { // a fetch on either side may turn out to be of another run
		if l, found := c.EntryAtHand(position); found {
			return l, nil
		} else if c.past.foreign.has(position) {
			break
		}
		f := c.fetchAhead(position, next)
		if f == nil {
			break
		}
		if _, err := await(ctx, c.session, f.done); err != nil {
			return ledger.Logged{}, err
		}
		if errors.Is(f.err, ErrUnavailable) && f.position == position && !f.began.Before(began) { // that was this very question
			return ledger.Logged{}, f.err
		} else if f.err != nil {
			break
		}
	}
	if l, found := c.EntryAtHand(position); found {
		return l, nil
	}
	// So no caller depends on a place that others have taken, and every error answers the caller's own question.
	return c.fetchEntry(ctx, position)
}

// fetchAhead fills the free places, and returns a fetch that may bring the first position, if there is one.
func (c *Archive) fetchAhead(first uint64, next []uint64) *fetch {
	p, head := &c.past, c.Progress().Position
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, position := range slices.Concat([]uint64{first}, next[:min(len(next), lookAhead)]) {
		if len(p.fetches) == fetchesAtOnce {
			break
		}
		if position == 0 || position > head || p.get(position) != nil || p.foreign.has(position) || c.gone.isGone(position) || p.near(position) != nil {
			continue
		}
		f := &fetch{position: position, began: time.Now(), done: make(chan struct{})}
		p.fetches = append(p.fetches, f)
		go func() {
			ctx, cancel := context.WithTimeout(c.running, fetchPatience)
			defer cancel()
			_, err := c.fetchEntry(ctx, position)
			p.mu.Lock()
			defer p.mu.Unlock()
			if errors.Is(err, ErrGone) {
				p.alone = true
				c.gone.noteGone(position)
			}
			f.err, p.fetches = err, slices.DeleteFunc(p.fetches, func(other *fetch) bool { return other == f })
			close(f.done)
		}()
	}
	return p.near(first)
}

func (c *Archive) fetchEntry(ctx context.Context, position uint64) (ledger.Logged, error) {
	receipt, err := c.ReceiptAt(ctx, position)
	for ; errors.Is(err, ErrSendersReceipt); receipt, err = c.ReceiptAt(ctx, position) {
		if l, found := c.EntryAtHand(position); found { // or others have displaced it already
			return l, nil
		}
	}
	if err != nil {
		return ledger.Logged{}, err
	}
	c.past.mu.Lock()
	defer c.past.mu.Unlock()
	return c.past.keep(receipt), nil
}
