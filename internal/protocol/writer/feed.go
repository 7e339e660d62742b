package writer

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
)

// feed is how far the caller has been given the processor's News. It does nothing unless Config.Feed is set.
type feed struct {
	env     *env.Env
	cursor  Cursor // it may be from an earlier run, and so old or of another log
	skipped bool   // the next News must say so
	// waiting is news whose memos cannot be read yet, since memo keys are being fetched, or whose revocations are.
	waiting []News
}

func newFeed(e *env.Env) feed {
	if e.Config.Feed == nil {
		return feed{env: e}
	}
	return feed{env: e, cursor: *e.Config.Feed}
}

// offer passes a block on, unless the caller has had it.
func (f *feed) offer(n News) {
	if f.env.Config.Feed == nil || n.Cursor.Height <= f.cursor.Height {
		return
	}
	f.env.Check(n.Cursor.Height == f.cursor.Height+1, "the feed has no gap")
	if f.skipped {
		n.Start, f.skipped = new(f.cursor), false
	}
	f.cursor, f.waiting = n.Cursor, append(f.waiting, n)
}

// release gives the caller the news that needs no more changes of memo keys, and tells of no more revocations, than are known.
func (f *feed) release(memoKeys, revocations int) {
	ready := 0
	for ; ready < len(f.waiting); ready++ {
		if tip := &f.waiting[ready].Cursor.Tip; int(tip.MemoKeys.Count) > memoKeys || int(tip.Revocations.Count) > revocations {
			break
		}
	}
	f.env.Out.News = append(f.env.Out.News, f.waiting[:ready]...)
	f.waiting = slices.Delete(f.waiting, 0, ready)
}

// skipTo passes over the blocks up to a cursor, if the caller allows that.
func (f *feed) skipTo(at Cursor) {
	if f.env.Config.FeedMaySkip && f.cursor.Height < at.Height {
		f.cursor, f.skipped = at, true
	}
}

func (f *feed) rewind(to Cursor) {
	f.cursor, f.skipped, f.waiting = to, false, nil
	f.env.Event("feed_rewound", "to height %d", to.Height)
}

// discard starts again at genesis, since the cursor has turned out not to fit the log.
func (f *feed) discard() {
	f.env.Event("feed_restarted", "its cursor at height %d does not fit the log", f.cursor.Height)
	f.cursor = Cursor{}
}
