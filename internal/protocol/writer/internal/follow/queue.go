package follow

import (
	"cmp"
	"slices"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Blocks may be late because updates queue on their way here. Each new stream would then repeat what is queued already.
// A queue shows by what comes out of it: copies, wanted or not, at more than the log's own rate. While those keep coming, a Writer
// that has tried other sources tries no more. If it is late too it rests, which is to follow one validator.
// That one can keep up the flow only by catching up, so it ends the rest if it holds blocks back.

const (
	// A copy pays for so many eighths of its block's time. So a stream that only keeps pace with the log is no queue that drains.
	paidEighths = 7
	// keptSpans is for how many heights a copy still counts.
	keptSpans = 256
	// keptStreams is more than the rescues and timeouts of several seconds begin.
	keptStreams = 32
)

// These are in units.
const (
	// A rest begins when a block takes lateBy longer than the quickest, and the flow has gained nothing for restAfter.
	lateBy, restAfter = 2, 2
	// The flow may pause for as long as the last block took, up to longestPause.
	longestPause = 5
	// For warinessLasts after a rest, other sources count as tried.
	warinessLasts = 160
)

// queue says whether updates keep coming, and how late.
type queue struct {
	streams []stream // oldest first
	// spans has, at its height modulo the length, how much later each recent header's date is than the one before.
	spans [keptSpans]time.Duration
	// paidUntil moves on with each copy, and never beyond the present. The flow ends a pause after that.
	paidUntil time.Time
	pause     time.Duration
	flowing   bool

	lateness  time.Duration // of the last block
	hopefulAt time.Time     // when the flow began, or the head last gained on the log
	resting   bool
	restedAt  time.Time
}

// stream is what one Follow has asked for, while some of that may be on its way.
type stream struct {
	id      ledger.ValidatorID
	next    uint64
	endedAt time.Time // or zero
}

// step ends the flow. Only then can another begin, so a copy that comes at the last moment wipes out no arrears.
func (q *queue) step(e *env.Env) { q.flowing = q.flowing && e.Now.Before(q.paidUntil.Add(q.pause)) }

func (q *queue) late(e *env.Env) bool { return q.lateness > lateBy*e.Unit }

func (q *queue) wary(e *env.Env) bool { return e.Now.Sub(q.restedAt) < warinessLasts*e.Unit }

func (q *queue) pay(e *env.Env, height uint64) {
	span := q.spans[height%keptSpans]
	if !q.flowing {
		q.flowing, q.hopefulAt, q.paidUntil = true, e.Now, e.Now
	}
	q.pause = min(max(span, e.Unit*3/2), longestPause*e.Unit)
	if q.paidUntil = q.paidUntil.Add(span * paidEighths / 8); q.paidUntil.After(e.Now) {
		q.paidUntil = e.Now
	}
}

// onBlocks takes a verified run that follows the head.
func (ss *Sources) onBlocks(run []env.News) {
	q, date := &ss.queue, ss.head.Cursor().Time
	for _, n := range run {
		q.spans[n.Cursor.Height%keptSpans], date = time.Duration(n.Cursor.Time-date), n.Cursor.Time
		q.pay(ss.env, n.Cursor.Height)
	}
	lateness := ss.rescue.onBlock(ss.env, date)
	if lateness < q.lateness-time.Duration(date-ss.head.Cursor().Time)/8 {
		q.hopefulAt = ss.env.Now
	}
	if q.lateness = lateness; !q.late(ss.env) {
		ss.rescue.tried = false
	}
	// A block that was sealed after a stream ended has overtaken all that this had queued. So liars cannot save copies up.
	q.streams = slices.DeleteFunc(q.streams, func(s stream) bool {
		return !s.endedAt.IsZero() && ss.env.Now.Sub(s.endedAt) > q.lateness+ss.env.Unit/2
	})
}

// begin notes a Follow, which ends any earlier stream of that validator's.
func (q *queue) begin(e *env.Env, id ledger.ValidatorID, from uint64) {
	q.end(e, id)
	if len(q.streams) == keptStreams {
		i := max(0, slices.IndexFunc(q.streams, func(s stream) bool { return !s.endedAt.IsZero() }))
		q.streams = slices.Delete(q.streams, i, i+1)
	}
	q.streams = append(q.streams, stream{id: id, next: from})
}

func (q *queue) end(e *env.Env, id ledger.ValidatorID) {
	for i, s := range q.streams {
		if s.id == id && s.endedAt.IsZero() {
			q.streams[i].endedAt = e.Now
		}
	}
}

// onCopy takes any update. It counts if the head has passed it, and it is the next of some stream.
func (q *queue) onCopy(e *env.Env, from ledger.ValidatorID, height, head uint64) {
	i := slices.IndexFunc(q.streams, func(s stream) bool { return s.id == from && s.next == height })
	if i < 0 {
		return
	}
	if q.streams[i].next++; height <= head && head-height < keptSpans {
		q.pay(e, height)
	}
}

// queued reports whether other sources would not help, since they have been tried and copies keep coming.
func (ss *Sources) queued() bool {
	q := &ss.queue
	return ss.head.Current() && (ss.rescue.height != 0 || ss.rescue.tried || q.wary(ss.env)) && !ss.env.Await(q.paidUntil.Add(q.pause))
}

// stepRest returns whether the Writer rests. It keeps the newest source that is level with the head, since a liar can always be the quickest.
func (ss *Sources) stepRest() bool {
	q, e := &ss.queue, ss.env
	if !ss.queued() {
		q.resting = false
		return false
	}
	if !q.resting {
		head := ss.head.Cursor()
		expected := time.Unix(0, head.Time).Add(ss.rescue.lag + q.spans[head.Height%keptSpans])
		if !e.Await(latest(expected.Add(lateBy*e.Unit), q.hopefulAt.Add(restAfter*e.Unit))) {
			return false
		}
		if !q.wary(e) {
			e.Event("resting", "blocks are %v late and keep coming, so one source is followed", e.Now.Sub(expected).Round(time.Millisecond))
		}
		q.resting, ss.rescue.height, ss.rescue.cameAt = true, 0, time.Time{}
	}
	q.restedAt = e.Now
	for len(ss.list) > 1 {
		worst := slices.MinFunc(ss.list, func(a, b *source) int { return cmp.Compare(ss.reach(a), ss.reach(b)) })
		ss.dismiss(worst, "one stream is all that gets through")
	}
	return true
}

// reach returns up to which verified height a source has come.
func (ss *Sources) reach(s *source) uint64 {
	if !s.heard {
		return 0
	}
	return min(s.height, ss.head.Cursor().Height)
}
