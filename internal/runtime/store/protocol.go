package store

import (
	"errors"
	"math"
	"sync"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/runtime/disk"
	"github.com/tidewater-ledger/tidewater/internal/runtime/format"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// protocolMark is a file with the protocol in force, or with leastMark if that is later. It is durable before anything of that protocol
// is written, and turns away a program that is too old.
//
// It has the name and the first frame of a segment, with a version that no segment has. That is the only thing for which the first
// programs of protocol 3 leave a folder alone: they delete blocks that they cannot decode.
type protocolMark struct {
	dir folder

	mu     sync.Mutex
	marked ledger.Protocol // zero if there is no file
}

// leastMark is written at a folder's first start. Every program that accepts it labels its write-ahead log, and reads waypoints and packed checkpoints.
const leastMark = ledger.Protocol5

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
	if errors.Is(err, disk.ErrUnsynced) {
		return err
	} else if err != nil {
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

// keeping sees a protocol's last block before the validator can write a record of the next.
func (m *protocolMark) keeping(k *catchup.Keep) error {
	var inForce ledger.Protocol
	for _, c := range k.Committed {
		inForce = c.Books.Roster.Protocol
	}
	if c := k.Restored; c != nil {
		inForce = max(inForce, c.Books.Roster.Protocol)
	}
	for _, b := range k.Blocks {
		inForce = max(inForce, b.Header.Version)
	}
	return m.raise(inForce)
}

func (m *protocolMark) raise(inForce ledger.Protocol) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if inForce = max(inForce, leastMark); inForce <= m.marked {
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
