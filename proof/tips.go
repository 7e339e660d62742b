package proof

import (
	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// HasTips reports whether these are all the tips of the header's block.
func (h *Header) HasTips(tips []ledger.Tip) bool {
	p := &Prover{Block: &Block{Tips: tips}, secret: ledger.Secret(tips)}
	p.Block.Header = *h
	return len(tips) > 0 && p.tipTree().Root() == h.Tips
}

func (p *Prover) tipTree() canon.Tree {
	leaves := make([]canon.Hash, len(p.Block.Tips))
	for i := range leaves {
		leaves[i] = p.Block.Header.tipLeaf(&p.Block.Tips[i], p.tipSalt(i))
	}
	return canon.NewTree(leaves)
}
