package writer

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer/internal/env"
)

// feed is how far the caller has been given the processor's News. It does nothing unless Config.Feed is set.
type feed struct {
	env     *env.Env
	cursor  Cursor  // it may be from an earlier run, and so old or of another log
	skipped *Cursor // where it was before a skip, until the next News has said so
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
	if f.skipped != nil {
		n.Start, f.skipped = new(f.cursor), nil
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
		f.cursor, f.skipped = at, cmp.Or(f.skipped, new(f.cursor))
	}
}

func (f *feed) rewind(to Cursor) {
	f.cursor, f.skipped, f.waiting = to, nil, nil
	f.env.Event("feed_rewound", "to height %d", to.Height)
}

// refit deals with a cursor that differs from the log's. The feed never goes back behind the caller's, or its payments would be
// credited twice. It returns true if following must start afresh, or has ended.
func (f *feed) refit(at Cursor) (restart bool) {
	switch own := &f.cursor; {
	case f.skipped != nil: // a seek was misled
		f.rewind(*f.skipped)
	case own.Height == at.Height && own.Header == at.Header && own.Tip.Bundles == at.Tip.Bundles && own.Tip.Credits == at.Tip.Credits:
		f.cursor = at // those hashes show that the caller has had just the news up to here
		return false
	default:
		f.env.Stop(fmt.Errorf("%w: the feed's cursor at height %d is damaged, or another processor's", ErrInvalid, own.Height))
	}
	return true
}
