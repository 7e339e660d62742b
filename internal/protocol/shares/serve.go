package shares

import (
	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

// Serve answers a validator, and nobody else may ask: a shard has every processor's entries. It may wait for the disk.
func (c Code) Serve(disk Disk, m *wire.GetShard) *wire.Shard {
	answer := &wire.Shard{Request: m.Request}
	v, err := disk.Volume(m.Volume &^ ofProfiles)
	if err != nil {
		return answer
	}
	if m.Index == wire.Descriptor {
		answer.Data = canon.Encode(v)
	} else if m.Index == wire.Descriptors {
		answer.Data = canon.Encode(new(readStretch(disk, v)))
	} else if share, err := disk.Share(v); err == nil && share.Index == m.Index && len(share.Data) > 0 {
		answer.Data = share.Data
	} else if extra := extraShard(disk, v, m.Index); extra != nil {
		answer.Data = extra
	} else if int(m.Index) < c.Needed {
		answer.Data, _ = c.cut(disk, v, int(m.Index)) // none, if it lacks those blocks
	}
	return answer
}

// extraShard returns nil unless the disk has a true one. Those of an abandoned volume may still be there.
func extraShard(disk Disk, v *Volume, index uint16) []byte {
	extras, _ := disk.Extras(v.Number)
	for _, share := range extras {
		if share.Index == index && v.names(share) {
			return share.Data
		}
	}
	return nil
}
