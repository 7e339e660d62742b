package store

import (
	"fmt"
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/runtime/format"
)

// health says whether the store has stopped, which all its parts do together.
type health struct {
	stopOnce sync.Once
	stopped  chan struct{}
	err      error // set before stopped is closed
	onStop   func()
}

// Failed is closed once a write has failed, and after Close. The process should then stop.
func (s *health) Failed() <-chan struct{} { return s.stopped }

// Err says why Failed is closed, or returns nil.
func (s *health) Err() error {
	select {
	case <-s.stopped:
		return s.err
	default:
		return nil
	}
}

// fail stops the store for good unless err is nil. Trying again would be wrong: after a failed fsync the
// kernel may have dropped the data, and the next fsync then succeeds.
func (s *health) fail(err error) error {
	if err == nil {
		return nil
	}
	s.stop(fmt.Errorf("the disk failed or is full: %w", err))
	return s.err
}

// stopIfUnknown stops the store if a read has met an unknown format, before anything is fetched over it or pruned.
func (s *health) stopIfUnknown(err error) error {
	if unknown := format.Refusal(err); unknown != nil {
		s.stop(unknown)
	}
	return err
}

func (s *health) stop(err error) {
	s.stopOnce.Do(func() {
		s.err = err
		close(s.stopped)
		s.onStop()
	})
}

func (s *health) pause(d time.Duration) {
	select {
	case <-s.stopped:
	case <-time.After(d):
	}
}
