package keyindex

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
)

const (
	cacheBytes = 384 << 20
	filterBits = 14
)

// openPebble opens a database that reports trouble in the background to fail.
func openPebble(dir string, log *slog.Logger, fail func(error)) (*pebble.DB, error) {
	options := &pebble.Options{
		DisableWAL: true, CacheSize: cacheBytes, Logger: logger{log},
		FormatMajorVersion: pebble.FormatNewest, LBaseMaxBytes: 256 << 20,
		// Only one batch is ever waiting, however large, and a stalled write could not be cancelled.
		MemTableStopWritesThreshold: 64, L0StopWritesThreshold: 1000,
		CompactionConcurrencyRange: func() (int, int) { return 1, 2 },
		EventListener: &pebble.EventListener{
			BackgroundError: fail,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { fail(info.Details) },
		},
	}
	options.TargetFileSizes[0] = 8 << 20
	for i := range options.Levels {
		options.Levels[i].FilterPolicy = bloom.FilterPolicy(filterBits)
		options.Levels[i].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	}
	return pebble.Open(dir, options)
}

// isEnvironment reports whether an error is the machine's rather than the data's: the directory is
// forbidden, or the disk or the table of open files is full.
func isEnvironment(err error) bool {
	for _, cause := range []error{fs.ErrPermission, syscall.ENOSPC, syscall.EDQUOT, syscall.EROFS, syscall.EMFILE, syscall.ENFILE} {
		if errors.Is(err, cause) {
			return true
		}
	}
	return false
}

// logger passes on Pebble's errors, and not its chatter.
type logger struct{ log *slog.Logger }

func (logger) Infof(string, ...any) {}

func (l logger) Errorf(format string, args ...any) {
	l.log.Warn("the index of keys", "error", fmt.Sprintf(format, args...))
}

// Fatalf must not return. Pebble calls it when it can no longer tell what is on disk.
func (logger) Fatalf(format string, args ...any) {
	panic("the index of keys: " + fmt.Sprintf(format, args...))
}
