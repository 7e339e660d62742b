package writer

import (
	"slices"
	"testing"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/keys"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestAnothersMemoKeyRestsOnNoValidatorsWord(t *testing.T) {
	w := newWorld(t, testnet.Shape{})
	other, u, memo := w.Writer(1), w.start(), keys.MemoPublic{9}
	u.reach(Standby)
	lies := []ledger.MemoChanges{nil, {{Processor: 1, Key: keys.MemoPublic{8}}}, {{Processor: 0, Key: memo}}}
	w.tamper = func(_ ledger.ValidatorID, m wire.Message) wire.Message {
		if answer, ok := m.(*wire.MemoKeys); ok && len(lies) > 0 {
			answer.Changes, lies = lies[0], lies[1:]
		}
		return m
	}
	rotation, _ := ledger.MemoRotation(w.Network.Roster.Network, 1, ledger.KeyOf(1), w.Network.Processors[1], keys.Generate(), memo)
	position := w.Seal(other.Bundle(rotation)).Header.Position
	w.until("the keys are known", func() bool { _, through := u.MemoKeys(); return through >= position })
	if known, _ := u.MemoKeys(); len(lies) > 0 || !slices.Equal(known.Of(1), []keys.MemoPublic{memo}) {
		t.Errorf("it believes %v, with %d lies untold", known, len(lies))
	}
}
