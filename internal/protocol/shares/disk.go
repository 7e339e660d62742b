package shares

import (
	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Share is the shard that a validator holds of a volume. It has no data if only the descriptor could be had.
type Share struct {
	Index uint16
	Data  []byte
}

// Code implements canon.Value.
func (s *Share) Code(c *canon.Codec) {
	canon.U16(c, &s.Index)
	canon.Bytes(c, &s.Data, wire.MaxShard)
}

// Shelf holds one chain of volumes. Its errors wrap catchup.ErrGone if a thing is absent or damaged. After any other, the thing
// may be whole, and the only copy.
type Shelf interface {
	// Volumes returns the highest number that has been put, plus one.
	Volumes() uint64
	Volume(number uint64) (*Volume, error)
	// Share does not need the stored descriptor to be sound.
	Share(v *Volume) (Share, error)
	PutVolume(v *Volume, share Share) error
	// SetAside takes a volume off the shelf, and keeps its bytes for people to look at.
	SetAside(v *Volume) error
}

// Annex holds the extra shards that a validator keeps while too many others are silent. Its errors are as a Shelf's.
type Annex interface {
	Extras(volume uint64) ([]Share, error)
	PutExtras(volume uint64, extras []Share) error
	// OldestExtras returns a volume below which none has any, or false if there are none at all.
	OldestExtras() (volume uint64, some bool)
	// DeleteExtras takes that volume. It need not be durable.
	DeleteExtras(volume uint64) error
	// Widened is to extra shards what Safe is to shares.
	Widened() uint64
	SetWidened(height uint64) error
}

// Disk is a validator's store. Every write is durable when it returns.
type Disk interface {
	// These are as in catchup.Disk.
	Block(height uint64) (*proof.Block, error)
	Holes() []catchup.Span
	Checkpoints() []catchup.Span

	Shelf
	Annex
	// Safe returns the last height given to SetSafe, or zero if that is lost.
	Safe() uint64
	SetSafe(height uint64) error
	// Drop may delete any of these whole blocks.
	Drop(span catchup.Span) error
}
