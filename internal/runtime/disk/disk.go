// Package disk is what a validator's store needs of a file system, so that tests can put one in its place that
// fails, or loses power.
package disk

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/gofrs/flock"
	"golang.org/x/sys/unix"
)

// FS is a file system. A name that was made, changed or removed is durable only after SyncDir of its folder.
type FS interface {
	// Create opens a file for writing, and empties it if it exists.
	Create(path string) (File, error)
	// Edit opens a file for reading and writing, and makes it if need be.
	Edit(path string) (File, error)
	// Open opens a file for reading.
	Open(path string) (File, error)
	Rename(from, to string) error
	Remove(path string) error
	MkdirAll(path string) error
	SyncDir(path string) error
	// List returns the names in a folder, in any order.
	List(path string) ([]string, error)
	Stat(path string) (fs.FileInfo, error)
	// Lock fails if anyone holds a lock in this path's folder, in this process or another. Closing it, or dying, lets it go.
	Lock(path string) (io.Closer, error)
	// Space returns how many bytes may still be written under a path, and the size of its disk.
	Space(path string) (free, total uint64, err error)
}

// File is an open file. What was written is durable only after SyncData.
type File interface {
	io.ReaderAt
	io.Writer
	io.WriterAt
	io.Closer
	Stat() (fs.FileInfo, error)
	// SyncData makes the contents and the length durable.
	SyncData() error
	// Prefetch advises that a range will soon be read.
	Prefetch(offset, length int64)
	// Uncache advises that the durable start of the file, or all of it if length is 0, need not stay in memory.
	Uncache(length int64)
}

// ErrUnsynced marks a failed write that was met on the way to a read.
var ErrUnsynced = errors.New("the file cannot be made durable")

// Unreadable reports whether an error may be a fault of the file that was opened or read, such as a bad sector. The others
// are the machine's or its operator's, and fetching the file's contents again would not cure them.
func Unreadable(err error) bool {
	others := []error{nil, ErrUnsynced, fs.ErrPermission, unix.ELOOP, unix.EMFILE, unix.ENFILE, unix.ENOMEM}
	return !slices.ContainsFunc(others, func(other error) bool { return errors.Is(err, other) })
}

// Unreachable reports whether a file's name or inode cannot be read, so that it can be neither replaced nor deleted.
func Unreachable(system FS, path string) bool {
	_, err := system.Stat(path)
	return Unreadable(err) && !errors.Is(err, fs.ErrNotExist)
}

// OS is the operating system's file system.
var OS FS = osFS{}

type osFS struct{}

type osFile struct {
	*os.File
	fd int
}

func open(path string, flags int) (File, error) {
	file, err := os.OpenFile(path, flags, 0o666) // the folder keeps others out
	if err != nil {
		return nil, err
	}
	return osFile{file, int(file.Fd())}, nil
}

func (osFS) Create(path string) (File, error)      { return open(path, os.O_RDWR|os.O_CREATE|os.O_TRUNC) }
func (osFS) Edit(path string) (File, error)        { return open(path, os.O_RDWR|os.O_CREATE) }
func (osFS) Open(path string) (File, error)        { return open(path, os.O_RDONLY) }
func (osFS) Rename(from, to string) error          { return os.Rename(from, to) }
func (osFS) Remove(path string) error              { return os.Remove(path) }
func (osFS) MkdirAll(path string) error            { return os.MkdirAll(path, 0o700) }
func (osFS) Stat(path string) (fs.FileInfo, error) { return os.Stat(path) }

func (osFS) SyncDir(path string) error {
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (osFS) List(path string) ([]string, error) {
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	return dir.Readdirnames(0)
}

// Lock takes the file's folder, which needs no sector of its own. It takes the file too, since earlier programs take only that.
// They cannot start if that file is unreadable.
func (osFS) Lock(path string) (io.Closer, error) {
	both := locks{flock.New(filepath.Dir(path), flock.SetFlag(os.O_RDONLY)), flock.New(path)}
	for _, lock := range both {
		if free, err := lock.TryLock(); !free && (lock != both[1] || !Unreadable(err)) {
			return nil, errors.Join(cmp.Or(err, errors.New("the lock is held")), both.Close())
		}
	}
	return both, nil
}

type locks [2]*flock.Flock

func (l locks) Close() error { return errors.Join(l[1].Close(), l[0].Close()) }

func (osFS) Space(path string) (free, total uint64, err error) {
	var stat unix.Statfs_t
	if err := unix.Statfs(path, &stat); err != nil {
		return 0, 0, &fs.PathError{Op: "statfs", Path: path, Err: err}
	}
	return stat.Bavail * blockBytes(&stat), stat.Blocks * blockBytes(&stat), nil
}
