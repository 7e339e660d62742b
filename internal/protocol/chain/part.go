package chain

import (
	"encoding/binary"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Part is all that a manifest says of one book. From protocol 4 on, a checkpoint's root is the Merkle root of the books' parts
// and of a last, blank one, which serves every processor that had not joined. So none needs to see another's.
type Part struct {
	From, Height uint64
	Header       canon.Hash // of block From
	// Whole commits to the whole manifest. It differs for each book, so a neighbour's hash in Path confirms no guess.
	Whole  canon.Hash
	Book   ledger.Book
	Chunks []PartChunk
	Path   canon.Path
}

// PartChunk is one of a book's chunks.
type PartChunk struct {
	Index uint32 // in Manifest.Chunks
	ChunkInfo
}

// Code implements canon.Value.
func (p *Part) Code(c *canon.Codec) {
	p.codeLeaf(c)
	p.Path.Code(c)
}

func (p *Part) codeLeaf(c *canon.Codec) {
	canon.U64(c, &p.From)
	canon.U64(c, &p.Height)
	p.Header.Code(c)
	p.Whole.Code(c)
	p.Book.Code(c)
	canon.List(c, &p.Chunks, maxChunks, func(c *canon.Codec, chunk *PartChunk) {
		canon.U32(c, &chunk.Index)
		codeChunkInfo(c, &chunk.ChunkInfo)
	})
}

func (p *Part) leaf() canon.Hash { return canon.SumOf("manifest-part", canon.Func(p.codeLeaf)) }

// Proves reports whether this is a processor's part of a checkpoint.
func (p *Part) Proves(sealed proof.Checkpoint, processor ledger.ProcessorID) bool {
	return p.Path.Proves(p.leaf(), sealed.Root) && p.Path.Index == min(uint32(processor.Book()), p.Path.Leaves-1)
}

// Part returns a processor's part. Its path leads to the checkpoint's root only if the manifest is Parted.
func (m *Manifest) Part(processor ledger.ProcessorID) *Part {
	parts, tree := m.parts()
	index := min(processor.Book(), len(m.Books))
	part := parts[index]
	part.Path = tree.Path(index)
	return &part
}

func (m *Manifest) parts() ([]Part, canon.Tree) {
	parts, whole := make([]Part, len(m.Books)+1), canon.SumOf("manifest", m)
	for i := range m.Books {
		parts[i].Book = m.Books[i]
	}
	for index, info := range m.Chunks {
		if int(info.Book) < len(m.Books) { // a liar's manifest is hashed too
			parts[info.Book].Chunks = append(parts[info.Book].Chunks, PartChunk{uint32(index), info})
		}
	}
	leaves := make([]canon.Hash, len(parts))
	for i := range parts {
		p := &parts[i]
		p.From, p.Height, p.Whole = m.From, m.Height, canon.Sum("manifest-whole", whole[:], binary.BigEndian.AppendUint32(nil, uint32(i)))
		if len(m.Headers) > 0 {
			p.Header = m.Headers[0]
		}
		leaves[i] = p.leaf()
	}
	return parts, canon.NewTree(leaves)
}
