package stamp

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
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

// line always has the same length, so that one small write replaces it.
func (s step) line() []byte {
	numbers := fmt.Appendf(nil, "%20d %20d %20d", s.run, s.Segment, s.Offset)
	return fmt.Appendf(numbers, " %08x\n", crc32.ChecksumIEEE(numbers))
}

// readTrail returns zero if there is none, or a loss of power has torn it.
func readTrail(path string) (s step, err error) {
	line, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return s, err
	}
	if _, err := fmt.Sscan(string(line), &s.run, &s.Segment, &s.Offset); err != nil || string(s.line()) != string(line) {
		return step{}, nil
	}
	return s, nil
}

// writeTrail opens the file each time, so that it comes back if it is deleted or replaced.
func writeTrail(path string, s step, sync bool) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(s.line(), 0); err == nil && sync {
		err = errors.Join(file.Sync(), durable.SyncDir(filepath.Dir(path)))
	}
	return errors.Join(err, file.Close())
}
