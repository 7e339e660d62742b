package audit_test

import (
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/service/audit"
	"github.com/tidewater-ledger/tidewater/proof"
)

func TestAnAuditReadsALogThatStallsAtItsAnchorsHandover(t *testing.T) {
	t.Parallel()
	s := rekeyed()
	blocks := s.Blocks[:1+slices.IndexFunc(s.Blocks, func(b *proof.Block) bool { return b.Header.NextRoster == s.State.Roster().Hash })]
	forged, _ := payments(2, 10)
	handover := &blocks[len(blocks)-1].Header
	until := func(served []*proof.Block, position uint64) audit.Options {
		o := anchored(s, fleet(t, s, showing(honestly(s, served), s.State.Roster().Amendments...)).Sources()...)
		o.Trust.Since, o.Until = handover.Mark(), &position
		return o
	}
	for _, h := range []*proof.Header{&blocks[4].Header, handover} {
		holder := blocks[slices.IndexFunc(blocks, func(b *proof.Block) bool { return b.Header.Position == h.Position })]
		if report := mustAudit(t, until(blocks, h.Position)); report.LogHash != audit.LogHash(holder.Header.Hash(), h.Position) {
			t.Errorf("up to block %d it reports %+v", h.Height, report)
		}
	}
	_ = mustFail(t, until(slices.Concat(forged.Blocks[:5], blocks[5:]), forged.Blocks[4].Header.Position))
}
