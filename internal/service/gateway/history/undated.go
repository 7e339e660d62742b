package history

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/runtime/logcache"
)

// With Options.KeepUndated, the runs of forgotten segments are thinned, and not deleted. They keep where each hold began and
// ended, and which has an undated key, so such a key names one payment for ever. Validators can give the events at those positions.

// Forgotten is the error that the history knows only the position of the event that was asked for.
type Forgotten struct{ Position uint64 }

func (e *Forgotten) Error() string {
	return fmt.Sprintf("the event at position %d is older than this gateway's horizon", e.Position)
}

// ErrNotIndexed says that the event that was asked for may lie beyond the horizon, in runs that did not keep its kind.
var ErrNotIndexed = errors.New("that is older than this gateway's horizon, and its index does not have it")

// thin begins the next job among the runs of forgotten segments. They have one at a time.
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
		s.beginMerge(old[next:next+1], true, keepUndated)
	}
}

// keepUndated visits the postings that outlast the horizon.
func keepUndated(ctx context.Context, runs []*run, keep func(posting)) error {
	return mergeRuns(ctx, runs, func(p posting) {
		if kind := p.list - p.list%listsOfAKind; kind == keyLists || kind == endLists {
			keep(p)
		}
	})
}
