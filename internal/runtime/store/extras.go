package store

import (
	"cmp"
	"sync/atomic"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/shares"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// annex implements shares.Annex, with a file for each volume. Only the goroutine that puts volumes may change it.
type annex struct {
	extras  shelf // that is never bound
	oldest  atomic.Uint64
	widened mark
}

// openAnnex finds the lowest volume that has a file.
func (a *annex) openAnnex(s *health, root folder) error {
	if err := cmp.Or(a.extras.open(s, root, "extras"), a.widened.open(root, "widened")); err != nil {
		return err
	}
	for _, group := range a.extras.groups {
		in, names, err := a.extras.dir.sub(group)
		if err != nil {
			return err
		}
		for _, name := range names {
			if number, ok := a.extras.numberOf(in, name); ok {
				a.oldest.Store(number)
				return nil
			}
		}
	}
	return nil
}

func codeExtras(extras *[]shares.Share) canon.Value {
	return canon.Func(func(c *canon.Codec) {
		canon.Version(c, 1)
		canon.Values(c, extras, ledger.MaxValidators)
	})
}

// Extras leaves nothing in the page cache, as Share does not.
func (a *annex) Extras(volume uint64) (extras []shares.Share, err error) {
	if volume < a.oldest.Load() || volume >= a.extras.Volumes() {
		return nil, catchup.ErrGone
	}
	if err := a.extras.load(volume, 0, codeExtras(&extras)); err != nil {
		return nil, err
	}
	dir, name := a.extras.locate(volume)
	dir.uncache(name)
	return extras, nil
}

func (a *annex) PutExtras(volume uint64, extras []shares.Share) error {
	if oldest, some := a.OldestExtras(); !some || volume < oldest {
		a.oldest.Store(volume)
	}
	return a.extras.put(volume, codeExtras(&extras))
}

func (a *annex) OldestExtras() (volume uint64, some bool) {
	volume = a.oldest.Load()
	return volume, volume < a.extras.Volumes()
}

func (a *annex) DeleteExtras(volume uint64) error {
	return a.extras.change(func() error {
		dir, name := a.extras.locate(volume)
		if err := dir.remove(name); err != nil {
			return err
		}
		a.oldest.CompareAndSwap(volume, volume+1)
		return nil
	})
}

func (a *annex) Widened() uint64 { return a.widened.value.Load() }

func (a *annex) SetWidened(height uint64) error {
	return a.extras.change(func() error { return a.widened.set(height) })
}
