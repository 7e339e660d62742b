// Package bench puts load on a network as its processors would, and measures and checks every answer.
//
// The load is open: a row is sent when it is due, however many are unanswered, and its wait runs from
// that time to its verified receipt. Time spent behind back-pressure, or behind this package's own
// lateness, therefore counts, and a row that gets no answer waits for ever.
//
// Three goroutines form a pipeline. One reads rows ahead of time; one hands them to each processor's
// lane when they are due; one collects the answers, so that clients are held up only to read the clock.
package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/bench/load"
	"github.com/tidewater-ledger/tidewater/internal/lab/bench/result"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const (
	// pace is how often due rows are sent. Half of it is added to the mean wait.
	pace = 2 * time.Millisecond
	// maxBacklog bounds the rows that are due but that no client has taken. Further rows are not sent,
	// and so count as unanswered.
	maxBacklog = 16 << 20

	chunkRows   = 4096
	chunksAhead = 64
)

// Sender carries one processor's transfers. A *client.Client is one.
type Sender interface {
	// Submit takes all of the entries or none, without waiting or keeping the slice. It returns
	// client.ErrOverloaded if it may take them later. It calls answer once for each entry that it took.
	Submit(entries []ledger.Entry, answer func(index int, result client.Result)) error
}

// Config describes a run.
type Config struct {
	Source load.Source
	Terms  load.Terms
	// Senders is indexed by processor. Rows of one that is nil are left to another load host.
	Senders []Sender
	// Start is the time from which rows are due. If it is zero, the run starts at once.
	Start time.Time
	// Duration is the length of the schedule. If it is zero, the last row gives it.
	Duration time.Duration
	// Drain is how long to wait for answers after the last row was due.
	Drain time.Duration
	// Epoch, if not nil, tells the network's epoch, if it can.
	Epoch func(context.Context) (epoch uint64, ok bool)
	// Receipts, if not nil, gets a line of CSV for every answered row.
	Receipts io.Writer
	// Progress, if not nil, gets a line every second.
	Progress io.Writer
}

// Outcome is what a run measured, and which positions it was given.
type Outcome struct {
	*result.Result
	Positions *Positions
}

type run struct {
	Config
	lanes    []*lane // by processor; nil where Senders is
	offered  atomic.Uint64
	backlog  int
	lastDue  time.Duration
	lateness time.Duration
	*recorder
}

// Run sends the load and waits for the answers. Answers that are missing or wrong are no error here:
// the result counts them. If ctx ends, Run returns what it has, with the cause.
func Run(ctx context.Context, config Config) (*Outcome, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	r := &run{Config: config, lanes: make([]*lane, len(config.Senders))}
	for p, sender := range config.Senders {
		if sender != nil {
			r.lanes[p] = &lane{id: ledger.ProcessorID(p), sender: sender, terms: config.Terms, clock: r.now}
		}
	}
	chunks := make(chan []load.Row, chunksAhead)
	var workers sync.WaitGroup
	workers.Go(func() {
		defer close(chunks)
		if err := r.read(ctx, chunks); err != nil {
			cancel(err)
		}
	})
	first := <-chunks
	if r.Start = onMonotonicClock(r.Start); time.Since(r.Start) > time.Second {
		cancel(fmt.Errorf("the start was %v ago: allow more time to connect", time.Since(r.Start).Round(time.Second)))
	}
	r.recorder = newRecorder(r.lanes, config.Source.Repeats(), config.Receipts)

	var epochs []result.Epoch
	scheduled := make(chan struct{})
	workers.Go(func() { epochs = r.watchEpochs(ctx) })
	workers.Go(func() { r.schedule(ctx, first, chunks, scheduled) })
	r.collect(ctx, scheduled)
	err := context.Cause(ctx)
	cancel(nil)
	workers.Wait()

	err = errors.Join(err, r.finish())
	r.result.Start, r.result.Duration, r.result.Epochs = r.Start, max(r.Duration, r.lastDue), epochs
	r.result.Senders, r.result.Lateness = len(r.lanes), r.lateness
	if !config.Start.IsZero() {
		r.result.Start = config.Start // exactly as the other hosts have it
	}
	return &Outcome{Result: r.result, Positions: &r.checker.positions}, err
}

// onMonotonicClock returns the same moment, or the present for a zero time, in a form that a step of the
// wall clock cannot move.
func onMonotonicClock(start time.Time) time.Time {
	now := time.Now()
	if start.IsZero() {
		return now
	}
	return now.Add(start.Sub(now))
}

func (r *run) now() time.Duration { return time.Since(r.Start) }

// read sends this host's rows in chunks.
func (r *run) read(ctx context.Context, chunks chan<- []load.Row) (err error) {
	for err == nil {
		chunk := make([]load.Row, 0, chunkRows)
		for row := new(load.Row); len(chunk) < chunkRows; {
			if err = r.Source.Next(row); err != nil {
				break
			}
			if p := int(row.From.Processor); p >= len(r.lanes) {
				return fmt.Errorf("transfer %v debits account %v, but only %d processors can send", row.Key, row.From, len(r.lanes))
			} else if r.lanes[p] != nil {
				chunk = append(chunk, *row)
			}
		}
		select {
		case chunks <- chunk:
		case <-ctx.Done():
			return nil
		}
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

// schedule queues rows as they fall due, closes scheduled after the last, and goes on offering what is
// queued until ctx ends.
func (r *run) schedule(ctx context.Context, rows []load.Row, chunks <-chan []load.Row, scheduled chan<- struct{}) {
	ticker := time.NewTicker(pace)
	defer ticker.Stop()
	for more := true; ctx.Err() == nil; <-ticker.C {
		for now := r.now(); more; {
			if rows = r.enqueue(rows, now); len(rows) > 0 {
				break
			}
			if rows, more = <-chunks; !more {
				close(scheduled)
			}
		}
		for _, l := range r.lanes {
			if l != nil {
				r.backlog -= l.send()
			}
		}
	}
}

// enqueue gives the rows that are due to their lanes, and returns the others.
func (r *run) enqueue(rows []load.Row, now time.Duration) []load.Row {
	due := 0
	for ; due < len(rows) && rows[due].At <= now; due++ {
		row := &rows[due]
		l := r.lanes[row.From.Processor]
		*result.At(&l.offered, row.At)++
		r.lateness = max(r.lateness, now-row.At)
		if r.lastDue = row.At; r.backlog < maxBacklog {
			l.add(row)
			r.backlog++
		}
	}
	r.offered.Add(uint64(due))
	return rows[due:]
}

// collect records answers until all have come, or the time for them has run out.
func (r *run) collect(ctx context.Context, scheduled <-chan struct{}) {
	ticker := time.NewTicker(10 * time.Millisecond)
	defer ticker.Stop()
	var drained <-chan time.Time
	progress := progress{out: r.Progress}
	for over := false; !over; {
		select {
		case <-scheduled:
			scheduled, drained = nil, time.After(r.Drain)
		case <-drained:
			over = true
		case <-ctx.Done():
			over = true
		case <-ticker.C:
		}
		now := r.now()
		r.recordNews()
		offered := r.offered.Load()
		if offered == r.settled {
			r.quietSince = max(r.quietSince, now) // with nothing awaited, silence is no gap
			over = over || scheduled == nil
		} else if over {
			r.noteGap(now)
		}
		progress.show(now, offered, r.recorder)
	}
}

func (r *run) watchEpochs(ctx context.Context) (epochs []result.Epoch) {
	for r.Epoch != nil && ctx.Err() == nil {
		epoch, ok := r.Epoch(ctx)
		if now := r.now(); ok && (len(epochs) == 0 || epoch > epochs[len(epochs)-1].Number) {
			if now < 0 {
				epochs = nil // it ended before the run began
			}
			epochs = append(epochs, result.Epoch{Number: epoch, At: max(0, now)})
		}
		select {
		case <-ctx.Done():
		case <-time.After(200 * time.Millisecond):
		}
	}
	return epochs
}
