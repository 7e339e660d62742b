package store

import (
	"cmp"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/runtime/disk"
	"github.com/tidewater-ledger/tidewater/internal/runtime/format"
	"github.com/tidewater-ledger/tidewater/proof"
)

// scanned is what reading a segment from end to end finds.
type scanned struct {
	live    wal.Live
	entries []entry
	damaged int  // frames that had been synced, and are bad
	suspect bool // a vote may be missing from live
	// unread is the first read that failed. What it missed may be whole, so nothing durable may be based on this scan.
	unread error
	tail   tail
	label  label
	// voted is the time of the first block that had a vote here, after carriedHeights of those.
	voted   time.Time
	votedOn int

	from  uint32          // a waypoint stands for what is before this offset
	sound map[extent]bool // batches
}

// scan reads a segment up to its torn tail, if any.
func scan(dir folder, g *segment) (*scanned, error) { return scanFrom(dir, g, nil) }

func scanFrom(dir folder, g *segment, w *waypoint) (*scanned, error) {
	file, err := dir.openSegment(g)
	if errors.Is(err, fs.ErrNotExist) {
		return &scanned{suspect: true}, nil
	} else if err != nil {
		return unopened(err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return unopened(err)
	}
	found := w.resume(file, info.Size())
	frames, err := walk(file, int64(found.from), info.Size(), g.salt)
	var unlabelled error
	found.label, unlabelled = file.label()
	begun := found.from > 0 || slices.ContainsFunc(frames, func(f frame) bool { return f.kind == kindMark })
	found.suspect, found.unread, found.sound = err != nil || !begun, cmp.Or(err, unlabelled), map[extent]bool{}
	durable := found.from
	for _, f := range frames {
		durable = max(durable, f.durable)
	}
	believed := durable
	for _, f := range frames {
		body, err := newBody(f.kind), errDamaged
		if !f.gap {
			err = file.readFrame(f.extent, body)
		}
		if format.Refusal(err) != nil {
			return nil, err
		}
		if err == nil {
			if found.add(f, body); f.kind != kindMark {
				believed = max(believed, f.offset+f.length)
			}
		} else if f.offset >= durable && errors.Is(err, errDamaged) {
			break // nobody was told that this, or anything after it, was durable
		} else {
			if !errors.Is(err, errDamaged) {
				found.unread = cmp.Or(found.unread, err)
			}
			found.damaged++
			found.suspect = found.suspect || f.kind != kindBatch && f.kind != kindFilling && f.kind != kindBlock && f.kind != kindLull
		}
	}
	if !g.indexed && found.unread == nil && believed > durable { // an index is written only after a sync
		found.tail.offset = int64(durable)
		found.tail.data, found.unread = readAt(file, int64(durable), int(believed-durable))
	}
	return found, nil
}

func unopened(err error) (*scanned, error) {
	if disk.Unreadable(err) {
		return &scanned{suspect: true, unread: err}, nil
	}
	return nil, err
}

func (s *scanned) add(f frame, body canon.Value) {
	switch f.kind {
	case kindMark:
	case kindStart:
		s.live.Height = body.(*start).height
	case kindBlock:
		o := body.(*outline)
		// A block that lacks a batch settles no vote, since it may have to be sealed again.
		if !slices.ContainsFunc(o.batches, func(at extent) bool { return at != extent{} && at.offset >= s.from && !s.sound[at] }) {
			s.noteVote(&o.block.Header)
			s.live.Apply(&wal.Sealed{Block: &o.block})
			s.entries = append(s.entries, entryOf(&o.block, f.extent))
		}
	case kindLull:
		for _, b := range body.(*lull).blocks {
			s.live.Apply(&wal.Sealed{Block: b})
			s.entries = append(s.entries, entryOf(b, f.extent))
		}
	case kindFilling:
		s.sound[f.extent] = true
	case kindBatch:
		s.sound[f.extent] = true
		s.live.Apply(body)
	default:
		s.live.Apply(body)
	}
}

// carriedHeights is how many of the first blocks that a segment has votes for may have been drafted before it began.
const carriedHeights = 2

func (s *scanned) noteVote(h *proof.Header) {
	if slices.ContainsFunc(s.live.Records, func(record wal.Record) bool {
		vote, ok := record.(*wal.Accepted)
		return ok && vote.Committee == proof.Fleet && vote.Term == h.Height
	}) {
		if s.votedOn++; s.votedOn == carriedHeights+1 {
			s.voted = time.Unix(0, h.Time)
		}
	}
}
