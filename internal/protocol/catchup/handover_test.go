package catchup_test

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// The founders have all been re-keyed. The log ends with the handover to a further roster, which is that of the anchor.
func TestAnEmptyDiskCatchesUpWithALogThatHasStoppedAtAHandover(t *testing.T) {
	n := testnet.New(testnet.Shape{Committees: 1, Size: 4, Edit: everyEpoch})
	sealer := n.Sealer()
	rekey(sealer, 4)
	for range 4 {
		sealer.EndEpoch()
	}
	joiner, _, _ := n.Validator(8)
	writer, join := n.Writer(1, 1), &ledger.Amendment{Validators: []ledger.Change{{ID: 4, Validator: joiner}}}
	sealer.Commit(testnet.Content{Bundles: []*ledger.Bundle{writer.Swap}})
	sealer.Commit(testnet.Content{Bundles: []*ledger.Bundle{writer.Bundle(n.Approve(sealer.State.Roster(), ledger.KeyOf(2), join))}})
	for i := 0; i < 3 && sealer.State.Roster() != sealer.State.Books().Pending; i++ {
		sealer.EndEpoch()
	}
	last := sealer.State.Head()
	if last.Header.Roster == last.Header.NextRoster {
		t.Fatal("the log does not end at a handover")
	}

	w := &theft{t: t, truth: pastOf(t, sealer), now: time.Unix(0, last.Header.Time), noted: sealer.State.Roster(), notedHeader: last.Header.Hash()}
	w.honest, _ = w.truth.disk(t, w.truth.top())
	w.start(0, 4+victim)
	w.run(time.Minute, func(e wire.Envelope) wire.Message {
		if m, greets := e.Message.(*wire.Hello); greets {
			return &wire.Status{Nonce: m.Nonce, Head: last, Amendments: w.noted.Amendments}
		}
		return w.honestly(e)
	})
	w.requireTheTrueLog()
}
