package validator

import (
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
)

func TestALeaderThatWaitedForABatchIsBlamedOnlyOnItsCertificate(t *testing.T) {
	for name, c := range map[string]struct{ shown, forged, sooner, blamed bool }{
		"none is shown":   {},
		"a true one":      {shown: true, blamed: true},
		"before the seal": {shown: true, sooner: true, blamed: true},
		"a false one":     {shown: true, forged: true},
	} {
		fleet := newFleet(4, 4)
		w := fleet.Writer(0)
		s := voting(t, fleet, follower(fleet, 0))
		batch := s.batch(1, owned(fleet, w, 1, 1))
		s.hear(s.proposal(batch, 0))
		s.run(2*s.timing().Grace + 2*s.params.Round + s.timing().Aggregator)
		witness, certificate := s.members(1)[0], s.signed(prepared(batch, 0), s.members(1)...)
		if c.forged {
			forged(certificate)
		}
		if c.sooner {
			s.hear(witness, &wire.Overlooked{Certificate: *certificate})
		}
		s.sealed(testnet.Content{Fenced: []int{1}})
		for i := 0; i < 2 && c.shown && !c.sooner; i++ {
			s.hear(witness, &wire.Overlooked{Certificate: *certificate})
		}
		s.run(0)
		wrongs, passedOn := s.count("batch_left_out"), len(sentOf[*wire.Overlooked](s))
		if (wrongs == 1) != c.blamed || wrongs > 1 || (passedOn == 3) != c.blamed || slices.Contains(s.shunned(), witness) != c.forged {
			t.Errorf("%s: it counts %d wrongs, tells %d of its row, and shuns %v", name, wrongs, passedOn, s.shunned())
		}
	}
}
