package store

import (
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/tidewater-ledger/tidewater/internal/runtime/disk"
)

// A file whose inode is bad can be neither replaced nor deleted, so its name is lost for good. The store then goes on under a spare
// name, which has one more spareSuffix. An empty file with goneSuffix stands for a deletion that could not be carried out.
// The longest name counts, even if the fault passes.
const spareSuffix, goneSuffix = ".spare", ".gone"

// spares is a file system that does that for all the store's files, and lists them under their first names.
type spares struct {
	disk.FS
	log *slog.Logger

	mu     sync.Mutex
	depths map[string]map[string]int // for each folder that has been listed: how many suffixes a name has, if any
}

func withSpares(system disk.FS, log *slog.Logger) *spares {
	return &spares{FS: system, log: log, depths: map[string]map[string]int{}}
}

// parseSpare returns the name that a file stands for, and how many suffixes that has at least.
func parseSpare(name string) (first string, depth int) {
	if first, gone := strings.CutSuffix(name, goneSuffix); gone {
		name, depth = first, 1
	}
	for ; strings.HasSuffix(name, spareSuffix); depth++ {
		name = strings.TrimSuffix(name, spareSuffix)
	}
	return name, depth
}

// note takes the names of some files in a folder.
func (s *spares) note(dir string, names ...string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	depths := s.depths[dir]
	for _, name := range names {
		if first, depth := parseSpare(name); depth > depths[first] {
			if depths == nil {
				depths = map[string]int{}
			}
			depths[first] = depth
		}
	}
	s.depths[dir] = depths
}

func (s *spares) depth(dir, name string) (depth int, listed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	depths, listed := s.depths[dir]
	return depths[name], listed
}

// List implements disk.FS.
func (s *spares) List(dir string) ([]string, error) {
	names, err := s.FS.List(dir)
	if dir = filepath.Clean(dir); err != nil {
		return nil, err
	}
	s.note(dir, names...)
	current := names[:0]
	for _, name := range names {
		first, _ := parseSpare(name)
		if depth, _ := s.depth(dir, first); name == first+strings.Repeat(spareSuffix, depth) {
			current = append(current, first)
		}
	}
	return slices.Clip(current), nil
}

// current returns the path that a file has now.
func (s *spares) current(path string) (string, error) {
	dir, name := filepath.Dir(path), filepath.Base(path)
	depth, listed := s.depth(dir, name)
	if !listed {
		if _, err := s.List(dir); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return "", err
		}
		depth, _ = s.depth(dir, name)
	}
	return path + strings.Repeat(spareSuffix, depth), nil
}

func atCurrent[T any](s *spares, path string, call func(string) (T, error)) (none T, err error) {
	if path, err = s.current(path); err != nil {
		return none, err
	}
	return call(path)
}

// Open implements disk.FS.
func (s *spares) Open(path string) (disk.File, error) { return atCurrent(s, path, s.FS.Open) }

// Edit implements disk.FS. It takes no spare, since the file may be the only copy, and whole.
func (s *spares) Edit(path string) (disk.File, error) { return atCurrent(s, path, s.FS.Edit) }

// Stat implements disk.FS.
func (s *spares) Stat(path string) (fs.FileInfo, error) { return atCurrent(s, path, s.FS.Stat) }

// openFormer opens the file that a spare has replaced, which may be readable again.
func (s *spares) openFormer(path string) (disk.File, error) {
	return atCurrent(s, path, func(current string) (disk.File, error) {
		if current == path {
			return nil, fs.ErrNotExist
		}
		return s.FS.Open(strings.TrimSuffix(current, spareSuffix))
	})
}

// longest returns the greatest length among a file and those that it has replaced, and why some have none.
func (s *spares) longest(path string) (size int64, failure error) {
	current, failure := s.current(path)
	for ; len(path) <= len(current); path += spareSuffix {
		if info, err := s.FS.Stat(path); err == nil {
			size = max(size, info.Size())
		} else if !errors.Is(err, fs.ErrNotExist) {
			failure = errors.Join(failure, err)
		}
	}
	return size, failure
}

// replace calls write with a file's path, and once more with a spare if that cannot be reached.
func (s *spares) replace(path string, write func(current string) error) error {
	current, err := s.current(path)
	if err != nil {
		return err
	} else if err = write(current); err == nil || !disk.Unreachable(s.FS, current) {
		return err
	}
	return s.takeSpare(current, err, write)
}

func (s *spares) takeSpare(lost string, why error, write func(spare string) error) error {
	if err := write(lost + spareSuffix); err != nil {
		return err
	}
	s.log.Warn("a file cannot be reached; it is kept, and another takes its place", "file", lost, "error", why)
	s.note(filepath.Dir(lost), filepath.Base(lost)+spareSuffix)
	return nil
}

// editOrSpare is Edit for a file whose readers also look at the former one.
func (s *spares) editOrSpare(path string) (file disk.File, err error) {
	edit := func(path string) (err error) {
		file, err = s.FS.Edit(path)
		return err
	}
	current, err := s.current(path)
	if err != nil {
		return nil, err
	} else if err = edit(current); !disk.Unreadable(err) {
		return file, err
	}
	if names, _ := s.List(filepath.Dir(path)); slices.Contains(names, filepath.Base(path)) {
		err = s.takeSpare(current, err, edit)
	}
	return file, err
}

// Create implements disk.FS.
func (s *spares) Create(path string) (file disk.File, err error) {
	err = s.replace(path, func(current string) (err error) {
		file, err = s.FS.Create(current)
		return err
	})
	return file, err
}

// Rename implements disk.FS.
func (s *spares) Rename(from, to string) error { return s.leave(from, s.renameTo(to)) }

func (s *spares) renameTo(to string) func(source string) error {
	return func(source string) error {
		return s.replace(to, func(target string) error { return s.FS.Rename(source, target) })
	}
}

// putAside is Rename for a file that need not arrive. One that cannot be reached stays where it is, and counts as gone from there.
func (s *spares) putAside(from, to string) error { return s.leave(from, s.orBury(s.renameTo(to))) }

// Remove implements disk.FS.
func (s *spares) Remove(path string) error { return s.leave(path, s.orBury(s.FS.Remove)) }

func (s *spares) orBury(call func(current string) error) func(string) error {
	return func(current string) error {
		err := call(current)
		if err == nil || !disk.Unreachable(s.FS, current) {
			return err
		}
		s.log.Warn("a file cannot be reached, so it stays on the disk, and is no longer used", "file", current, "error", err)
		return s.bury(current)
	}
}

// leave takes a name away by some call, and sees to it that no earlier file of that name comes back.
func (s *spares) leave(path string, call func(current string) error) error {
	current, err := s.current(path)
	if err != nil {
		return err
	}
	if current != path {
		if err := s.bury(strings.TrimSuffix(current, spareSuffix)); err != nil {
			return err
		}
	}
	err = call(current)
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.depths, path) // if it was a folder
	return err
}

func (s *spares) bury(path string) error {
	if _, err := s.FS.Stat(path + goneSuffix); errors.Is(err, fs.ErrNotExist) {
		file, err := s.FS.Create(path + goneSuffix)
		if err != nil {
			return err
		} else if err := errors.Join(file.Close(), s.SyncDir(filepath.Dir(path))); err != nil {
			return err
		}
	}
	s.note(filepath.Dir(path), filepath.Base(path)+goneSuffix)
	return nil
}
