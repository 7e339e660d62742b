package chain_test

import (
	"bytes"
	"runtime"
	"testing"
	"time"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/ledger"
)

// holding returns a sealer with so many full bundles of open holds, and no checkpoint yet.
func holding(bundles int) *testnet.Sealer {
	sealer := testnet.New(testnet.Shape{EpochRounds: 200, Edit: func(g *ledger.Genesis) {
		g.Params.CheckpointEpochs, g.Processors[0].OpeningBalance = 1, 1<<30
	}}).Sealer()
	sealer.Begin()
	for range bundles {
		hold(sealer)
	}
	return sealer
}

func hold(sealer *testnet.Sealer) {
	w, entries := sealer.Writer(0), make([]ledger.Entry, ledger.MaxEntries)
	for i := range entries {
		entries[i] = testnet.Transfer(sealer.State.Books().Position+uint64(i), "0:1", "1:1", 1)
		entries[i].HoldUntil = testnet.Start.Add(time.Hour).UnixNano()
	}
	sealer.Seal(w.Bundle(entries...))
}

func TestACheckpointBeginsWithoutCopyingTheOpenHolds(t *testing.T) {
	sealer := holding(120)
	holds := uint64(len(sealer.State.OpenHolds()))
	for begun := false; !begun; {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		chunks := sealer.Commit(testnet.Content{}).Chunks
		runtime.ReadMemStats(&after)
		if begun = len(chunks) > 0; begun && after.TotalAlloc-before.TotalAlloc >= holds*ledger.HoldSize {
			t.Errorf("beginning with %d chunks of %d holds took %d bytes", len(chunks), holds, after.TotalAlloc-before.TotalAlloc)
		}
	}
}

func TestListedHoldsOutlastTheirEnd(t *testing.T) {
	sealer := holding(1)
	snapshot := sealer.State.Snapshot()
	want := canon.Encode(snapshot)
	var refusals []ledger.Entry
	for _, h := range sealer.State.OpenHolds() {
		refusals = append(refusals, ledger.Entry{Kind: ledger.Refuse, Key: ledger.KeyOf(h.Position), Resolves: h.Position})
	}
	sealer.Seal(sealer.Writer(1).Bundle(refusals...))
	if hold(sealer); len(sealer.State.OpenHolds()) != ledger.MaxEntries || !bytes.Equal(canon.Encode(snapshot), want) {
		t.Errorf("with %d other holds open, the snapshot has changed", len(sealer.State.OpenHolds()))
	}
}
