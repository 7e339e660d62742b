package audit

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Indexed is a raw log that can be read in any order. It may be the last copy of the log, so damage hides no block that it has not hit.
type Indexed struct {
	file       *File
	raw, seals records
	last       [2]*proof.Block // that were decoded, by the parity of their heights: each is needed for the one before it too
}

// OpenIndexed finds the records of a raw log and of its seals. It leaves out a last one that is cut short.
func OpenIndexed(path string) (*Indexed, error) {
	file, err := OpenFile(path)
	if err != nil {
		return nil, err
	}
	x := &Indexed{file: file, raw: records{decode: decodeCanonical}, seals: records{decode: decodeVotes}}
	if err := cmp.Or(x.raw.open(file.files[0]), x.seals.open(file.files[1])); err != nil {
		return nil, errors.Join(err, file.Close())
	} else if len(x.raw.sites) == 0 {
		return nil, errors.Join(fmt.Errorf("%s has no block, or is not what audit --raw writes", path), file.Close())
	}
	return x, nil
}

// Block returns catchup.ErrFuture beyond the end of both files. Nothing of the block is verified.
func (x *Indexed) Block(height uint64) (*proof.Block, error) {
	if height == 0 || height > max(x.raw.top(), x.seals.top()) {
		return nil, catchup.ErrFuture
	}
	held, err := x.canonical(height)
	if err != nil {
		return nil, err
	}
	b := *held
	// From protocol 4 on, the next block has this one's votes, and a hash shows that they are undamaged.
	if next, err := x.canonical(height + 1); err == nil && next.Parent != nil && next.Parent.Hash() == next.Header.ParentVotes && next.Header.Previous == b.Header.Hash() {
		b.Seal, b.Endorsement = next.Parent.Seal, next.Parent.Endorsement
		return &b, nil
	}
	seal, err := x.seals.read(height, nil)
	if err != nil {
		return nil, fmt.Errorf("%w: its seal is missing or damaged", canon.ErrMalformed)
	}
	b.Seal, b.Endorsement = seal.Seal, seal.Endorsement
	return &b, nil
}

// canonical returns a block without its votes. A memo may look like a record, so it prefers the one that the seal names.
func (x *Indexed) canonical(height uint64) (*proof.Block, error) {
	slot := &x.last[height%2]
	if *slot != nil && (*slot).Header.Height == height {
		return *slot, nil
	}
	b, err := x.raw.read(height, func(b *proof.Block) bool {
		seal, err := x.seals.read(height, nil)
		return err != nil || seal.Seal.Digest == b.Header.Hash()
	})
	*slot = b
	return b, err
}

// Close closes the files.
func (x *Indexed) Close() error { return x.file.Close() }
