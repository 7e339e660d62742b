package catchup_test

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func TestOldBlocksAreKeptWithOtherTrueVotesButNoFalseOnes(t *testing.T) {
	n := testnet.New(testnet.Shape{EpochRounds: 40, Edit: everyEpoch})
	sealer, fleet := n.Sealer(), proof.FleetOf(n.Roster)
	for sealer.Begin(); sealer.State.Head().Header.Checkpoint.Height < 200; {
		sealer.Seal()
	}
	w, answers := pastOf(t, sealer).world(t, 0, catchup.Config{}), 0
	w.restore(w.top(), time.Minute)
	w.conduct = func(peer ledger.ValidatorID, request, answer wire.Message) (wire.Message, time.Duration) {
		if m, ok := answer.(*wire.Blocks); ok {
			b := *m.Blocks[0]
			b.Seal = *n.Certify(fleet, b.Header.Statement(proof.Commit, 2), fleet.Quorum())
			if answers++; answers <= 2 {
				b.Seal.View++
			}
			m.Blocks[0] = &b
		}
		return honest(peer, request, answer)
	}
	w.until("the whole log", time.Minute, func() bool { return len(w.disk.Holes()) == 0 })
	for height := range w.disk.Height() {
		b, err := w.disk.Block(height + 1)
		must(t, err)
		must(t, b.Verify(n.Scheme, n.Roster))
	}
	if shunned := w.events["false_source"]; shunned == 0 || shunned > 2 {
		t.Errorf("%d sources were shunned for two false seals", shunned)
	}
}
