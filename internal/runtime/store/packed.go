package store

import (
	"encoding/binary"
	"errors"

	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
)

// storedChunk is a chunk's bytes as its file has them.
type storedChunk struct {
	data   []byte
	packed bool
}

// fill sets the first of the balances.
func (c storedChunk) fill(balances []int64) error {
	if c.packed {
		return damagedIf(errorOf(chain.Unpack(balances, c.data)))
	}
	if len(c.data)/8 > len(balances) {
		return errDamaged
	}
	for i := range balances[:len(c.data)/8] {
		balances[i] = int64(binary.BigEndian.Uint64(c.data[8*i:]))
	}
	return nil
}

// plain returns the bytes that a manifest names.
func (c storedChunk) plain() ([]byte, error) {
	if !c.packed {
		return c.data, nil
	}
	data, err := chain.UnpackChunk(c.data)
	return data, damagedIf(err)
}

func damagedIf(err error) error {
	if err != nil {
		return errors.Join(errDamaged, err)
	}
	return nil
}
