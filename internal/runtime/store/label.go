package store

import (
	"errors"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
)

// label says whose votes a segment of the write-ahead log has, since one can be copied without the folder's marks. It has their
// values, or zero for what its writer did not know.
//
// It is the segment's first record: a Floor that no log reaches, which the next record withdraws. So programs that know no
// labels read the segment as they would without.
type label struct{ network, owner uint64 }

const labelFlag = 1 << 63

func (w *writer) label(l label) {
	if l.owner != 0 {
		w.record(&wal.Floor{Height: labelFlag | l.owner, Round: l.network})
		w.record(new(wal.Lost))
	}
}

// label returns zero if the segment has no sound one.
func (file segmentFile) label() (label, error) {
	var floor wal.Floor
	layout := writer{segment: new(segment)}
	layout.frame(kindStart, new(start))
	at := layout.frame(kindFloor, &floor)
	header, err := readAt(file, int64(at.offset), headerBytes)
	if f, ok := parseHeader(header, at.offset, file.salt); ok && f.kind == kindFloor {
		err = file.readFrame(at, &floor)
	}
	if errors.Is(err, errDamaged) {
		return label{}, nil
	} else if floor.Height&labelFlag == 0 {
		return label{}, err
	}
	return label{floor.Round, floor.Height &^ labelFlag}, nil
}
