package store

import (
	"math"
	"slices"
	"sync"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/runtime/format"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// protocolMark is a file with the protocol in force, in the folder of a network that has logged a switch, or a novel entry. It is durable before
// anything of that protocol is written, and turns away a program that is too old.
//
// It has the name and the first frame of a segment, with a version that no segment has. That is the only thing for which the first
// programs of protocol 3 leave a folder alone: they delete blocks that they cannot decode.
type protocolMark struct {
	dir folder

	mu      sync.Mutex
	founded ledger.Protocol // zero until Load
	marked  ledger.Protocol // zero if there is no file
}

// markSegment names the file. True segments count from 1.
var markSegment = &segment{series: historySeries}

func codeMark(protocol *uint64) canon.Value {
	return canon.Func(func(c *canon.Codec) {
		canon.Version(c, math.MaxUint8)
		canon.U64(c, protocol)
	})
}

// open refuses a folder that this program is too old for. A mark that cannot be read is written again by Load.
func (m *protocolMark) open(root folder) error {
	m.dir = root.at(root.join("log"))
	file, err := m.dir.openSegment(markSegment)
	if err != nil {
		return format.Refusal(err)
	}
	defer file.Close()
	var protocol uint64
	_, at := appendFrame(nil, 0, markSegment.salt, 0, kindStart, codeMark(&protocol))
	if err := file.readFrame(at, codeMark(&protocol)); err != nil {
		return format.Refusal(err)
	}
	m.marked = ledger.Protocol(protocol)
	return m.marked.Check()
}

func (m *protocolMark) loaded(books *ledger.Books) error {
	m.mu.Lock()
	m.founded = books.Roster.After(0).Protocol
	m.mu.Unlock()
	return m.raise(books.Roster.Protocol, books.Pending.Protocol)
}

// keeping sees a protocol's last block before the validator can write a record of the next.
func (m *protocolMark) keeping(k *catchup.Keep) error {
	var inForce, pending ledger.Protocol
	for _, c := range k.Committed {
		inForce, pending = c.Books.Roster.Protocol, c.Books.Pending.Protocol
	}
	if c := k.Restored; c != nil {
		inForce, pending = max(inForce, c.Books.Roster.Protocol), max(pending, c.Books.Pending.Protocol)
	}
	for _, b := range k.Blocks {
		if err := m.storing(b); err != nil {
			return err
		}
		inForce = max(inForce, b.Header.Version)
	}
	return m.raise(inForce, pending)
}

// storing marks the folder before a block of protocol 3 that the first programs could not decode.
func (m *protocolMark) storing(b *proof.Block) error {
	if b.Header.Version != ledger.Protocol3 || !slices.ContainsFunc(b.Slots, func(s proof.Filled) bool { return slices.ContainsFunc(s.Bundles(), (*ledger.Bundle).Novel) }) {
		return nil
	}
	return m.raise(ledger.Protocol3, ledger.Protocol4)
}

func (m *protocolMark) raise(inForce, pending ledger.Protocol) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.founded == 0 || max(inForce, pending) <= m.founded || inForce <= m.marked {
		return nil
	}
	data, _ := appendFrame(nil, 0, markSegment.salt, 0, kindStart, codeMark(new(uint64(inForce))))
	file, err := m.dir.publish(markSegment.name(), data)
	if err != nil {
		return err
	}
	m.marked = inForce
	return file.Close()
}
