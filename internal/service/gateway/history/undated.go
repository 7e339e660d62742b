package history

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/runtime/logcache"
)

// With Options.KeepUndated, the runs of forgotten segments are thinned, and not deleted. They keep where each hold with an undated
// key began and ended, so such a key names one payment for ever. Validators can give the events at those positions.

// Forgotten is the error that the history knows only the position of the event that was asked for.
type Forgotten struct{ Position uint64 }

func (e *Forgotten) Error() string {
	return fmt.Sprintf("the event at position %d is older than this gateway's horizon", e.Position)
}

// thin begins the next job among the runs of forgotten segments. They have one at a time, since thinning a run reads the older ones.
func (s *Store) thin(old []*run) {
	if slices.ContainsFunc(old, s.isMerging) {
		return
	}
	next := slices.IndexFunc(old, func(r *run) bool { return !r.thinned })
	if next < 0 {
		next = len(old)
	}
	if inputs := logcache.ToMerge(old[:next], (*run).size, func(*run) bool { return true }); len(inputs) > 0 {
		s.beginMerge(inputs, true, mergeRuns)
	} else if next < len(old) {
		s.beginMerge(old[next:next+1], true, func(ctx context.Context, inputs []*run, add func(posting)) error {
			return keepUndated(ctx, &view{runs: old[:next]}, inputs, add)
		})
	}
}

// keepUndated visits the postings that outlast the horizon.
func keepUndated(ctx context.Context, older *view, runs []*run, keep func(posting)) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	kept := uint64(math.MaxUint64) // the last list
	return mergeRuns(ctx, runs, func(p posting) {
		wanted := p.list == kept
		switch hold := p.list % listsOfAKind; p.list - hold {
		case keyLists:
			wanted = true
		case endLists:
			if wanted = wanted || p.position == hold; !wanted && hold <= runs[0].From.Position {
				q := query{list: p.list, limit: 1, through: hold - 1}
				if err := q.searchRuns(older); err != nil {
					fail(err)
				}
				wanted = q.full()
			}
		}
		if wanted {
			kept = p.list
			keep(p)
		}
	})
}
