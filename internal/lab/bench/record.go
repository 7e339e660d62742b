package bench

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/lab/bench/result"
	"github.com/tidewater-ledger/tidewater/ledger"
)

var errGivenUp = errors.New("it was refused, or its client stopped")

// recorder turns answers into a result. One goroutine uses it.
type recorder struct {
	result   *result.Result
	checker  *checker
	tracks   []track
	receipts *bufio.Writer // may be nil

	settled    uint64           // rows that need no further waiting, answered or not
	committed  uint64           // answers that were not repeats
	recent     result.Histogram // since progress was last shown
	arrivals   []time.Duration  // of the receipts being recorded, at most one a millisecond from each lane
	quietSince time.Duration
}

// track is the recorder's side of a lane.
type track struct {
	*lane
	processor *result.Processor
	spare     []answer
}

func newRecorder(lanes []*lane, repeats bool, receipts io.Writer) *recorder {
	r := &recorder{result: new(result.Result), checker: newChecker(repeats), recent: result.Histogram{}}
	for _, l := range lanes {
		if l != nil {
			p := &result.Processor{ID: l.id, AllWaits: result.Histogram{}}
			r.tracks, r.result.Processors = append(r.tracks, track{lane: l, processor: p}), append(r.result.Processors, p)
		}
	}
	if receipts != nil {
		r.receipts = bufio.NewWriterSize(receipts, 1<<20)
		_, _ = r.receipts.WriteString("key,from,position,outcome,latency_us\n") // Flush reports any error
	}
	return r
}

func (r *recorder) recordNews() {
	for i := range r.tracks { // all first, so that the lanes' news covers the same time
		r.tracks[i].spare = r.tracks[i].take(r.tracks[i].spare)
	}
	for _, t := range r.tracks {
		for i := range t.spare {
			r.record(t, &t.spare[i])
		}
		r.settled += uint64(len(t.spare))
	}
	slices.Sort(r.arrivals)
	for _, at := range r.arrivals {
		r.noteGap(at)
	}
	r.arrivals = r.arrivals[:0]
}

func (r *recorder) noteGap(end time.Duration) {
	second := result.At(&r.result.Arrivals, end)
	second.Gap, r.quietSince = max(second.Gap, end-r.quietSince), max(r.quietSince, end)
}

func (r *recorder) record(t track, a *answer) {
	p := t.processor
	if errors.Is(a.refusal, client.ErrOverloaded) {
		result.At(&p.Seconds, a.row.At).TurnedAway++
		return
	}
	if a.Status == client.Pending {
		r.result.Complain("transfer %v from %v got no answer: %v", a.row.Key, a.row.From, cmp.Or(a.refusal, errGivenUp))
		return
	}
	first, err := r.checker.check(a)
	if err != nil {
		r.result.Wrong++
		r.result.Complain("transfer %v from %v %v", a.row.Key, a.row.From, err)
	}
	if first {
		r.recordCommit(p, t.terms.Entry(a.row), a)
	}
	wait := a.at - a.row.At
	second := result.At(&p.Seconds, a.row.At)
	if second.Waits == nil {
		second.Waits = result.Histogram{}
	}
	second.Waits.Add(wait, result.Coarse)
	p.AllWaits.Add(wait, result.Fine)
	r.recent.Add(wait, result.Coarse)
	if r.receipts != nil {
		r.writeReceipt(a, wait)
	}
}

func (r *recorder) recordCommit(p *result.Processor, entry ledger.Entry, a *answer) {
	p.Digest.Add(&entry, a.Position, a.Outcome)
	if a.Committee != unknownCommittee {
		r.result.CommitteeWaits(int(a.Committee), a.row.At).Add(a.at-a.row.At, result.Coarse)
	}
	r.result.CountOutcome(a.Outcome, 1)
	result.At(&r.result.Arrivals, a.at).Committed++
	if r.committed++; r.committed == 1 || a.at < r.result.FirstAnswer {
		r.result.FirstAnswer = a.at
	}
	r.result.LastAnswer = max(r.result.LastAnswer, a.at)
	if n := len(r.arrivals); n == 0 || (a.at-r.arrivals[n-1]).Abs() >= time.Millisecond {
		r.arrivals = append(r.arrivals, a.at)
	}
}

func (r *recorder) writeReceipt(a *answer, wait time.Duration) {
	line := append(r.receipts.AvailableBuffer(), a.row.Key.String()...)
	line = strconv.AppendUint(append(line, ','), uint64(a.row.From.Processor), 10)
	line = strconv.AppendUint(append(line, ':'), uint64(a.row.From.Index), 10)
	if a.Status == client.Conflict {
		line = append(line, ",0,conflict"...)
	} else {
		line = strconv.AppendUint(append(line, ','), a.Position, 10)
		line = append(append(line, ','), a.Outcome.String()...)
	}
	line = strconv.AppendInt(append(line, ','), wait.Microseconds(), 10)
	_, _ = r.receipts.Write(append(line, '\n')) // Flush reports any error
}

// finish completes the result, once the lanes are still.
func (r *recorder) finish() error {
	for _, row := range r.checker.unexplained() {
		r.result.Wrong++
		r.result.Complain("transfer %v from %v was refused, because its key is logged with contents that this run did not send", row.Key, row.From)
	}
	for _, t := range r.tracks {
		for second, offered := range t.offered {
			result.At(&t.processor.Seconds, time.Duration(second)*time.Second).Offered = offered
		}
	}
	if r.receipts != nil {
		return r.receipts.Flush()
	}
	return nil
}

// progress prints a line about each second of a run.
type progress struct {
	out                io.Writer
	shown              time.Duration
	offered, committed uint64
}

func (p *progress) show(now time.Duration, offered uint64, r *recorder) {
	if p.out == nil || now.Truncate(time.Second) <= p.shown {
		return
	}
	if p.shown == 0 {
		fmt.Fprintf(p.out, "%6s %10s %12s %10s %10s %9s\n", "time", "offered/s", "committed/s", "p50", "p99", "waiting")
	}
	seconds, n := (now - p.shown).Seconds(), r.recent.Count()
	fmt.Fprintf(p.out, "%5.0fs %10.0f %12.0f %10v %10v %9d\n", now.Seconds(), float64(offered-p.offered)/seconds,
		float64(r.committed-p.committed)/seconds, r.recent.Quantile(0.5, n), r.recent.Quantile(0.99, n), offered-r.settled)
	p.shown, p.offered, p.committed = now, offered, r.committed
	clear(r.recent)
}
