package store

import (
	"errors"
	"io/fs"
	"sync/atomic"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/runtime/disk"
	"github.com/tidewater-ledger/tidewater/internal/runtime/format"
)

// mark is a number in a file of its own. It is zero if that is missing or damaged, or cannot be read.
type mark struct {
	dir   folder
	name  string
	value atomic.Uint64
	// unread is why the start could not read the file, which may be whole.
	unread  error
	damaged bool
}

func codeNumber(n *uint64) canon.Value { return canon.Func(func(c *canon.Codec) { canon.U64(c, n) }) }

func (m *mark) open(dir folder, name string) error {
	m.dir, m.name = dir, name
	var n uint64
	err := dir.load(name, codeNumber(&n))
	if m.damaged = errors.Is(err, errDamaged); m.damaged || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if format.Refusal(err) == nil && disk.Unreadable(err) {
		m.unread = err
		return nil
	}
	m.value.Store(n)
	return err
}

// staysUnread reports whether a file that the start could not read still cannot be read.
func (m *mark) staysUnread() bool {
	var again mark
	return m.unread != nil && (again.open(m.dir, m.name) != nil || again.unread != nil)
}

// set returns once the number is durable. The caller holds the store's lock on keeping.
func (m *mark) set(n uint64) error {
	if n == m.value.Load() {
		return nil
	}
	return m.replace(n)
}

// replace is set for a file that may not say what the mark does.
func (m *mark) replace(n uint64) error {
	if err := m.dir.save(m.name, codeNumber(&n)); err != nil {
		return err
	}
	m.value.Store(n)
	return nil
}

// doubtful reports whether the start found a file that gave no number.
func (m *mark) doubtful() bool { return m.damaged || m.unread != nil }

// setUnlessUnread leaves a file that could not be read to say otherwise at a later start.
func (m *mark) setUnlessUnread(n uint64) error {
	if m.unread == nil {
		return m.set(n)
	}
	return nil
}

// clear makes the number zero in a way that needs no read.
func (m *mark) clear() error {
	m.value.Store(0)
	return errors.Join(m.dir.remove(m.name), m.dir.sync())
}
