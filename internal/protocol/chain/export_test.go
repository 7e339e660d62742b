package chain

import "github.com/tidewater-ledger/tidewater/proof"

// Applied returns the batches that are executed and not sealed.
func (s *State) Applied() []proof.Filled { return s.applied }
