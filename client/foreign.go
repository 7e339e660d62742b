package client

import (
	"cmp"
	"slices"
	"sync"

	"github.com/tidewater-ledger/tidewater/internal/protocol/writer"
)

// maxForeignWords bounds the memory of foreign, in positions. Beyond it all is forgotten, and proved again as needed.
const maxForeignWords = 1 << 20

// foreign is the positions to which the processor is proved to be no party. Anyone can name those in entries to it, and one proof
// speaks for a whole block.
type foreign struct {
	mu     sync.Mutex
	blocks []writer.Foreign // by position
	words  int
}

func (f *foreign) search(position uint64) (index int, isLast bool) {
	return slices.BinarySearchFunc(f.blocks, position, func(b writer.Foreign, position uint64) int { return cmp.Compare(b.Through, position) })
}

func (f *foreign) add(block writer.Foreign) {
	const blockWords = 6
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.words >= maxForeignWords {
		f.blocks, f.words = nil, 0
	}
	if i, known := f.search(block.Through); !known {
		f.blocks, f.words = slices.Insert(f.blocks, i, block), f.words+blockWords+len(block.Except)
	}
}

func (f *foreign) has(position uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	i, _ := f.search(position)
	return i < len(f.blocks) && f.blocks[i].Has(position)
}
