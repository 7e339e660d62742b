package writer

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// learnt is what the Writer knows of the log.
//
// The index and the feed each come with a cursor from an earlier run, which may be old or of another
// log. Following starts from the lower. The first verified update proves that one right, and the higher
// is compared with the log in passing. Until both are proved the Writer is not current, and does not read
// the index.
type learnt struct {
	cursor  Cursor
	indexed Cursor // how far the index is
	fed     Cursor // how far the feed is
	// current means that a nonce made since following began has been sealed.
	current bool
	// doubters have contradicted the cursor that following began from, which is proved once resumed.
	doubters []ledger.ValidatorID
	resumed  bool
	seek     *seek // nil unless following is yet to begin

	roster *ledger.Roster // the one that the cursor names or, until it is adopted, an ancestor
	newest *ledger.Roster // the latest ever adopted
	epoch  uint64
	// These are in the header at the cursor.
	schedule   canon.Hash
	checkpoint proof.Checkpoint

	learntAt time.Time // when the cursor last moved
	// silenceTicket is the first nonce that is younger than the end of the last long silence.
	silenceTicket uint64

	// records are those of the last block. If unfiled, the index is yet to be given them: that can wait
	// until the answers have left, but not until it is next used.
	records []Record
	unfiled bool
}

// resume starts following afresh, from what the index and the feed have kept. If that is much further back than a
// horizon needs, it first looks for a later place to start.
func (w *Writer) resume() {
	from := w.lowerCursor()
	retention := int64(Retention(w.config.Horizon))
	target := min(w.now.UnixNano(), w.latestTime) - retention
	stale := func(at Cursor) bool { return at.Time < target-retention/4 }
	if retention == 0 || !stale(w.log.indexed) && !(w.config.FeedMaySkip && stale(from)) {
		w.learnFrom(from)
		return
	}
	w.restart(Cursor{}, &seek{Writer: w, target: target})
}

// lowerCursor returns the lower of the index's and the feed's cursors.
func (w *Writer) lowerCursor() Cursor {
	if w.config.Feed != nil && w.log.fed.Height < w.log.indexed.Height {
		return w.log.fed
	}
	return w.log.indexed
}

// RewindFeed makes the feed go on from an earlier cursor. News that Step has not returned yet is dropped.
func (w *Writer) RewindFeed(to Cursor) {
	w.file()
	w.log.fed, w.out.News, w.feedSkipped = to, nil, false
	w.event("feed_rewound", "to height %d", to.Height)
	w.resume()
}

// learnFrom starts following afresh.
func (w *Writer) learnFrom(at Cursor) { w.restart(at, nil) }

// restart is learnFrom, but if it is given a seek, no block is asked for until that has ended.
func (w *Writer) restart(at Cursor, seek *seek) {
	l, network := &w.log, w.config.Founding.Network
	if at.Height == 0 {
		at = Cursor{Cursor: proof.Cursor{Header: network}, Roster: network}
	}
	*l = learnt{cursor: at, indexed: l.indexed, fed: l.fed, resumed: at.Height == 0, roster: w.config.Founding, newest: l.newest}
	l.seek = seek
	w.resign()
	w.fresh.restart()
	w.mirroring = mirroring{wanted: w.mirroring.wanted}
	w.following.quietSince = w.now
	for _, s := range w.following.sources {
		*s = source{id: s.id}
		w.follow(s)
	}
}

// doubt counts a validator against the cursor that following began from. If more object than a committee
// can have liars, the log is read from genesis, which settles the matter. Liars can cost time that way,
// but cannot make the Writer throw a good index away.
func (w *Writer) doubt(id ledger.ValidatorID) {
	l := &w.log
	if l.resumed || slices.Contains(l.doubters, id) {
		return
	}
	if l.doubters = append(l.doubters, id); len(l.doubters) > ledger.Faults(int(w.params.CommitteeSize)) {
		w.event("cursor_doubted", "%d validators deny the stored header %d", len(l.doubters), l.cursor.Height)
		w.learnFrom(Cursor{})
	}
}

// advance checks all of an update but its signatures, and returns the cursor after it.
func (w *Writer) advance(at Cursor, u *proof.Update) (Cursor, error) {
	inner, err := u.Check(at.Cursor, w.config.Processor, w.config.Feed != nil)
	if err != nil {
		return at, err
	}
	if u.Header.Roster != at.Roster {
		return at, fmt.Errorf("%w: header %d is of another roster than the one before names", proof.ErrInvalid, u.Header.Height)
	}
	return cursorAt(inner, &u.Header), nil
}

func cursorAt(inner proof.Cursor, h *proof.Header) Cursor {
	return Cursor{Cursor: inner, Position: h.Position, Roster: h.NextRoster, Time: h.Time}
}

// adoptRoster finds the roster that the cursor names among a source's amendments. Approved amendments
// are not enough, since they need not have been logged.
func (w *Writer) adoptRoster(s *source) bool {
	l := &w.log
	roster := l.roster
	for roster.Hash != l.cursor.Roster {
		if s.routes == nil || len(roster.Amendments) >= len(s.routes.Amendments) {
			return false
		}
		var err error
		if roster, err = roster.Amend(w.config.Scheme, s.routes.Amendments[len(roster.Amendments)]); err != nil {
			s.routes = nil // not to be tried again
			return false
		}
	}
	if l.roster = roster; len(roster.Amendments) > len(l.newest.Amendments) {
		l.newest, w.out.Roster = roster, roster
	}
	return true
}

// learn takes in the next sealed block. It returns false if following had to start afresh instead.
func (w *Writer) learn(n News) bool {
	l, h := &w.log, &n.Update.Header
	if !w.file() {
		return false
	}
	if n.Cursor.Tip.Key != l.cursor.Tip.Key && !w.generation.held {
		w.resign() // a swap that the old key granted can no longer win
	}
	if l.current && w.now.Sub(l.learntAt) > w.longestSilence() {
		l.silenceTicket = w.fresh.made + 1
	}
	w.mirrorUpdate(n)
	l.cursor, l.resumed, l.epoch, l.schedule = n.Cursor, true, h.Epoch, h.Schedule
	l.checkpoint, l.learntAt = h.Checkpoint, w.now
	w.routes.onHeader(w.now, h)
	w.learnEntries(n.Update)
	w.settleFlights(&n.Update.Sealed)
	present := w.onNonces(n.Update.Nonces)

	// A stored cursor is false if the log differs at its height, or reaches the present short of it.
	isFalse := func(stored Cursor) bool {
		return stored.Height == h.Height && stored != n.Cursor || stored.Height > h.Height && present
	}
	if isFalse(l.indexed) {
		w.discardIndex(fmt.Errorf("its header %d is of another log", l.indexed.Height))
		return false
	}
	if isFalse(l.fed) {
		w.event("feed_restarted", "its header %d is of another log", l.fed.Height)
		l.fed = Cursor{}
		w.resume()
		return false
	}
	if present || l.current {
		w.latestTime = h.Time
	}
	if present && !l.current && !w.horizon.covers(w.config.Index.Floor(), n.Cursor) {
		w.discardIndex(errors.New("it does not reach back as far as it must"))
		return false
	}
	if h.Height > l.indexed.Height {
		l.indexed, l.unfiled = n.Cursor, true
	}
	if w.config.Feed != nil && h.Height > l.fed.Height {
		if w.feedSkipped {
			n.Start, w.feedSkipped = new(l.fed), false
		}
		l.fed, w.out.News = n.Cursor, append(w.out.News, n)
	}
	if present && !l.current {
		l.current, w.entries.unsifted = true, true
		w.event("current", "at height %d", h.Height)
	}
	return true
}

// learnEntries answers for a block's entries, and makes their records.
func (w *Writer) learnEntries(u *proof.Update) {
	count := 0
	for i := range u.Slots {
		for _, p := range u.Slots[i].Bundles {
			count += int(p.Bundle.Count)
		}
	}
	w.log.records = roomFor(w.log.records[:0], count)
	answers := min(count, w.entries.askers)
	w.out.Answers, w.entries.told = roomFor(w.out.Answers, answers), roomFor(w.entries.told, answers)
	for i := range u.Slots {
		for _, p := range u.Slots[i].Bundles {
			askers := w.land(p.Bundle)
			if p.Bundle.ID.Number == 0 {
				w.onSwap(p.Bundle)
				continue
			}
			p.Result.Each(p.Bundle, func(l *ledger.Logged) {
				record := Record{
					Key: l.Key, Contents: contentsOf(&l.Entry), Time: u.Header.Time,
					Position: l.Position, Outcome: l.Outcome, Opened: l.Opened, Committee: uint8(u.Slots[i].Committee),
				}
				w.log.records = append(w.log.records, record)
				if askers != nil {
					w.answerKnown(askers[l.Position-p.Result.First], &record)
				} else {
					w.answer(&record)
				}
			})
		}
	}
}

// roomFor makes room for n more elements in one step. Append grows a long slice by a quarter at a time, so
// the first burst would copy it again and again, into fresh pages, while its answers wait.
func roomFor[T any](s []T, n int) []T {
	if cap(s)-len(s) >= n {
		return s
	}
	return slices.Grow(s, max(n, 2*cap(s)-len(s)))
}

// file gives the index the last block's records. It returns false if following had to start afresh.
func (w *Writer) file() bool {
	if !w.log.unfiled {
		return true
	}
	w.log.unfiled = false
	err := w.config.Index.Put(w.log.records, w.log.indexed)
	if err != nil {
		w.discardIndex(err)
		return false
	}
	if w.config.Horizon > 0 {
		w.config.Index.Forget(Retention(w.config.Horizon))
	}
	return true
}

// find looks a key up in the index. If that fails the Writer is no longer current. A key that is beyond the
// horizon is found too, at forgottenPosition, since it must be treated like one that is logged.
func (w *Writer) find(key ledger.Key) (Record, bool) {
	if !w.log.current || !w.file() {
		return Record{}, false
	}
	record, found, err := w.config.Index.Get(key)
	if err != nil {
		w.discardIndex(err)
		return Record{}, false
	}
	if !found && w.horizon.length > 0 && w.horizon.forgotten(key, w.config.Index.Floor(), w.log.cursor) {
		return Record{Key: key, Position: forgottenPosition}, true
	}
	return record, found
}

func (w *Writer) discardIndex(reason error) {
	w.event("index_discarded", "%v", reason)
	if err := w.config.Index.Reset(); err != nil {
		w.out.Fatal = fmt.Errorf("emptying the index of keys: %w (because: %w)", err, reason)
	}
	w.log.indexed = w.config.Index.Cursor()
	w.resume()
}

// longTermKey returns the key that the log gives the processor; ok is false if it has not joined yet.
func (w *Writer) longTermKey() (key keys.Public, ok bool) {
	roster, p := w.log.newest, w.config.Processor
	switch {
	case w.log.cursor.Tip.Key != keys.Public{}:
		return w.log.cursor.Tip.Key, true
	case p == ledger.Authority:
		return roster.Genesis.Authority.Key, true
	case int(p) < len(roster.Processors):
		return roster.Processors[p].Key, true
	}
	return key, false
}
