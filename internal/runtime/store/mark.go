package store

import (
	"errors"
	"io/fs"
	"sync/atomic"

	"github.com/tidewater-ledger/tidewater/canon"
)

// mark is a number in a file of its own. It is zero if that is missing or damaged.
type mark struct {
	dir   folder
	name  string
	value atomic.Uint64
}

func codeNumber(n *uint64) canon.Value { return canon.Func(func(c *canon.Codec) { canon.U64(c, n) }) }

func (m *mark) open(dir folder, name string) error {
	m.dir, m.name = dir, name
	var n uint64
	err := dir.load(name, codeNumber(&n))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, errDamaged) {
		return nil
	}
	m.value.Store(n)
	return err
}

// set returns once the number is durable. The caller holds the store's lock on keeping.
func (m *mark) set(n uint64) error {
	if n == m.value.Load() {
		return nil
	}
	if err := m.dir.save(m.name, codeNumber(&n)); err != nil {
		return err
	}
	m.value.Store(n)
	return nil
}
