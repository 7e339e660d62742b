// Package testdisk lends Pebble's file systems to tests of the store: the one in memory that can lose power, and
// the one that injects errors. It also lets a test mount.
package testdisk

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-ledger/tidewater/internal/runtime/disk"
)

// Of returns one of Pebble's file systems as a disk.FS.
func Of(pebble vfs.FS) disk.FS { return system{pebble} }

type system struct{ vfs.FS }

type file struct{ vfs.File }

func wrap(f vfs.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	return file{f}, nil
}

const category = vfs.WriteCategoryUnspecified

func (s system) Create(path string) (disk.File, error) { return wrap(s.FS.Create(path, category)) }
func (s system) Edit(path string) (disk.File, error)   { return wrap(s.OpenReadWrite(path, category)) }
func (s system) Open(path string) (disk.File, error)   { return wrap(s.FS.Open(path)) }
func (s system) MkdirAll(path string) error            { return s.FS.MkdirAll(path, 0o700) }
func (s system) Stat(path string) (fs.FileInfo, error) { return s.FS.Stat(path) }

func (s system) SyncDir(path string) error {
	dir, err := s.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (s system) Space(path string) (free, total uint64, err error) {
	usage, err := s.GetDiskUsage(path)
	return usage.AvailBytes, usage.TotalBytes, err
}

func (f file) Stat() (fs.FileInfo, error) { return f.File.Stat() }
func (file) Prefetch(int64, int64)        {}
func (file) Uncache(int64)                {}
