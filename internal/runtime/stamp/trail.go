package stamp

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"

	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
)

// Reach is a place in the write-ahead log.
type Reach struct{ Segment, Offset uint64 }

// step is what the trail says: this run has voted, with its write-ahead log synced so far.
type step struct {
	run uint64
	Reach
}

func (s step) compare(other step) int {
	return cmp.Or(cmp.Compare(s.run, other.run), cmp.Compare(s.Segment, other.Segment), cmp.Compare(s.Offset, other.Offset))
}

// line always has the same length, so that one small write replaces it.
func (s step) line() []byte {
	numbers := fmt.Appendf(nil, "%20d %20d %20d", s.run, s.Segment, s.Offset)
	return fmt.Appendf(numbers, " %08x\n", crc32.ChecksumIEEE(numbers))
}

var errDamaged = errors.New("it is damaged")

func readTrail(path string) (s step, err error) {
	line, err := os.ReadFile(path)
	if err != nil {
		return s, err
	}
	if _, err := fmt.Sscan(string(line), &s.run, &s.Segment, &s.Offset); err != nil || string(s.line()) != string(line) {
		return step{}, errDamaged
	}
	return s, nil
}

// Erase leaves a trail that records no vote, as on a machine that is set back to its first start.
func Erase(trail string) error { return durable.WriteFile(trail, step{}.line(), 0o644) }

// writeTrail opens the file each time, so that it comes back if it is deleted or replaced.
func writeTrail(path string, s step, sync bool) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if errors.Is(err, os.ErrNotExist) { // no crash may leave an empty one
		return durable.WriteFile(path, s.line(), 0o644)
	} else if err != nil {
		return err
	}
	if _, err = file.WriteAt(s.line(), 0); err == nil && sync {
		err = errors.Join(file.Sync(), durable.SyncDir(filepath.Dir(path)))
	}
	return errors.Join(err, file.Close())
}
