package node

import (
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/validator"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

const (
	// maxBacklog is how far the loop may run ahead of the disk before it waits.
	maxBacklog = 64 << 20
	// maxUnsynced bounds what a validator that casts no votes could lose, and the first fsync after that.
	maxUnsynced = 16 << 20
)

// scribe is the goroutine that writes the journal. All that the loop has queued while one fsync ran shares
// the next.
type scribe struct {
	*node
	unsynced int // bytes appended since the last fsync

	mu      sync.Mutex
	changed sync.Cond
	jobs    []job
	backlog int
	closed  bool
}

// job is the part of one step's effects that concerns the disk.
type job struct {
	save     []wal.Record
	keep     catchup.Keep
	cast     []wire.Envelope
	evidence []validator.Equivocation
	size     int
}

func newScribe(n *node) *scribe {
	s := &scribe{node: n}
	s.changed.L = &s.mu
	return s
}

// queue takes a step's effects.
func (s *scribe) queue(e *catchup.Effects) {
	if len(e.Save)+len(e.Cast)+len(e.Evidence) == 0 && e.Keep.Empty() {
		return
	}
	j := job{save: e.Save, keep: e.Keep, cast: e.Cast, evidence: e.Evidence, size: weigh(e)}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.jobs, s.backlog = append(s.jobs, j), s.backlog+j.size
	s.changed.Broadcast()
}

// keepPace waits while the disk is too far behind.
func (s *scribe) keepPace() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for s.backlog > maxBacklog && !s.closed {
		s.changed.Wait()
	}
}

// weigh estimates the memory that a job keeps alive.
func weigh(e *catchup.Effects) int {
	size := 1024 * (1 + len(e.Save) + len(e.Cast))
	for _, record := range e.Save {
		switch r := record.(type) {
		case *wal.Batch:
			size += r.Batch.Size()
		case *wal.Sealed:
			size += catchup.BlockSize(r.Block)
		}
	}
	for _, b := range e.Keep.Blocks {
		size += catchup.BlockSize(b)
	}
	for _, c := range e.Keep.Chunks {
		size += len(c.Data)
	}
	for _, p := range e.Keep.Pages {
		size += 256 * len(p.Profiles)
	}
	return size
}

func (s *scribe) run() {
	for done := 0; ; {
		jobs := s.next(done)
		if jobs == nil {
			return
		}
		if err := s.write(jobs); err != nil {
			s.stop(diskFailure(err))
			return
		}
		done = 0
		for i := range jobs {
			done += jobs[i].size
		}
	}
}

// next takes finished work off the backlog, and waits for more. It returns nil once there will be none.
func (s *scribe) next(done int) (jobs []job) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.backlog -= done
	s.changed.Broadcast()
	for len(s.jobs) == 0 && !s.closed {
		s.changed.Wait()
	}
	jobs, s.jobs = s.jobs, nil
	return jobs
}

// write keeps the one rule that safety asks of a node: no vote leaves until all before it is durable.
func (s *scribe) write(jobs []job) error {
	var cast []wire.Envelope
	for i := range jobs {
		j := &jobs[i]
		if len(j.save) > 0 {
			if err := s.store.Append(j.save...); err != nil {
				return err
			}
			s.unsynced += j.size
		}
		if !j.keep.Empty() {
			if err := s.store.Keep(j.keep); err != nil {
				return err
			}
		}
		for _, e := range j.evidence {
			if err := s.evidence.keep(e); err != nil {
				return err
			}
		}
		cast = append(cast, j.cast...)
	}
	if len(cast) > 0 && s.unsynced > 0 || s.unsynced > maxUnsynced {
		began := time.Now()
		if err := s.store.Sync(); err != nil {
			return err
		}
		s.metrics.fsync.Observe(time.Since(began).Seconds())
		s.unsynced = 0
	}
	s.send(cast)
	return nil
}

func (s *scribe) size() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.backlog
}

func (s *scribe) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.closed = true
	s.changed.Broadcast()
}
