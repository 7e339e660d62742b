package catchup_test

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// The log is of protocol 3, and stands still.
func TestBlocksBelowALostOneComeIfAManifestNamesThem(t *testing.T) {
	for name, c := range map[string]struct {
		lost   catchup.Span
		goesOn bool
	}{
		"in a scan":               {lost: catchup.Span{First: 42, Last: 42}},
		"after a scan":            {lost: catchup.Span{First: 48, Last: 48}},
		"several":                 {lost: catchup.Span{First: 45, Last: 48}},
		"in the scan before that": {lost: catchup.Span{First: 38, Last: 38}, goesOn: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := sealedOfOld().world(t, 0, catchup.Config{})
			w.restore(w.top(), time.Minute)
			if core := w.core(); c.goesOn {
				next, err := core.state.Replay(w.committed[core.state.Height()+1].Block)
				must(t, err)
				core.out.Save, core.out.Committed = []wal.Record{&wal.Sealed{Block: next.Block}}, []chain.Committed{next}
			}
			w.conduct = lacking(c.lost)
			w.settlesOn(c.lost)
			if asked := count[*wire.GetManifest](w.asked); asked > 4 {
				t.Errorf("it asked for %d manifests", asked)
			}
			w.conduct = honest
			w.complete(5 * time.Minute)
		})
	}
}

// All peers withhold a block, and give a log of retired keys below it. They give that log's manifest, or the true one.
func TestAManifestLeadsToNoForgery(t *testing.T) {
	n := testnet.New(testnet.Shape{Protocol: ledger.Protocol3, Committees: 1, Size: 4, EpochRounds: 12, Edit: everyEpoch})
	sealer, thieves := n.Sealer(), n.Sealer()
	thieves.Seal(thieves.Traffic(1).Transfers(1, 1)...)
	for sealer.Begin(); sealer.State.Height() < 80; thieves.Seal() {
		sealer.Seal()
	}
	truth, lie := pastOf(t, sealer), pastOf(t, thieves)
	for name, manifests := range map[string]*past{"a false manifest": lie, "the true manifest": truth} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := truth.world(t, 0, catchup.Config{})
			w.restore(w.top(), time.Minute)
			hole, given := w.disk.Holes()[0], 0
			w.conduct = func(peer ledger.ValidatorID, request, answer wire.Message) (wire.Message, time.Duration) {
				switch m := answer.(type) {
				case *wire.Manifest:
					m.Manifest, given = manifests.committed[m.Manifest.Height].Manifest, given+1
				case *wire.Blocks:
					for i, b := range m.Blocks {
						m.Blocks[i] = lie.committed[b.Header.Height].Block
					}
				}
				return lacking(catchup.Span{First: hole.Last, Last: hole.Last})(peer, request, answer)
			}
			if w.pass(10 * time.Minute); given == 0 || w.events["false_source"] == 0 {
				t.Errorf("%d manifests were given, with the events %v", given, w.events)
			}
			w.settlesOn(hole)
			w.conduct = honest
			w.complete(30 * time.Minute)
		})
	}
}
