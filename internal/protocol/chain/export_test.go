package chain

import "github.com/tidewater-ledger/tidewater/proof"

// Applied returns the batches that are executed and not sealed.
func (s *State) Applied() (batches []proof.Filled) {
	for _, a := range s.applied {
		batches = append(batches, a.Filled)
	}
	return batches
}
