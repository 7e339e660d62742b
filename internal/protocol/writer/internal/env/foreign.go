package env

import (
	"slices"

	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// Foreign is the positions of one block to which the processor is no party.
type Foreign struct {
	After, Through uint64
	Except         []uint64 // ascending
	Time           int64    // the block's
	Protocol       ledger.Protocol
	Block          proof.Mark
}

// Has reports whether a position is one of them.
func (f *Foreign) Has(position uint64) bool {
	_, own := slices.BinarySearch(f.Except, position)
	return f.After < position && position <= f.Through && !own
}
