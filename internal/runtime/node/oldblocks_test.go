package node

import (
	"reflect"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tidewater-ledger/tidewater/internal/lab/testnet"
	"github.com/tidewater-ledger/tidewater/internal/protocol/catchup"
	"github.com/tidewater-ledger/tidewater/ledger"
	"github.com/tidewater-ledger/tidewater/proof"
)

// oneBlock is a disk that counts how often its block is read.
type oneBlock struct {
	catchup.Disk
	block *proof.Block
	reads int
}

func (d *oneBlock) Block(uint64) (*proof.Block, error) {
	d.reads++
	return d.block, nil
}

func TestAnOldBlockIsReadOnceForAllItsFollowers(t *testing.T) {
	network := testnet.New(testnet.Shape{})
	sealer, w := network.Sealer(), network.Writer(0, 1)
	sealer.Begin()
	sealer.Commit(testnet.Content{Bundles: []*ledger.Bundle{w.Swap}})
	payment := w.Bundle(testnet.Transfer(1, "0:1", "1:1", 1))
	disk := &oneBlock{block: sealer.Commit(testnet.Content{Bundles: []*ledger.Bundle{payment}}).Block}
	var server historyServer
	for _, credits := range []bool{true, false} {
		for p := range ledger.ProcessorID(2) {
			r := &reading{Disk: disk, server: &server, quota: new(quota), working: true}
			got, err := r.update(disk.block.Header.Height, p, credits)
			must(t, err)
			if want := catchup.UpdateFor(proof.NewProver(disk.block), p, credits); !reflect.DeepEqual(got, want) {
				t.Errorf("processor %d got %+v, want %+v", p, got, want)
			}
			if spent := int(r.quota.history.spent); spent != catchup.BlockSize(disk.block) || r.stint != got.Size() {
				t.Errorf("processor %d paid for %d bytes, and rests for sending %d", p, spent, r.stint)
			}
		}
	}
	if disk.reads != 1 {
		t.Errorf("the block was read %d times", disk.reads)
	}
}

func TestOldBlocksAreBoundedAndThenForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const fit = oldBytes / requestWork
		var old oldBlocks
		for range 2 {
			for height := range uint64(fit + 1) {
				block := new(proof.Block)
				block.Header.Height = height
				old.keep(&proof.Prover{Block: block})
				old.keep(&proof.Prover{Block: block}) // two threads may have read it at once
			}
			if old.find(0) != nil || old.find(1) == nil || old.find(fit) == nil {
				t.Error("it does not keep exactly the last blocks that fit")
			}
			if time.Sleep(oldLasts + time.Second); old.find(fit) != nil {
				t.Error("it keeps blocks that nobody reads")
			}
		}
	})
}
