package node

import (
	"sync"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/proof"
)

const (
	// oldBytes bounds the old blocks that are kept, unless there is only one. Each counts for requestWork at least.
	oldBytes = 24 << 20
	// They are all forgotten once none has been read for oldLasts.
	oldLasts = 5 * time.Second
)

// oldBlocks keeps the old blocks that were last read for followers. Clients that start together want the same ones, and each
// needs only a small part, so reading them anew for each would be nearly all the work. See journal/clients-that-start-together.md.
type oldBlocks struct {
	mu       sync.Mutex
	byHeight map[uint64]*proof.Prover
	kept     []keptBlock // oldest first
	bytes    int
	expiry   *time.Timer
}

type keptBlock struct {
	height uint64
	size   int
}

// find returns nil unless the block at a height is kept.
func (o *oldBlocks) find(height uint64) *proof.Prover {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.byHeight[height]
}

func (o *oldBlocks) keep(p *proof.Prover) {
	block := keptBlock{p.Block.Header.Height, max(catchup.BlockSize(p.Block), requestWork)}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.byHeight == nil {
		o.byHeight, o.expiry = map[uint64]*proof.Prover{}, time.AfterFunc(oldLasts, o.forget)
	}
	if o.expiry.Reset(oldLasts); o.byHeight[block.height] != nil {
		return
	}
	o.byHeight[block.height], o.kept, o.bytes = p, append(o.kept, block), o.bytes+block.size
	for o.bytes > oldBytes && len(o.kept) > 1 {
		oldest := shift(&o.kept)
		delete(o.byHeight, oldest.height)
		o.bytes -= oldest.size
	}
}

func (o *oldBlocks) forget() {
	o.mu.Lock()
	defer o.mu.Unlock()
	clear(o.byHeight)
	o.kept, o.bytes = nil, 0
}
