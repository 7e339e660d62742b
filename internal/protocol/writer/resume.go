package writer

import (
	"fmt"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/follow"
	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/pending"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// The index and the feed each come with a cursor from an earlier run, which may be old or of another log. Following
// starts from the lower. The first verified update proves that one right, and the higher is compared with the log in
// passing. Until both are proved the head is not current, and the index is not read. One that the log
// contradicts is never discarded: it shows that a sealed log was replaced, and the Writer stops.

// resume starts following afresh, from what the index and the feed have kept. If that is much further back than a
// horizon needs, it first looks for a later place to start.
func (w *Writer) resume() {
	config, from := &w.env.Config, w.lowerCursor()
	retention := pending.Retention(config.Horizon)
	stale := func(at Cursor) bool { return at.Time < w.env.Now.Add(-retention-retention/4).UnixNano() }
	if retention > 0 && !env.KeepsUndated(config.Index) && (stale(w.keys.Cursor()) || config.FeedMaySkip && stale(from)) {
		seek := follow.NewSeek(w.env, w.sources, w.fetcher, w.witness, retention, w.keys.Owes)
		w.restart(Cursor{}, seek)
	} else {
		w.restart(from, nil)
	}
}

// lowerCursor returns the lower of the index's and the feed's cursors.
func (w *Writer) lowerCursor() Cursor {
	if w.env.Config.Feed != nil && w.feed.cursor.Height < w.keys.Cursor().Height {
		return w.feed.cursor
	}
	return w.keys.Cursor()
}

// restart has every part start afresh from a cursor. If it is given a seek, or needs a trace, no block is
// followed until that has ended.
func (w *Writer) restart(at Cursor, search *follow.Seek) {
	w.seek, w.trace = search, nil
	w.head.Restart(at)
	if search == nil && w.head.NeedsTrace() {
		w.trace = w.fetcher.NewTrace(nil)
	}
	w.generation.Resign()
	w.nonces.Restart()
	w.reads.Restart()
	w.sources.Restart(search != nil || w.trace != nil)
}

// stepSurvey lets following begin, unless the survey has found that keys have been retired. It then goes on beside the
// trace, which a false history could keep going for ever.
func (w *Writer) stepSurvey() {
	if w.survey == nil {
		return
	}
	found, done := w.survey.Step()
	switch {
	case !done || found != nil && found == w.trace.Claimed() && !w.survey.Disputed():
	case found != nil && w.survey.Disputed():
		w.turnTo(found)
		w.endSurvey()
	case found != nil && w.seek == nil:
		if w.noteTaken() {
			w.restart(*w.head.Cursor(), nil)
		}
		w.trace = w.fetcher.NewTrace(found)
		w.sources.Restart(true)
	case found != nil: // a seek would believe that roster anyway, and now believes no earlier one
		w.head.Believe(found)
		w.endSurvey()
	case w.survey.Disputed() || w.trace.Claimed() != nil:
		w.restart(w.lowerCursor(), nil)
		fallthrough
	default:
		w.endSurvey()
	}
}

func (w *Writer) endSurvey() {
	w.survey = nil
	if !w.env.Config.SourcesOnly {
		w.watch = w.fetcher.NewWatch(w.canvass)
	}
	w.sources.Release()
}

// stepWatch looks out for keys that have been retired unseen, and has blocks wait for a new survey after a long silence.
func (w *Writer) stepWatch() {
	if w.watch == nil {
		return
	}
	if found := w.watch.Watch(); found != nil {
		w.turnTo(found)
	} else if w.sources.CutOff() {
		w.survey, w.watch = w.fetcher.NewSurvey(w.canvass, false), nil
		w.sources.Hold()
	}
}

// turnTo believes a roster that has been proved. A false cursor from an earlier run is given up, as any is. But if this
// Writer has learnt false blocks it may have answered from them, and must stop.
func (w *Writer) turnTo(proved *follow.Finding) {
	learnt := w.noteTaken()
	w.head.Believe(proved)
	switch {
	case w.seek != nil:
		w.resume()
	case !w.head.Astray():
		w.restart(*w.head.Cursor(), nil)
	default:
		if w.restart(Cursor{}, nil); learnt {
			w.stopAstray()
		}
	}
}

// noteTaken remembers the head, and returns true, if a block has been learnt since the last restart.
func (w *Writer) noteTaken() (learnt bool) {
	if learnt = w.head.Header().Height > 0; learnt {
		w.taken = w.head.Cursor().Mark()
	}
	return learnt
}

func (w *Writer) stopAstray() {
	w.witness.Review() // which comes first if a restart order is the reason
	otherwise := ""
	for ordered := range w.head.Newest().Orders() { // an order that follows not all of this log's amendments looks the same
		if order := ordered.Order(); w.taken.Height > order.Height && w.taken.Position < ordered.Skipped() {
			otherwise = fmt.Sprintf("; or operators have restarted the log after position %d, and what was committed from there to %d is lost", order.Position, w.taken.Position)
		}
	}
	w.env.Stop(fmt.Errorf("%w: a later fleet's log does not have header %d, so answers since the client started may be wrong%s",
		ErrFalseLog, w.taken.Height, otherwise))
}

// stepTrace begins to follow once the blocks that retired keys have sealed can be told from false ones.
func (w *Writer) stepTrace() {
	if w.trace == nil || !w.trace.Step() {
		return
	}
	if w.trace.Claimed() != nil {
		w.endSurvey()
	}
	if !w.trace.Proved() {
		w.restart(w.lowerCursor(), nil)
		return
	}
	if w.trace.Refutes(w.taken) {
		w.stopAstray()
	}
	w.trace = nil
	w.sources.Restart(false)
}

// stepSeek moves the index and the feed up to the block that a seek has found, and follows from there.
func (w *Writer) stepSeek() {
	if w.seek == nil || w.survey != nil {
		return
	}
	at, done := w.seek.Step()
	if done {
		w.env.Sought = append(w.env.Sought, at)
		w.keys.SkipTo(at)
		w.feed.skipTo(at)
		w.restart(w.lowerCursor(), nil)
	}
}

// RewindFeed makes the feed go on from an earlier cursor. News that Step has not returned yet is dropped.
func (w *Writer) RewindFeed(to Cursor) {
	w.keys.Flush()
	w.feed.rewind(to)
	w.resume()
}

// restartIfRefuted reads the log from genesis if more validators deny the stored cursor than a committee can have
// liars. That settles the matter. Liars can cost time that way, but cannot have a good index thrown away.
func (w *Writer) restartIfRefuted() {
	if w.head.Doubters() > ledger.Faults(int(w.env.Params.CommitteeSize)) {
		w.env.Event("cursor_doubted", "%d validators deny the stored header %d", w.head.Doubters(), w.head.Cursor().Height)
		w.restart(Cursor{}, nil)
	}
}

// restartIfIndexFailed learns again the keys that an index has lost. It returns true if it had to.
func (w *Writer) restartIfIndexFailed() (restarted bool) {
	err := w.keys.Failure()
	if err != nil {
		w.discardIndex(err)
	}
	return err != nil
}

func (w *Writer) discardIndex(reason error) {
	w.keys.Discard(reason)
	w.resume()
}
