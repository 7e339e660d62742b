package store

import (
	"bytes"
	"compress/flate"
	"io"
	"slices"
	"sync/atomic"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/proof"
)

const maxLullBlocks, maxLullBytes = 128, 4 << 20

// lull is consecutive blocks without entries, in one frame. Each but the first is stored without what follows from the
// one before, and all are compressed together. That leaves little more than a time and a signature.
type lull struct {
	data   []byte
	blocks []*proof.Block // set by decoding
}

// lastLull spares whoever reads block after block the decoding of the same bytes for each.
var lastLull atomic.Pointer[lull]

func (l *lull) Code(c *canon.Codec) {
	if canon.Bytes(c, &l.data, maxFrameBytes); !c.Decoded() {
		return
	}
	if last := lastLull.Load(); last != nil && bytes.Equal(last.data, l.data) {
		l.blocks = last.blocks
		return
	}
	plain, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(l.data)), maxFrameBytes))
	if err == nil {
		err = canon.DecodeTrusted(plain, codeBlocks(&l.blocks))
	}
	if err != nil {
		c.Fail("%w", err)
		return
	}
	for i := 1; i < len(l.blocks); i++ {
		refill(l.blocks[i], l.blocks[i-1])
	}
	lastLull.Store(l)
}

func codeBlocks(blocks *[]*proof.Block) canon.Value {
	return canon.Func(func(c *canon.Codec) { canon.List(c, blocks, maxLullBlocks, canon.Required[proof.Block]) })
}

// newLull takes as many of the first blocks as fit, and as come back to the byte. That is at least one.
func newLull(blocks []*proof.Block) (_ *lull, taken int) {
	kept, size := []*proof.Block{blocks[0]}, 0
	for i := 1; i < min(len(blocks), maxLullBlocks) && size < maxLullBytes; i++ {
		short := strip(*blocks[i], blocks[i-1])
		back := short
		if refill(&back, blocks[i-1]); !bytes.Equal(canon.Encode(&back), canon.Encode(blocks[i])) {
			break
		}
		kept, size = append(kept, &short), size+len(canon.Encode(&short))
	}
	var data bytes.Buffer // which cannot fail
	w, _ := flate.NewWriter(&data, flate.DefaultCompression)
	_, _ = w.Write(canon.Encode(codeBlocks(&kept)))
	_ = w.Close()
	return &lull{data: data.Bytes()}, len(kept)
}

// strip clears what refill can work out.
func strip(b proof.Block, before *proof.Block) proof.Block {
	h := &b.Header
	if h.ParentVotes == before.Votes().Hash() {
		b.Parent = nil
	}
	if slices.Equal(b.Tips, before.Tips) {
		b.Tips = nil
	}
	for _, hash := range []*canon.Hash{&h.Previous, &h.ParentVotes, &h.History, &h.Closings, &h.Slots, &h.Tips, &h.Nonces, &b.Seal.Digest} {
		*hash = canon.Hash{}
	}
	b.Ancestry, h.Height, b.Seal.Term, b.Seal.Sequence = nil, 0, 0, 0
	return b
}

func refill(b, before *proof.Block) {
	if b.Parent == nil {
		b.Parent = before.Votes()
	}
	if b.Tips == nil {
		b.Tips = before.Tips
	}
	h := &b.Header
	h.Height, h.Previous, b.Ancestry = before.Header.Height+1, before.Header.Hash(), before.NextAncestry()
	b.Summarize()
	b.Seal.Term, b.Seal.Sequence, b.Seal.Digest = h.Height, h.Height, h.Hash()
}
