package shares

import (
	"fmt"
	"slices"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

const (
	volumeVersion = 1
	// A volume ends once it has shardBytes for each shard that is needed, and at least minVolumeBytes.
	shardBytes, minVolumeBytes = 256 << 10, 4 << 20
	// A run ends once it has runBytes.
	runBytes = 192 << 10
	// No descriptor comes near these.
	maxRuns, maxDescriptor = 1 << 12, 256 << 10
)

// Volume describes consecutive blocks that are coded together. Every honest validator makes the same one, and keeps it.
type Volume struct {
	Number   uint64     // from 0
	Previous canon.Hash // of the descriptor before
	Origin   uint64     // the first height of volume 0
	Prior    canon.Hash // of the header before Origin, or of genesis; it leads on to the blocks that are never coded
	Runs     []Run
	// These are of its last block.
	Last, Position uint64
	Time           int64
	Size           uint32       // of all runs
	Hashes         []canon.Hash // of each shard
}

// Run is consecutive blocks that can be decoded without the rest of their volume.
type Run struct {
	First  uint64 // height
	Before uint64 // the last position before it
	Offset uint32
}

// Code implements canon.Value.
func (r *Run) Code(c *canon.Codec) {
	canon.U64(c, &r.First)
	canon.U64(c, &r.Before)
	canon.U32(c, &r.Offset)
}

// Code implements canon.Value.
func (v *Volume) Code(c *canon.Codec) {
	canon.Version(c, volumeVersion)
	canon.U64(c, &v.Number)
	v.Previous.Code(c)
	canon.U64(c, &v.Origin)
	v.Prior.Code(c)
	canon.Values(c, &v.Runs, maxRuns)
	canon.U64(c, &v.Last)
	canon.U64(c, &v.Position)
	canon.U64(c, &v.Time)
	canon.U32(c, &v.Size)
	if canon.Values(c, &v.Hashes, ledger.MaxValidators); len(v.Runs) == 0 {
		c.Fail("a volume has no blocks")
	}
}

const shardTag = "shard"

// Hash names the volume, and through Previous all before it.
func (v *Volume) Hash() canon.Hash { return canon.SumOf(shardTag, v) }

// First returns the height of its first block.
func (v *Volume) First() uint64 { return v.Runs[0].First }

// names reports whether a share is one of the volume's shards.
func (v *Volume) names(share Share) bool {
	return int(share.Index) < len(v.Hashes) && HashShard(share.Data) == v.Hashes[share.Index]
}

// shardSize is a multiple of 64, as Leopard's transform needs.
func (c Code) shardSize(v *Volume) int { return 64 * ceil(int(v.Size), 64*c.Needed) }

// end returns where the run after one would begin.
func (v *Volume) end(run int) Run {
	if run+1 < len(v.Runs) {
		return v.Runs[run+1]
	}
	return Run{v.Last + 1, v.Position, v.Size}
}

// codeInRun codes a block without what follows from the one before it, which is nil for the first of a run.
func codeInRun(c *canon.Codec, b, before *proof.Block) {
	if before == nil {
		b.Code(c)
		return
	}
	b.Sealed.Code(c)
	canon.Values(c, &b.Slots, proof.MaxSlots)
	canon.Values(c, &b.Lapses, ledger.MaxLapses)
	b.CodeOrder(c)
	sameTips := slices.Equal(b.Tips, before.Tips)
	if canon.Bool(c, &sameTips); sameTips {
		b.Tips = before.Tips
	} else {
		canon.Values(c, &b.Tips, ledger.MaxTips)
	}
	b.Parent, b.Ancestry = before.Votes(), before.NextAncestry()
}

// named returns a copy of a block with the votes that the next one names. Validators may hold others, but agree on those.
func named(disk Disk, height uint64) (*proof.Block, error) {
	b, err := disk.Block(height)
	if err != nil {
		return nil, err
	}
	next, err := disk.Block(height + 1)
	if err != nil {
		return nil, err
	} else if next.Parent == nil || next.Header.Previous != b.Header.Hash() {
		return nil, fmt.Errorf("block %d is not the one that the next names", height)
	}
	same := *b
	same.Seal, same.Endorsement = next.Parent.Seal, next.Parent.Endorsement
	return &same, nil
}

// inOrder spares whoever calls named for block after block the second reading of each.
type inOrder struct {
	Disk
	last *proof.Block
}

func (d *inOrder) Block(height uint64) (_ *proof.Block, err error) {
	if d.last == nil || d.last.Header.Height != height {
		d.last, err = d.Disk.Block(height)
	}
	return d.last, err
}

func appendBlock(data []byte, b, before *proof.Block) []byte {
	return canon.Append(data, canon.Func(func(c *canon.Codec) { codeInRun(c, b, before) }))
}

// cut makes one of the plain shards from whole blocks, or whole pages.
func (c Code) cut(disk Disk, v *Volume, index int) (_ []byte, err error) {
	size, appendRun := c.shardSize(v), (&inOrder{Disk: disk}).appendRun
	if profiles, ok := disk.(ProfileDisk); ok {
		appendRun = profiles.appendRun
	}
	var data []byte
	skip := 0
	for i, run := range v.Runs {
		if int(v.end(i).Offset) <= index*size || int(run.Offset) >= (index+1)*size {
			continue
		}
		if data == nil {
			skip = index*size - int(run.Offset)
		}
		if data, err = appendRun(data, run.First, v.end(i).First); err != nil {
			return nil, err
		}
	}
	shard := make([]byte, size)
	copy(shard, data[min(skip, len(data)):])
	return shard, nil
}

func (d *inOrder) appendRun(data []byte, first, end uint64) ([]byte, error) {
	var before *proof.Block
	for height := first; height < end; height++ {
		b, err := named(d, height)
		if err != nil {
			return nil, err
		}
		data, before = appendBlock(data, b, before), b
	}
	return data, nil
}

// unpack decodes a run from its bytes.
func (v *Volume) unpack(run int, data []byte, decode func([]byte, canon.Value) error) ([]*proof.Block, error) {
	blocks := make([]*proof.Block, v.end(run).First-v.Runs[run].First)
	return blocks, decode(data, canon.Func(func(c *canon.Codec) {
		var before *proof.Block
		for i := 0; i < len(blocks) && c.Decoded(); i++ {
			blocks[i] = new(proof.Block)
			codeInRun(c, blocks[i], before)
			before = blocks[i]
		}
	}))
}
