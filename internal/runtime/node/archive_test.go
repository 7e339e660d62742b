package node

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/store"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func TestAnArchiveOfProtocol3DropsNothingUnlessItIsTold(t *testing.T) {
	network, dir := testnet.New(testnet.Shape{Committees: 4, Size: 4, Protocol: ledger.Protocol3}), t.TempDir()
	sealer := network.Sealer()
	sealer.Begin() // which only a quorum signs
	n := &node{setup: &config.Setup{Founding: network.Roster}, feed: newFeed(sealer.State, proof.Trust{Roster: network.Roster})}
	n.feed.head.recent = []recent{{block: sealer.Blocks[0]}}
	var err error
	n.store, err = store.Open(dir, store.Options{})
	must(t, err)
	keeps := func() bool {
		return errors.Is(archiveDisk{n.store, n}.Drop(catchup.Span{First: 1, Last: 9}), errArchive)
	}
	n.noteReliance(wire.ToValidator(15), new(wire.GetHoldings))
	if n.noteReliance(wire.Peer{Role: wire.Auditor}, new(wire.GetHoldings)); keeps() {
		t.Error("no validator that votes has asked it, and it keeps every block")
	}
	n.noteReliance(wire.ToValidator(1), new(wire.GetHoldings))
	must(t, n.store.Close())
	n.store, err = store.Open(dir, store.Options{})
	must(t, err)
	defer n.store.Close()
	if !keeps() {
		t.Error("another prunes on its word, and it drops blocks")
	}
	if n.setup.Retention.Keep = time.Hour; keeps() {
		t.Error("it ignores retention.keep")
	}
}
