package validator

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/protocol/pbft"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/proof"
)

// With f members down a view needs nearly every report, and some member has always had the last seal before the new leader.
func TestAReportFromAheadCountsOnceItsSealHasCome(t *testing.T) {
	fleet := newFleet(1, 4)
	s := voting(t, fleet, fleet.State.Epoch().Plan.Committees[0].Leader(1))
	instance, base := s.instance(0), s.round()+1
	s.certify(proof.Statement{Instance: instance, Phase: proof.Complaint, View: 1})
	digest := canon.SumOf("report", canon.Func(func(c *canon.Codec) { canon.U64(c, &base) }))
	for _, id := range s.others(0) {
		report := s.signed(proof.Statement{Instance: instance, Phase: proof.Report, View: 1, Digest: digest}, id)
		s.hear(id, &wire.Vote{Vote: pbft.Vote{Certificate: *report, Base: base}})
	}
	if s.run(0); len(sentOf[*wire.NewView](s)) > 0 {
		t.Fatal("it began its view on reports that it could not tell from lies")
	}
	s.sealed(idle(fleet, 1))
	if s.run(0); len(sentOf[*wire.NewView](s)) == 0 {
		t.Error("its view did not begin")
	}
}
