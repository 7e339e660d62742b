package store

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/tidewater-ledger/tidewater/canon"
	"github.com/tidewater-ledger/tidewater/internal/lab/testdisk"
	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/internal/protocol/chain"
	"github.com/tidewater-ledger/tidewater/internal/protocol/wal"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// idleLog has a few payments, some fences, and a block with another seal than the next names.
func idleLog() (log []chain.Committed) {
	n := testnet.New(testnet.Shape{Processors: 4, EpochRounds: 100})
	s, fleet := n.Sealer(), proof.FleetOf(n.Roster)
	w := n.Writer(0, 1)
	log = append(log, s.Begin())
	for i := range quietBlocks + 10 {
		content := testnet.Content{Passed: []int{0, 1}}
		switch i {
		case 20:
			content = testnet.Content{Bundles: []*ledger.Bundle{w.Swap}}
		case 30:
			content = testnet.Content{Bundles: []*ledger.Bundle{w.Bundle(testnet.Transfer(1, "0:1", "1:1", 1))}}
		case 40:
			content = testnet.Content{Nonces: []ledger.Nonce{{1}}}
		case 50:
			content = testnet.Content{Fenced: []int{0, 1}}
		}
		log = append(log, s.Commit(content))
	}
	log[60].Block.Seal = *n.Certify(fleet, log[60].Block.Header.Statement(proof.Commit, 2), len(fleet.Members))
	return log
}

func writeIdleLog(t *testing.T, fs vfs.FS, log []chain.Committed, p *progress) {
	store, err := Open(dir, Options{FS: testdisk.Of(fs)})
	must(t, err)
	for i, c := range log {
		must(t, store.Append(&wal.Sealed{Block: c.Block}))
		must(t, store.Sync())
		p.Lock()
		p.synced = i + 1
		p.Unlock()
		must(t, store.Keep(catchup.Keep{Committed: []chain.Committed{c}}))
		_, err := store.Block(1) // perhaps while it is being packed
		must(t, err)
	}
	must(t, store.Close())
}

func checkIdleLog(t *testing.T, fs vfs.FS, log []chain.Committed) {
	store, err := Open(dir, Options{FS: testdisk.Of(fs)})
	must(t, err)
	defer store.Close()
	if store.Live().Floor == nil {
		t.Error("the write-ahead log is no longer trusted")
	}
	for _, c := range log {
		if b, err := store.Block(c.Block.Header.Height); err != nil || !bytes.Equal(canon.Encode(b), canon.Encode(c.Block)) {
			t.Fatalf("block %d has changed: %v", c.Block.Header.Height, err)
		}
	}
}

func TestIdleBlocksArePackedAndComeBackToTheByte(t *testing.T) {
	fs, log := created(t), idleLog()
	writeIdleLog(t, fs, log, new(progress))
	size, newest := 0, newestSegment(t, fs)
	for _, path := range list(t, fs, "log") {
		if path != newest {
			size += len(readFile(t, fs, path))
		}
	}
	// At three blocks in two seconds, 28 validators then grow by 0.73 GB a day.
	if each := size / quietBlocks; each > 200 {
		t.Errorf("an idle block takes %d bytes", each)
	}
	checkIdleLog(t, killed(fs), log)
	for _, path := range list(t, fs, "log") {
		if bytes.HasSuffix([]byte(path), []byte(indexSuffix)) {
			must(t, fs.Remove(path))
		}
	}
	checkIdleLog(t, fs, log)
}

func TestPowerLossWhilePackingLosesNoBlock(t *testing.T) {
	fs, log, p := created(t), idleLog(), new(progress)
	var all []crash
	writeIdleLog(t, crashes(fs, 1, p, func(c crash) {
		if c.synced > quietBlocks {
			all = append(all, c)
		}
	}), log, p)
	for _, c := range all {
		checkIdleLog(t, c.fs, log[:c.synced])
	}
}
