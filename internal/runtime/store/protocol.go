package store

import (
	"errors"
	"io/fs"
	"sync"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/ledger"
)

const protocolName = "protocol"

// protocolMark is a file with the latest version of any header in the store. An older program would take such a header for
// damage, and discard what it cannot read, so it must be turned away first. Until the network switches there is no such
// file, and the older program can be put back.
type protocolMark struct {
	dir folder

	mu      sync.Mutex
	version ledger.Protocol
}

func (m *protocolMark) Code(c *canon.Codec) { canon.U8(c, &m.version) }

// open refuses a folder that this program is too old for. A mark that is damaged is written again with the next header.
func (m *protocolMark) open(root folder) error {
	m.dir = root
	err := root.load(protocolName, m)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, errDamaged) {
		m.version, err = ledger.FirstProtocol, nil
	}
	if err != nil {
		return err
	}
	return m.version.Known()
}

// raise must come before a header of a version is written.
func (m *protocolMark) raise(version ledger.Protocol) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if version <= m.version {
		return nil
	}
	m.version = version
	return m.dir.save(protocolName, m) // if it fails, so does the store
}

// versionOf returns the version of a record's header, or zero if it has none.
func versionOf(record wal.Record) ledger.Protocol {
	switch record := record.(type) {
	case *wal.Sealed:
		return record.Block.Header.Version
	case *wal.Candidate:
		return record.Header.Version
	}
	return 0
}
