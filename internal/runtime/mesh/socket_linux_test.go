package mesh

import (
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

func TestValidatorThatTakesNothingIsReportedDown(t *testing.T) {
	f := newFixture(t)
	m, heard := f.start(0)
	f.raw(f.Identities[1]) // and never read
	heard.awaitLink(wire.ToValidator(1), true)
	for n := range uint64(16) {
		m.Send(to(1, large(n)))
	}
	heard.awaitLink(wire.ToValidator(1), false)
}
