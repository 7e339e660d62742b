package history

import (
	"math"
	"slices"

	"github.com/tidewater-ledger/tidewater/client"
)

// The runs of e0575b3 and before list neither notices nor the references of holds' ends. A folder may have such runs between later
// ones, and merged with them. So each stretch of the log that is indexed in full says so itself, in a posting.

// coveredList has each such stretch by its last position, with the position before it as its balance. It outlasts the horizon.
var coveredList = keyLists + listOf([]byte("covered"))

func covering(from, to client.Cursor) []posting {
	if from.Position == to.Position {
		return nil
	}
	return []posting{{coveredList, to.Position, int64(from.Position)}}
}

// lastGap returns the last position of a run that is not indexed in full, or zero.
func (r *run) lastGap() (uint64, error) {
	q := query{list: coveredList, limit: math.MaxInt}
	err, gap := q.searchRun(r), r.To.Position
	for _, stretch := range slices.Backward(q.found) {
		if stretch.position == gap {
			gap = uint64(stretch.balance)
		}
	}
	if gap == r.From.Position {
		return 0, err
	}
	return gap, err
}

// dropIncomplete drops the runs from the first that has a gap and can be made again from the segments.
func (s *Store) dropIncomplete() error {
	for i, r := range s.next.runs {
		if s.keepUndated && r.From.Height < s.next.floor.Height {
			continue
		}
		gap, err := r.lastGap()
		if err != nil {
			return err
		}
		if gap > s.next.floor.Position {
			s.replaceRuns(i, len(s.next.runs))
			break
		}
	}
	return nil
}

// checkCovered gives ErrNotIndexed unless all after a position is indexed in full.
func (s *Store) checkCovered(after uint64) error {
	for _, r := range s.view().runs {
		if r.To.Position <= after {
			continue
		}
		switch gap, err := r.lastGap(); {
		case err != nil && r.retired.Load():
			return s.checkCovered(after)
		case err != nil:
			return s.failed(err)
		case gap > after:
			return ErrNotIndexed
		}
	}
	return nil
}
