package sim

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/internal/journal"
	"github.com/tidewater-ledger/tidewater/proof"
)

// disk is what outlives a validator's process.
type disk struct {
	records []journal.Record
	synced  int          // records that are durable
	durable journal.Live // what those come to
	blocks  map[uint64]*proof.Block
}

func newDisk(records ...journal.Record) *disk {
	d := &disk{blocks: map[uint64]*proof.Block{}}
	d.write(records)
	d.sync(len(records))
	return d
}

func (d *disk) write(records []journal.Record) {
	d.records = append(d.records, records...)
	for _, record := range records {
		if sealed, ok := record.(*journal.Sealed); ok {
			d.blocks[sealed.Block.Header.Height] = sealed.Block
		}
	}
}

func (d *disk) sync(upTo int) {
	for ; d.synced < upTo; d.synced++ {
		d.durable.Apply(d.records[d.synced])
	}
}

// prefix returns a copy of the disk with only its first n records.
func (d *disk) prefix(n int) *disk { return newDisk(d.records[:n]...) }

// recovered returns the live records, for a validator to take over.
func (d *disk) recovered() journal.Live {
	d.sync(len(d.records))
	live := d.durable
	live.Records = slices.Clone(live.Records)
	return live
}
