package node

import (
	"errors"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wire"
	"github.com/tidewater-ledger/tidewater/internal/runtime/config"
	"github.com/tidewater-ledger/tidewater/internal/runtime/store"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

func TestAnArchiveOfProtocol3DropsNothingUnlessItIsTold(t *testing.T) {
	network, dir := testnet.New(testnet.Shape{Committees: 4, Size: 4, Protocol: ledger.Protocol3, EpochRounds: 12}), t.TempDir()
	sealer := network.Sealer()
	sealer.Begin() // which only a quorum signs
	n := &node{setup: &config.Setup{Founding: network.Roster}, feed: newFeed(sealer.State, proof.Trust{Roster: network.Roster})}
	n.feed.head.recent = []recent{{block: sealer.Blocks[0]}}
	var err error
	n.store, err = store.Open(dir, store.Options{})
	must(t, err)
	for len(n.store.Checkpoints()) == 0 {
		must(t, errors.Join(n.store.Keep(catchup.Keep{Committed: []chain.Committed{sealer.Commit(testnet.Content{})}}), n.store.Flush()))
	}
	sample, scanned := &wire.GetBlocks{Request: 1 << 63, From: 1, Count: 1}, &wire.GetBlocks{Request: 1 << 63, From: n.store.Checkpoints()[0].First, Count: 1}
	inquire := func(from wire.Peer, then ...wire.Message) {
		for _, m := range append([]wire.Message{new(wire.GetHoldings)}, then...) {
			n.noteReliance(from, m)
		}
	}
	keeps := func() bool {
		return errors.Is(archiveDisk{n.store, n}.Drop(catchup.Span{First: 1, Last: 9}), errArchive)
	}
	inquire(wire.ToValidator(1), scanned, scanned)
	if inquire(wire.ToValidator(1), new(wire.GetChunk), sample, sample); keeps() {
		t.Fatal("another has restored a checkpoint, and it keeps every block")
	}
	inquire(wire.ToValidator(15), sample, sample)
	if inquire(wire.Peer{Role: wire.Auditor}, sample, sample); keeps() {
		t.Error("no validator that votes has asked it, and it keeps every block")
	}
	inquire(wire.ToValidator(1), sample, sample)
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
