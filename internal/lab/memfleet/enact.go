package memfleet

import (
	"fmt"

	"github.com/tidewater-ledger/tidewater/client"
	"github.com/tidewater-ledger/tidewater/internal/service/founding"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// Enact logs an amendment as the last processor, and returns its position. Every earlier amendment must have come through it too.
func (f *Fleet) Enact(changes founding.Changes) uint64 {
	if f.enactor == nil {
		f.enactor = f.Client(ledger.ProcessorID(len(f.Genesis.Processors)-1), client.Options{AcceptAmendmentRisks: true})
	}
	last := f.Amendment(changes)
	results, err := f.enactor.Commit(f.t.Context(), last.Entry(ledger.Key(f.enacted.Hash[:])))
	if f.must(err); results[0].Outcome != ledger.Posted {
		f.must(fmt.Errorf("the amendment is %v", results[0].Outcome))
	}
	return results[0].Position
}
