package history

import (
	"bytes"
	"encoding/binary"
	"os"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/runtime/durable"
)

// A consumer's cursor is its last event, however long ago that was. So the history remembers for how long before its floor
// there was none, and whoever had that last one can go on.

// lullFile has a position after which there is no event up to the floor, and a checksum that also covers the floor.
const lullFile = "lull"

func lullRecord(after uint64, floor client.Cursor) []byte {
	record := binary.BigEndian.AppendUint64(nil, after)
	sum := canon.Sum("lull", record, canon.Encode(&floor))
	return append(record, sum[:]...)
}

// raiseFloor moves the floor. No event that is forgotten with that is after the position lull.
func (s *Store) raiseFloor(floor client.Cursor, lull uint64) {
	if s.next.floor, s.next.lull = floor, lull; lull == floor.Position {
		return
	}
	if err := durable.WriteFile(s.path(lullFile), lullRecord(lull, floor), 0o600); err != nil {
		s.log.Warn("the position of the last forgotten event cannot be saved, so after a restart a quiet consumer may be refused", "error", err)
	}
}

// savedLull returns what raiseFloor was given for a floor. Without that, the floor's own position is true too.
func (s *Store) savedLull(floor client.Cursor) uint64 {
	record, _ := os.ReadFile(s.path(lullFile))
	if len(record) < 8 || !bytes.Equal(record, lullRecord(binary.BigEndian.Uint64(record), floor)) {
		return floor.Position
	}
	return binary.BigEndian.Uint64(record)
}

// lullAfter returns a position after which the first few segments have no event.
func (v *view) lullAfter(count int) uint64 {
	for _, segment := range slices.Backward(v.segments[:count]) {
		if segment.chunks == 0 {
			continue
		}
		r, err := segment.Open()
		if err != nil {
			return segment.To.Position
		}
		d := directory{segment: segment, reader: r, buffer: new([]byte)}
		last, _, _ := d.entry(segment.chunks - 1)
		if r.Close(); d.err != nil {
			return segment.To.Position
		}
		return last
	}
	return v.lull
}

// lullUpTo returns a position after which there is no event up to a cursor that the feed has skipped to. Its running hashes
// show whether the blocks in between had anything for the processor.
func (v *view) lullUpTo(at client.Cursor) uint64 {
	switch {
	case at.Height <= v.Height || at.Tip.Bundles != v.Tip.Bundles || at.Tip.Credits != v.Tip.Credits || at.Tip.Standing.Changed > v.Position:
		return at.Position
	case len(v.chunks) > 0:
		return v.chunks[len(v.chunks)-1].last
	}
	return v.lullAfter(len(v.segments))
}
