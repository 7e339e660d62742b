package node

import (
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/store"
	"github.com/tidewater-ledger/tidewater/ledger"
)

func TestAnArchiveOfProtocol3DropsNothingUnlessItIsTold(t *testing.T) {
	network := testnet.New(testnet.Shape{Committees: 4, Size: 4, Protocol: ledger.Protocol3, EpochRounds: 12})
	sealer := network.Sealer()
	sealer.Switch(ledger.LatestProtocol)
	n := &node{setup: &config.Setup{Founding: network.Roster}}
	keeps := func(dir string, latest *ledger.Roster) bool {
		var err error
		n.store, err = store.Open(dir, store.Options{})
		must(t, err)
		defer n.store.Close()
		must(t, n.noteArchive(latest))
		return n.retention().Whole
	}
	old, switched := t.TempDir(), sealer.State.Roster()
	if !keeps(old, network.Roster) || !keeps(old, switched) {
		t.Error("others may prune on its word, and it drops blocks")
	}
	if keeps(t.TempDir(), switched) {
		t.Error("it has never run under protocol 3, and keeps every block")
	}
	if n.setup.Retention.Keep = time.Hour; keeps(old, switched) {
		t.Error("it ignores retention.keep")
	}
}
