// Package logsink stands between a program and the reader of its log, so that a reader that stalls or leaves costs only lines.
package logsink

import (
	"bytes"
	"io"
	"sync"
	"time"
)

const (
	// maxQueued is how many bytes may wait for the reader before further writes are dropped.
	maxQueued = 1 << 20
	// patience is how long Flush waits for a reader that takes nothing.
	patience = time.Second
)

// Sink is a writer that never blocks and never fails. Each write reaches the reader whole and in order, or is dropped.
// It is safe for concurrent use.
type Sink struct {
	out    io.Writer
	report func(lost int)

	mu     sync.Mutex
	queue  [][]byte // the first is being written
	queued int      // bytes
	lost   int
	began  time.Time     // when the first of the queue came to its turn
	taken  chan struct{} // closed when that one has been written
}

// New returns a sink that writes to out. Once out has caught up after a loss, report is told how many writes it has missed,
// and may write to the sink.
func New(out io.Writer, report func(lost int)) *Sink { return &Sink{out: out, report: report} }

// Write implements io.Writer.
func (s *Sink) Write(line []byte) (int, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.queued >= maxQueued {
		s.lost++
		return len(line), nil
	}
	s.queue, s.queued = append(s.queue, bytes.Clone(line)), s.queued+len(line)
	if len(s.queue) == 1 {
		s.startNext()
	}
	return len(line), nil
}

func (s *Sink) startNext() {
	s.began, s.taken = time.Now(), make(chan struct{})
	line, taken := s.queue[0], s.taken
	go func() {
		defer close(taken)
		_, err := s.out.Write(line)
		if lost := s.advance(err); lost > 0 {
			s.report(lost)
		}
	}()
}

// advance takes a write's outcome, and returns the losses that it is time to report.
func (s *Sink) advance(err error) (lost int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queued, s.queue = s.queued-len(s.queue[0]), s.queue[1:]
	if err != nil {
		s.lost++
	}
	if len(s.queue) > 0 {
		s.startNext()
	} else if err == nil {
		lost, s.lost = s.lost, 0
	}
	return lost
}

// Flush waits until nothing is queued, for as long as the reader keeps reading.
func (s *Sink) Flush() {
	for {
		s.mu.Lock()
		waiting, began, taken := len(s.queue), s.began, s.taken
		s.mu.Unlock()
		if waiting == 0 {
			return
		}
		select {
		case <-taken:
		case <-time.After(patience - time.Since(began)):
			return
		}
	}
}
