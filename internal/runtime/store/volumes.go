package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/shares"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

// volumesInFolder keeps folders small, so that a start lists little however long the log is.
const volumesInFolder = 4096

// shelf is coded history, or coded profiles: each volume's descriptor, with this validator's share. A volume has a file of its own until
// it is bound into a tome. Nothing of them stays in memory.
type shelf struct {
	health *health
	dir    folder
	groups []string // the folders that the start found
	count  atomic.Uint64
	ready  folder // that put has last made durable
	tomes  tomes
}

// open finds the highest volume.
func (h *shelf) open(s *health, root folder, name string) error {
	dir, names, err := root.sub(name)
	h.health, h.dir = s, dir
	h.count.Store(h.tomes.list(names))
	if err = cmp.Or(err, h.tomes.scrubbed.open(dir, "scrubbed")); err != nil {
		return err
	}
	h.groups = slices.DeleteFunc(names, func(name string) bool { return errorOf(strconv.ParseUint(name, 10, 62)) != nil })
	for _, group := range slices.Backward(h.groups) {
		in, names, err := dir.sub(group)
		if err != nil {
			return err
		}
		for _, name := range slices.Backward(names) {
			if number, ok := h.numberOf(in, name); ok {
				h.count.Store(max(h.Volumes(), number+1))
				return nil
			}
		}
	}
	return nil
}

// numberOf is the inverse of locate.
func (h *shelf) numberOf(dir folder, name string) (number uint64, ok bool) {
	number, _ = strconv.ParseUint(name, 10, 62)
	in, file := h.locate(number)
	return number, in.path == dir.path && file == name
}

// change stops the store if a write fails, unless its folder has been deleted. The next volume that is put makes that again.
func (h *shelf) change(write func() error) error {
	if err := h.health.Err(); err != nil {
		return err
	}
	err := write()
	if errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return h.health.fail(err)
}

// syncNames makes durable the name of any share that an earlier process put just before it died.
func (h *shelf) syncNames() error {
	if len(h.tomes.present) > 0 {
		if err := h.dir.sync(); err != nil {
			return err
		}
	}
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
	err := dir.loadAt(name, at, values...)
	if errors.Is(err, fs.ErrNotExist) && h.tomes.has(number/shares.Tome) {
		err = h.loadBound(number, at, values...)
	}
	if isLost(h.health.stopIfUnknown(err)) {
		return fmt.Errorf("volume %d: %w: %w", number, catchup.ErrGone, err)
	}
	return err
}

// SetAside implements shares.Shelf. Only the goroutine that puts volumes may call it.
func (h *shelf) SetAside(v *shares.Volume) error {
	hash, tome := v.Hash(), v.Number/shares.Tome
	aside := fmt.Sprintf("-%x.abandoned", hash[:8])
	if err := h.Doubt(tome); err != nil {
		return err
	}
	if h.tomes.has(tome) {
		if err := h.unbind(tome, func(path string) error { return h.dir.fs.putAside(path, path+aside) }); err != nil {
			return err
		}
	}
	dir, name := h.locate(v.Number)
	if err := h.change(func() error { return cmp.Or(dir.fs.putAside(dir.join(name), dir.join(name+aside)), dir.sync()) }); err != nil {
		return err
	}
	h.count.CompareAndSwap(v.Number+1, v.Number)
	return nil
}

// PutVolume implements shares.Shelf. Only one goroutine may call it.
func (h *shelf) PutVolume(v *shares.Volume, share shares.Share) error {
	return h.put(v.Number, v, &share)
}

func (h *shelf) put(number uint64, values ...canon.Value) error {
	return h.change(func() error {
		dir, name := h.locate(number)
		if dir.path != h.ready.path {
			if err := h.dir.make(); err != nil {
				return err
			} else if err := h.dir.prepare(dir); err != nil {
				return err
			}
		}
		h.ready = folder{}
		if err := h.doubt(number / shares.Tome); err != nil {
			return err
		} else if err := dir.save(name, values...); err != nil {
			return err
		}
		dir.uncache(name)
		h.ready = dir
		h.count.Store(max(h.Volumes(), number+1))
		return nil
	})
}

// Shelf is a chain of volumes, with the memory of what has been read back.
type Shelf interface {
	shares.Shelf
	shares.Bindery
}

// HistoryShelf returns the volumes of history.
func (s *Store) HistoryShelf() Shelf { return &s.shelf }

// ProfileShelf returns the volumes of profiles.
func (s *Store) ProfileShelf() Shelf { return &s.profileShelf }

// DoubtTomes has the next start read back every share. No keeper may be running.
func (s *Store) DoubtTomes() (err error) {
	for _, h := range []*shelf{&s.shelf, &s.profileShelf} {
		for tome := range h.tomes.checked {
			err = cmp.Or(err, h.Doubt(tome))
		}
	}
	return err
}

// Checked is the scrubber's, and not the shelf's method of that name.
func (s *Store) Checked(since time.Time, spare func(wire.PageID) bool) bool {
	return s.scrubber.Checked(since, spare)
}
