package history

import (
	"bytes"
	"encoding/binary"
	"math"
	"os"
	"sort"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
)

// The log's list of memo keys has no positions, and a memo is tried with every key that is not known to be far from it. So the
// history notes where that list has grown, for the events that outlast a restart.

const (
	// memoMarksFile has a checksum, and then the marks.
	memoMarksFile = "memo-keys"
	// A mark is a position, and the number of changes up to it. One is made after every so many changes.
	markBytes, markEvery = 8 + 4, 32
)

// memoMarks is marks, by position. Its bytes never change.
type memoMarks []byte

// upTo returns the marks up to a position.
func (m memoMarks) upTo(position uint64) memoMarks {
	end := markBytes * sort.Search(len(m)/markBytes, func(i int) bool { return binary.BigEndian.Uint64(m[i*markBytes:]) > position })
	return m[:end:end]
}

func (m memoMarks) changes() uint32 {
	if len(m) == 0 {
		return 0
	}
	return binary.BigEndian.Uint32(m[len(m)-4:])
}

func (m memoMarks) file(network canon.Hash) []byte {
	sum := canon.Sum("memo marks", network[:], m)
	return append(sum[:], m...)
}

// loadMemoMarks returns none if their file is of no use, which costs only time.
func loadMemoMarks(path string, network canon.Hash) *memoMarks {
	file, _ := os.ReadFile(path)
	if marks := memoMarks(file[min(len(file), len(network)):]); bytes.Equal(file, marks.file(network)) {
		return &marks
	}
	return new(memoMarks)
}

// markMemoKeys comes before a block is added. It drops any marks beyond the history, since they may be of another log.
func (s *Store) markMemoKeys(at client.Cursor) {
	had := *s.memoMarks.Load()
	marks := had.upTo(s.next.Position)
	if count := at.Tip.MemoKeys.Count; count >= marks.changes()+markEvery {
		marks = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(marks, at.Position), count)
	} else if len(marks) == len(had) {
		return
	}
	s.memoMarks.Store(&marks)
	if err := durable.WriteFile(s.path(memoMarksFile), marks.file(s.network), 0o600); err != nil {
		s.log.Warn("the positions of memo keys cannot be saved", "error", err)
	}
}

// MemoChangesBefore returns no more than the number of changes of memo keys before a position.
func (s *Store) MemoChangesBefore(position uint64) int {
	return int(s.memoMarks.Load().upTo(min(max(position, 1)-1, s.Position())).changes())
}

// MemoChangesThrough returns no less than the number of them up to a position, which is zero if it is not known.
func (s *Store) MemoChangesThrough(position uint64) int {
	marks := s.memoMarks.Load().upTo(s.Position())
	if later := marks[len(marks.upTo(position-1)):]; position > 0 && len(later) > 0 {
		return int(later[:markBytes].changes())
	}
	return math.MaxInt
}
