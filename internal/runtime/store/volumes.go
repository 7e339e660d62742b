package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"sync/atomic"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/shares"
)

// volumesInFolder keeps folders small, so that a start lists little however long the log is.
const volumesInFolder = 4096

// shelf is coded history, or coded profiles: a file for each volume, with its descriptor and this validator's share. Nothing of them stays in memory.
type shelf struct {
	store  *Store
	dir    folder
	groups []string // the folders that the start found
	count  atomic.Uint64
	ready  folder // that put has last made durable
}

var _ shares.Disk = (*Store)(nil)

// open finds the highest volume.
func (h *shelf) open(s *Store, root folder, name string) error {
	dir, groups, err := root.sub(name)
	h.store, h.dir = s, dir
	h.groups = slices.DeleteFunc(groups, func(name string) bool { return errorOf(strconv.ParseUint(name, 10, 62)) != nil })
	for _, group := range slices.Backward(h.groups) {
		_, names, err := dir.sub(group)
		if err != nil {
			return err
		}
		for _, name := range slices.Backward(names) {
			number, _ := strconv.ParseUint(name, 10, 62)
			if in, file := h.locate(number); in.path == dir.join(group) && file == name {
				h.count.Store(number + 1)
				return nil
			}
		}
	}
	return err
}

// syncNames makes durable the name of any share that an earlier process put just before it died.
func (h *shelf) syncNames() error {
	for _, group := range h.groups {
		if err := h.dir.at(h.dir.join(group)).sync(); err != nil {
			return err
		}
	}
	return nil
}

func (h *shelf) locate(number uint64) (folder, string) {
	return h.dir.at(h.dir.join(fmt.Sprintf("%07d", number/volumesInFolder))), fmt.Sprintf("%010d", number)
}

// Volumes implements shares.Shelf.
func (h *shelf) Volumes() uint64 { return h.count.Load() }

// Volume implements shares.Shelf.
func (h *shelf) Volume(number uint64) (*shares.Volume, error) {
	v := new(shares.Volume)
	if err := h.load(number, 0, v, nil); err != nil {
		return nil, err
	} else if v.Number != number {
		return nil, fmt.Errorf("volume %d: %w: its file holds volume %d", number, catchup.ErrGone, v.Number)
	}
	return v, nil
}

// Share implements shares.Shelf. It leaves nothing in the page cache, so that the next reading is of the disk too.
func (h *shelf) Share(v *shares.Volume) (share shares.Share, err error) {
	err = h.load(v.Number, int64(len(appendValue(nil, v))), &share)
	dir, name := h.locate(v.Number)
	dir.uncache(name)
	return share, err
}

// load says that a volume is gone only if its file is absent, or has wrong bytes.
func (h *shelf) load(number uint64, at int64, values ...canon.Value) error {
	dir, name := h.locate(number)
	err := h.store.stopIfUnknown(dir.loadAt(name, at, values...))
	if isLost(err) {
		return fmt.Errorf("volume %d: %w: %w", number, catchup.ErrGone, err)
	}
	return err
}

// SetAside implements shares.Shelf. Only the goroutine that puts volumes may call it.
func (h *shelf) SetAside(v *shares.Volume) error {
	if err := h.store.Err(); err != nil {
		return err
	}
	dir, name := h.locate(v.Number)
	hash := v.Hash()
	if err := cmp.Or(dir.fs.Rename(dir.join(name), dir.join(fmt.Sprintf("%s-%x.abandoned", name, hash[:8]))), dir.sync()); err != nil {
		return h.store.fail(err)
	}
	h.count.CompareAndSwap(v.Number+1, v.Number)
	return nil
}

// PutVolume implements shares.Shelf. Only one goroutine may call it.
func (h *shelf) PutVolume(v *shares.Volume, share shares.Share) error {
	if err := h.store.Err(); err != nil {
		return err
	}
	dir, name := h.locate(v.Number)
	if dir.path != h.ready.path {
		if err := h.dir.make(); err != nil {
			return h.store.fail(err)
		}
		if err := h.dir.prepare(dir); err != nil {
			return h.store.fail(err)
		}
	}
	h.ready = folder{}
	if err := dir.save(name, v, &share); errors.Is(err, fs.ErrNotExist) {
		return err // the folder has been deleted, and the next call makes it again
	} else if err != nil {
		return h.store.fail(err)
	}
	dir.uncache(name)
	h.ready = dir
	h.count.Store(max(h.Volumes(), v.Number+1))
	return nil
}

// ProfileShelf returns the volumes of profiles.
func (s *Store) ProfileShelf() shares.Shelf { return &s.profileShelf }

// Safe implements shares.Disk.
func (s *Store) Safe() uint64 { return s.safe.value.Load() }

// SetSafe implements shares.Disk. Only one goroutine may call it.
func (s *Store) SetSafe(height uint64) error {
	if err := s.Err(); err != nil {
		return err
	}
	return s.fail(s.safe.set(height))
}

// Drop implements shares.Disk. It spares the blocks that any checkpoint needs, whatever it is told.
func (s *Store) Drop(span catchup.Span) error {
	s.keeping.Lock()
	defer s.keeping.Unlock()
	held := s.Checkpoints()
	if err := s.Err(); err != nil || len(held) == 0 {
		return err
	}
	return s.fail(s.deleteBetween(span.First, min(span.Last+1, held[0].First)))
}
