package history

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/runtime/logcache"
)

// maxPieces bounds the files of a tail that grows slowly. The next save then replaces them all with one.
const maxPieces = 64

// save is a segment, or a piece of the tail, that is being written in the background.
type save struct {
	postings int // how many of the tail's it takes, if it is indexed
	bytes    int // of their events
	done     chan struct{}
	// Set before done is closed.
	segment segment
	err     error
}

// saveIfDue keeps the disk up with the tail. It waits only if a second segment fills before the first is written.
func (s *Store) saveIfDue() error {
	err := s.endSave(s.tailSize() >= 2*s.pace.Records)
	if err != nil || s.saving != nil {
		return err
	}
	if s.tailSize() >= s.pace.Records || time.Since(s.savedAt) >= s.pace.Interval {
		s.beginSave()
	}
	return nil
}

// beginSave starts to write a segment if the tail is full, and otherwise a piece with what is not on disk yet.
func (s *Store) beginSave() {
	v, from := s.next, s.next.tailStart()
	indexed := s.tailSize() >= s.pace.Records
	if !indexed && len(s.pieces) > 0 && len(s.pieces) < maxPieces {
		from = s.pieces[len(s.pieces)-1].To
	}
	if from.Height == v.Height {
		return
	}
	var copied []uint32
	if indexed && s.sinceCopy >= s.balances.size() { // so the copies cost no more than the postings do
		copied, s.sinceCopy = s.balances.beginCopy(), 0
	}
	job := &save{postings: len(v.postings), bytes: s.tailBytes, done: make(chan struct{})}
	s.saving, s.savedAt = job, time.Now()
	go func() {
		defer close(job.done)
		l := &job.segment.layout
		job.segment.Part, job.err = s.folder.Write(from, v.Cursor, l, func(d *logcache.Draft) error {
			l.origin, l.events = v.origin, writeList(d, slices.Values(v.chunks[v.chunksUpTo(from.Position):]))
			if indexed {
				l.indexed, l.listsReturns = true, true
				l.postings, l.balances = writeList(d, pagesOf(v.postings)), int64(len(copied))*encodedPage
			}
			var data []byte
			for _, number := range copied {
				data = s.balances.appendPage(data[:0], number)
				d.Append(data)
			}
			return nil
		})
	}()
}

// endSave takes in the file that has been written, if the save has ended or it is told to wait for that.
func (s *Store) endSave(wait bool) error {
	job := s.saving
	if job == nil {
		return nil
	}
	if !wait {
		select {
		case <-job.done:
		default:
			return nil
		}
	}
	<-job.done
	s.saving = nil
	s.balances.endCopy()
	if errors.As(job.err, new(*logcache.Damage)) { // the file was deleted under it, and the tail still has all that it held
		return nil
	}
	if job.err != nil {
		return job.err
	}
	v, saved := &s.next, &job.segment
	if saved.From == v.tailStart() {
		s.folder.Remove(partsOf(s.pieces)...)
		s.pieces = nil
	}
	if !saved.indexed {
		s.pieces = append(s.pieces, saved)
		return nil
	}
	v.segments = append(v.segments, saved)
	v.chunks = slices.Clone(v.chunks[v.chunksUpTo(saved.To.Position):])
	v.postings = append(make([]posting, 0, len(v.postings)), v.postings[job.postings:]...)
	v.sieves = nil
	v.sift()
	s.tailBytes -= job.bytes
	s.publish()
	return nil
}

func partsOf(segments []*segment) []*logcache.Part {
	parts := make([]*logcache.Part, len(segments))
	for i, segment := range segments {
		parts[i] = segment.Part
	}
	return parts
}

// chain returns the files that hold the history, in order.
func (s *Store) chain() []*logcache.Part { return partsOf(slices.Concat(s.next.segments, s.pieces)) }

// dropDamaged goes back to before the first file in which a read has met damage, and reports whether there was one.
func (s *Store) dropDamaged() (bool, error) {
	s.mu.Lock()
	var met []*logcache.Part
	for part := range s.damaged {
		met = append(met, part)
	}
	s.mu.Unlock()
	if len(met) == 0 {
		return false, nil
	}
	err := s.endSave(true)
	// A slow read may have met a file that had already been dropped.
	dropped := slices.ContainsFunc(s.chain(), func(part *logcache.Part) bool { return slices.Contains(met, part) })
	if err == nil && dropped {
		err = s.restore(s.chain(), met)
	}
	if err != nil {
		return false, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, part := range met {
		delete(s.damaged, part)
	}
	s.wake()
	return dropped, nil
}

// restore makes the history that of a chain of files, up to the first that is known or found to be damaged, and
// deletes the rest. The result is not proved.
func (s *Store) restore(chain, damaged []*logcache.Part) error {
	for {
		i := slices.IndexFunc(chain, func(part *logcache.Part) bool { return slices.Contains(damaged, part) })
		if i >= 0 {
			s.log.Warn("the history of events is damaged, and will be read from the log again",
				"after_position", chain[i].From.Position)
			s.folder.Remove(chain[i:]...)
			chain = chain[:i]
		}
		err := s.load(chain)
		var damage *logcache.Damage
		if !errors.As(err, &damage) {
			s.publish()
			return err
		}
		damaged = []*logcache.Part{damage.Part}
	}
}

// load rebuilds what is kept in memory: the balances, from their last copy and the events since, and the tail.
func (s *Store) load(chain []*logcache.Part) error {
	s.next, s.pieces, s.tailBytes = view{}, nil, 0
	var copied *segment
	for i, part := range chain {
		next := &segment{Part: part}
		err := canon.Decode(part.Layout, &next.layout)
		if i == 0 {
			s.next.floor, s.next.origin = part.From, next.origin
		}
		if err == nil && (next.origin != s.next.origin || next.indexed && len(s.pieces) > 0) {
			err = errors.New("it is from another life of the gateway, and does not fit the files before it")
		}
		if err != nil {
			return &logcache.Damage{Part: part, Err: err}
		}
		if next.indexed {
			s.next.segments = append(s.next.segments, next)
		} else {
			s.pieces = append(s.pieces, next)
		}
		if next.balances > 0 {
			copied = next
		}
		s.next.Cursor = part.To
	}
	if copied == nil && s.next.floor.Height != s.next.origin {
		return &logcache.Damage{Part: chain[0], Err: errors.New("no file has the balances that its events start from")}
	}
	err := s.loadBalances(copied)
	for _, piece := range s.pieces {
		if err != nil {
			break
		}
		_, err = piece.scan(piece.events, pageKey{}, func(chunk page) bool {
			s.addToTail(page{chunk.last, bytes.Clone(chunk.data)})
			return true
		})
	}
	return err
}

// loadBalances brings the balances to the end of the segments, from a segment's copy or, if that is nil, the origin.
func (s *Store) loadBalances(copied *segment) error {
	s.balances.pages = nil
	var after uint64
	if copied != nil {
		after = copied.To.Position
		if err := copied.readBalances(s.balances.restorePage); err != nil {
			return err
		}
	}
	s.sinceCopy = 0
	var scratch []posting
	return s.next.scan(after, func(e *Event) bool {
		scratch = s.post(scratch[:0], e)
		return true
	})
}
